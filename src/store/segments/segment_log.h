#pragma once

#include <absl/container/btree_map.h>

#include <algorithm>

#include "store/stripes/segment_array.h"

namespace pairstore {

// Each stream appends to its own segment, so that blocks with similar lifetimes are stored
// together.
enum class LogStream : uint8_t {
  kHostData,
  kRelocatedData,
  kMetadata,  // Tree pages, the manifest and the checkpoint's opaque metadata.
};
inline constexpr size_t kStreamCount = 3;

// The computation for one appended block, for a TimeSlicer.
inline constexpr Duration kBlockAppendCost(800);

// Compressed blocks are stored as fragments, whose sizes are multiples of this part of a block.
inline constexpr uint32_t kGranulesPerCell = 62;

struct FragmentUsage {
  uint32_t fragment_count = 0;
  uint32_t granule_count = 0;

  bool operator==(const FragmentUsage&) const = default;
  [[nodiscard]] uint32_t get_cell_count() const {
    return static_cast<uint32_t>(divide_rounding_up(granule_count, kGranulesPerCell));
  }
};

struct SegmentUsage {
  LogStream stream = LogStream::kMetadata;
  // Appended and not freed. An overwritten data block is freed with a delay, when its block map
  // entry is replaced in a tree page.
  uint32_t live_blocks = 0;
  // Garbage collection ignores the stripes from here on: they hold a manifest or a failed append.
  uint32_t end_offset = 0;
  // Garbage collection has moved every live block below this offset.
  uint32_t collected_offset = 0;
  // The live fragments, if it has ever had any. live_blocks includes the cells that they would
  // fill.
  std::optional<FragmentUsage> fragments;

  [[nodiscard]] bool holds_data() const { return stream != LogStream::kMetadata; }
  // Between transactions, only the pages of detached subtrees outlast their segment's collection.
  [[nodiscard]] bool is_held_by_detached_pages() const {
    return !holds_data() && live_blocks > 0 && collected_offset >= end_offset;
  }
};

using SegmentTable = absl::btree_map<SegmentId, SegmentUsage>;

// Appends blocks to segments and counts the live blocks of each. Changes are transactional: they
// end with commit() or roll_back().
class SegmentLog {
 public:
  explicit SegmentLog(SegmentArray& array);
  SegmentLog(const SegmentLog&) = delete;
  SegmentLog& operator=(const SegmentLog&) = delete;
  ~SegmentLog() { array_.set_live_block_counter(nullptr); }

  [[nodiscard]] SegmentArray& get_array() const { return array_; }
  [[nodiscard]] const SegmentTable& get_segments() const { return segments_; }
  [[nodiscard]] SegmentId get_next_segment_id() const { return next_segment_id_; }
  // Includes the appends of transactions that were rolled back.
  [[nodiscard]] uint64_t get_appended_bytes(LogStream stream) const {
    return appended_block_counts_[std::to_underlying(stream)] * kBlockSize;
  }

  // Sets the committed state, whose segments the array has restored.
  void restore(SegmentTable segments, SegmentId next_segment_id);

  // Between transactions: appends no more to the segment, so that it can be collected.
  void close_segment(SegmentId segment_id) {
    std::ranges::replace(open_segment_ids_, segment_id, SegmentId{0});
  }
  // Segments that the transaction creates have the given width.
  void begin_transaction(SegmentWidth width);
  // Returns the removed segments, which the caller deletes from the array once no read uses them.
  std::vector<SegmentId> commit();
  // Requires that the array has no write outstanding.
  void roll_back();

  // Appends one pointer for each block to `pointers`. Fails with kNoSpace if no segment is free.
  Status append_blocks(LogStream stream, std::span<const BlockAppend> blocks,
                       std::vector<BlockPointer>& pointers);
  // Returns the room that an immediate append_blocks() has, which is not empty. Fails like it.
  Result<AppendRoom> prepare_append(LogStream stream);
  // Counts fragments as live, in place of the cell_count appended blocks that hold them.
  void convert_to_fragments(SegmentId segment_id, uint32_t cell_count, FragmentUsage fragments);
  // Brings end_offset and the array's descriptors up to date with every append.
  void finish_stripes();
  // Returns false if the segment has been removed.
  bool free_blocks(SegmentId segment_id, uint32_t block_count);
  bool free_block(BlockAddress address) { return free_blocks(get_segment_id(address), 1); }
  bool free_fragment(SegmentId segment_id, uint32_t granule_count);
  void set_collected_offset(SegmentId segment_id, uint32_t offset);
  // Removes and returns the segments that hold no live block.
  SegmentTable remove_empty_segments();

  // False for a block that the current transaction has appended.
  [[nodiscard]] bool is_committed(BlockAddress address) const;
  // False for a segment that is open for appends or has appends of this transaction.
  [[nodiscard]] bool is_collectable(SegmentId segment_id) const;
  // True if moving the segment's live blocks now would gain redundancy or capacity.
  [[nodiscard]] bool needs_relocation(SegmentId segment_id) const;
  [[nodiscard]] uint32_t get_new_segment_capacity() const;
  // See SegmentArray::scale_metadata_blocks().
  [[nodiscard]] uint64_t scale_blocks(LogStream stream, uint64_t block_count) const {
    return stream == LogStream::kMetadata ? array_.scale_metadata_blocks(block_count, width_)
                                          : block_count;
  }
  // Returns the blocks that all streams together can append in this transaction.
  [[nodiscard]] uint64_t get_writable_blocks() const;
  // Returns the number of free segments after this transaction's removed ones are deleted.
  [[nodiscard]] size_t get_free_segment_count_after_commit() const;

 private:
  [[nodiscard]] bool is_open(SegmentId segment_id) const;
  void finish_stripe(SegmentId segment_id);

  SegmentArray& array_;
  SegmentTable segments_;
  SegmentTable committed_segments_;
  SegmentId next_segment_id_ = 1;
  std::array<SegmentId, kStreamCount> open_segment_ids_{};  // 0 if the stream has none.
  SegmentWidth width_ = SegmentWidth::kAvailableDisks;
  // The transaction can have appended to these segments and to those from first_created_id_ on.
  std::array<SegmentId, kStreamCount> initially_open_segment_ids_{};
  SegmentId first_created_id_ = 1;
  std::vector<SegmentId> removed_segment_ids_;
  std::array<uint64_t, kStreamCount> appended_block_counts_{};
};

// Returns the concatenation of the blocks.
Task<Result<Bytes>> read_block_list(BlockSource& source, std::vector<BlockPointer> pointers);

}  // namespace pairstore
