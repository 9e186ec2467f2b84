#pragma once

#include "store/stripes/stripe_header.h"
#include "store/stripes/stripe_memory.h"

namespace pairstore::stripes {

// Assembles one stripe in memory, with each column contiguous. It needs no buffer for its cells
// while all of its blocks are borrowed. The methods are declared in the order of their use.
class StripeBuffer {
 public:
  // True if the segment has room for a header and one block.
  static bool has_room_for_stripe(const Segment& segment);

  // Starts an empty stripe after the segment's appended rows. Requires has_room_for_stripe().
  StripeBuffer(SegmentPointer segment, StripeMemory& memory);

  // Adds as many blocks as fit, and returns their count. The blocks take the next free cells
  // column by column, so that neighbors in `blocks` are neighbors on a disk.
  size_t append_blocks(std::span<const BlockAppend> blocks, std::vector<BlockPointer>& pointers);
  // Seals the header, and advances the segment's appended rows.
  void finish_stripe();
  // Does nothing if get_cells() is not null. A null memory stands for that of the constructor.
  void allocate_cells(StripeMemory* memory = nullptr);
  // Completes a few rows, with their borrowed blocks and parity. Returns true after the last row.
  // May run on another thread, while the stripe's own thread calls none of its methods.
  bool encode_next_rows();
  // kStaleRequest if the copy of a borrowed block did not match its checksum.
  [[nodiscard]] const Status& get_encoding_status() const { return encoding_status_; }
  [[nodiscard]] ByteSpan get_column(size_t column) const;

  [[nodiscard]] uint32_t get_free_cell_count() const;
  [[nodiscard]] bool is_full() const { return get_free_cell_count() == 0; }
  [[nodiscard]] const Segment& get_segment() const { return *segment_; }
  [[nodiscard]] uint32_t get_first_row() const { return header_.first_row; }
  [[nodiscard]] uint32_t get_row_count() const { return header_.get_row_count(*segment_); }
  // Owns the memory of the columns.
  [[nodiscard]] const std::shared_ptr<Bytes>& get_cells() const { return cells_; }

 private:
  [[nodiscard]] std::byte* get_cell(size_t column, uint32_t row) const;
  // Returns the copy, so that what is written can be verified.
  ByteSpan copy_block(uint32_t cell, const std::byte* data);
  void complete_cell(uint32_t cell);

  SegmentPointer segment_;
  StripeMemory& memory_;
  uint32_t row_capacity_;
  StripeHeader header_;
  std::array<const std::byte*, kMaxStripeCellCount> borrowed_blocks_{};  // By cell.
  std::vector<std::shared_ptr<const void>> owners_;                      // Of some of them.
  std::shared_ptr<Bytes> cells_;
  uint32_t encoded_row_count_ = 0;
  Status encoding_status_;
};

}  // namespace pairstore::stripes
