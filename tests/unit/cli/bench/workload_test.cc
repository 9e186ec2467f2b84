#include "cli/bench/workload.h"

#include <gtest/gtest.h>

namespace pairstore {
namespace {

Result<Workload> resolve_for_two_volumes(const Workload& workload, uint64_t size = 256 * kMiB) {
  return resolve_workload(workload, std::vector{size, size}, /*core_count=*/2);
}

TEST(WorkloadTest, DefaultsFitAnyBlockSize) {
  for (uint64_t block_size = kSectorSize; block_size <= 32 * kMiB; block_size *= 2) {
    const Result<Workload> workload = resolve_for_two_volumes({.block_size = block_size});
    ASSERT_TRUE(workload) << workload.error().message;
    EXPECT_EQ(workload->host_count, 8);
    EXPECT_EQ(workload->thread_count, 1);
  }
}

TEST(WorkloadTest, RejectsInvalidValues) {
  EXPECT_TRUE(validate_workload({}));
  EXPECT_FALSE(validate_workload({.block_size = 0}));
  EXPECT_FALSE(validate_workload({.block_size = 1000}));
  EXPECT_FALSE(validate_workload({.duration = Duration::zero()}));
  EXPECT_FALSE(validate_workload({.timeline_interval = Duration(1)}));
}

TEST(WorkloadTest, RejectsWorkloadsThatDoNotFit) {
  EXPECT_FALSE(resolve_for_two_volumes({.host_count = 1}));
  EXPECT_FALSE(resolve_for_two_volumes({}, 0));
  EXPECT_FALSE(resolve_for_two_volumes({}, 100 * kTiB));
  EXPECT_FALSE(resolve_for_two_volumes({.queue_depth = 100, .block_size = kMiB}));
  EXPECT_FALSE(resolve_for_two_volumes({.queue_depth = 8192, .block_size = kMiB}, kTiB));
}

}  // namespace
}  // namespace pairstore
