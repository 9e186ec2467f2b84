#pragma once

#include <array>
#include <memory>
#include <string>
#include <vector>

#include "store/disk_manager.h"
#include "store/store.h"

namespace pairstore {
namespace stripes {
struct ArrayLayout;
}

// Chosen by the caller, from 1. The ID of a committed segment is never reused.
using SegmentId = uint64_t;

// A SegmentId in the high bits, and the index of a data block in that segment in the low bits.
using BlockAddress = uint64_t;
inline constexpr unsigned kSegmentOffsetBits = 26;

constexpr BlockAddress make_block_address(SegmentId segment_id, uint64_t offset) {
  return (segment_id << kSegmentOffsetBits) | offset;
}
constexpr SegmentId get_segment_id(BlockAddress address) { return address >> kSegmentOffsetBits; }
constexpr uint32_t get_segment_offset(BlockAddress address) {
  return static_cast<uint32_t>(address & ((uint64_t{1} << kSegmentOffsetBits) - 1));
}

struct BlockPointer {
  BlockAddress address = 0;
  uint32_t checksum = 0;  // See is_checksum_correct().

  bool operator==(const BlockPointer&) const = default;
};

// Opaque. Stored in the stripe's header, so that garbage collection can find a block's referrer.
using BlockTag = std::array<uint32_t, 4>;

struct BlockAppend {
  const std::byte* data;  // kBlockSize bytes.
  BlockTag tag;
  std::optional<uint32_t> checksum;  // The pointer has it if data matches it.
  // data stays valid until flush() ends or the array is destroyed, and is copied only shortly
  // before it is written. Requires checksum, which the pointer then has. flush() verifies the copy.
  bool is_borrowed = false;
  // Optional. The array copies *owner, which keeps borrowed data valid in place of the caller.
  const std::shared_ptr<const void>* owner = nullptr;
};

// The next cell_count blocks of one append go to one stripe. They fill one column after another.
struct AppendRoom {
  uint32_t cell_count = 0;
  uint32_t column_count = 0;

  [[nodiscard]] size_t get_column_length(size_t column_index) const {
    return divide_rounding_up(cell_count - column_index, column_count);
  }
};

struct BlockRead {
  BlockPointer pointer;
  std::byte* destination;  // kBlockSize bytes.
};

struct TaggedBlock {
  BlockPointer pointer;
  BlockTag tag;
};

struct StripeSummary {
  std::vector<TaggedBlock> blocks;  // In any order, without the header and padding.
  uint32_t next_offset = 0;         // Of the next stripe, or the written block count.
};

inline constexpr size_t kMaxColumnCount = kMaxShelfCount * kMaxColumnsPerShelf;
inline constexpr size_t kMaxParityColumnCount = kMaxColumnsPerShelf + 1;

// One extent of one disk. Block i of the extent belongs to row i of the segment.
struct SegmentColumn {
  uint16_t disk_index;
  uint16_t extent_index;
  uint32_t valid_row_count;  // Later rows are missing until they are rebuilt.

  bool operator==(const SegmentColumn&) const = default;
};

// All that is stored about a segment. The caller saves it with each checkpoint.
struct SegmentDescriptor {
  uint64_t nonce;  // Random, and repeated in every stripe header.
  uint32_t row_count;
  // Columns on disks that were invalidated in a later generation have no valid rows.
  uint32_t disk_generation;
  uint32_t data_column_count;
  uint32_t column_count;
  std::array<SegmentColumn, kMaxColumnCount> columns;  // Data columns, then parity columns.

