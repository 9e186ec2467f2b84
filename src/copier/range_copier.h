#pragma once

#include "base/lifetime_guard.h"
#include "base/rate_limiter.h"
#include "copier/copy_channel.h"
#include "copier/range_set.h"

namespace pairstore {

// Copies ranges from one pool to another, for moves and replications. It keeps as many requests in
// flight as its channel allows. Those that it has submitted continue if it is destroyed.
class RangeCopier {
 public:
  // on_copied gets the length of each write that has succeeded.
  RangeCopier(Clock& clock, CopyChannel& channel, Callback<uint64_t> on_copied)
      : clock_(clock), channel_(channel), on_copied_(std::move(on_copied)) {}

  // A rate of 0 means no limit.
  void limit_rate(uint64_t bytes_per_second) { bytes_per_second_ = bytes_per_second; }

  // True if the next wait_for_requests() will return an error.
  [[nodiscard]] bool has_failed() const { return !status_; }

  // Returns once the last request has been submitted. changes must stay valid until then, and its
  // two sets must be disjoint.
  Task<> submit_changes(VolumeId source_id, VolumeId destination_id, const ChangeSet& changes);
  // Waits for all submitted requests, and returns the first error since the previous call.
  Task<Status> wait_for_requests();

 private:
  Task<> wait_for_window(uint64_t length);
  // Counts a request, and returns the callback for its completion.
  Callback<Status> track_request(uint64_t length);

  Clock& clock_;
  CopyChannel& channel_;
  Callback<uint64_t> on_copied_;
  Status status_;
  size_t request_count_ = 0;
  uint64_t buffered_bytes_ = 0;
  CopyChannel::BusyToken busy_token_;  // Held while request_count_ is not 0.
  uint64_t bytes_per_second_ = 0;
  RateLimiter rate_limiter_{/*burst_duration=*/std::chrono::milliseconds(2)};
  LifetimeGuard lifetime_;
};

}  // namespace pairstore
