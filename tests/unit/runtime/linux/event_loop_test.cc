#include <thread>

#include "runtime/linux/poll_policy.h"
#include "runtime/periodic_timer.h"
#include "unit/runtime/linux/runtime_fixture.h"

namespace pairstore {
namespace {

using std::chrono::milliseconds;
using testing::ElementsAre;
using EventLoopTest = RuntimeFixture;

TEST_F(EventLoopTest, TimersFireInDeadlineOrderUnlessCancelledOrRestarted) {
  std::vector<int> fired;
  std::array<std::unique_ptr<Timer>, 5> timers;
  for (int index = 0; index < 5; ++index) {
    timers[index] = runtime_->create_timer([&fired, index] { fired.push_back(index); });
    timers[index]->start(milliseconds(1));
  }
  timers[0]->start(milliseconds(5));
  timers[1]->cancel();
  timers[3]->start(Duration::zero());
  timers[4]->start(Duration::max());
  ASSERT_TRUE(run_until([&] { return !timers[0]->is_pending(); }));
  EXPECT_THAT(fired, ElementsAre(3, 2, 0));
}

TEST_F(EventLoopTest, PeriodicTimersOfDifferentPhasesConvergeOnOneWakeUp) {
  constexpr milliseconds kInterval(20);
  std::array<TimePoint, 4> wake_times{};
  std::array<std::optional<PeriodicTimer>, 4> timers;
  for (size_t index = 0; index < timers.size(); ++index) {
    timers[index].emplace(*runtime_, kInterval,
                          [&, index] { wake_times[index] = runtime_->get_wake_time(); });
    run_for(kInterval / timers.size());
    EXPECT_LE(std::chrono::abs(runtime_->get_tick_delay(kInterval) - kInterval),
              Duration(kInterval) / 16);
  }
  EXPECT_TRUE(run_until([&] {
    return wake_times[0] != TimePoint() && std::ranges::count(wake_times, wake_times[0]) == 4;
  }));
}

TEST_F(EventLoopTest, TimerMayDestroyItself) {
  std::string result;
  std::unique_ptr<Timer> timer;
  timer = runtime_->create_timer([&, captured = std::string(100, 'x')] {
    timer.reset();
    result = captured;
  });
  timer->start(Duration::zero());
  ASSERT_TRUE(run_until([&] { return !timer; }));
  EXPECT_EQ(result, std::string(100, 'x'));
}

TEST_F(EventLoopTest, OnlyZeroDelayRestartsRunInTheSameIteration) {
  std::atomic<uint64_t> iteration = 0;
  runtime_->set_progress_counter(&iteration);
  std::vector<uint64_t> iterations;
  std::unique_ptr<Timer> timer;
  timer = runtime_->create_timer([&] {
    iterations.push_back(iteration);
    if (iterations.size() < 3) timer->start(std::chrono::microseconds(iterations.size() - 1));
  });
  timer->start(Duration::zero());
  ASSERT_TRUE(run_until([&] { return iterations.size() == 3; }));
  EXPECT_THAT(iterations, ElementsAre(0, 0, testing::Gt(0)));
}

TEST_F(EventLoopTest, EndlessYieldingComputationLetsEventsRun) {
  bool has_event_run = false;
  int slice_count = 0;
  std::unique_ptr<Timer> timer;
  timer = runtime_->create_timer([&] {
    if (++slice_count == 10) runtime_->post([&] { has_event_run = true; });
    timer->start(kYieldDelay);
  });
  timer->start(kYieldDelay);
  EXPECT_TRUE(run_until([&] { return has_event_run; }));
}

TEST_F(EventLoopTest, ProgressCounterAdvancesWhileIdle) {
  std::atomic<uint64_t> counter = 0;
  runtime_->set_progress_counter(&counter);
  EXPECT_TRUE(run_until([&] { return counter >= 4; }));
}

TEST_F(EventLoopTest, CallbacksPostedBeforeStopRunInOrder) {
  int next_index = 0;
  std::jthread loop_thread([&] { runtime_->run(); });
  for (int index = 0; index < 10000; ++index) {
    runtime_->post([&next_index, index] { EXPECT_EQ(next_index++, index); });
  }
  runtime_->stop();
  loop_thread.join();
  EXPECT_EQ(next_index, 10000);
}

TEST_F(EventLoopTest, WorkerAndParentReceiveCallbacksInOrder) {
  constexpr int kCallbackCount = 10000;
  const auto worker = runtime_->start_worker().value();
  int worker_index = 0;
  int parent_index = 0;
  for (int index = 0; index < kCallbackCount; ++index) {
    worker->post_to_worker([&, index] {
      EXPECT_EQ(worker_index++, index);
      worker->post_to_parent([&, index] { EXPECT_EQ(parent_index++, index); });
    });
    if (index % 100 == 0) run_for(std::chrono::microseconds(100));  // Lets both loops block.
  }
  worker->run_on_worker([] {});
  EXPECT_EQ(worker_index, kCallbackCount);
  EXPECT_TRUE(run_until([&] { return parent_index == kCallbackCount; }));
}

TEST_F(EventLoopTest, ProgressCounterStopsWhileAnyWorkerHangs) {
  std::atomic<uint64_t> counter = 0;
  runtime_->set_progress_counter(&counter);
  std::atomic<bool> is_hanging = false;
  const auto earlier_worker = runtime_->start_worker().value();
  const auto worker = runtime_->start_worker().value();
  const auto later_worker = runtime_->start_worker().value();
  runtime_->start_worker().value().reset();  // A stopped worker does not count as hung.
  worker->post_to_worker([&] {
    is_hanging = true;
    is_hanging.wait(true);
  });
  EXPECT_TRUE(run_until([&] { return is_hanging.load(); }));

  const uint64_t counter_at_hang = counter;
  run_for(std::chrono::milliseconds(200));
  EXPECT_LE(counter, counter_at_hang + 1);
  is_hanging = false;
  is_hanging.notify_one();
  EXPECT_TRUE(run_until([&] { return counter >= counter_at_hang + 4; }));
}

TEST_F(EventLoopTest, ProgressCounterStopsWhileTheWorkerOfAnIdleWorkerHangs) {
  std::atomic<uint64_t> counter = 0;
  runtime_->set_progress_counter(&counter);
  std::atomic<bool> is_hanging = false;
  const auto worker = runtime_->start_worker().value();
  std::unique_ptr<WorkerLoop> inner_worker;
  worker->run_on_worker([&] {
    inner_worker = worker->get_runtime().start_worker().value();
    inner_worker->post_to_worker([&] {
      is_hanging = true;
      is_hanging.wait(true);
    });
  });
  EXPECT_TRUE(run_until([&] { return is_hanging.load(); }));

  const uint64_t counter_at_hang = counter;
  run_for(std::chrono::milliseconds(300));
  EXPECT_LE(counter, counter_at_hang + 2);
  is_hanging = false;
  is_hanging.notify_one();
  EXPECT_TRUE(run_until([&] { return counter >= counter_at_hang + 6; }));
  worker->run_on_worker([&] { inner_worker.reset(); });
}

TEST_F(EventLoopTest, BootIdIsStableAndRandomValuesDiffer) {
  EXPECT_EQ(runtime_->get_boot_id(), UringRuntime::create().value()->get_boot_id());
  EXPECT_NE(runtime_->generate_random(), runtime_->generate_random());
}

class PollPolicyTest : public testing::Test {
 protected:
  void record_events(int event_count, Duration interval) {
    for (int index = 0; index < event_count; ++index) policy_.record_wait(interval, true);
  }
  bool is_polling() {
    policy_.record_request(now_, PollPolicy::kPollWindow);
    return policy_.get_poll_deadline(now_) > now_;
  }

