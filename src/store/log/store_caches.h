#pragma once

#include "store/log/data_cache.h"
#include "store/tree/page_store.h"

namespace pairstore {

// The caches of one epoch. The worker and the readers share them.
struct StoreCaches {
  explicit StoreCaches(const PoolLocator& pool)
      : pages(get_map_cache_size(pool)), data(pool.get_settings().store.read_cache_size) {}

  // Compressed data needs a larger map than the capacity suggests.
  void adapt_to_data(const PoolLocator& pool, uint64_t logical_bytes) {
    pages.raise_size(get_map_cache_size(pool, logical_bytes));
  }

  PageCache pages;
  DataCache data;

 private:
  static uint64_t get_map_cache_size(const PoolLocator& pool, uint64_t logical_bytes = 0) {
    // By default it holds every page except the leaves of the location and dead block trees.
    constexpr uint64_t kDataPerMapCacheByte = 1792;
    // Bounds the memory that a host can take by writing constant data.
    constexpr uint64_t kMaxCompressionRatio = 3;
    const uint64_t configured = pool.get_settings().store.map_cache_size;
    const uint64_t capacity_bytes = pool.get_pool().capacity_bytes;
    const uint64_t data_bytes =
        std::clamp(logical_bytes, capacity_bytes, kMaxCompressionRatio * capacity_bytes);
    return configured != 0 ? configured : std::max(256 * kMiB, data_bytes / kDataPerMapCacheByte);
  }
};

}  // namespace pairstore
