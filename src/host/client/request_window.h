#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <deque>
#include <list>
#include <map>
#include <optional>

#include "protocol/host_protocol.h"

namespace pairstore {

// One call of the PoolClient API, of any size.
struct Operation {
  HostOpcode opcode{};
  VolumeId volume_id = 0;
  uint64_t offset = 0;
  uint64_t length = 0;          // 0 for a control message.
  ByteSpan payload;             // The data of kWrite, or the control message.
  MutableByteSpan destination;  // For kRead.
  Bytes* reply = nullptr;       // For a control message and for kMapAllocation.
  bool needs_session = true;    // Waits until the session is open and has fenced earlier ones.
  bool is_barrier = false;      // No later request is issued before its reply.
  TimePoint deadline = TimePoint::max();
  const void* requester_id = nullptr;  // See RequesterId.
  Callback<Status> on_complete;
};

inline bool is_block_mutation(HostOpcode opcode) {
  return opcode == HostOpcode::kWrite || opcode == HostOpcode::kZero;
}

// Returns the length of the first wire request for a range.
uint64_t get_request_length(HostOpcode opcode, uint64_t offset, uint64_t length);

// Splits operations into wire requests, numbers them, and bounds those that are unanswered. It does
// no I/O and calls no callback outside run_completions().
class RequestWindow {
 private:
  struct OperationState;
  using OperationHandle = std::list<OperationState>::iterator;

 public:
  // Operations up to this size have their own budget, so they never wait for larger ones.
  static constexpr uint64_t kMaxSmallTransferSize = 64 * kKiB;
  // Unanswered bytes of the small operations, and again of the large ones.
  static constexpr uint64_t kQueueBudget = 4 * kMiB;

  struct Request {
    [[nodiscard]] const Operation& get_operation() const { return *operation; }
    [[nodiscard]] ByteSpan get_payload() const;
    [[nodiscard]] bool is_mutating() const;

    OperationHandle operation;
    HostRequest header;        // Without first_unanswered, which changes between transmissions.
    uint64_t split_index = 0;  // Keeps the order of deferred requests.
    uint32_t send_count = 0;
    bool is_finished = false;
    bool needs_retry = false;
    bool is_on_read_connection = false;  // Its last transmission is. See ReadConnections.
    bool is_in_doubt = false;            // Its session has expired, and may have applied it.
  };

  // Requires that no request has been issued.
  void set_next_sequence_number(uint64_t sequence_number) { first_unanswered_ = sequence_number; }
  // If is_held, the operation is not issued before release_held_operations().
  void add_operation(Operation operation, bool is_held = false);
  void release_held_operations();
  void add_failed_operation(Operation operation, Error error);

  // Returns a new request for the caller to send, or nullptr if there is none or no room for it.
  Request* issue_request(ClientId client_id, bool is_session_ready);
  // Returns nullptr if the request that reply answers is finished or unknown.
  Request* find_request(const HostReply& reply);
  // Finishing and reissuing invalidate request. A reissued one gets a new request ID.
  void finish_request(Request& request, Status status);
  void reissue_request(Request& request);
  [[nodiscard]] bool has_requests_in_doubt() const;
  // Finishes each reissued request that is_in_doubt with find_result(its former header), unless
  // that returns nullopt.
  void resolve_requests_in_doubt(
      absl::FunctionRef<std::optional<Status>(const HostRequest&)> find_result);
  // Invalidates request, which the pool has refused with kDeferred. It and the volume's later
  // requests wait here until resume_time, and then start slowly. Other volumes are not delayed.
  void defer_request(Request& request, TimePoint resume_time);
  // Returns the next time at which to call it, if a volume still waits.
  std::optional<TimePoint> resume_deferred_volumes(TimePoint now);
  // The selected reads, writes and zeroes send no further request, and fail with error once those
  // already sent are answered.
  void cancel_operations(absl::FunctionRef<bool(const Operation&)> is_selected, const Error& error);
  // Fails every operation whose deadline is at or before time, without waiting for its replies.
  // Returns true if the pool may still apply a write or zero of theirs.
  bool abandon_operations(TimePoint time, const Error& error);
  // Calls on_complete of the operations that had finished before the call.
  void run_completions();

  // In sequence order. Includes finished requests that follow an unfinished one.
  std::deque<Request>& get_requests() { return requests_; }
  [[nodiscard]] uint64_t get_first_unanswered() const { return first_unanswered_; }
  [[nodiscard]] uint64_t get_next_sequence_number() const {
    return first_unanswered_ + requests_.size();
  }
  // True if a read, write or zero of a volume other than volume_id waits for room.
  [[nodiscard]] bool has_other_queued_volume(VolumeId volume_id) const;
  [[nodiscard]] bool is_idle() const { return active_.empty(); }
  [[nodiscard]] TimePoint find_earliest_deadline() const;

 private:
  struct Queue {
    std::deque<OperationHandle> operations;  // With bytes left to issue; served round-robin.
    uint64_t unanswered_bytes = 0;
  };
  enum QueueIndex : uint8_t { kSessionlessQueue, kSmallQueue, kLargeQueue, kQueueCount };

  struct OperationState : Operation {
    Queue* queue = nullptr;
    bool is_queued = false;
    uint64_t issued_length = 0;
    size_t request_count = 0;  // Unfinished, in requests_, reissues_ and deferred_volumes_.
    Status status;             // The first error of any of its requests.
  };

  struct DeferredVolume {
    std::deque<Request> requests;  // By split_index. Not empty.
    std::optional<TimePoint> resume_time;
    size_t credit_count = 0;  // The requests that may be issued. Each answer adds two.
  };

  Request* issue_deferred_request(ClientId client_id);
  // Returns nullptr if the queue has no request that may be sent now.
  Request* issue_queued_request(Queue& queue, ClientId client_id);
  OperationHandle allocate_operation(Operation operation);
  Request split_next_request(Queue& queue);
  Request& append_request(Request request, ClientId client_id);
  void remove_request(Request& request);
  void advance_first_unanswered();
  void record_error(OperationHandle operation, Error error);
  void release_operation(OperationHandle operation);

  std::list<OperationState> active_;
  std::list<OperationState> finished_;
  std::list<OperationState> unused_;  // Recycled, so that an operation allocates nothing.
  std::array<Queue, kQueueCount> queues_;
  std::deque<OperationHandle> held_operations_;  // They count as queued.
  size_t next_queue_index_ = 0;
  uint64_t split_count_ = 0;
  std::deque<Request> requests_;  // The first has the sequence number first_unanswered_.
  std::deque<Request> reissues_;
  std::map<VolumeId, DeferredVolume> deferred_volumes_;
  uint64_t first_unanswered_ = 1;
  // Of the last abandoned request that mutates. Nothing is issued until first_unanswered_ has
  // passed it, so the pool refuses it once it has applied any later write.
  uint64_t abandoned_sequence_number_ = 0;
  uint64_t barrier_sequence_number_ = 0;  // See Operation::is_barrier.
};

}  // namespace pairstore
