#include "runtime/linux/worker_monitor.h"

#include <gtest/gtest.h>

namespace pairstore {
namespace {

TEST(WorkerMonitorTest, BlockedWorkerMustRunACallbackAfterOneSecondWithoutProgress) {
  const auto queue = std::make_shared<CallbackQueue>(FileDescriptor(eventfd(0, EFD_CLOEXEC)));
  const auto progress = std::make_shared<WorkerMonitor::Progress>(queue);
  WorkerMonitor monitor;
  monitor.add_worker(progress, std::make_shared<IterationMeter>(), TimePoint());
  const auto poll_progress = [&monitor](int time_ms) {
    return monitor.poll_progress(TimePoint() + std::chrono::milliseconds(time_ms));
  };

  queue->set_loop_blocked(true);
  EXPECT_TRUE(poll_progress(999));
  EXPECT_FALSE(queue->has_callbacks());
  EXPECT_TRUE(poll_progress(1000));
  EXPECT_FALSE(poll_progress(1025));

  queue->run_callbacks();
  ++progress->counter;
  queue->set_loop_blocked(true);
  EXPECT_TRUE(poll_progress(5000));
  EXPECT_TRUE(poll_progress(5999));
  EXPECT_FALSE(queue->has_callbacks());
}

}  // namespace
}  // namespace pairstore
