#include "unit/store/support/store_test_bed.h"

#include "base/bit_mixing.h"
#include "pool/store_cipher.h"

namespace pairstore {

MemoryDiskArray::Block make_test_block(uint64_t value) {
  std::array<uint64_t, kBlockSize / sizeof(uint64_t)> words;
  for (uint64_t& word : words) word = value = std::rotl(value * 0x9e3779b97f4a7c15, 29);
  return std::bit_cast<MemoryDiskArray::Block>(words);
}

MemoryDiskArray::Block make_compressible_block(uint64_t value, size_t random_size) {
  MemoryDiskArray::Block block = make_test_block(value);
  std::ranges::fill(std::span(block).subspan(random_size), static_cast<std::byte>(value % 3));
  return block;
}

MemoryDiskArray::Block make_mixed_block(uint64_t value) {
  const uint32_t bits = mix_bits(value);
  constexpr std::array<size_t, 4> kMaxRandomSizes{100, 2000, kBlockSize, 2 * kBlockSize};
  const size_t size = sizeof(value) + ((bits / 4) % kMaxRandomSizes[bits % 4]);
  return make_compressible_block(value, std::min(size, kBlockSize));
}

void StoreTestBed::enable_encryption() {
  make_cipher_ = make_cipher_factory(PoolKey{1, 2, 3, 4, 5, 6, 7, 8});
}

MemoryDiskArray::Block StoreTestBed::encrypt_block(MemoryDiskArray::Block block,
                                                   uint64_t block_index) {
  if (!make_cipher_) return block;
  if (!cipher_) cipher_ = make_cipher_();
  MemoryDiskArray::Block result;
  cipher_->encrypt_unit({block_index, kTestLineageId}, block, result);
  for (size_t offset = 0; offset < kBlockSize; offset += kSectorSize) {
    // As for a sector that was never written.
    if (is_all_zero(std::span(block).subspan(offset, kSectorSize))) {
      std::memset(&result[offset], 0, kSectorSize);
    }
  }
  return result;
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
          .encoder_threads = encoder_threads_,
          .make_cipher = make_cipher_};
}

}  // namespace pairstore
