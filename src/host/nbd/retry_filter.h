#pragma once

#include <list>

#include "host/nbd/nbd_export.h"
#include "host/nbd/peer_writes.h"

namespace pairstore::nbd {

// Passes the writes of one export to its pool client, except those that the NBD client has retried
// on another gateway of this machine. Such a write could otherwise land after later ones.
//
// The gateway that has applied the retry reports it and suspends this one's session before it
// answers. This one looks for reports before it submits a write, and before its session resumes.
class RetryFilter {
 public:
  struct Write {
    RequesterId requester_id = nullptr;
    uint64_t offset = 0;
    uint64_t length = 0;
    ByteSpan data;  // Empty for a trim or write-zeroes.
    // The client has sent the write between these two times.
    TimePoint earliest_send_time;
    TimePoint receive_time;
    Callback<Status> on_complete;  // May run inside submit_write().
  };

  explicit RetryFilter(const NbdExport& volume) : volume_(volume) {}
  RetryFilter(const RetryFilter&) = delete;
  RetryFilter& operator=(const RetryFilter&) = delete;
  ~RetryFilter() = default;

  void submit_write(Write write);
  // See PoolClient::cancel_writes().
  void cancel_writes(RequesterId requester_id);
  // Must be called when the session may write again, before it does.
  void handle_resumption();
  // Every write that was sent before input_time has been passed to submit_write().
  void publish_progress(TimePoint input_time);

 private:
  struct PendingWrite {
    Write write;
    std::optional<Status> retry_result;  // Set once it has been cancelled because of a retry.
    uint64_t suspension_number = 0;      // From PeerWrites::report_write().
  };
  using WriteList = std::list<PendingWrite>;

  // Returns the answer to a write that must not be applied.
  [[nodiscard]] std::optional<Status> find_retry_result(const Write& write) const;
  void handle_reply(WriteList::iterator pending, Status status);
  void finish_write(WriteList& list, WriteList::iterator pending, Status status);
  Task<> suspend_peers();

  const NbdExport& volume_;
  WriteList submitted_writes_;
  WriteList applied_writes_;  // Their answers wait for suspension_task_.
  WriteList unused_writes_;   // Recycled, so that a write allocates nothing.
  uint64_t completed_suspension_number_ = 0;
  Task<> suspension_task_;
};

}  // namespace pairstore::nbd
