#include "store/stripes/row_buffer.h"

#include "store/stripes/pacer.h"

namespace pairstore::stripes {
namespace {

constexpr uint8_t kMaxIoErrorCount = 5;

// Calls is_match for each way to remove columns below end_column until subset_size remain, and
// returns whether one call succeeded. Those without the lowest columns come first.
bool find_column_subset(ColumnSet columns, size_t subset_size,
                        absl::FunctionRef<bool(ColumnSet)> is_match,
                        size_t end_column = kMaxColumnCount) {
  if (columns.count() <= subset_size) return columns.count() == subset_size && is_match(columns);
  for (size_t column = 0; column < end_column; ++column) {
    if (columns[column] &&
        find_column_subset(ColumnSet(columns).reset(column), subset_size, is_match, column)) {
      return true;
    }
  }
  return false;
}

}  // namespace

RowBuffer::RowBuffer(Clock& clock, SegmentPointer segment, uint32_t first_row, uint32_t end_row)
    : segment_(std::move(segment)),
      first_row_(first_row),
      end_row_(end_row),
      cells_(segment_->column_count * (end_row - first_row) * kBlockSize),
      row_states_(end_row - first_row),
      read_completed_(clock) {}

void RowBuffer::start_reads(ColumnSet columns) {
  columns &= ~(loaded_columns_ | pending_columns_ | get_unreadable_columns());
  pending_columns_ |= columns;
  for (size_t column = 0; column < segment_->column_count; ++column) {
    if (!columns[column]) continue;
    if (column_reads_[column].io_error_count == 0) {
      start_read(column, first_row_, end_row_);
      continue;
    }
    for (uint32_t row = first_row_; row < end_row_; ++row) {
      if (!is_cell_loaded(column, row)) start_read(column, row, row + 1);
    }
  }
}

uint32_t RowBuffer::get_trusted_row_count(size_t column) const {
  if (segment_->disks[column]->is_original_missing()) return 0;
  return segment_->columns[column].valid_row_count;
}

uint32_t RowBuffer::get_max_transfer_row_count() const {
  const uint64_t size = pacer_ != nullptr ? pacer_->get_max_transfer_size() : 0;
  return size == 0 ? UINT32_MAX : static_cast<uint32_t>(divide_rounding_up(size, kBlockSize));
}

// A rebuild can make rows valid while their earlier contents are being read.
void RowBuffer::start_read(size_t column, uint32_t first_row, uint32_t end_row) {
  ++column_reads_[column].pending_count;
  const uint32_t next_row = first_row + std::min(end_row - first_row, get_max_transfer_row_count());
  const size_t size = (next_row - first_row) * kBlockSize;
  segment_->disks[column]->queue.read(
      segment_->get_disk_offset(column, first_row), size,
      [self = self_, column, first_row, next_row, end_row, size,
       trusted_row_count = get_trusted_row_count(column)](const Result<ByteSpan>& result) {
        if (*self == nullptr) return;
        if (result) {
          PAIRSTORE_CHECK(result->size() == size);
          (*self)->store_cells(column, first_row, *result, trusted_row_count);
          if (next_row < end_row) (*self)->start_read(column, next_row, end_row);
        } else if (result.error().code == ErrorCode::kIoError) {
          (*self)->column_reads_[column].has_io_error = true;
        }
        (*self)->finish_read(column);
      });
}

void RowBuffer::store_cells(size_t column, uint32_t first_row, ByteSpan cells,
                            uint32_t trusted_row_count) {
  trusted_row_count = std::min(trusted_row_count, get_trusted_row_count(column));
  if (segment_->disks[column]->is_original_missing()) substitute_columns_.set(column);
  for (uint32_t row = first_row; !cells.empty(); ++row, cells = cells.subspan(kBlockSize)) {
    RowState& state = get_row_state(row);
    state.loaded_columns.set(column);
    if (state.trusted_columns[column]) continue;  // It may have been corrected.
    std::memcpy(get_cells(column, row).data(), cells.data(), kBlockSize);
    state.trusted_columns[column] = row < trusted_row_count;
  }
}

void RowBuffer::finish_read(size_t column) {
  ColumnRead& read = column_reads_[column];
  if (--read.pending_count > 0) return;
  if (std::exchange(read.has_io_error, false)) ++read.io_error_count;
  pending_columns_.reset(column);
  loaded_columns_[column] = std::ranges::all_of(
      row_states_, [column](const RowState& state) { return state.loaded_columns[column]; });
  read_completed_.notify_all();
}

void RowBuffer::forget_failed_reads() {
  for (ColumnRead& read : column_reads_) read.io_error_count = 0;
  substitute_columns_.reset();
  for (RowState& state : row_states_) {
    state.loaded_columns &= state.trusted_columns;
    loaded_columns_ &= state.loaded_columns;
  }
}

ColumnSet RowBuffer::get_unreadable_columns() const {
  return segment_->select_columns(
      [this](size_t column) { return column_reads_[column].io_error_count >= kMaxIoErrorCount; });
}

ColumnSet RowBuffer::get_valid_columns(uint32_t row) const {
  return segment_->select_columns(
      [&](size_t column) { return row < get_trusted_row_count(column); });
}

ColumnSet RowBuffer::get_formerly_valid_columns(uint32_t row) const {
  return segment_->select_columns([&](size_t column) {
    return row < std::max(segment_->columns[column].valid_row_count,
                          segment_->invalidated_row_counts[column]);
  });
}

ColumnSet RowBuffer::get_awaited_columns(uint32_t row) const {
  const ColumnSet missing_columns = segment_->select_columns(
      [this](size_t column) { return segment_->disks[column]->is_original_missing(); });
  return (get_valid_columns(row) | missing_columns | substitute_columns_) &
         ~get_row_state(row).trusted_columns & ~get_unreadable_columns();
}

ColumnSet RowBuffer::get_awaited_columns() const {
  ColumnSet columns;
  for (uint32_t row = first_row_; row < end_row_; ++row) columns |= get_awaited_columns(row);
  return columns;
}

// A cell that was valid once is probably intact, and need not wait for an operator to restore a
// file. One that may never have been written is used only if no other cell can become readable.
ColumnSet RowBuffer::get_last_resort_columns(uint32_t row) const {
  const RowState& state = get_row_state(row);
  const ColumnSet awaited_columns = get_awaited_columns(row);
  const ColumnSet absent_columns = get_valid_columns(row) & ~state.trusted_columns;
  const ColumnSet untrusted_columns = state.loaded_columns & ~state.trusted_columns;
  if ((awaited_columns | absent_columns).none()) return untrusted_columns;
  const ColumnSet removed_columns = segment_->select_columns([this](size_t column) {
    const Disk& disk = *segment_->disks[column];
    return disk.record.is_failed != 0 && !disk.state.is_available;
  });
  if ((awaited_columns & absent_columns & ~removed_columns).any()) return {};
  return untrusted_columns & get_formerly_valid_columns(row);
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

RowBuffer::CellState RowBuffer::set_cell(size_t column, uint32_t row, ByteSpan contents) {
  get_row_state(row).trusted_columns.set(column);
  std::byte* cell = get_cells(column, row).data();
  if (is_cell_loaded(column, row) && std::memcmp(cell, contents.data(), kBlockSize) == 0) {
    return CellState::kIntact;
  }
  std::memcpy(cell, contents.data(), kBlockSize);
  return CellState::kCorrected;
}

RowBuffer::CellState RowBuffer::decode_cell(size_t column, uint32_t row, ColumnSet sources,
                                            CellVerifier is_correct) {
  const ColumnPointers cells = get_row(row);
  std::array<std::byte, kBlockSize> candidate;
  const auto try_sources = [&](ColumnSet subset) {
    segment_->code->decode_column(cells, subset, column, candidate);
    return is_correct(candidate);
  };
  return find_column_subset(sources.reset(column), segment_->data_column_count, try_sources)
             ? set_cell(column, row, candidate)
             : CellState::kLost;
}

RowBuffer::CellState RowBuffer::recover_cell(size_t column, uint32_t row, CellVerifier is_correct) {
  ColumnSet& trusted_columns = get_row_state(row).trusted_columns;
  if (trusted_columns[column] && is_correct(get_cells(column, row))) return CellState::kIntact;
  CellState state = decode_cell(column, row, trusted_columns, is_correct);
  if (state != CellState::kLost) return state;

  const ColumnSet last_resort_columns = get_last_resort_columns(row);
  if (last_resort_columns.none()) return state;
  state = decode_cell(column, row, trusted_columns | last_resort_columns, is_correct);
  // Every row was written to at least data_column_count columns. While that many are valid, the
  // others may never have been written, and a matching checksum alone does not refute that.
  const ColumnSet written_columns = get_formerly_valid_columns(row);
  if (state != CellState::kLost || !last_resort_columns[column] ||
      (!written_columns[column] && written_columns.count() >= segment_->data_column_count) ||
      !is_correct(get_cells(column, row))) {
    return state;
  }
  trusted_columns.set(column);
  return CellState::kIntact;
}

std::optional<ColumnSet> RowBuffer::encode_untrusted_cells(uint32_t row) {
  const RowState state = get_row_state(row);
  const size_t data_column_count = segment_->data_column_count;
  if (state.trusted_columns.count() < data_column_count &&
      (get_valid_columns(row) & ~state.trusted_columns).any()) {
    return std::nullopt;
  }
  // Any data_column_count cells define the row. Those of an empty disk are the least valuable.
  const ColumnSet nonzero_columns = segment_->select_columns([&](size_t column) {
    return state.loaded_columns[column] && !is_all_zero(get_cells(column, row));
  });
  ColumnSet sources;
  for (const ColumnSet candidates :
       {state.trusted_columns, nonzero_columns, state.loaded_columns}) {
    for (size_t column = 0; column < segment_->column_count; ++column) {
      if (candidates[column] && sources.count() < data_column_count) sources.set(column);
    }
  }
  if (sources.count() < data_column_count) return std::nullopt;

  Bytes contents(segment_->column_count * kBlockSize);
  ColumnPointers encoded{};
  for (size_t column = 0; column < segment_->column_count; ++column) {
    encoded[column] = &contents[column * kBlockSize];
    if (column >= data_column_count) continue;
    segment_->code->decode_column(get_row(row), sources, column, {encoded[column], kBlockSize});
  }
  segment_->code->encode_parity(encoded, kBlockSize);
  const ColumnSet target_columns = ~(state.trusted_columns | get_valid_columns(row));
  return segment_->select_columns([&](size_t column) {
    return target_columns[column] &&
           set_cell(column, row, {encoded[column], kBlockSize}) == CellState::kCorrected;
  });
}

}  // namespace pairstore::stripes
