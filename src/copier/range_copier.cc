#include "copier/range_copier.h"

#include "protocol/host_protocol.h"

namespace pairstore {
namespace {

// Returns the end of the request that copies a range from offset on.
uint64_t get_request_end(uint64_t offset, uint64_t range_end) {
  return std::min(range_end, align_up(offset + 1, kMaxTransferSize));
}

}  // namespace

Task<> RangeCopier::submit_changes(VolumeId source_id, VolumeId destination_id,
                                   const ChangeSet& changes) {
  for (const auto& range : changes.zeroed_ranges.get_end_offsets()) {
    if (!status_) co_return;
    co_await wait_for_window(0);
    channel_.zero_range(destination_id, range.first, range.second - range.first, track_request(0));
  }
  for (const auto& range : changes.written_ranges.get_end_offsets()) {
    for (uint64_t offset = range.first; offset < range.second && status_;) {
      const uint64_t length = get_request_end(offset, range.second) - offset;
      co_await wait_for_window(length);
      channel_.copy_range(source_id, destination_id, offset, length, track_request(length));
      offset += length;
    }
  }
}

Task<Status> RangeCopier::wait_for_requests() {
  while (request_count_ > 0) co_await channel_.get_condition().wait();
  co_return std::exchange(status_, {});
}

Task<> RangeCopier::wait_for_window(uint64_t length) {
  if (bytes_per_second_ != 0) {
    const TimePoint now = clock_.get_time();
    rate_limiter_.charge_cost(divide_by_rate(length, bytes_per_second_), now);
    const Duration delay = rate_limiter_.get_delay(now);
    if (delay > Duration::zero()) co_await sleep_for(clock_, delay);
  }
  while (request_count_ > 0 && !channel_.has_window(request_count_ + 1, buffered_bytes_ + length)) {
    co_await channel_.get_condition().wait();
  }
}

Callback<Status> RangeCopier::track_request(uint64_t length) {
  if (request_count_++ == 0) busy_token_ = channel_.make_busy_token();
  buffered_bytes_ += length;
  return [this, length, lifetime = lifetime_.make_observer()](Status status) {
    if (lifetime.expired()) return;
    if (--request_count_ == 0) busy_token_.reset();
    buffered_bytes_ -= length;
    if (status) on_copied_(length);
    if (status_) status_ = std::move(status);
  };
}

}  // namespace pairstore
