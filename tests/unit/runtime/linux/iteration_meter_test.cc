#include "runtime/linux/iteration_meter.h"

#include <gtest/gtest.h>

#include <thread>

#include "runtime/linux/uring_runtime.h"

namespace pairstore {
namespace {

TEST(IterationMeterTest, ReportsAStallForAtLeastAMinuteAndThenForgetsIt) {
  using namespace std::chrono_literals;
  IterationMeter meter;
  const TimePoint stall_time(10min + 59s);
  meter.record_iteration(80ms, stall_time);
  meter.record_iteration(1ms, stall_time);
  meter.record_iteration(2ms, stall_time + 1min);
  EXPECT_EQ(meter.get_longest_iteration(stall_time + 1min), 80ms);
  EXPECT_EQ(meter.get_longest_iteration(stall_time + 2min), 2ms);
  meter.record_iteration(3ms, stall_time + 2min);
  EXPECT_EQ(meter.get_longest_iteration(stall_time + 2min), 3ms);
}

TEST(IterationMeterTest, RuntimeIncludesItsWorker) {
  constexpr Duration kStall = std::chrono::milliseconds(30);
  const auto runtime = UringRuntime::create().value();
  auto worker = runtime->start_worker().value();
  worker->run_on_worker([kStall] { std::this_thread::sleep_for(kStall); });
  worker.reset();
  EXPECT_GE(runtime->get_longest_iteration(), kStall);
}

}  // namespace
}  // namespace pairstore
