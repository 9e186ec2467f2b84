#include "unit/store/support/store_test_bed.h"

namespace pairstore {

MemoryDiskArray::Block make_test_block(uint64_t value) {
  std::array<uint64_t, kBlockSize / sizeof(uint64_t)> words;
  for (uint64_t& word : words) word = value = std::rotl(value * 0x9e3779b97f4a7c15, 29);
  return std::bit_cast<MemoryDiskArray::Block>(words);
}

StoreTestBed::StoreTestBed(const PoolConfig& pool, uint64_t seed, size_t shelf_count)
    : disks_(get_runtime(), pool, seed, shelf_count) {
  cluster_.secret = "test secret";
  PairConfig& pair = cluster_.pairs.emplace_back();
  pair.pools.push_back(pool);
  pair.shelves.resize(shelf_count);
  for (size_t shelf_index = 0; shelf_index < shelf_count; ++shelf_index) {
    pair.shelves[shelf_index].name = fmt::format("shelf{}", shelf_index);
  }
}

void StoreTestBed::start_encoder_threads(size_t count) {
  const auto start_thread = [this] {
    return threads_.emplace_back(*runtime_.start_worker()).get();
  };
  encoder_threads_ = {.store_loop = start_thread(),
                      .get_disks = [this](size_t /*index*/) -> DiskArray& { return disks_; }};
  while (encoder_threads_.loops.size() < count) encoder_threads_.loops.push_back(start_thread());
}

size_t StoreTestBed::install_shelf() {
  const size_t shelf_index = get_shelf_count();
  cluster_.pairs[0].shelves.push_back({.name = fmt::format("shelf{}", shelf_index)});
  for (const DiskAddress disk : disks_.list_shelf_disks(0)) {
    disks_.replace_disk({static_cast<uint16_t>(shelf_index), disk.slot_index});
  }
  return shelf_index;
}

StoreEnvironment StoreTestBed::make_environment() {
  return {.runtime = get_runtime(),
          .disks = disks_,
          .pool = {.cluster = &cluster_},
          .logger = Logger("store"),
          .request_checkpoint = [this] { is_checkpoint_requested_ = true; },
          .encoder_threads = encoder_threads_};
}

}  // namespace pairstore
