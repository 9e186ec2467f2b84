#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "journal/journal_ring.h"
#include "store/store.h"

namespace pairstore {

// Where a sector's latest value is: one of the two constants, or a location in the journal ring.
using SectorRef = uint32_t;
inline constexpr SectorRef kAbsentSector = 0;
inline constexpr SectorRef kZeroSector = 1;
inline constexpr SectorRef kFirstRingSector = 2;
inline constexpr SectorRef kSectorRefStride = kSectorSize / kRecordAlignment;

using BlockRefs = std::array<SectorRef, kSectorsPerBlock>;

enum class Allocation : uint8_t { kUnknown, kData, kHole };

// True if the whole block is one range of the ring.
bool is_contiguous(const BlockRefs& refs);
SectorRef make_sector_ref(const JournalRing& ring, uint64_t journal_offset);
// Requires a ref to a live record.
uint64_t get_journal_offset(const JournalRing& ring, SectorRef ref);
// These also accept a ref to retained bytes, and then run on any thread.
uint32_t get_data_checksum(const JournalRing& ring, SectorRef first_ref, size_t sector_count);
const std::byte* get_sector_data(const JournalRing& ring, SectorRef ref);

// The index of the journal records between two boundaries: what one checkpoint will write. Its
// volume operations precede its zeroed ranges, and those precede its blocks.
class IndexGeneration {
 public:
  using BlockKey = std::pair<VolumeId, uint64_t>;

  // Avoids rehashing if this generation gets as many blocks as its predecessor.
  void reserve_blocks(const IndexGeneration& predecessor) {
    blocks_.reserve(predecessor.blocks_.size());
  }
  // Requires !has_data().
  void add_volume_operation(VolumeOperation operation);
  // first_ref is the first sector's data, or kZeroSector.
  void add_sectors(VolumeId volume_id, uint64_t first_sector, uint64_t sector_count,
                   SectorRef first_ref);
  void add_zeroes(VolumeId volume_id, uint64_t first_sector, uint64_t sector_count);

  [[nodiscard]] bool has_data() const { return !blocks_.empty() || !zeroed_ranges_.empty(); }
  // True if the generation writes or zeroes part of the volume.
  [[nodiscard]] bool has_data_of_volume(VolumeId volume_id) const {
    return written_volume_ids_.contains(volume_id);
  }
  [[nodiscard]] const std::vector<VolumeOperation>& get_volume_operations() const {
    return volume_operations_;
  }
  // True if an operation copies the volume or replaces its contents.
  [[nodiscard]] bool has_operation_on_volume(VolumeId volume_id) const {
    return operand_ids_.contains(volume_id);
  }
  [[nodiscard]] bool has_only_writes() const { return volume_operations_.empty() && !has_zeroes_; }
  [[nodiscard]] bool may_free_space() const { return !has_only_writes(); }
  // True if the generation zeroes part of the block, and writes no data to it.
  [[nodiscard]] bool has_only_zeroes(VolumeId volume_id, uint64_t block_index) const;
  // True if a zeroed range of whole blocks covers the block.
  [[nodiscard]] bool is_zeroed(const BlockKey& key) const;

  // Fills the absent elements of refs that this generation has a value for.
  void resolve_block(VolumeId volume_id, uint64_t block_index, BlockRefs& refs) const;
  // Fills the unknown elements of blocks, which start at first_block, in the same way. A block with
  // has_only_zeroes() keeps its earlier allocation.
  void resolve_allocation(VolumeId volume_id, uint64_t first_block,
                          std::span<Allocation> blocks) const;
  // Returns the indexes of the written blocks in a range, in ascending order. The cost follows
  // their number, and neither the length of the range nor the size of the index.
  [[nodiscard]] std::vector<uint64_t> find_blocks(VolumeId volume_id, uint64_t first_block,
                                                  uint64_t end_block) const;
  // Returns the volume whose earlier contents volume_id starts this generation with, or 0 if it
  // starts empty.
  [[nodiscard]] VolumeId get_source_volume(VolumeId volume_id) const;

  // Blocks that are not one contiguous range of the ring get null data. For the others,
  // find_checksum returns the checksum that their data had when it was journaled.
  [[nodiscard]] CheckpointBatch make_batch(const JournalRing& ring) const;

 private:
  using GroupKey = std::pair<VolumeId, uint64_t /*block_index / kBlocksPerGroup*/>;
  static constexpr uint64_t kBlocksPerGroup = 64;

  void add_to_group(const BlockKey& key) const;
  void add_zeroed_blocks(VolumeId volume_id, uint64_t first_block, uint64_t end_block);

  std::vector<VolumeOperation> volume_operations_;
  bool has_zeroes_ = false;
  absl::flat_hash_set<VolumeId> operand_ids_;
  absl::flat_hash_set<VolumeId> written_volume_ids_;
  absl::btree_map<BlockKey, uint64_t> zeroed_ranges_;  // First block to end block. Disjoint.
  absl::flat_hash_map<BlockKey, BlockRefs> blocks_;
  // The keys of blocks_ as bits, of which no mask is 0, for the volumes in ordered_volume_ids_. A
  // volume's first find_blocks() adds it, so that plain writes and other volumes do not pay for it.
  mutable absl::btree_map<GroupKey, uint64_t> group_masks_;
  mutable absl::flat_hash_set<VolumeId> ordered_volume_ids_;
};

}  // namespace pairstore
