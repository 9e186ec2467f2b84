#pragma once

#include "store/store.h"

namespace pairstore {

struct StoreConformanceOptions {
  std::function<std::unique_ptr<Store>(StoreEnvironment)> create_store;
  bool supports_clones = false;
  PoolConfig pool{.name = "pool", .capacity_bytes = 8 * kMiB, .data_disk_size_bytes = 12 * kMiB};
  size_t checkpoint_count = 100;
  size_t encoder_count = 0;
  size_t shelf_count = kQuorumShelfCount;  // When the pool is created.
  bool changes_shelves = false;            // Adds and retires data shelves at any event.
  // Adds read errors, stalls of single disks, growth of single disks and changes of quorum shelves.
  bool has_device_faults = false;
  bool is_compressed = false;  // The blocks are those of make_mixed_block().
};

// Compares a Store with a model under random batches, concurrent reads, crashes at any event,
// reopening from either root, failing writes, and one shelf at a time that is down, frozen,
// replaced or rolled back. Reports through GoogleTest assertions.
void check_store_conformance(const StoreConformanceOptions& options, uint64_t seed);

}  // namespace pairstore
