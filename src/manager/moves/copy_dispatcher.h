#pragma once

#include <set>

#include "base/rate_limiter.h"
#include "base/task_set.h"
#include "copier/range_set.h"
#include "manager/moves/move_endpoint.h"
#include "runtime/condition.h"

namespace pairstore {

// Divides a move's copies into jobs for the owner of its source, which sends the data straight to
// the destination. It keeps as many in flight as the pools complete within a few seconds.
class CopyDispatcher {
 public:
  CopyDispatcher(Clock& clock, MoveEndpoint& source, proto::PoolLocation destination,
                 proto::MoveProgress& progress)
      : clock_(clock),
        source_(source),
        destination_(std::move(destination)),
        progress_(progress),
        condition_(clock) {}

  // A rate of 0 means no limit.
  void limit_rate(uint64_t bytes_per_second) { bytes_per_second_ = bytes_per_second; }
  // Ends the current copy, as a failed job does.
  void abort_copy(const Error& error);

  // Returns once the last job has been submitted. changes must stay valid until then.
  Task<> submit_changes(VolumeId source_id, VolumeId image_id, const ChangeSet& changes);
  // Waits for all submitted jobs, and returns the first error since the previous call.
  Task<Status> wait_for_jobs();

 private:
  Task<> submit_ranges(proto::CopyJob job, const RangeSet& ranges, bool are_zeroed);
  [[nodiscard]] uint64_t get_job_bytes() const;
  Task<> submit_job(proto::CopyJob job, uint64_t written_bytes);
  Task<> run_job(proto::MoveQuery query, uint64_t written_bytes);

  Clock& clock_;
  MoveEndpoint& source_;
  proto::PoolLocation destination_;
  proto::MoveProgress& progress_;
  Condition condition_;
  Status status_;
  uint64_t next_number_ = 0;
  std::set<uint64_t> unanswered_numbers_;
  uint64_t unanswered_bytes_ = 0;
  uint64_t window_bytes_ = kMiB;  // The limit of unanswered_bytes_.
  uint64_t bytes_per_second_ = 0;
  RateLimiter rate_limiter_{/*burst_duration=*/std::chrono::milliseconds(10)};
  TaskSet jobs_;
};

}  // namespace pairstore