  PollPolicy policy_;
  TimePoint now_{std::chrono::hours(1)};
};

TEST_F(PollPolicyTest, PollsOnlyWhileEventsAreFrequent) {
  record_events(2, PollPolicy::kPollWindow / 2);
  EXPECT_FALSE(is_polling());
  record_events(1000, PollPolicy::kPollWindow / 2);
  EXPECT_TRUE(is_polling());
  record_events(10, PollPolicy::kPollWindow * 2);
  EXPECT_FALSE(is_polling());
}

TEST_F(PollPolicyTest, AnExtendedRequestPollsForRarerEvents) {
  constexpr Duration kWindow = PollPolicy::kExtendedPollWindow;
  policy_.record_request(now_, kWindow);
  record_events(100, kWindow / 2);
  EXPECT_EQ(policy_.get_poll_deadline(now_), now_ + kWindow);
  record_events(10, kWindow * 2);
  EXPECT_EQ(policy_.get_poll_deadline(now_), now_);
}

TEST_F(PollPolicyTest, StopsWhenNoHostWaits) {
  record_events(100, PollPolicy::kPollWindow / 2);
  EXPECT_TRUE(is_polling());
  now_ += PollPolicy::kWindowsPerRequest * PollPolicy::kPollWindow;
  EXPECT_EQ(policy_.get_poll_deadline(now_), now_);
}

TEST_F(PollPolicyTest, PollsWithoutARequestOnlyWhileTheLoopIsBusy) {
  const auto is_polling_at = [this](int busy_percent) {
    for (int index = 0; index < 100; ++index) {
      policy_.record_wait(std::chrono::microseconds(10 * (100 - busy_percent)), true);
      policy_.record_work(std::chrono::microseconds(10 * busy_percent));
    }
    return policy_.get_poll_deadline(now_) > now_;
  };
  EXPECT_FALSE(is_polling_at(20));
  EXPECT_TRUE(is_polling_at(30));
  EXPECT_FALSE(is_polling_at(20));
  policy_.record_yield(now_ - milliseconds(3), now_);
  EXPECT_FALSE(is_polling_at(90));
}

TEST_F(PollPolicyTest, BacksOffWhileAnotherThreadUsesTheCore) {
  record_events(100, PollPolicy::kPollWindow / 2);
  for (int index = 0; index < 10; ++index) {
    now_ += milliseconds(3);
    policy_.record_yield(now_ - milliseconds(3), now_);
  }
  EXPECT_FALSE(is_polling());
  now_ += std::chrono::seconds(10);
  EXPECT_TRUE(is_polling());
}

}  // namespace
}  // namespace pairstore
