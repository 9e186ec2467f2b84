#pragma once

#include <absl/container/btree_map.h>

#include <map>

#include "store/store.h"

namespace pairstore::in_place {

// The extents of this volume hold the serialized table and the checkpoint's metadata.
inline constexpr VolumeId kTableVolumeId = 0;

struct ExtentKey {
  uint64_t volume_id;
  uint64_t extent_index;

  auto operator<=>(const ExtentKey&) const = default;
};

struct ExtentCopy {
  uint32_t slot_index;  // Position on the disk, in extents.
  uint16_t disk_index;
  uint16_t is_stale;
};

// Bit i of a mask describes block i. A block that is in neither mask reads as zeros.
struct Extent {
  ExtentKey key;
  uint64_t generation;  // Of the checkpoint that allocated the copies. 0 before allocation.
  uint64_t written_mask;
  uint64_t unreadable_mask;
  std::array<ExtentCopy, 2> copies;

  [[nodiscard]] bool is_empty() const { return (written_mask | unreadable_mask) == 0; }
  [[nodiscard]] bool is_degraded() const { return (copies[0].is_stale | copies[1].is_stale) != 0; }
};
static_assert(FixedLayout<Extent> && sizeof(Extent) == 56);

// Requires 1 <= block_count <= 64 - first_block.
constexpr uint64_t make_block_mask(uint64_t first_block, uint64_t block_count) {
  return (~uint64_t{0} >> (64 - block_count)) << first_block;
}

// The extents of the confirmed checkpoint, the changes that the next one stages, and the free
// slots.
class ExtentTable {
 public:
  ExtentTable(const PoolConfig& pool, const DiskArray& disks);

  [[nodiscard]] uint64_t get_blocks_per_extent() const { return blocks_per_extent_; }
  [[nodiscard]] uint64_t get_extent_size() const { return blocks_per_extent_ * kBlockSize; }
  [[nodiscard]] size_t get_disk_count() const { return free_slots_.size(); }
  [[nodiscard]] DiskAddress get_disk_address(size_t disk_index) const;
  [[nodiscard]] uint64_t get_offset(ExtentCopy copy, uint64_t block_index) const;
  [[nodiscard]] bool is_disk_usable(size_t disk_index) const;
  [[nodiscard]] bool is_copy_usable(ExtentCopy copy) const;

  [[nodiscard]] const absl::btree_map<ExtentKey, Extent>& get_extents() const { return extents_; }
  [[nodiscard]] const Extent* find_extent(ExtentKey key) const;
  [[nodiscard]] std::vector<ExtentKey> list_extents(BlockRange range) const;
  [[nodiscard]] StoreUsage get_usage() const { return usage_; }

  // Adds serialized extents to the confirmed checkpoint. Requires that nothing is staged.
  Status load_extents(ByteSpan serialized);
  // Serializes the extents of kTableVolumeId, or of all other volumes, with the staged changes.
  [[nodiscard]] Bytes serialize_extents(bool is_table_volume) const;

  // Returns the next checkpoint's version of an extent, valid until confirm_staged_extents().
  Extent& stage_extent(ExtentKey key);
  void confirm_staged_extents();

  // Returns false if no two shelves have a usable disk with a free slot.
  bool allocate_copies(Extent& extent, uint64_t generation);
  void free_copies(Extent& extent);
  // Marks every copy on the disk stale. Blocks that lose their last copy become unreadable.
  void invalidate_disk(size_t disk_index);

 private:
  void compute_usage();

  const DiskArray& disks_;
  uint64_t blocks_per_extent_;
  uint64_t slots_per_disk_;
  std::vector<std::vector<uint32_t>> free_slots_;  // By disk index.
  absl::btree_map<ExtentKey, Extent> extents_;
  std::map<ExtentKey, Extent> staged_extents_;
  StoreUsage usage_;
};

}  // namespace pairstore::in_place
