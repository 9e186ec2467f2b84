// The only way from a front end to a pool. Values and immutable views cross it, and no reference
// to the pool's state does.
#pragma once

#include <memory>

#include "base/task.h"
#include "frontend/access_view.h"
#include "frontend/front_end.h"
#include "frontend/memory_budget.h"
#include "pool/requests/request_payload.h"
#include "protocol/feature_level.h"
#include "protocol/writer_identity.h"

namespace pairstore {

class HostTable;
struct WriteParameters;

// Returns an error if the request is malformed, whatever the pool's state.
Status validate_host_request(const HostRequest& request, ByteSpan payload);

// The requests of one connection or session. Destroying it ends their replies and, unless
// cancel_requests() has been called, cancels them. It must not outlive its PoolPort.
class RequestChannel {
 public:
  // result is valid until the call returns. The callback must not submit a request or destroy the
  // channel.
  using ReplyCallback =
      Callback<const HostRequest&, const Result<ByteSpan>& /*result*/, Lsn /*committed_lsn*/>;

  virtual ~RequestChannel() = default;

  // Requires that validate_host_request() succeeds. Every request but kKeepalive gets one reply,
  // possibly inside this call, unless the controller stops serving first. While it does not serve,
  // the reply is kNotOwner. Requires a reservation of get_request_bytes() in the connection's
  // MemoryAccount. Returns true if the request has moved to the budget's limited share: it is a
  // stock host's and waits for its volume's limit, which must not block the connection's other
  // volumes.
  virtual bool submit_request(const HostRequest& request, RequestPayload payload) = 0;
  // Requests that the pool has not admitted yet fail with kCancelled. Later ones are unaffected.
  virtual void cancel_requests() = 0;

  // The RequestContext::connection_id of its requests.
  [[nodiscard]] virtual uint64_t get_id() const = 0;
  // These apply to later requests. See RequestContext.
  virtual void set_credential_id(CredentialId credential_id) = 0;
  virtual void set_thread_index(std::optional<uint8_t> thread_index) = 0;
};

enum class HostKind : uint8_t {
  // Numbers its requests, resends them, and waits without a timeout. Its front end charges them to
  // the memory budget.
  kNative,
  kStock,  // Has command timeouts. Its PoolSession sends no request twice.
};

class PoolPort {
 public:
  virtual ~PoolPort() = default;

  // principal is the authenticated sender of the channel's requests.
  virtual std::unique_ptr<RequestChannel> open_channel(const Principal& principal,
                                                       HostKind host_kind,
                                                       RequestChannel::ReplyCallback on_reply) = 0;
  virtual MemoryBudget& get_memory_budget() = 0;
  // For a WritePreparer. Returns the same object until it changes, and null unless this controller
  // is the owner.
  virtual const std::shared_ptr<const WriteParameters>& get_write_parameters() = 0;

  // False for an isolated owner.
  [[nodiscard]] virtual bool is_serving() const = 0;
  // True if this owner has reached neither a shelf majority nor its partner for
  // detection.shelf_timeout. It can complete no request, and cannot learn of a takeover.
  [[nodiscard]] virtual bool is_isolated() const = 0;
  // False if the partner may have changed volumes or mappings without this controller's knowledge.
  // On the owner, only HostOpcode::kConfirmState proves the opposite.
  [[nodiscard]] virtual bool is_view_current() const = 0;
  // True on a partner whose thread has just been stalled. It may not have learned yet that its
  // mirror is stale, so commands that depend on is_view_current() must wait.
  [[nodiscard]] virtual bool has_stalled_recently() const = 0;
  // As of the partner's last heartbeat. False if it is down or silent.
  [[nodiscard]] virtual bool is_partner_serving() const = 0;
  // As of the last mailbox record that this controller has seen.
  [[nodiscard]] virtual bool has_feature(Feature feature) const = 0;
  // Returns the same object until hosts, volumes or mappings may have changed. Returns null unless
  // this controller is the pool's owner or its in_sync partner.
  [[nodiscard]] virtual const std::shared_ptr<const AccessView>& get_access_view() = 0;

