#pragma once

#include <absl/container/fixed_array.h>
#include <absl/functional/function_ref.h>

#include "runtime/condition.h"
#include "store/stripes/segment.h"

namespace pairstore::stripes {

using CellVerifier = absl::FunctionRef<bool(ByteSpan cell)>;

// Consecutive rows of a segment, read column by column, in which cells can be reconstructed. Row
// numbers are those of the segment. It can be destroyed while reads are outstanding.
class RowBuffer {
 public:
  RowBuffer(Clock& clock, SegmentPointer segment, uint32_t first_row, uint32_t end_row);
  RowBuffer(const RowBuffer&) = delete;
  RowBuffer& operator=(const RowBuffer&) = delete;
  ~RowBuffer() { *self_ = nullptr; }

  // Skips columns that are loaded, pending or unreadable.
  void start_reads(ColumnSet columns);
  // Makes the columns that were unreadable, or not read from their original disks, eligible for
  // start_reads() again.
  void forget_failed_reads();
  // Resumes after a read has completed, or after timeout.
  Task<> wait_for_read(Duration timeout) { return read_completed_.wait(timeout); }

  [[nodiscard]] const Segment& get_segment() const { return *segment_; }
  [[nodiscard]] uint32_t get_first_row() const { return first_row_; }
  [[nodiscard]] uint32_t get_end_row() const { return end_row_; }
  [[nodiscard]] ColumnSet get_loaded_columns() const { return loaded_columns_; }
  [[nodiscard]] ColumnSet get_pending_columns() const { return pending_columns_; }
  // Columns whose reads have repeatedly failed with kIoError.
  [[nodiscard]] ColumnSet get_unreadable_columns() const;
  // Columns that are not loaded from their original disks, but can be expected to become readable.
  [[nodiscard]] ColumnSet get_awaited_columns() const;
  [[nodiscard]] MutableByteSpan get_cells(size_t column, uint32_t row, uint32_t row_count = 1);
  [[nodiscard]] ColumnPointers get_row(uint32_t row);

  // Decodes a data cell from each combination of the other loaded columns until is_correct accepts
  // the result, which then replaces the cell. Returns false if it accepts none.
  bool reconstruct_cell(size_t column, uint32_t row, CellVerifier is_correct);

 private:
  void handle_read(size_t column, const Result<ByteSpan>& result);
  void update_source_sets();

  SegmentPointer segment_;
  uint32_t first_row_;
  uint32_t end_row_;
  absl::FixedArray<std::byte, 0> cells_;  // Uninitialized until loaded or reconstructed.
  ColumnSet loaded_columns_;
  ColumnSet substitute_columns_;  // Loaded while the original disk was missing.
  ColumnSet pending_columns_;
  std::array<uint8_t, kMaxColumnCount> io_error_counts_{};
  std::vector<ColumnSet> source_sets_;  // Every sufficient, minimal subset of loaded_columns_.
  Condition read_completed_;
  std::shared_ptr<RowBuffer*> self_ = std::make_shared<RowBuffer*>(this);
};

}  // namespace pairstore::stripes
