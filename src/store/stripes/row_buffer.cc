#include "store/stripes/row_buffer.h"

namespace pairstore::stripes {
namespace {

constexpr uint8_t kMaxIoErrorCount = 5;

}  // namespace

RowBuffer::RowBuffer(Clock& clock, SegmentPointer segment, uint32_t first_row, uint32_t end_row)
    : segment_(std::move(segment)),
      first_row_(first_row),
      end_row_(end_row),
      cells_(segment_->column_count * (end_row - first_row) * kBlockSize),
      read_completed_(clock) {}

void RowBuffer::start_reads(ColumnSet columns) {
  columns &= ~(loaded_columns_ | pending_columns_ | get_unreadable_columns());
  pending_columns_ |= columns;
  for (size_t column = 0; column < segment_->column_count; ++column) {
    if (!columns[column]) continue;
    segment_->disks[column]->queue.read(segment_->get_disk_offset(column, first_row_),
                                        (end_row_ - first_row_) * kBlockSize,
                                        [self = self_, column](const Result<ByteSpan>& result) {
                                          if (*self != nullptr)
                                            (*self)->handle_read(column, result);
                                        });
  }
}

void RowBuffer::handle_read(size_t column, const Result<ByteSpan>& result) {
  pending_columns_[column] = false;
  read_completed_.notify_all();
  if (!result) {
    if (result.error().code == ErrorCode::kIoError) ++io_error_counts_[column];
    return;
  }
  const MutableByteSpan cells = get_cells(column, first_row_, end_row_ - first_row_);
  PAIRSTORE_CHECK(result->size() == cells.size());
  std::memcpy(cells.data(), result->data(), cells.size());
  loaded_columns_[column] = true;
  substitute_columns_[column] = segment_->disks[column]->is_original_missing();
  update_source_sets();
}

void RowBuffer::forget_failed_reads() {
  io_error_counts_ = {};
  loaded_columns_ &= ~std::exchange(substitute_columns_, {});
  update_source_sets();
}

void RowBuffer::update_source_sets() {
  source_sets_.clear();
  const uint64_t loaded_mask = loaded_columns_.to_ullong();
  for (uint64_t subset = loaded_mask; subset != 0; subset = (subset - 1) & loaded_mask) {
    if (ColumnSet(subset).count() == segment_->data_column_count) source_sets_.emplace_back(subset);
  }
}

ColumnSet RowBuffer::get_unreadable_columns() const {
  return segment_->select_columns(
      [this](size_t column) { return io_error_counts_[column] >= kMaxIoErrorCount; });
}

ColumnSet RowBuffer::get_awaited_columns() const {
  const ColumnSet expected_columns = segment_->select_columns([this](size_t column) {
    const Disk& disk = *segment_->disks[column];
    return disk.record.is_failed == 0 &&
           (segment_->columns[column].valid_row_count > first_row_ || disk.is_original_missing() ||
            substitute_columns_[column]);
  });
  return expected_columns & (~loaded_columns_ | substitute_columns_) & ~get_unreadable_columns();
}

MutableByteSpan RowBuffer::get_cells(size_t column, uint32_t row, uint32_t row_count) {
  const size_t cell_index = (column * (end_row_ - first_row_)) + (row - first_row_);
  return {&cells_[cell_index * kBlockSize], row_count * kBlockSize};
}

ColumnPointers RowBuffer::get_row(uint32_t row) {
  ColumnPointers cells{};
  for (size_t column = 0; column < segment_->column_count; ++column) {
    cells[column] = get_cells(column, row).data();
  }
  return cells;
}

bool RowBuffer::reconstruct_cell(size_t column, uint32_t row, CellVerifier is_correct) {
  const ColumnPointers cells = get_row(row);
  std::array<std::byte, kBlockSize> candidate;
  for (const ColumnSet sources : source_sets_) {
    if (sources[column]) continue;
    segment_->code->decode_column(cells, sources, column, candidate);
    if (!is_correct(candidate)) continue;
    std::memcpy(cells[column], candidate.data(), candidate.size());
    return true;
  }
  return false;
}

}  // namespace pairstore::stripes
