#pragma once

#include <map>
#include <random>

#include "io/runtime.h"

namespace pairstore {

// A Runtime in virtual time with all that a Store uses: timers and random numbers.
class TimerRuntime final : public Runtime {
 public:
  [[nodiscard]] TimePoint get_time() const override { return time_; }
  std::unique_ptr<Timer> create_timer(Callback<> on_expiry) override {
    return std::make_unique<VirtualTimer>(*this, std::move(on_expiry));
  }
  uint64_t generate_random() override { return random_(); }
  [[nodiscard]] uint64_t get_boot_id() const override { return 1; }

  std::unique_ptr<Stream> connect(const Address&) override { std::abort(); }
  Result<std::unique_ptr<Listener>> listen(const Address&,
                                           Callback<std::unique_ptr<Stream>>) override {
    std::abort();
  }
  Result<std::unique_ptr<DiskFile>> open_disk_file(const std::string&, uint64_t) override {
    std::abort();
  }
  Result<std::unique_ptr<MappedRegion>> map_file(const std::string&, uint64_t, size_t) override {
    std::abort();
  }

  // Returns false, and advances the time to deadline, if no timer expires until then.
  bool run_next_timer(TimePoint deadline) {
    if (timers_.empty() || timers_.begin()->first > deadline) {
      time_ = deadline;
      return false;
    }
    time_ = timers_.begin()->first;
    timers_.begin()->second->run_callback();
    return true;
  }

 private:
  class VirtualTimer;
  using TimerMap = std::multimap<TimePoint, VirtualTimer*>;

  class VirtualTimer final : public Timer {
   public:
    VirtualTimer(TimerRuntime& runtime, Callback<> on_expiry)
        : runtime_(runtime), on_expiry_(std::make_shared<Callback<>>(std::move(on_expiry))) {}
    ~VirtualTimer() override { cancel(); }

    void start(Duration delay) override {
      cancel();
      entry_ = runtime_.timers_.emplace(runtime_.time_ + delay, this);
    }
    void cancel() override {
      if (entry_) runtime_.timers_.erase(*entry_);
      entry_.reset();
    }
    [[nodiscard]] bool is_pending() const override { return entry_.has_value(); }
    void run_callback() {
      cancel();
      const auto on_expiry = on_expiry_;  // The callback may destroy this timer.
      (*on_expiry)();
    }

   private:
    TimerRuntime& runtime_;
    std::shared_ptr<Callback<>> on_expiry_;
    std::optional<TimerMap::iterator> entry_;
  };

  TimePoint time_;
  TimerMap timers_;
  std::mt19937_64 random_;
};

}  // namespace pairstore
