#include "pool/requests/request_windows.h"

#include <gtest/gtest.h>

namespace pairstore {
namespace {

using std::chrono_literals::operator""ms;

// Completes completed_bytes in latency, and returns the bytes that the window then admits.
uint64_t measure_window(uint64_t completed_bytes, Duration latency) {
  const TimePoint start_time(std::chrono::hours(1));
  const TimePoint now = start_time + latency;
  ThroughputWindow window(/*min_size=*/kMiB, /*taper_size=*/4 * kMiB);
  window.add_request(completed_bytes, start_time);
  window.remove_request(completed_bytes);
  window.record_completion(completed_bytes, now);
  uint64_t admitted_bytes = 0;
  for (; !window.is_full(now, /*may_exceed=*/false); admitted_bytes += kBlockSize) {
    window.add_request(kBlockSize, now);
  }
  return admitted_bytes;
}

TEST(ThroughputWindowTest, OpensAfterOneFastRoundTrip) {
  EXPECT_EQ(measure_window(kMiB, 1ms), 25 * kMiB);
}

TEST(ThroughputWindowTest, StaysAtItsMinimumOnSlowDisks) {
  EXPECT_EQ(measure_window(kMiB, 90ms), kMiB);
  EXPECT_EQ(measure_window(kMiB, 5000ms), kMiB);
}

TEST(ThroughputWindowTest, IgnoresAFewFastRequests) {
  EXPECT_EQ(measure_window(64 * kKiB, 1ms), kMiB);
}

}  // namespace
}  // namespace pairstore
