#pragma once

#include <atomic>

#include "base/bit_mixing.h"
#include "base/sector_checksum.h"
#include "base/test_hooks.h"
#include "store/segments/block_cache.h"

namespace pairstore {

// The data blocks that hosts read repeatedly. A block enters at its second miss, so a scan evicts
// nothing, and a block that is read once costs no copy and no page fault. Thread-safe.
class DataCache {
 public:
  explicit DataCache(uint64_t size_bytes)
      : blocks_(size_bytes, std::bit_ceil(std::clamp(size_bytes / kBytesPerFilterCount,
                                                     kMinFilterSize, kMaxFilterSize))),
        recent_misses_(std::bit_ceil(
            std::clamp(blocks_.get_max_entry_count(), kMinMissCount, kMaxMissCount))) {}

  // Returns false if the block is not cached, or its cached copy is damaged.
  bool try_copy_block(BlockPointer pointer, std::byte* destination) {
    const auto copy_block = [destination](const Block& cached) {
      std::memcpy(destination, cached.data(), kBlockSize);
    };
    if (blocks_.get_max_entry_count() == 0 || !blocks_.visit_entry(pointer.address, copy_block)) {
      return false;
    }
    record_probe("store.read_cache_hit");
    if (is_checksum_correct({destination, kBlockSize}, pointer.checksum)) return true;
    blocks_.erase_entry(pointer.address);
    return false;
  }

  // Call with each block that has been read from the disks. Misses with different values of
  // variant are counted separately.
  void record_miss(BlockAddress address, const std::byte* data, uint64_t variant = 0) {
    const uint64_t key = address + mix_bits(variant);
    const uint32_t fingerprint = mix_bits(~key) | 1U;
    // The blocks of a database page usually share a cache line.
    const uint64_t index = key + (mix_bits(key / kMissesPerCacheLine) * kMissesPerCacheLine);
    std::atomic<uint32_t>& recent = recent_misses_[index & (recent_misses_.size() - 1)];
    if (recent.load(std::memory_order_relaxed) != fingerprint) {
      recent.store(fingerprint, std::memory_order_relaxed);
      return;
    }
    blocks_.insert_entry(address, CachePriority::kLow,
                         [data](Block& cached) { std::memcpy(cached.data(), data, kBlockSize); });
  }

  // See BlockCache.
  Task<> release_entries(Clock& clock) { return blocks_.release_entries(clock); }

 private:
  using Block = std::array<std::byte, kBlockSize>;
  static constexpr size_t kMinMissCount = 64;
  static constexpr size_t kMaxMissCount = 256 * kKiB;  // A takeover clears the table.
  static constexpr size_t kMissesPerCacheLine = 16;
  // An eighth of the filter is in use, up to a cache of 512 MiB.
  static constexpr uint64_t kBytesPerFilterCount = kBlockSize / 8;
  static constexpr uint64_t kMinFilterSize = 256;
  static constexpr uint64_t kMaxFilterSize = kMiB;

  BlockCache<Block> blocks_;
  // Direct-mapped, so a block is remembered for about as many misses as the table has elements.
  std::vector<std::atomic<uint32_t>> recent_misses_;
};

}  // namespace pairstore
