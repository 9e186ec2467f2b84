#pragma once

#include <sys/epoll.h>

#include <array>
#include <span>
#include <vector>

#include "base/error.h"
#include "runtime/linux/buffer_pool.h"
#include "runtime/linux/callback_queue.h"
#include "runtime/linux/iteration_meter.h"
#include "runtime/linux/poll_policy.h"
#include "runtime/linux/read_ahead_meter.h"
#include "runtime/linux/timer_queue.h"

namespace pairstore {

class EventSource;

class EventLoop {
 public:
  EventLoop(FileDescriptor epoll, CallbackQueue& callbacks)
      : epoll_(std::move(epoll)), callbacks_(callbacks) {}

  // Fails if the process may call neither epoll_pwait2() nor epoll_wait().
  Status check_wait_support();

  // Waits for at most max_wait, then handles ready descriptors, runs timers and flushes output.
  void run_iteration(Duration max_wait);

  Clock& get_clock() { return timers_; }
  [[nodiscard]] TimePoint get_time() const { return timers_.get_time(); }
  [[nodiscard]] Duration get_tick_delay(Duration interval) const {
    return timers_.get_tick_delay(interval);
  }
  // Thread-safe.
  [[nodiscard]] Duration get_busy_time() const {
    return busy_time_.load(std::memory_order_relaxed);
  }
  [[nodiscard]] const std::shared_ptr<IterationMeter>& get_iteration_meter() const {
    return iteration_meter_;
  }
  [[nodiscard]] TimePoint get_wake_time() const { return wake_time_; }
  void request_polling(Duration window) { poll_policy_.record_request(wake_time_, window); }
  BufferPool& get_buffer_pool() { return buffer_pool_; }
  BufferPool& get_disk_buffer_pool();
  [[nodiscard]] const std::shared_ptr<ReadAheadMeter>& get_read_ahead_meter() const {
    return read_ahead_meter_;
  }
  // Applies to the streams that are created after the call.
  void set_read_ahead_meter(std::shared_ptr<ReadAheadMeter> meter) {
    read_ahead_meter_ = std::move(meter);
  }

 private:
  friend class EventSource;
  static constexpr size_t kMaxEventsPerIteration = 128;

  void wait_for_events(Duration max_wait);
  // Sets ready_events_. Returns false if there is no event and no callback after timeout.
  bool collect_events(Duration timeout);
  void wait_on_epoll(Duration timeout);
  // Returns the number of events in event_storage_, or -1 and sets errno.
  int call_epoll_wait(Duration timeout);
  void run_background_work(TimePoint wake_time, Duration event_duration);
  void flush_sources();

  FileDescriptor epoll_;
  bool has_epoll_pwait2_ = true;  // Without it, a wait is rounded up to whole milliseconds.
  CallbackQueue& callbacks_;
  BufferPool buffer_pool_;
  HugePageArena disk_buffer_arena_;
  BufferPool disk_buffer_pool_{&disk_buffer_arena_};
  TimerQueue timers_;
  PollPolicy poll_policy_;
  TimePoint wake_time_;
  std::atomic<Duration> busy_time_{};
  std::shared_ptr<IterationMeter> iteration_meter_ = std::make_shared<IterationMeter>();
  std::shared_ptr<ReadAheadMeter> read_ahead_meter_ = std::make_shared<ReadAheadMeter>();
  std::array<epoll_event, kMaxEventsPerIteration> event_storage_{};
  // In both lists, a source that is removed replaces its entry with a null pointer.
  std::span<epoll_event> ready_events_;
  std::vector<EventSource*> flush_queue_;
};

// An object that the event loop calls. It may be destroyed at any time, also inside those calls.
class EventSource {
 public:
  explicit EventSource(EventLoop& loop) : loop_(loop) {}
  EventSource(const EventSource&) = delete;
  EventSource& operator=(const EventSource&) = delete;
  virtual ~EventSource();

  virtual void handle_events(uint32_t epoll_events) = 0;
  virtual void flush_output() {}

 protected:
  // Watches one descriptor, level-triggered. Call stop_watching() before closing it.
  Status start_watching(int descriptor, uint32_t epoll_events);
  void set_watched_events(uint32_t epoll_events);
  void stop_watching();
  // Requests one call of flush_output() at the end of the iteration. A request made during the
  // flush phase applies to the next iteration.
  void schedule_flush();

 private:
  friend class EventLoop;

  EventLoop& loop_;
  int watched_descriptor_ = -1;
  uint32_t watched_events_ = 0;
  bool is_flush_scheduled_ = false;
};

}  // namespace pairstore
