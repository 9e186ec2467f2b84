#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include "frontend/pool_port.h"
#include "protocol/host_rules.h"
#include "protocol/writer_identity.h"
#include "runtime/clock.h"

namespace pairstore {

// A session that the controller holds for a host whose protocol has no request IDs. It lasts for
// one epoch, and is ready once the journal has committed the fencing of the host's earlier
// sessions. It never sends a request twice.
class PoolSession {
 public:
  // The requests that one command of a host may need.
  static constexpr size_t kMaxBatchSize = 512;

  // Must not submit a request or destroy the session.
  using ReplyCallback = Callback<const Result<ByteSpan>&>;

  // Precedes the reply to a request for which PoolPort::awaits_delivery() is true.
  using TrackingCallback = Callback<const SessionRequestId&>;

  struct Options {
    Clock& clock;
    PoolPort& port;
    Principal principal;
    uint64_t incarnation;                    // Random.
    std::optional<WriterIdentity> identity;  // Absent if the session will not write.
    std::string peer_address;
    // on_change and on_failure must not destroy the PoolSession.
    Callback<> on_change;  // can_submit() has changed.
    Callback<const Error&> on_failure;
    std::string instance_name = kStockInstanceName;  // It fences the earlier sessions of this name.
  };

  explicit PoolSession(Options options);

  void open();
  // Cancels the requests that the pool has not executed. The host keeps its writer claims,
  // because it may still have the other path. See CloseSession.is_final. Only destruction may
  // follow.
  void close(bool is_final);
  // The requests that the pool has not admitted yet fail with kCancelled.
  void cancel_requests();
  void cancel_requests(const MemoryAccount& account);
  // For the end of one of the host's connections. Its requests that the pool has not admitted yet
  // are never executed, and none of its requests gets a reply. Not while the pool sends a reply.
  void remove_account(const MemoryAccount& account);
  void postpone_expiry();
  // Tells the pool the boot ID with which the partner sees the host, if that is new.
  void confirm_partner_path();

  [[nodiscard]] bool is_ready() const { return is_ready_; }
  // Also true if the session has waited for the journal for a while. Reads then start at once, and
  // other requests when it is ready.
  [[nodiscard]] bool can_submit() const { return is_ready_ || is_open_delayed_; }
  // 0 until the pool has opened the session.
  [[nodiscard]] ClientId get_client_id() const { return client_id_; }
  // Fills in the request ID. The request counts in account until its reply, unless account is null.
  void submit_request(HostRequest request, RequestPayload payload, MemoryAccount* account,
                      ReplyCallback on_reply, TrackingCallback on_tracked_reply = nullptr);
  // Answers every unanswered request with kNotOwner. Only destruction may follow.
  void abort_requests();

 private:
  struct PendingRequest {
    MemoryAccount* account;
    bool is_limited = false;  // It has moved to the budget's limited share.
    ReplyCallback on_reply;
    TrackingCallback on_tracked_reply;
  };

  struct HeldRequest {
    HostRequest request;
    RequestPayload payload;
    MemoryAccount* account;
    bool is_cancelled = false;
  };

  void send_request(HostRequest request, RequestPayload payload, MemoryAccount* account);
  void release_held_requests();
  // A null account selects all.
  void cancel_held_requests(const MemoryAccount* account);
  std::unique_ptr<RequestChannel> open_channel();
  RequestChannel& get_channel(const MemoryAccount* account);
  void request_session();
  void fence_earlier_sessions();
  void handle_reply(const HostRequest& request, const Result<ByteSpan>& result);
  void submit_message(HostOpcode opcode, const google::protobuf::MessageLite& message,
                      Callback<ByteSpan> on_success);

  Options options_;
  std::unique_ptr<RequestChannel> channel_;  // For requests without an account.
  // The order in which channels are cancelled has no effect.
  absl::flat_hash_map<const MemoryAccount*, std::unique_ptr<RequestChannel>> channels_by_account_;
  ClientId client_id_ = 0;
  bool is_ready_ = false;
  bool is_open_delayed_ = false;
  std::list<HeldRequest> held_requests_;  // Oldest first.
  StockPath confirmed_partner_path_;
  uint64_t next_sequence_number_ = 0;
  absl::btree_map<uint64_t, PendingRequest> pending_requests_;  // By sequence number.
  std::unique_ptr<Timer> step_timer_;
  std::unique_ptr<Timer> delay_timer_;
  std::unique_ptr<Timer> release_timer_;
};

}  // namespace pairstore
