#include "runtime/linux/event_loop.h"

#include <sched.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <algorithm>
#include <thread>

#include "runtime/linux/errno_error.h"

namespace pairstore {
namespace {
// Slots of 8 values in the switch file, from index 512: tid, busy, >300us, >1ms, >3ms, blocks, iterations.
int64_t* get_slot() {
  static int64_t* values = []() -> int64_t* {
    const char* path = getenv("PROBE_SWITCHES");
    if (!path) return new int64_t[1 << 17]();
    return (int64_t*)mmap(nullptr, 1 << 20, PROT_READ | PROT_WRITE, MAP_SHARED, open(path, O_RDWR), 0);
  }();
  thread_local int64_t* slot = [] {
    int64_t* s = values + 520 + 8 * (__atomic_fetch_add(values + 512, 1, __ATOMIC_RELAXED) % 16000);
    s[0] = gettid();
    return s;
  }();
  return slot;
}

constexpr Duration kMaxBackgroundDuration = std::chrono::milliseconds(10);
// Enough for the first disk log writes after a takeover.
constexpr size_t kInitialDiskBufferSize = 4 * kMiB;
constexpr std::chrono::milliseconds kFailedWaitDelay(1);

}  // namespace

BufferPool& EventLoop::get_disk_buffer_pool() {
  disk_buffer_arena_.reserve_bytes(kInitialDiskBufferSize);
  return disk_buffer_pool_;
}

void EventLoop::run_iteration(Duration max_wait) {
  wait_for_events(max_wait);
  // Read before the handlers run: a timeout that expires during a slow handler must not fire until
  // the input that arrived in the meantime has been read.
  const TimePoint wake_time = wake_time_ = get_time();
  for (const epoll_event& event : ready_events_) {
    if (auto* source = static_cast<EventSource*>(event.data.ptr))
      source->handle_events(event.events);
  }
  ready_events_ = {};
  callbacks_.run_callbacks();
  timers_.run_zero_delay_timers();
  flush_sources();
  const Duration event_duration = get_time() - wake_time;
  poll_policy_.record_work(event_duration);
  run_background_work(wake_time, event_duration);
}

// Checkpoints run in short slices on timers. They get as much time as the events have just taken:
// one slice per iteration would starve them under the load that needs them most.
void EventLoop::run_background_work(TimePoint wake_time, Duration event_duration) {
  const TimePoint end_time = get_time() + std::min(event_duration, kMaxBackgroundDuration);
  timers_.run_expired_timers(wake_time);
  while (timers_.run_yielded_timers() && get_time() < end_time) {
  }
  flush_sources();
  const TimePoint now = get_time();
  busy_time_.store(get_busy_time() + (now - wake_time), std::memory_order_relaxed);
  { int64_t* s = get_slot(); const int64_t d = (now - wake_time).count(); s[1] += d; if (d > 300000) s[2] += d; if (d > 1000000) s[3] += d; if (d > 3000000) s[4] += d; ++s[6]; }
  iteration_meter_->record_iteration(now - wake_time, now);
}

void EventLoop::wait_for_events(Duration max_wait) {
  const TimePoint start_time = get_time();
  const TimePoint deadline = std::min(start_time + max_wait, timers_.get_next_deadline());
  if (deadline <= start_time || !flush_queue_.empty()) {
    collect_events(Duration::zero());
    return;
  }
  const TimePoint poll_deadline = std::min(deadline, poll_policy_.get_poll_deadline(start_time));
  TimePoint now = start_time;
  while (now < poll_deadline && !collect_events(Duration::zero())) {
    sched_yield();  // The thread that will produce the next event may be waiting for this core.
    const TimePoint previous_time = std::exchange(now, get_time());
    poll_policy_.record_yield(previous_time, now);
  }
  bool has_event = now < poll_deadline;
  if (!has_event) {
    ++get_slot()[5];
    has_event = collect_events(std::max(deadline - now, Duration::zero()));
    now = get_time();
  }
  poll_policy_.record_wait(now - start_time, has_event);
}

bool EventLoop::collect_events(Duration timeout) {
  const bool may_block = timeout > Duration::zero();
  if (may_block) callbacks_.set_loop_blocked(true);
  wait_on_epoll(callbacks_.has_callbacks() ? Duration::zero() : timeout);
  if (may_block) callbacks_.set_loop_blocked(false);
  return !ready_events_.empty() || callbacks_.has_callbacks();
}

void EventLoop::wait_on_epoll(Duration timeout) {
  int event_count = call_epoll_wait(timeout);
  // SIGCONT interrupts the call. Polling again lets a resumed process read its input before its
  // timeouts fire.
  while (event_count < 0 && errno == EINTR) event_count = call_epoll_wait(Duration::zero());
  if (event_count < 0) {
    // A seccomp filter has been installed since check_wait_support(). Timers and callbacks still
    // run, and every peer appears to be unreachable.
    PAIRSTORE_CHECK(is_system_call_missing());
    std::this_thread::sleep_for(std::min<Duration>(timeout, kFailedWaitDelay));
  }
  ready_events_ = std::span(event_storage_).first(std::max(event_count, 0));
}

int EventLoop::call_epoll_wait(Duration timeout) {
  if (has_epoll_pwait2_) {
    constexpr std::chrono::seconds kSecond(1);
    const timespec limit{.tv_sec = timeout / kSecond, .tv_nsec = (timeout % kSecond).count()};
    // glibc has a wrapper only since 2.35.
    const auto event_count = syscall(SYS_epoll_pwait2, epoll_.get(), event_storage_.data(),
                                     kMaxEventsPerIteration, &limit, nullptr, size_t{0});
    if (event_count >= 0 || !is_system_call_missing()) return static_cast<int>(event_count);
    has_epoll_pwait2_ = false;
  }
  const auto milliseconds = std::chrono::ceil<std::chrono::milliseconds>(timeout).count();
  return epoll_wait(epoll_.get(), event_storage_.data(), kMaxEventsPerIteration,
                    static_cast<int>(milliseconds));
}

Status EventLoop::check_wait_support() {
  if (call_epoll_wait(Duration::zero()) >= 0 || errno == EINTR) return {};
  return make_system_call_error("epoll_wait");
}

void EventLoop::flush_sources() {
  const auto source_count = std::ssize(flush_queue_);
  for (ptrdiff_t index = 0; index < source_count; ++index) {
    if (EventSource* source = std::exchange(flush_queue_[index], nullptr)) {
      source->is_flush_scheduled_ = false;
      source->flush_output();
    }
  }
  flush_queue_.erase(flush_queue_.begin(), flush_queue_.begin() + source_count);
}

EventSource::~EventSource() {
  stop_watching();
  if (is_flush_scheduled_) *std::ranges::find(loop_.flush_queue_, this) = nullptr;
}

Status EventSource::start_watching(int descriptor, uint32_t epoll_events) {
  epoll_event event{.events = epoll_events, .data = {.ptr = this}};
  if (epoll_ctl(loop_.epoll_.get(), EPOLL_CTL_ADD, descriptor, &event) != 0) {
    return make_error(ErrorCode::kUnavailable, "epoll_ctl failed: {}", describe_errno());
  }
  watched_descriptor_ = descriptor;
  watched_events_ = epoll_events;
  return {};
}

void EventSource::set_watched_events(uint32_t epoll_events) {
  if (std::exchange(watched_events_, epoll_events) == epoll_events) return;
  epoll_event event{.events = epoll_events, .data = {.ptr = this}};
  if (epoll_ctl(loop_.epoll_.get(), EPOLL_CTL_MOD, watched_descriptor_, &event) == 0) return;
  // A seccomp filter has been installed since start_watching(). EPOLLHUP is always reported.
  PAIRSTORE_CHECK(is_system_call_missing());
  shutdown(watched_descriptor_, SHUT_RDWR);
}

void EventSource::stop_watching() {
  if (watched_descriptor_ < 0) return;
  // close() alone would leave the registration in place while a forked child holds a duplicate.
  epoll_ctl(loop_.epoll_.get(), EPOLL_CTL_DEL, std::exchange(watched_descriptor_, -1), nullptr);
  for (epoll_event& event : loop_.ready_events_) {
    if (event.data.ptr == this) event.data.ptr = nullptr;
  }
}

void EventSource::schedule_flush() {
  if (!std::exchange(is_flush_scheduled_, true)) loop_.flush_queue_.push_back(this);
}

}  // namespace pairstore
