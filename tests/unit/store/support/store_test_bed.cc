#include "unit/store/support/store_test_bed.h"

namespace pairstore {

MemoryDiskArray::Block make_test_block(uint64_t value) {
  std::array<uint64_t, kBlockSize / sizeof(uint64_t)> words;
  for (uint64_t& word : words) word = value = std::rotl(value * 0x9e3779b97f4a7c15, 29);
  return std::bit_cast<MemoryDiskArray::Block>(words);
}

StoreTestBed::StoreTestBed(const PoolConfig& pool, uint64_t seed)
    : disks_(get_runtime(), pool, seed) {
  cluster_.secret = "test secret";
  PairConfig& pair = cluster_.pairs.emplace_back();
  pair.pools.push_back(pool);
  for (size_t shelf_index = 0; shelf_index < kShelfCount; ++shelf_index) {
    pair.shelves[shelf_index].name = fmt::format("shelf{}", shelf_index);
  }
}

StoreEnvironment StoreTestBed::make_environment() {
  return {.runtime = get_runtime(),
          .disks = disks_,
          .pool = {.cluster = &cluster_},
          .logger = Logger("store"),
          .request_checkpoint = [this] { is_checkpoint_requested_ = true; }};
}

}  // namespace pairstore
