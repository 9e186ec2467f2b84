#include "store/segments/time_slicer.h"

namespace pairstore {
namespace {

constexpr Duration kSliceDuration = std::chrono::microseconds(50);

}  // namespace

TimeSlicer::TimeSlicer(Clock& clock)
    : clock_(clock), timer_(clock.create_timer([this] { run_slice(); })) {}

Task<> TimeSlicer::reserve_time(Duration cost) {
  if (used_time_ >= kSliceDuration) {
    Completion<std::monostate> slice_start;
    waiters_.push_back(slice_start.make_callback());
    if (!timer_->is_pending()) timer_->start(kYieldDelay);
    co_await slice_start;
  }
  used_time_ += cost;
}

void TimeSlicer::run_slice() {
  used_time_ = Duration::zero();
  while (!waiters_.empty() && used_time_ < kSliceDuration) {
    Callback<std::monostate> waiter = std::move(waiters_.front());
    waiters_.pop_front();
    waiter({});
  }
  if (!waiters_.empty() && !timer_->is_pending()) timer_->start(kYieldDelay);
}

}  // namespace pairstore
