#include "store/stripes/stripe_scan.h"

#include "base/sector_checksum.h"
#include "base/test_hooks.h"

namespace pairstore::stripes {
namespace {

constexpr uint32_t kRowsPerYield = 16;

}  // namespace

StripeScan::StripeScan(Clock& clock, const SegmentPointer& segment, uint32_t first_row,
                       const Pacer* pacer)
    : clock_(clock),
      segment_(*segment),
      rows_(clock, segment, first_row,
            std::min(first_row + segment->get_max_stripe_row_count(), segment->row_count)),
      end_row_(first_row),
      corrected_columns_(rows_.get_end_row() - first_row) {
  rows_.set_pacer(pacer);
  for (size_t column = 0; column < segment_.column_count; ++column) {
    initial_failure_counts_[column] = segment_.disks[column]->queue.get_failure_count();
  }
}

bool StripeScan::is_source(size_t column, Sources sources) const {
  const Disk& disk = *segment_.disks[column];
  if (sources == Sources::kAvailable) return disk.state.is_available;
  const bool is_valid = segment_.columns[column].valid_row_count >= rows_.get_end_row();
  return disk.is_in_service() && (sources == Sources::kInService || !is_valid || !disk.is_slow());
}

Task<> StripeScan::read_columns(Sources sources) {
  while (true) {
    const ColumnSet readable_columns =
        segment_.select_columns([&](size_t column) { return is_source(column, sources); });
    const ColumnSet missing_columns =
        readable_columns & ~rows_.get_loaded_columns() & ~rows_.get_unreadable_columns();
    if (missing_columns.none()) co_return;
    rows_.start_reads(missing_columns);
    co_await rows_.wait_for_read(kTickInterval);
    const ColumnSet failed_columns =
        missing_columns & ~rows_.get_loaded_columns() & ~rows_.get_pending_columns();
    if (failed_columns.any()) co_await sleep_for(clock_, kTickInterval);
  }
}

Task<> StripeScan::verify_rows(Sources sources) {
  co_await read_columns(sources);
  co_await correct_rows();
  if (lost_rows_.empty()) co_return;
  co_await read_columns(Sources::kAvailable);
  co_await correct_rows();
}

Task<> StripeScan::correct_rows() {
  end_row_ = rows_.get_first_row();
  lost_rows_.clear();
  std::optional<StripeHeader> header;
  for (uint32_t stripe_end_row = end_row_; end_row_ < rows_.get_end_row(); ++end_row_) {
    if (end_row_ == stripe_end_row) {
      // After a lost header, each row is tried as the start of the next stripe.
      header = correct_header(end_row_);
      stripe_end_row += header ? header->get_row_count(segment_) : 1;
      if (stripe_end_row > rows_.get_end_row()) break;
    }
    if (header) {
      correct_row(*header, end_row_);
    } else {
      lost_rows_.push_back(end_row_);
    }
    if ((end_row_ + 1) % kRowsPerYield == 0) co_await yield_to_event_loop(clock_);
  }
}

bool StripeScan::correct_cell(size_t column, uint32_t row, CellVerifier is_correct) {
  const RowBuffer::CellState state = rows_.recover_cell(column, row, is_correct);
  if (state == RowBuffer::CellState::kCorrected) get_corrected_columns(row)[column] = true;
  return state != RowBuffer::CellState::kLost;
}

std::optional<StripeHeader> StripeScan::correct_header(uint32_t row) {
  std::optional<StripeHeader> header;
  correct_cell(0, row, [&](ByteSpan cell) {
    header = parse_stripe_header(cell, segment_, row);
    return header.has_value();
  });
  return header;
}

void StripeScan::correct_row(const StripeHeader& header, uint32_t row) {
  bool is_lost = false;
  for (size_t column = 0; column < segment_.data_column_count; ++column) {
    const size_t cell_index = ((row - header.first_row) * segment_.data_column_count) + column;
    if (cell_index == 0) continue;
    is_lost |= !correct_cell(column, row, [&](ByteSpan cell) {
      if (cell_index > header.entry_count) return is_all_zero(cell);
      return is_checksum_correct(cell, header.entries[cell_index - 1].checksum);
    });
  }
  if (is_lost) {
    lost_rows_.push_back(row);
  } else {
    correct_parity(row);
  }
}

void StripeScan::correct_parity(uint32_t row) {
  std::array<std::array<std::byte, kBlockSize>, kMaxParityColumnCount> parity;
  ColumnPointers expected = rows_.get_row(row);
  for (size_t column = segment_.data_column_count; column < segment_.column_count; ++column) {
    expected[column] = parity[column - segment_.data_column_count].data();
  }
  segment_.code->encode_parity(expected, kBlockSize);
  for (size_t column = segment_.data_column_count; column < segment_.column_count; ++column) {
    if (rows_.set_cell(column, row, {expected[column], kBlockSize}) ==
        RowBuffer::CellState::kCorrected) {
      get_corrected_columns(row)[column] = true;
    }
  }
}

bool StripeScan::encode_lost_rows() {
  bool is_complete = true;
  for (const uint32_t row : lost_rows_) {
    const std::optional<ColumnSet> changed_columns = rows_.encode_untrusted_cells(row);
    get_corrected_columns(row) |= changed_columns.value_or(ColumnSet());
    is_complete &= changed_columns.has_value();
  }
  return is_complete;
}

ColumnSet& StripeScan::get_corrected_columns(uint32_t row) {
  return corrected_columns_[row - rows_.get_first_row()];
}

bool StripeScan::is_conclusive() const {
  return lost_rows_.empty() || rows_.get_awaited_columns().none();
}

uint32_t StripeScan::count_corrected_cells(size_t column) const {
  return static_cast<uint32_t>(
      std::ranges::count_if(std::span(corrected_columns_).first(end_row_ - rows_.get_first_row()),
                            [column](ColumnSet columns) { return columns.test(column); }));
}

Task<ColumnSet> StripeScan::repair_columns() {
  const ColumnSet examined_columns = rows_.get_loaded_columns() | rows_.get_unreadable_columns();
  std::vector<Task<>> repairs;
  for (size_t column = 0; column < segment_.column_count; ++column) {
    if (examined_columns[column]) repairs.push_back(repair_column(column));
  }
  for (const Task<>& repair : repairs) co_await repair;
  co_return repaired_columns_& segment_.select_columns([this](size_t column) {
    return segment_.disks[column]->queue.get_failure_count() == initial_failure_counts_[column];
  });
}

Task<bool> StripeScan::write_corrected_cells(size_t column) {
  Disk& disk = *segment_.disks[column];
  // Each write must start while the segment still owns the extent.
  const uint32_t max_row_count = rows_.get_max_transfer_row_count();
  std::vector<Task<Status>> writes;
  for (uint32_t row = rows_.get_first_row(); row < end_row_;) {
    const uint32_t first_row = row;
    while (row < end_row_ && row - first_row < max_row_count && get_corrected_columns(row)[column])
      ++row;
    if (row == first_row) {
      ++row;
      continue;
    }
    if (max_row_count != UINT32_MAX && !writes.empty()) {
      const Status status = co_await writes.back();
      writes.clear();
      if (!status || segment_.is_deleted || !disk.is_usable()) co_return false;
    }
    writes.push_back(write_to_disk(disk, segment_.get_disk_offset(column, first_row),
                                   rows_.get_cells(column, first_row, row - first_row)));
  }
  for (const Task<Status>& write : writes) {
    const Status status = co_await write;
    if (!status) co_return false;
  }
  co_return true;
}

Task<> StripeScan::repair_column(size_t column) {
  Disk& disk = *segment_.disks[column];
  if (segment_.is_deleted || !disk.is_usable()) {
    record_probe("stripes.repair_skipped");
    co_return;
  }
  const bool is_written = co_await write_corrected_cells(column);
  if (!is_written) co_return;
  for (uint32_t row = rows_.get_first_row(); row < end_row_; ++row) {
    if (!get_corrected_columns(row)[column] || rows_.is_cell_loaded(column, row)) continue;
    disk.queue.verify_readable(segment_.get_disk_offset(column, row), kBlockSize);
  }
  // A cell of an invalid column can be correct but volatile, after an interrupted rebuild.
  const bool is_valid = segment_.columns[column].valid_row_count >= end_row_;
  if (count_corrected_cells(column) > 0 || !is_valid) {
    const Status status = co_await sync_disk(disk);
    if (!status) co_return;
  }
  if (is_valid) disk.repaired_block_count += count_corrected_cells(column);
  repaired_columns_[column] = true;
}

}  // namespace pairstore::stripes
