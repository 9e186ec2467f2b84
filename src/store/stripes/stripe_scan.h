#pragma once

#include "store/stripes/row_buffer.h"
#include "store/stripes/stripe_header.h"

namespace pairstore::stripes {

// One step of a rebuild, a scrub or a check: the stripes that lie within the size of one full
// stripe from first_row. Their headers hold every checksum, so a scan needs no block map.
class StripeScan {
 public:
  // first_row is 0 or the get_end_row() of an earlier scan, and below the segment's row_count.
  // Each disk gets one transfer at a time if pacer, which must outlive the scan, limits their size.
  StripeScan(Clock& clock, const SegmentPointer& segment, uint32_t first_row,
             const Pacer* pacer = nullptr);

  // Which columns are read at first. If they leave rows lost, all others are read too.
  enum class Sources : uint8_t { kInService, kFastOrInvalid, kAvailable };

  // Computes the correct contents of all columns.
  Task<> verify_rows(Sources sources = Sources::kInService);
  // Computes the cells of invalid columns in lost rows too, so that the intact blocks of those rows
  // regain their redundancy. Requires is_conclusive(). Returns false if read errors prevent that.
  bool encode_lost_rows();
  // Writes the cells that were wrong, and syncs them and every column that is not yet valid.
  // Returns the columns that are now durable and correct, apart from lost rows.
  Task<ColumnSet> repair_columns();

  // The results of verify_rows().
  [[nodiscard]] uint32_t get_end_row() const { return end_row_; }
  [[nodiscard]] uint32_t get_lost_row_count() const {
    return static_cast<uint32_t>(lost_rows_.size());
  }
  // False if rows count as lost that a disk which did not answer may still hold.
  [[nodiscard]] bool is_conclusive() const;
  // Counts wrong and unread cells whose correct contents are known.
  [[nodiscard]] uint32_t count_corrected_cells(size_t column) const;

 private:
  [[nodiscard]] bool is_source(size_t column, Sources sources) const;
  Task<> read_columns(Sources sources);
  Task<> correct_rows();
  // Returns false if the data cell is neither correct nor reconstructible.
  bool correct_cell(size_t column, uint32_t row, CellVerifier is_correct);
  std::optional<StripeHeader> correct_header(uint32_t row);
  void correct_row(const StripeHeader& header, uint32_t row);
  void correct_parity(uint32_t row);
  [[nodiscard]] ColumnSet& get_corrected_columns(uint32_t row);
  // Returns false if a write has failed, or the segment or the disk has gone.
  Task<bool> write_corrected_cells(size_t column);
  Task<> repair_column(size_t column);

  Clock& clock_;
  const Segment& segment_;
  RowBuffer rows_;
  uint32_t end_row_;
  std::vector<uint32_t> lost_rows_;
  std::vector<ColumnSet> corrected_columns_;  // Of each row.
  ColumnSet repaired_columns_;
  std::array<uint64_t, kMaxColumnCount> initial_failure_counts_{};
};

}  // namespace pairstore::stripes
