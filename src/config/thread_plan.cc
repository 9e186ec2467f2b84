#include "config/thread_plan.h"

#include <algorithm>
#include <array>

namespace pairstore {
namespace {

struct ThreadCounts {
  size_t min_cores_per_pool;
  size_t encoders;
};

// With fewer cores, a further thread only adds hand-offs (journal/0921-threads-and-polling.md).
constexpr std::array<ThreadCounts, 5> kThreadCounts{{{0, 0}, {4, 1}, {8, 2}, {12, 3}, {16, 5}}};
constexpr size_t kMinForcedCoresPerPool = 8;
constexpr size_t kCoresPerLogThread = 4;
constexpr size_t kMaxLogThreadCount = 3;
// See journal/4000-front-end-threads.md.
constexpr size_t kFrontEndThreadsPerEightCores = 3;
constexpr size_t kMinFrontEndThreadCount = 2;
constexpr size_t kMaxFrontEndThreadCount = 16;

size_t get_front_end_thread_count(size_t core_count, bool is_forced) {
  const size_t count = core_count * kFrontEndThreadsPerEightCores / 8;
  if (count < kMinFrontEndThreadCount && !is_forced) return 0;
  return std::clamp(count, kMinFrontEndThreadCount, kMaxFrontEndThreadCount);
}

}  // namespace

ThreadPlan plan_threads(const PoolLocator& pool, size_t core_count) {
  const ThreadMode mode = pool.get_settings().threads.mode;
  if (mode == ThreadMode::kNever) return {};
  const bool is_forced = mode == ThreadMode::kAlways;
  const size_t cores_per_pool =
      std::max(core_count / pool.get_pair().pools.size(), is_forced ? kMinForcedCoresPerPool : 0);
  const ThreadCounts& counts = *std::prev(std::ranges::upper_bound(
      kThreadCounts, cores_per_pool, {}, &ThreadCounts::min_cores_per_pool));
  return {.reader_count = get_front_end_thread_count(core_count, is_forced),
          .encoder_count = counts.encoders,
          .log_count = std::min(cores_per_pool / kCoresPerLogThread, kMaxLogThreadCount)};
}

}  // namespace pairstore