  bool operator==(const SegmentDescriptor&) const = default;
};
static_assert(FixedLayout<SegmentDescriptor>);

// Returns the stored form of descriptor, whose length depends on column_count.
ByteSpan view_stored_descriptor(const SegmentDescriptor& descriptor);
// Removes that form from the start of input. Returns nullopt if it is truncated or too wide.
std::optional<SegmentDescriptor> consume_stored_descriptor(ByteSpan& input);

// The widths differ only while disks are unavailable.
enum class SegmentWidth : uint8_t {
  kAvailableDisks,  // Fewer data columns and full parity: 2+2 with one of three shelves down.
  kSingleParity,    // The most data columns that leave one parity column available: 3+1.
  kAllDisks,        // Full capacity. The columns of unavailable disks are rebuilt later.
};

// Block counts include stripe headers and padding, and exclude parity.
struct SegmentState {
  uint32_t capacity_blocks = 0;
  uint32_t written_blocks = 0;
  uint32_t max_stripe_blocks = 0;  // Each multiple of it below written_blocks starts a stripe.
  // Moving the live blocks to a new segment now would restore redundancy or capacity.
  bool needs_relocation = false;
};

// Returns nullopt for a segment that garbage collection cannot move now.
using LiveBlockCounter = std::function<std::optional<uint32_t>(SegmentId)>;

class BlockSource {
 public:
  virtual ~BlockSource() = default;

  // reads need not outlive the call. on_complete runs from the event loop, after the last access to
  // a destination. On failure, the contents of every destination are unspecified.
  virtual void read_blocks(std::span<const BlockRead> reads, Callback<Status> on_complete) = 0;
  // Returns the address of the next block in the same column. If address has no segment, neither
  // has the result.
  [[nodiscard]] virtual BlockAddress get_next_row_address(BlockAddress address) const = 0;
};

// Append-only, erasure-coded segments of checksummed blocks on a pool's data disks. A segment is a
// sequence of stripes, each with a header that lists the tags and checksums of its blocks. Rows
// that were flushed are never written again, except with identical contents by a repair.
//
// Can be destroyed between any two events, after the tasks that it returned.
class SegmentArray : public DiskManager, public BlockSource {
 public:
  // Persistence. None of these performs I/O.

  // Returns the state that belongs to no segment. It is part of the store's root.
  [[nodiscard]] virtual std::string encode_state() = 0;
  // state is a result of encode_state(), or empty for a new pool. Called first.
  virtual Status restore_state(const std::string& state) = 0;
  [[nodiscard]] virtual SegmentDescriptor describe_segment(SegmentId segment_id) const = 0;
  // A restored segment is readable at once, and accepts no appends.
  virtual Status restore_segment(SegmentId segment_id, const SegmentDescriptor& descriptor) = 0;
  // With it, a rebuild or scrub has mostly dead segments relocated instead of reading their
  // garbage.
  virtual void set_live_block_counter(LiveBlockCounter count_live_blocks) = 0;
  // Every segment has been restored: all other space is free, and rebuild and scrub may start.
  virtual void finish_restore() = 0;

  // Writing. A checkpoint calls begin_checkpoint(), appends, describe_segment() for every segment,
  // appends, flush(), encode_state() and, once the root is committed, confirm_checkpoint().

