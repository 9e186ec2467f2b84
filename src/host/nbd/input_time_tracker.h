#pragma once

#include <algorithm>
#include <deque>
#include <utility>

#include "base/types.h"

namespace pairstore::nbd {

// A lower bound of the time at which a client has sent the requests that its connection has not
// read yet. A Unix stream socket has no timestamps.
class InputTimeTracker {
 public:
  explicit InputTimeTracker(TimePoint time) : input_time_(time), mark_time_(time) {}

  [[nodiscard]] TimePoint get_input_time() const { return input_time_; }
  void record_pause() { was_paused_ = true; }

  // The client had sent at most sent_bytes at time, and its socket had space for more.
  void record_sent_bytes(uint64_t sent_bytes, TimePoint time) {
    if (!samples_.empty() && samples_.back().sent_bytes == sent_bytes) samples_.pop_back();
    samples_.push_back({sent_bytes, time});
    apply_samples();
  }

  // The connection has read the header of a request that has size_bytes with header and payload.
  void advance_position(uint64_t size_bytes) {
    next_request_position_ += size_bytes;
    bytes_since_mark_ += size_bytes;
    apply_samples();
  }

  // The event loop has run continuously since time. is_paused is the connection's present state.
  void advance_time(TimePoint time, bool is_paused) {
    if (!std::exchange(was_paused_, is_paused)) {
      input_time_ = std::max(input_time_, time);
    } else if (bytes_since_mark_ >= kMaxBacklogBytes) {
      input_time_ = std::max(input_time_, mark_time_);
    } else {
      return;
    }
    mark_time_ = time;
    bytes_since_mark_ = 0;
  }

 private:
  struct Sample {
    uint64_t sent_bytes = 0;
    TimePoint time;
  };

  void apply_samples() {
    for (; !samples_.empty() && samples_.front().sent_bytes <= next_request_position_;
         samples_.pop_front()) {
      input_time_ = std::max(input_time_, samples_.front().time);
    }
  }

  // More than the buffers between a client and a paused connection hold.
  static constexpr uint64_t kMaxBacklogBytes = 16 * kMiB;

  TimePoint input_time_;
  TimePoint mark_time_;
  uint64_t bytes_since_mark_ = 0;
  bool was_paused_ = false;
  uint64_t next_request_position_ = 0;  // In the client's byte stream.
  std::deque<Sample> samples_;
};

}  // namespace pairstore::nbd
