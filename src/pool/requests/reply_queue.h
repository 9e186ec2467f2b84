#pragma once

#include <absl/container/btree_map.h>

#include <deque>

#include "base/error.h"
#include "config/principal.h"
#include "pool/replication.h"
#include "protocol/persistent_reservation_rules.h"
#include "store/store.h"

namespace pairstore {

enum class RequestStage : uint8_t { kUnscheduled, kWaiting, kStarted, kInLatencyWindow };

// A request and the connection that it arrived on.
struct RequestContext {
  uint64_t connection_id;
  HostRequest request;
  TimePoint arrival_time;
  CredentialId credential_id;  // Of the connection's principal.
  // The host's protocol has command timeouts and no request IDs. Its front end sends no request
  // twice, so the duplicate table is not consulted.
  bool is_from_stock_host = false;
  // False if the memory budget has no room for a request that waits for its volume's limit. The
  // limit then yields, unless the request accepts deferral.
  bool can_wait_for_limit = true;
  // The index among StoreReaders of the connection's thread, unless that is the pool's loop.
  std::optional<uint8_t> thread_index;
  // Set by the Scheduler.
  RequestStage stage = RequestStage::kUnscheduled;
  TimePoint start_time;
  // Set by the pool on a stock host's request that waits for its volume's limit.
  bool is_exempt_from_flow_control = false;
};

inline InitiatorId get_initiator_id(const RequestContext& context) {
  return context.is_from_stock_host ? context.request.flags : kNativeInitiatorId;
}

// Returns the blocks that the request touches.
inline BlockRange get_block_range(const HostRequest& request) {
  const uint64_t first_block = request.offset / kBlockSize;
  return {
      .volume_id = request.volume_id,
      .first_block = first_block,
      .block_count = divide_rounding_up(request.offset + request.length, kBlockSize) - first_block};
}

// The connections that one front-end thread has to a pool. It is called on that thread.
class ThreadReplySink {
 public:
  virtual ~ThreadReplySink() = default;

  // For a kRead that has succeeded. data is valid during the call. The connection may have closed,
  // and the epoch may have ended.
  virtual void send_read_reply(Epoch epoch, uint64_t connection_id, const HostRequest& request,
                               ByteSpan data, Lsn committed_lsn) = 0;
};

class ReplySink {
 public:
  virtual ~ReplySink() = default;

  // One of the next two is called exactly once per request, unless the pool stops serving first.
  virtual void send_reply(const RequestContext& context, const Result<ByteSpan>& result,
                          Lsn committed_lsn) = 0;
  // A ThreadReplySink has got the reply.
  virtual void record_thread_reply(const RequestContext& /*context*/) {}
  // Returns null if the loop sends all replies. The result outlives the PoolServer.
  virtual ThreadReplySink* find_thread_sink(size_t /*thread_index*/) { return nullptr; }
};

// What decides whether a read may be answered.
struct ReplicationProgress {
  uint64_t committed_offset = 0;
  Lsn committed_lsn = 0;
  uint64_t confirmed_check_id = 0;

  bool operator==(const ReplicationProgress&) const = default;
};

// A reply that reveals the pool's state without having journaled anything.
struct ReadReply {
  ReadReply(const RequestContext& request_context, size_t buffer_size)
      : context(request_context), buffer(buffer_size) {}

  // For a kRead, whose buffer holds every block that it touches.
  [[nodiscard]] ByteSpan get_requested_bytes() const {
    return buffer.get_bytes().subspan(context.request.offset % kBlockSize, context.request.length);
  }

  RequestContext context;
  UninitializedBytes buffer;
  Result<ByteSpan> result;
  int unmet_condition_count = 3;  // The result, the commit and the ownership check.
};

// Holds each reply until no takeover can make it wrong.
class ReplyQueue {
 public:
  // on_reply runs before each call of sink.
  ReplyQueue(Replication& replication, ReplySink& sink, Callback<const RequestContext&> on_reply)
      : replication_(replication), sink_(sink), on_reply_(std::move(on_reply)) {}

  // For a request that has a journal record. required_offset must not decrease between calls.
  void send_after_commit(const RequestContext& context, Status status, uint64_t required_offset);

  // The reply is sent once both of these have been called, required_offset is committed, and an
  // ownership check that started after hold_read_reply() has succeeded.
  void hold_read_reply(const std::shared_ptr<ReadReply>& reply, uint64_t required_offset);
  void set_read_result(const std::shared_ptr<ReadReply>& reply, Result<ByteSpan> result);
  // Calls hold_read_reply() and set_read_result(), with a copy of result.
  void send_read_reply(const RequestContext& context, Result<ByteSpan> result,
                       uint64_t required_offset);

  // For a read that its connection's thread holds. It may reply once get_progress() has reached
  // required_offset and the returned check ID. Then call record_thread_reply().
  uint64_t request_ownership_check(const HostRequest& request, uint64_t required_offset);
  [[nodiscard]] ReplicationProgress get_progress() const;
  void record_thread_reply(const RequestContext& context);
  ThreadReplySink* find_thread_sink(size_t thread_index) {
    return sink_.find_thread_sink(thread_index);
  }

  // For a refused binding, and for a request on an unbound connection. A reverted owner has old
  // bindings, so these wait for an ownership check. They keep their order: the client must get the
  // refusal before the errors of the following requests, which it would retry.
  void send_binding_error(const RequestContext& context, const Error& error);

  // For an error that reveals nothing about the pool's state, and that leaves no record.
  void send_immediate_reply(const RequestContext& context, const Result<ByteSpan>& result);

  // The committed position or the confirmed check ID has advanced.
  void send_ready_replies();

 private:
  struct WriteReply {
    RequestContext context;
    Status status;
    uint64_t required_offset;
  };

  // The only place where a write is acknowledged.
  void acknowledge_committed_writes();
  void meet_condition(const std::shared_ptr<ReadReply>& reply);

  Replication& replication_;
  ReplySink& sink_;
  Callback<const RequestContext&> on_reply_;
  std::deque<WriteReply> write_replies_;
  std::deque<std::pair<uint64_t, std::shared_ptr<ReadReply>>> reads_by_check_id_;
  absl::btree_multimap<uint64_t, std::shared_ptr<ReadReply>> reads_by_required_offset_;
};

}  // namespace pairstore
