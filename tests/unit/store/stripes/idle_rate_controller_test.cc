#include "store/stripes/idle_rate_controller.h"

#include <gtest/gtest.h>

#include <random>

namespace pairstore::stripes {
namespace {

constexpr Duration kControlInterval = std::chrono::milliseconds(100);

// An M/M/1 queue: latencies are exponential, with a mean that is inverse to the idle capacity.
class IdleRateControllerTest : public testing::Test {
 protected:
  IdleRateController::Sample draw_requests(double job_rate) {
    HostLatencies latencies;
    const double idle_share = std::max(1 - (job_rate / idle_bytes_per_second_), 0.01);
    std::exponential_distribution<double> microseconds(idle_share / 200);
    for (size_t index = 0; index < request_count_; ++index) {
      latencies.record_request(/*is_read=*/true, 8 * kKiB,
                               std::chrono::microseconds(std::lround(microseconds(random_))));
    }
    for (size_t index = 0; index < backup_request_count_; ++index) {
      latencies.record_request(/*is_read=*/true, kMiB, std::chrono::milliseconds(50));
    }
    return {latencies.get_histogram(0), latencies.get_histogram(1), latencies.get_histogram(2)};
  }

  // Returns the mean rate in the second half.
  double run_cycles(int cycle_count) {
    double rate_sum = 0;
    for (int cycle = 0; cycle < cycle_count; ++cycle) {
      controller_.record_pause(draw_requests(0));
      for (int interval = 0; interval < 7; ++interval) {
        const double rate =
            std::min<double>(controller_.get_bytes_per_second(), idle_bytes_per_second_);
        controller_.record_work(draw_requests(rate), static_cast<uint64_t>(rate / 10),
                                kControlInterval);
        if (cycle >= cycle_count / 2) rate_sum += rate;
      }
    }
    return rate_sum / 7 / (cycle_count / 2.0);
  }

  std::mt19937_64 random_{1};
  IdleRateController controller_;
  double idle_bytes_per_second_ = 2000 * kMiB;
  size_t request_count_ = 500;
  size_t backup_request_count_ = 0;
};

// At half of the idle capacity, the p99 doubles.
TEST_F(IdleRateControllerTest, TakesBetweenAFifthAndHalfOfTheIdleCapacity) {
  for (const size_t request_count : {50, 500, 5000}) {
    for (const uint64_t capacity : {4000 * kMiB, 400 * kMiB}) {
      request_count_ = request_count;
      idle_bytes_per_second_ = static_cast<double>(capacity);
      const double share = run_cycles(60) / idle_bytes_per_second_;
      EXPECT_GT(share, 0.2) << request_count << " " << capacity;
      EXPECT_LT(share, 0.5) << request_count << " " << capacity;
    }
  }
}

TEST_F(IdleRateControllerTest, StallInOnePauseDoesNotRaiseTheBaseline) {
  controller_.record_pause(draw_requests(/*job_rate=*/idle_bytes_per_second_));
  EXPECT_LT(run_cycles(8), 0.5 * idle_bytes_per_second_);
}

TEST_F(IdleRateControllerTest, BackupDoesNotHideADatabase) {
  backup_request_count_ = 100;
  EXPECT_LT(run_cycles(40), 0.5 * idle_bytes_per_second_);
}

TEST_F(IdleRateControllerTest, TakesAllCapacityWithoutHostsAndYieldsWhenTheyReturn) {
  request_count_ = 0;
  EXPECT_EQ(run_cycles(2), idle_bytes_per_second_);
  EXPECT_TRUE(controller_.are_hosts_idle());
  request_count_ = 500;
  EXPECT_LT(run_cycles(2), 0.5 * idle_bytes_per_second_);
}

TEST_F(IdleRateControllerTest, KeepsItsMinimumInASaturatedPool) {
  idle_bytes_per_second_ = 40 * kMiB;
  EXPECT_EQ(run_cycles(10), IdleRateController::kMinBytesPerSecond);
}

}  // namespace
}  // namespace pairstore::stripes
