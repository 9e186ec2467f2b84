#include "store/segments/block_cache.h"

#include <gtest/gtest.h>

namespace pairstore {
namespace {

// The smallest filter has far more entries than counts, so some counts reach their maximum.
TEST(BlockCacheTest, FilterHidesNoEntry) {
  constexpr uint64_t kEntryCount = 1024;
  constexpr uint64_t kAddressCount = 4 * kEntryCount;
  for (const auto& [filter_size, stride] : {std::pair(256U, 1U), {256U, 256U}, {8192U, 1U}}) {
    BlockCache<uint64_t> filtered(kEntryCount * kCachedBlockSize, filter_size);
    BlockCache<uint64_t> unfiltered(kEntryCount * kCachedBlockSize);
    size_t hit_count = 0;
    for (uint64_t step = 0; step < 100'000; ++step) {
      const BlockAddress address = mix_bits(step) % kAddressCount * stride;
      const auto check_value = [address](uint64_t value) { EXPECT_EQ(value, address); };
      const bool is_cached = unfiltered.visit_entry(address, check_value);
      ASSERT_EQ(filtered.visit_entry(address, check_value), is_cached) << "at step " << step;
      hit_count += is_cached ? 1 : 0;
      for (BlockCache<uint64_t>* cache : {&filtered, &unfiltered}) {
        if (step % 8 == 0) {
          cache->erase_entry(address);
        } else {
          cache->insert_entry(address, CachePriority::kLow,
                              [address](uint64_t& value) { value = address; });
        }
      }
    }
    EXPECT_GT(hit_count, 1000);
  }
}

}  // namespace
}  // namespace pairstore
