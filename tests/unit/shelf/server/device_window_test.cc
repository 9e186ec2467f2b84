#include "shelf/server/device_window.h"

#include <gtest/gtest.h>

#include <deque>

#include "base/rate_limiter.h"

namespace pairstore {
namespace {

using namespace std::chrono_literals;

struct WindowMeasurement {
  uint64_t bytes_per_second = 0;
  Duration longest_latency{};
};

// Keeps window full for 70 s on a FIFO device, and measures the last 10 s.
WindowMeasurement saturate_device(DeviceWindow& window, uint64_t bytes_per_second,
                                  Duration latency) {
  std::deque<std::pair<TimePoint, DeviceWindow::Transfer>> completions;
  const TimePoint measurement_start_time = TimePoint() + 60s;
  TimePoint now;
  TimePoint transfer_end_time;
  WindowMeasurement measurement;
  while (now < measurement_start_time + 10s || !completions.empty()) {
    while (now < measurement_start_time + 10s && window.can_start_transfer()) {
      const size_t length = std::min<size_t>(kMiB, window.get_max_transfer_size());
      transfer_end_time =
          std::max(transfer_end_time, now) + divide_by_rate(length, bytes_per_second);
      completions.emplace_back(transfer_end_time + latency, window.start_transfer(length, now));
    }
    const auto [time, transfer] = completions.front();
    completions.pop_front();
    now = time;
    window.finish_transfer(transfer, now, /*is_limiting=*/true);
    if (now < measurement_start_time) continue;
    measurement.bytes_per_second += transfer.length / 10;
    measurement.longest_latency = std::max(measurement.longest_latency, now - transfer.start_time);
  }
  return measurement;
}

TEST(DeviceWindowTest, SlowDeviceStaysBusyWithAShortQueue) {
  for (const uint64_t rate : {3 * kMiB, 12 * kMiB, 100 * kMiB}) {
    DeviceWindow window(500ms);
    const WindowMeasurement measurement = saturate_device(window, rate, 100us);
    EXPECT_GT(measurement.bytes_per_second, rate * 9 / 10) << rate;
    EXPECT_LT(to_milliseconds(measurement.longest_latency), 150) << rate;
  }
}

TEST(DeviceWindowTest, HighLatencyIsNotMistakenForQueueing) {
  DeviceWindow window(500ms);
  EXPECT_GT(saturate_device(window, 100 * kMiB, 200ms).bytes_per_second, 50 * kMiB);
}

TEST(DeviceWindowTest, SingleSlowTransferMakesLaterTransfersSmaller) {
  DeviceWindow window(500ms);
  window.finish_transfer(window.start_transfer(kMiB, {}), TimePoint() + 4s, /*is_limiting=*/false);
  EXPECT_LE(window.get_max_transfer_size(), 128 * kKiB);
}

TEST(DeviceWindowTest, GrowsAgainWhenTheDeviceRecovers) {
  DeviceWindow window(500ms);
  saturate_device(window, 3 * kMiB, 100us);
  EXPECT_LT(window.get_max_transfer_size(), 128 * kKiB);
  EXPECT_GT(saturate_device(window, 2000 * kMiB, 1ms).bytes_per_second, 1900 * kMiB);
  EXPECT_GE(window.get_max_transfer_size(), kMiB);
}

}  // namespace
}  // namespace pairstore