  // Returns the UUID from which the target names of a pool of this pair are formed, once this
  // controller has read that pool's mailbox.
  [[nodiscard]] virtual std::optional<Uuid> find_target_uuid(size_t pool_index) const = 0;
  // See MovedSubsystems. Also for any pool of this pair.
  [[nodiscard]] virtual std::set<SubsystemName> list_moved_subsystems(
      size_t pool_index, const std::string& host_nqn) const = 0;

  // Returns the volume's allocated size at the last checkpoint, if this controller serves the pool.
  [[nodiscard]] virtual std::optional<uint64_t> find_used_bytes(VolumeId volume_id) const = 0;

  // For a command that needs no request to the pool. True unless this controller knows that the
  // volume's persistent reservation forbids the initiator to write.
  [[nodiscard]] virtual bool admits_writer(CredentialId credential_id, InitiatorId initiator_id,
                                           VolumeId volume_id) const = 0;
  // False if this controller knows that a stock host's mapping, or a fence or writer claim, refuses
  // its writes. client_id is that of its PoolSession, or 0 to check only the mapping.
  [[nodiscard]] virtual bool has_write_access(CredentialId credential_id, ClientId client_id,
                                              VolumeId volume_id) const = 0;
  // True if this controller knows of a key that is registered for the volume.
  [[nodiscard]] virtual bool has_registrations(VolumeId volume_id) const = 0;
  // Passes the new PersistentReservationEvents to all front ends, which also happens periodically.
  // Not while the pool sends a reply.
  virtual void deliver_events() = 0;

  // True if the pool would refuse a repetition of this applied request as its possible retry. Call
  // report_delivery() once its status has reached the host. See ComparisonHistory.
  [[nodiscard]] virtual bool awaits_delivery(const SessionRequestId& id) const = 0;
  // Also after a handover, but not while the pool sends a reply.
  virtual void report_delivery(std::span<const SessionRequestId> ids) = 0;
  // Instead, if the command has ended without a final status, so that the host will repeat it.
  virtual void report_abandonment(std::span<const SessionRequestId> ids) = 0;

  // Returns null while this controller has no current copy of the pool's state.
  [[nodiscard]] virtual const HostTable* find_hosts() const = 0;

  // See PathTable for both.
  [[nodiscard]] virtual StockPath find_partner_path(CredentialId credential_id,
                                                    const std::string& protocol) const = 0;
  [[nodiscard]] virtual uint64_t find_logout_id(CredentialId credential_id,
                                                std::string_view protocol,
                                                uint64_t boot_id) const = 0;
  // True on the partner if the initiator is another boot than a writer of one of its host's volumes
  // that is connected to the owner. Its path would be taken for that writer's.
  [[nodiscard]] virtual bool is_clone_of_writer(CredentialId credential_id,
                                                const WriterIdentity& identity,
                                                std::string_view peer_address) const = 0;
  // True if machine is certainly not its host's writer of the volumes that are moving to this pool.
  [[nodiscard]] virtual bool is_clone_of_incoming_writer(const StockMachine& machine) const = 0;
  // For two machines of one host. True if newcomer writes a volume that is moving to this pool, and
  // holder writes neither such a volume nor one of this pool.
  [[nodiscard]] virtual bool must_yield_to_writer(const StockMachine& holder,
                                                  const StockMachine& newcomer) const = 0;
  // Only for a protocol with a ProtocolTraits::instance_name, and not while the pool sends a reply.
  virtual void report_login(const FrontEnd& front_end, CredentialId credential_id) = 0;
  // The host has closed path on purpose, and will not try to restore it.
  virtual void report_disconnect(const FrontEnd& front_end, const HostPath& path) = 0;
};

}  // namespace pairstore
