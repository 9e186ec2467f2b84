#pragma once

#include "store/log/data_cache.h"
#include "store/tree/page_store.h"

namespace pairstore {

// The caches of one epoch. The worker and the readers share them.
struct StoreCaches {
  explicit StoreCaches(const PoolLocator& pool)
      : pages(get_map_cache_size(pool)), data(pool.get_settings().store.read_cache_size) {}

  PageCache pages;
  DataCache data;

 private:
  static uint64_t get_map_cache_size(const PoolLocator& pool) {
    // By default it holds every page except the leaves of the location and dead block trees.
    constexpr uint64_t kCapacityPerMapCacheByte = 1792;
    const uint64_t configured = pool.get_settings().store.map_cache_size;
    return configured != 0
               ? configured
               : std::max(256 * kMiB, pool.get_pool().capacity_bytes / kCapacityPerMapCacheByte);
  }
};

}  // namespace pairstore
