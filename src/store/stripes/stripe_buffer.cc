#include "store/stripes/stripe_buffer.h"

#include "base/crc32c.h"
#include "base/sector_checksum.h"

namespace pairstore::stripes {
namespace {

// Their parity is computed while they are in the L2 cache, and they take about one time slice.
constexpr uint32_t kCellsPerEncodingStep = 64;

uint32_t get_next_stripe_row_count(const Segment& segment) {
  const uint32_t max_row_count = segment.get_max_stripe_row_count();
  return std::min(max_row_count - (segment.appended_row_count % max_row_count),
                  segment.row_capacity - segment.appended_row_count);
}

// Returns expected_checksum if block matches it, which preserves its algorithm, or else the CRC32C.
uint32_t select_block_checksum(ByteSpan block, std::optional<uint32_t> expected_checksum) {
  if (expected_checksum && is_checksum_correct(block, *expected_checksum))
    return *expected_checksum;
  return compute_crc32c(block);
}

// The journal's blocks are in no cache, and the CPU's prefetcher stops at the end of each page.
void prefetch_block(const std::byte* block) {
  constexpr size_t kCacheLineSize = 64;
  constexpr size_t kPrefetchedSize = 1024;
  for (size_t offset = 0; block != nullptr && offset < kPrefetchedSize; offset += kCacheLineSize) {
    __builtin_prefetch(block + offset);
  }
}

}  // namespace

bool StripeBuffer::has_room_for_stripe(const Segment& segment) {
  return (segment.row_capacity - segment.appended_row_count) * segment.data_column_count >= 2;
}

StripeBuffer::StripeBuffer(SegmentPointer segment, StripeMemory& memory)
    : segment_(std::move(segment)),
      memory_(memory),
      row_capacity_(get_next_stripe_row_count(*segment_)),
      header_{.first_row = segment_->appended_row_count} {}

size_t StripeBuffer::append_blocks(std::span<const BlockAppend> blocks,
                                   std::vector<BlockPointer>& pointers) {
  const uint32_t width = segment_->data_column_count;
  const auto count = static_cast<uint32_t>(std::min<size_t>(blocks.size(), get_free_cell_count()));
  const uint32_t first_cell = header_.entry_count + 1;
  const uint32_t end_cell = first_cell + count;
  const BlockAddress stripe_address = make_block_address(segment_->id, header_.first_row * width);
  auto block = blocks.begin();
  for (uint32_t top_cell = first_cell; top_cell < first_cell + width; ++top_cell) {
    for (uint32_t cell = top_cell; cell < end_cell; cell += width, ++block) {
      if (block->is_borrowed) {
        borrowed_blocks_[cell] = block->data;
        if (block->owner != nullptr && (owners_.empty() || owners_.back() != *block->owner)) {
          owners_.push_back(*block->owner);
        }
      } else {
        allocate_cells();
      }
      const uint32_t checksum =
          block->is_borrowed
              ? block->checksum.value()
              : select_block_checksum(copy_block(cell, block->data), block->checksum);
      header_.entries[cell - 1] = {block->tag, checksum};
      pointers.push_back({stripe_address + cell, checksum});
    }
  }
  header_.entry_count += count;
  return count;
}

void StripeBuffer::finish_stripe() {
  seal_stripe_header(header_, *segment_);
  segment_->appended_row_count += get_row_count();
}

void StripeBuffer::allocate_cells(StripeMemory* memory) {
  if (cells_) return;
  cells_ = (memory != nullptr ? *memory : memory_)
               .acquire_buffer(kBlockSize * segment_->column_count * row_capacity_);
}

bool StripeBuffer::encode_next_rows() {
  const uint32_t width = segment_->data_column_count;
  const uint32_t first_row = encoded_row_count_;
  encoded_row_count_ = std::min(get_row_count(), first_row + (kCellsPerEncodingStep / width));
  for (uint32_t cell = first_row * width; cell < encoded_row_count_ * width; ++cell) {
    if (cell + 1 < borrowed_blocks_.size()) prefetch_block(borrowed_blocks_[cell + 1]);
    complete_cell(cell);
  }
  ColumnPointers columns{};
  for (size_t column = 0; column < segment_->column_count; ++column) {
    columns[column] = get_cell(column, first_row);
  }
  segment_->code->encode_parity(columns, (encoded_row_count_ - first_row) * kBlockSize);
  return encoded_row_count_ == get_row_count();
}

ByteSpan StripeBuffer::get_column(size_t column) const {
  return {get_cell(column, 0), get_row_count() * kBlockSize};
}

uint32_t StripeBuffer::get_free_cell_count() const {
  return (row_capacity_ * segment_->data_column_count) - 1 - header_.entry_count;
}

std::byte* StripeBuffer::get_cell(size_t column, uint32_t row) const {
  return &(*cells_)[((column * row_capacity_) + row) * kBlockSize];
}

ByteSpan StripeBuffer::copy_block(uint32_t cell, const std::byte* data) {
  const uint32_t width = segment_->data_column_count;
  std::byte* destination = get_cell(cell % width, cell / width);
  std::memcpy(destination, data, kBlockSize);
  return {destination, kBlockSize};
}

void StripeBuffer::complete_cell(uint32_t cell) {
  static constexpr std::array<std::byte, kBlockSize> kPadding{};
  if (cell == 0 || cell > header_.entry_count) {
    copy_block(cell, cell == 0 ? view_struct_bytes(header_).data() : kPadding.data());
  } else if (borrowed_blocks_[cell] != nullptr) {
    const uint32_t expected_checksum = header_.entries[cell - 1].checksum;
    const uint32_t checksum =
        select_block_checksum(copy_block(cell, borrowed_blocks_[cell]), expected_checksum);
    if (checksum == expected_checksum) return;
    encoding_status_ =
        make_error(ErrorCode::kStaleRequest,
                   "a block changed in memory: its checksum is {:#x}, expected {:#x}", checksum,
                   expected_checksum);
  }
}

}  // namespace pairstore::stripes
