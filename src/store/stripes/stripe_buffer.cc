#include "store/stripes/stripe_buffer.h"

#include "base/crc32c.h"

namespace pairstore::stripes {

bool StripeBuffer::has_room_for_stripe(const Segment& segment) {
  return (segment.row_capacity - segment.appended_row_count) * segment.data_column_count >= 2;
}

void StripeBuffer::start_stripe(SegmentPointer segment) {
  segment_ = std::move(segment);
  header_ = {.first_row = segment_->appended_row_count};
  const uint32_t max_row_count = segment_->get_max_stripe_row_count();
  row_capacity_ = std::min(max_row_count - (header_.first_row % max_row_count),
                           segment_->row_capacity - header_.first_row);
  cells_.resize(std::max(cells_.size(), get_cell_offset(segment_->column_count, 0)));
}

size_t StripeBuffer::append_blocks(std::span<const BlockAppend> blocks,
                                   std::vector<BlockPointer>& pointers) {
  const uint32_t width = segment_->data_column_count;
  const auto count = static_cast<uint32_t>(std::min<size_t>(blocks.size(), get_free_cell_count()));
  const uint32_t first_cell = header_.entry_count + 1;
  const uint32_t end_cell = first_cell + count;
  const BlockAddress stripe_address = make_block_address(segment_->id, header_.first_row * width);
  auto block = blocks.begin();
  for (uint32_t top_cell = first_cell; top_cell < first_cell + width; ++top_cell) {
    size_t offset = get_cell_offset(top_cell % width, top_cell / width);
    for (uint32_t cell = top_cell; cell < end_cell; cell += width, offset += kBlockSize, ++block) {
      // The checksum is that of the copy, so that the caller can verify what is written.
      std::memcpy(&cells_[offset], block->data, kBlockSize);
      const uint32_t checksum = compute_crc32c({&cells_[offset], kBlockSize});
      header_.entries[cell - 1] = {block->tag, checksum};
      pointers.push_back({stripe_address + cell, checksum});
    }
  }
  header_.entry_count += count;
  // Complete rows are encoded while they are in the CPU cache. Row 0 still lacks the header.
  encode_rows(std::max(first_cell / width, 1U), end_cell / width);
  return count;
}

void StripeBuffer::finish_stripe() {
  const uint32_t width = segment_->data_column_count;
  const uint32_t row_count = header_.get_row_count(*segment_);
  const uint32_t end_cell = header_.entry_count + 1;
  for (uint32_t cell = end_cell; cell < row_count * width; ++cell) {
    std::memset(&cells_[get_cell_offset(cell % width, cell / width)], 0, kBlockSize);
  }
  seal_stripe_header(header_, *segment_);
  std::memcpy(cells_.data(), &header_, sizeof(header_));
  encode_rows(0, 1);
  encode_rows(std::max(end_cell / width, 1U), row_count);
  segment_->appended_row_count += row_count;
}

ByteSpan StripeBuffer::get_column(size_t column) const {
  return {&cells_[get_cell_offset(column, 0)], header_.get_row_count(*segment_) * kBlockSize};
}

uint32_t StripeBuffer::get_free_cell_count() const {
  return (row_capacity_ * segment_->data_column_count) - 1 - header_.entry_count;
}

size_t StripeBuffer::get_cell_offset(size_t column, uint32_t row) const {
  return ((column * row_capacity_) + row) * kBlockSize;
}

void StripeBuffer::encode_rows(uint32_t first_row, uint32_t end_row) {
  if (first_row >= end_row) return;
  ColumnPointers columns{};
  for (size_t column = 0; column < segment_->column_count; ++column) {
    columns[column] = &cells_[get_cell_offset(column, first_row)];
  }
  segment_->code->encode_parity(columns, (end_row - first_row) * kBlockSize);
}

}  // namespace pairstore::stripes
