#pragma once

#include "runtime/condition.h"
#include "store/stripes/pacer.h"
#include "store/stripes/segment_table.h"

namespace pairstore::stripes {

class StripeScan;

// Restores the missing rows of every column that is on a usable disk, in place. A row becomes valid
// only once its cell is written and synced, however long read errors prevent that.
// The segments with the least redundancy go first. Those that are mostly garbage are offered to
// garbage collection, and rebuilt in place only if they are still there at the end.
class Rebuilder {
 public:
  Rebuilder(StoreEnvironment& environment, SegmentTable& table)
      : environment_(environment), table_(table), work_added_(environment.runtime) {}

  void start_task() { task_ = run_rebuilds(); }
  // A disk may have become usable, or a column invalid.
  void check_for_work() { work_added_.notify_all(); }

  // Both count data bytes of the current rebuild.
  [[nodiscard]] uint64_t get_completed_bytes() const { return completed_bytes_; }
  [[nodiscard]] uint64_t get_remaining_bytes() const;
  // In bytes per second, or 0.
  [[nodiscard]] uint64_t get_rate_limit() const {
    return pacer_ ? pacer_->get_bytes_per_second() : 0;
  }

 private:
  Task<> run_rebuilds();
  // Returns the segments with missing rows, the most urgent one last.
  [[nodiscard]] std::vector<SegmentId> list_pending_segments() const;
  // Returns the segment's live bytes if moving those is cheaper than rebuilding it in place.
  [[nodiscard]] std::optional<uint64_t> find_relocation_cost(const Segment& segment) const;
  // Takes segments from the end of pending_ids, which it shares with concurrent calls.
  Task<> rebuild_segments(std::vector<SegmentId>& pending_ids, Pacer& pacer);
  // Returns early if a disk fails.
  Task<> rebuild_segment(SegmentPointer segment, Pacer& pacer);
  // Read errors block the scan at first_row. Once they have lasted kReadErrorTimeout, reports the
  // lost rows and writes all others, as a last resort for reads. None of them becomes valid.
  Task<> handle_read_errors(SegmentPointer segment, uint32_t first_row, Pacer& pacer);
  void report_lost_rows(const Segment& segment, uint32_t first_row, const StripeScan& scan) const;

  StoreEnvironment& environment_;
  SegmentTable& table_;
  std::optional<Pacer> pacer_;  // Of the current rebuild.
  bool may_relocate_ = false;   // In the current pass over the segments.
  Condition work_added_;
  uint64_t completed_bytes_ = 0;
  // Of the segments that read errors block. TimePoint::max() once the deadline has been handled.
  std::map<SegmentId, TimePoint> read_error_deadlines_;
  Task<> task_;
};

}  // namespace pairstore::stripes