  // Waits until enough disks are available for writing.
  virtual Task<> begin_checkpoint() = 0;
  // See CheckpointBatch::priority.
  virtual void set_priority(double priority) = 0;
  // See Store::defer_writes().
  virtual void defer_writes(Duration duration) = 0;
  // From now on, disks that are larger than others get more extents. See Feature::kUnequalDisks.
  virtual void allow_unequal_disks() = 0;
  // Earlier releases counted empty slots as capacity. Such slots count as unusable disks while a
  // segment has an extent in one, or while live_bytes of host data do not fit without them.
  virtual void select_allocation_slots(uint64_t live_bytes) = 0;
  // A shelf with a usable disk for each column omits its unusable disks from new segments and from
  // get_free_segment_count(), but only while its usable disks suffice for used_bytes of host data.
  // Without used_bytes they never suffice. Returns true if disks are omitted.
  virtual bool select_allocation_disks(std::optional<uint64_t> used_bytes) = 0;
  // Requires get_free_segment_count() > 0. If too few disks are available, flush() fails.
  virtual void create_segment(SegmentId segment_id, SegmentWidth width) = 0;
  // While is_enabled, a metadata segment has a parity column in place of its last data column, so
  // that its rows survive one bad sector and the loss of a shelf. It is never narrower than other
  // segments of its SegmentWidth are with one shelf down.
  virtual void set_extra_metadata_parity(bool is_enabled) = 0;
  // Like create_segment().
  virtual void create_metadata_segment(SegmentId segment_id, SegmentWidth width) = 0;
  // True if a new metadata segment would have full width and more parity than this one.
  [[nodiscard]] virtual bool lacks_metadata_parity(SegmentId segment_id) const = 0;
  // Returns how many blocks of other new segments take the space of block_count metadata blocks.
  [[nodiscard]] virtual uint64_t scale_metadata_blocks(uint64_t block_count,
                                                       SegmentWidth width) const = 0;
  // Adds a prefix of blocks to the segment, appends their pointers to `pointers`, and returns the
  // prefix's length. Consecutive blocks of one call are mostly adjacent on one disk. Returns 0 only
  // if the segment accepts no more appends: it is full, or the set of available disks has changed.
  virtual size_t append_blocks(SegmentId segment_id, std::span<const BlockAppend> blocks,
                               std::vector<BlockPointer>& pointers) = 0;
  // Returns the free cells of the current stripe, or none if the segment accepts no more appends.
  virtual AppendRoom prepare_append(SegmentId segment_id) = 0;
  // Ends the segment's current stripe, if any, so that describe_segment() covers every append.
  virtual void finish_stripe(SegmentId segment_id) = 0;
  // Waits until the unwritten stripes with blocks that are not borrowed are below a size limit.
  virtual Task<> wait_for_write_capacity() = 0;
  // Finishes all stripes and makes them durable. Fails if a write or sync has failed or stalled
  // since begin_checkpoint(). Then the blocks appended since are lost, their segments accept no
  // more appends, and the caller starts again at begin_checkpoint(). Fails in the same way, with
  // kStaleRequest, if a borrowed block does not match its checksum.
  virtual Task<Status> flush() = 0;
  virtual void confirm_checkpoint() = 0;
  // Frees the segment's space for immediate reuse. The caller has no I/O outstanding on it.
  virtual void delete_segment(SegmentId segment_id) = 0;

  // Reading. A block is readable once it is flushed. Reads wait while too few disks are available,
  // and fail only if no combination of columns matches the checksum, or if they are cancelled
  // through StoreEnvironment::should_cancel_waiting_reads.

  // offset starts a stripe, and is below the segment's written_blocks.
  virtual Task<Result<StripeSummary>> read_stripe_summary(SegmentId segment_id,
                                                          uint32_t offset) = 0;
  // Reads every column of the segment without repairing it. Returns one line for each defect.
  virtual Task<std::vector<std::string>> verify_segment(SegmentId segment_id) = 0;

  // State.

  virtual void handle_disk_state_change() = 0;
  // Increases when the set of usable disks changes, a disk loses its contents, a read finds damage
  // or a scrub repairs some. Blocks that were written earlier may then lack redundancy.
  [[nodiscard]] virtual uint64_t get_fault_count() const = 0;
  // Covers every flushed block.
  [[nodiscard]] virtual stripes::ArrayLayout get_layout() const = 0;
  // False while begin_checkpoint() would wait for disks.
  [[nodiscard]] virtual bool has_write_quorum() const = 0;
  [[nodiscard]] virtual SegmentState get_segment_state(SegmentId segment_id) const = 0;
  // Returns capacity_blocks of a segment that is created now.
  [[nodiscard]] virtual uint32_t get_new_segment_capacity(SegmentWidth width) const = 0;
  // Returns how many more segments, of either width, can be created.
  [[nodiscard]] virtual size_t get_free_segment_count() const = 0;
  [[nodiscard]] virtual uint64_t get_degraded_bytes() const = 0;
  // True if the disks hold the pool's capacity in segments of SegmentWidth::kSingleParity.
  [[nodiscard]] virtual bool has_parity_reserve() const = 0;
  // See StoreUsage::max_capacity_bytes. Absent and failed disks count too.
  [[nodiscard]] virtual uint64_t get_max_capacity_bytes() const = 0;
  // Returns the highest capacity for which has_parity_reserve() would be true.
  [[nodiscard]] virtual uint64_t get_max_protected_capacity_bytes() const = 0;
};

// environment must outlive the result.
std::unique_ptr<SegmentArray> create_segment_array(StoreEnvironment& environment);

}  // namespace pairstore
