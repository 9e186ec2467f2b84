#pragma once

#include "store/stripes/stripe_header.h"

namespace pairstore::stripes {

// Assembles one stripe in memory, with each column contiguous. Reusable.
class StripeBuffer {
 public:
  // True if the segment has room for a header and one block.
  static bool has_room_for_stripe(const Segment& segment);

  // Starts an empty stripe after the segment's appended rows. Requires has_room_for_stripe().
  void start_stripe(SegmentPointer segment);
  // Copies as many blocks as fit, and returns their count. The blocks take the next free cells
  // column by column, so that neighbors in `blocks` are neighbors on a disk.
  size_t append_blocks(std::span<const BlockAppend> blocks, std::vector<BlockPointer>& pointers);
  // Adds the header, the padding and the remaining parity, and advances the segment's appended
  // rows.
  void finish_stripe();

  [[nodiscard]] bool is_full() const { return get_free_cell_count() == 0; }
  [[nodiscard]] const Segment& get_segment() const { return *segment_; }
  [[nodiscard]] uint32_t get_first_row() const { return header_.first_row; }
  [[nodiscard]] ByteSpan get_column(size_t column) const;

 private:
  [[nodiscard]] uint32_t get_free_cell_count() const;
  [[nodiscard]] size_t get_cell_offset(size_t column, uint32_t row) const;
  void encode_rows(uint32_t first_row, uint32_t end_row);

  SegmentPointer segment_;
  uint32_t row_capacity_ = 0;
  StripeHeader header_{};
  Bytes cells_;
};

}  // namespace pairstore::stripes
