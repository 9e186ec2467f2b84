#pragma once

#include <absl/container/fixed_array.h>
#include <absl/functional/function_ref.h>

#include "runtime/condition.h"
#include "store/stripes/segment.h"

namespace pairstore::stripes {

class Pacer;

using CellVerifier = absl::FunctionRef<bool(ByteSpan cell)>;

// Consecutive rows of a segment, read column by column, in which cells can be reconstructed. Row
// numbers are those of the segment. It can be destroyed while reads are outstanding.
//
// A cell is trusted if it was read from a valid row of its original disk, or has been recovered.
// Any other cell may hold an earlier segment's block with the same checksum.
class RowBuffer {
 public:
  RowBuffer(Clock& clock, SegmentPointer segment, uint32_t first_row, uint32_t end_row);
  RowBuffer(const RowBuffer&) = delete;
  RowBuffer& operator=(const RowBuffer&) = delete;
  ~RowBuffer() { *self_ = nullptr; }

  enum class CellState : uint8_t {
    kIntact,     // The disk has returned the correct contents.
    kCorrected,  // Only the buffer is known to have them.
    kLost,
  };

  // A column is then read in consecutive transfers, each of the size that pacer allows at its
  // start.
  void set_pacer(const Pacer* pacer) { pacer_ = pacer; }
  [[nodiscard]] uint32_t get_max_transfer_row_count() const;
  // Skips columns that are loaded, pending or unreadable. After an I/O error, a column is read
  // cell by cell, so that a bad sector affects only its row.
  void start_reads(ColumnSet columns);
  // Makes the columns that were unreadable, or have untrusted cells, eligible for start_reads()
  // again.
  void forget_failed_reads();
  // Resumes after a read has completed, or after timeout.
  Task<> wait_for_read(Duration timeout) { return read_completed_.wait(timeout); }

  [[nodiscard]] const Segment& get_segment() const { return *segment_; }
  [[nodiscard]] uint32_t get_first_row() const { return first_row_; }
  [[nodiscard]] uint32_t get_end_row() const { return end_row_; }
  // Columns of which every cell is loaded.
  [[nodiscard]] ColumnSet get_loaded_columns() const { return loaded_columns_; }
  [[nodiscard]] ColumnSet get_pending_columns() const { return pending_columns_; }
  // Columns with a cell whose reads have repeatedly failed with kIoError.
  [[nodiscard]] ColumnSet get_unreadable_columns() const;
  // Columns with a cell that is not trusted, but can be expected to become so.
  [[nodiscard]] ColumnSet get_awaited_columns() const;
  [[nodiscard]] MutableByteSpan get_cells(size_t column, uint32_t row, uint32_t row_count = 1);
  [[nodiscard]] ColumnPointers get_row(uint32_t row);

  [[nodiscard]] bool is_cell_loaded(size_t column, uint32_t row) const {
    return get_row_state(row).loaded_columns[column];
  }

  // Finds contents of a data cell that is_correct accepts: the cell's own, or those decoded from
  // any combination of the other cells. It uses untrusted cells only as a last resort.
  CellState recover_cell(size_t column, uint32_t row, CellVerifier is_correct);
  // Replaces a cell with contents that are known to be correct.
  CellState set_cell(size_t column, uint32_t row, ByteSpan contents);
  // For a row that cannot be verified: changes only untrusted cells, so that they add redundancy to
  // the trusted ones. Returns the changed columns, or nullopt if that must wait for a read error to
  // pass. Requires that no column is awaited.
  std::optional<ColumnSet> encode_untrusted_cells(uint32_t row);

 private:
  struct RowState {
    ColumnSet loaded_columns;
    ColumnSet trusted_columns;
  };

  struct ColumnRead {
    size_t pending_count = 0;
    bool has_io_error = false;   // In the current attempt.
    uint8_t io_error_count = 0;  // Of attempts.
  };

  [[nodiscard]] const RowState& get_row_state(uint32_t row) const {
    return row_states_[row - first_row_];
  }
  [[nodiscard]] RowState& get_row_state(uint32_t row) { return row_states_[row - first_row_]; }
  [[nodiscard]] uint32_t get_trusted_row_count(size_t column) const;
  [[nodiscard]] ColumnSet get_valid_columns(uint32_t row) const;
  [[nodiscard]] ColumnSet get_awaited_columns(uint32_t row) const;
  // Returns the untrusted cells of the row that may be used now.
  [[nodiscard]] ColumnSet get_last_resort_columns(uint32_t row) const;
  [[nodiscard]] ColumnSet get_formerly_valid_columns(uint32_t row) const;
  void start_read(size_t column, uint32_t first_row, uint32_t end_row);
  void store_cells(size_t column, uint32_t first_row, ByteSpan cells, uint32_t trusted_row_count);
  void finish_read(size_t column);
  CellState decode_cell(size_t column, uint32_t row, ColumnSet sources, CellVerifier is_correct);

  SegmentPointer segment_;
  uint32_t first_row_;
  uint32_t end_row_;
  const Pacer* pacer_ = nullptr;
  absl::FixedArray<std::byte, 0> cells_;  // Uninitialized until loaded or reconstructed.
  std::vector<RowState> row_states_;
  ColumnSet loaded_columns_;
  ColumnSet substitute_columns_;  // Loaded while the original disk was missing.
  ColumnSet pending_columns_;
  std::array<ColumnRead, kMaxColumnCount> column_reads_{};
  Condition read_completed_;
  std::shared_ptr<RowBuffer*> self_ = std::make_shared<RowBuffer*>(this);
};

}  // namespace pairstore::stripes
