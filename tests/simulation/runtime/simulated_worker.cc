#include "simulation/runtime/simulated_worker.h"

#include <deque>

namespace pairstore::simulation {
namespace {

constexpr DurationRange kWakeupDelay{std::chrono::microseconds(1), std::chrono::microseconds(50)};
constexpr DurationRange kPreemptionDelay{kWakeupDelay.max, std::chrono::milliseconds(10)};
// Only for get_busy_time(). No simulated time passes in a callback.
constexpr Duration kBusyTimePerCallback = std::chrono::microseconds(50);
constexpr TimePoint kNoStall = TimePoint::min();

class DelayedQueue {
 public:
  DelayedQueue(Clock& clock, Random& random, const ThreadConditions& conditions,
               const TimePoint& stall_end_time)
      : random_(random),
        conditions_(conditions),
        timer_(clock.create_timer([this, &clock, &stall_end_time] {
          if (clock.get_time() < stall_end_time) {
            timer_->start(stall_end_time - clock.get_time());
          } else {
            run_callbacks();
          }
        })) {}

  void post_callback(Callback<> callback) {
    callbacks_.push_back(std::move(callback));
    if (timer_->is_pending()) return;
    const bool is_preempted = random_.draw_bool(conditions_.preemption_probability);
    timer_->start(random_.draw_duration(is_preempted ? kPreemptionDelay : kWakeupDelay));
  }

  void run_callbacks() {
    for (Callback<>& callback : std::exchange(callbacks_, {})) callback();
  }

 private:
  Random& random_;
  const ThreadConditions& conditions_;
  std::deque<Callback<>> callbacks_;
  std::unique_ptr<Timer> timer_;
};

class SimulatedWorker final : public WorkerLoop {
 public:
  SimulatedWorker(Runtime& runtime, Random& random, const ThreadConditions& conditions,
                  const TimePoint& stall_end_time)
      : runtime_(runtime),
        worker_queue_(runtime, random, conditions, stall_end_time),
        parent_queue_(runtime, random, conditions, kNoStall) {}
  ~SimulatedWorker() override { worker_queue_.run_callbacks(); }

  void post_to_worker(Callback<> callback) override {
    busy_time_ += kBusyTimePerCallback;
    worker_queue_.post_callback(std::move(callback));
  }

  void run_on_worker(absl::FunctionRef<void()> function) override {
    worker_queue_.run_callbacks();
    function();
  }

  void post_to_parent(Callback<> callback) override {
    parent_queue_.post_callback(std::move(callback));
  }

  [[nodiscard]] Duration get_busy_time() const override { return busy_time_; }
  Runtime& get_runtime() override { return runtime_; }

 private:
  Runtime& runtime_;
  Duration busy_time_{};
  DelayedQueue worker_queue_;
  DelayedQueue parent_queue_;
};

class SharedSimulatedWorker final : public WorkerLoop {
 public:
  SharedSimulatedWorker(WorkerLoop& worker, Random& random, const ThreadConditions& conditions)
      : worker_(worker), parent_queue_(worker.get_runtime(), random, conditions, kNoStall) {}
  ~SharedSimulatedWorker() override {
    worker_.run_on_worker([] {});
  }

  void post_to_worker(Callback<> callback) override { worker_.post_to_worker(std::move(callback)); }
  void run_on_worker(absl::FunctionRef<void()> function) override {
    worker_.run_on_worker(function);
  }
  void post_to_parent(Callback<> callback) override {
    parent_queue_.post_callback(std::move(callback));
  }
  [[nodiscard]] Duration get_busy_time() const override { return worker_.get_busy_time(); }
  Runtime& get_runtime() override { return worker_.get_runtime(); }

 private:
  WorkerLoop& worker_;
  DelayedQueue parent_queue_;
};

}  // namespace

std::unique_ptr<WorkerLoop> share_simulated_worker(WorkerLoop& worker, Random& random,
                                                   const ThreadConditions& conditions) {
  return std::make_unique<SharedSimulatedWorker>(worker, random, conditions);
}

std::unique_ptr<WorkerLoop> create_simulated_worker(Runtime& runtime, Random& random,
                                                    const ThreadConditions& conditions,
                                                    const TimePoint& stall_end_time) {
  return std::make_unique<SimulatedWorker>(runtime, random, conditions, stall_end_time);
}

}  // namespace pairstore::simulation
