#pragma once

#include <optional>
#include <set>
#include <vector>

#include "config/principal.h"
#include "protocol/host.pb.h"
#include "protocol/host_protocol.h"
#include "protocol/persistent_reservation_rules.h"
#include "protocol/writer_identity.h"

namespace pairstore {

class ThreadReplySink;

// What path tracking must know about the hosts of a protocol.
struct ProtocolTraits {
  std::string_view name;
  // A host that cannot reach the owner is served through the owner's partner.
  bool has_relay = false;
  // Of a protocol whose logins the pool records, and otherwise empty. See proto::StockLogins.
  std::string_view instance_name;
  // The time within which a host with default settings restores a path that works again.
  Duration reconnect_timeout{};
  // For how long such a host tries to restore a lost path.
  Duration path_loss_timeout{};
};

// A working connection of a host to this controller.
struct HostPath {
  // The credential and the client ID match this path with the same client's path to the partner.
  CredentialId credential_id = kAdministratorCredentialId;
  ClientId client_id = 0;  // 0 in a protocol whose sessions do not span controllers.
  VolumeId volume_id = 0;  // A volume that the client has accessed on this path, or 0.
  bool is_relayed = false;
  uint64_t boot_id = 0;  // The WriterIdentity::boot_id of a stock host.
  // The host may not have added it to its multipath device yet, or may not have reinstated it.
  bool is_probing = false;
  // The same with a longer timeout or none, which applies only if one of the host's paths
  // is_checked.
  bool awaits_path_checks = false;
  // The host's multipath software checks it regularly. For NVMe, the host has connected every
  // subsystem of its volumes.
  bool is_checked = false;
  bool is_silent = false;  // It is open, but does not count, because the host is not heard on it.

  bool operator==(const HostPath&) const = default;
};

// What a controller knows of one path of a stock host. See WriterIdentity.
struct StockPath {
  uint64_t boot_id = 0;
  uint64_t logout_id = 0;

  bool operator==(const StockPath&) const = default;
};

// The machine at the other end of a stock host's paths to this controller.
struct StockMachine {
  WriterIdentity identity;
  std::string peer_address;  // Empty if the host may use multiple addresses.
};

// One protocol's server for one pool. To add a protocol, implement this class on top of PoolPort,
// and add it to the RequestRouter in controller/pool_node.cc.
class FrontEnd {
 public:
  virtual ~FrontEnd() = default;

  [[nodiscard]] virtual ProtocolTraits get_traits() const = 0;
  [[nodiscard]] virtual std::vector<HostPath> list_paths() const = 0;

  // This controller now executes the pool's requests.
  virtual void handle_serving_start(const proto::OwnerAnnouncement& announcement) = 0;
  // Unanswered requests get no reply. If is_handover, none of them has been journaled. Otherwise
  // their outcome is unknown.
  virtual void handle_serving_stop(bool is_handover) = 0;
  // PoolPort::is_isolated() has changed while the pool is served. Unanswered requests still get
  // their replies if the isolation ends in the same epoch.
  virtual void handle_isolation_change() {}
  // The host has connected to the partner of this serving controller, and never to this one.
  virtual void handle_host_arrival(CredentialId /*credential_id*/) {}
  // The host has closed all its paths to the pool on purpose. See PoolPort::report_disconnect().
  virtual void handle_host_departure(CredentialId /*credential_id*/) {}
  // Called on both controllers, and never while the pool sends a reply.
  virtual void handle_persistent_reservation_event(const PersistentReservationEvent& /*event*/) {}
  // Executes a request that the partner has relayed, and calls on_complete from the event loop.
  // Returns false instead if the request's host has no SCSI session in this front end.
  virtual bool try_clear_task_sets(const TaskSetRequest& /*request*/, Callback<> /*on_complete*/) {
    return false;
  }
  // Returns the host's machine if it would switch to this controller for each of these standby
  // mappings.
  [[nodiscard]] virtual std::optional<StockMachine> find_standby_machine(
      CredentialId /*credential_id*/, const std::set<VolumeId>& /*volume_ids*/) const {
    return std::nullopt;
  }
  // True if a session of this front end holds a RESERVE(6) of the volume.
  [[nodiscard]] virtual bool is_unit_reserved(VolumeId /*volume_id*/) const { return false; }
  // An operator's command is about to be answered. No waiting request of a connection that it has
  // revoked may start afterwards. Called while the pool sends that reply.
  virtual void apply_revocations() {}
  // See ReplySink for both. Only one front end may have sinks.
  virtual ThreadReplySink* find_thread_sink(size_t /*thread_index*/) { return nullptr; }
  virtual void record_thread_reply(uint64_t /*channel_id*/, const HostRequest& /*request*/) {}
  // reason is empty unless this controller knows that the pool is offline.
  virtual void handle_offline_reason(const std::string& /*reason*/) {}
};

}  // namespace pairstore
