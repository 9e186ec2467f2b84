#pragma once

#include <algorithm>
#include <bit>
#include <vector>

#include "base/bit_mixing.h"
#include "base/types.h"

namespace pairstore {

// Tells a read which of the newest generations cannot have its blocks, so that it need not search
// their indexes. Each bucket holds the number, modulo 256, of the last generation that wrote one of
// its blocks. Collisions and wraparound can only lower the age, so nothing is ever erased.
class GenerationFilter {
 public:
  explicit GenerationFilter(uint64_t ring_capacity)
      : numbers_(std::bit_ceil(
            std::max(ring_capacity / kBlockSize * kBucketsPerRingBlock, kBlocksPerRun))) {}

  // Adds the blocks to the open generation.
  void add_blocks(VolumeId volume_id, uint64_t first_block, uint64_t end_block) {
    for (uint64_t block = first_block; block < end_block; ++block) {
      numbers_[get_bucket(volume_id, block)] = open_number_;
    }
  }
  void seal_generation() { ++open_number_; }

  // No generation with a lower age has one of the blocks. The age of the open generation is 0.
  [[nodiscard]] size_t find_min_age(VolumeId volume_id, uint64_t first_block,
                                    uint64_t end_block) const {
    uint8_t min_age = UINT8_MAX;
    for (uint64_t block = first_block; block < end_block; ++block) {
      min_age = std::min<uint8_t>(min_age, open_number_ - numbers_[get_bucket(volume_id, block)]);
    }
    return min_age;
  }

 private:
  static constexpr uint64_t kBucketsPerRingBlock = 8;
  static constexpr uint64_t kBlocksPerRun = 16;  // Their buckets are adjacent.

  [[nodiscard]] size_t get_bucket(VolumeId volume_id, uint64_t block) const {
    const uint32_t hash = mix_bits((uint64_t{volume_id} << 40U) + (block / kBlocksPerRun));
    return (hash + (block % kBlocksPerRun)) & (numbers_.size() - 1);
  }

  std::vector<uint8_t> numbers_;
  uint8_t open_number_ = 128;  // Makes the unused buckets old.
};

}  // namespace pairstore
