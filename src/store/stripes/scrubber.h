#pragma once

#include "runtime/condition.h"
#include "store/stripes/pacer.h"
#include "store/stripes/segment_table.h"

namespace pairstore::stripes {

// Stored, so that a scrub continues after a takeover.
struct ScrubRecord {
  SegmentId next_segment_id = 0;  // 0 between scrubs.
  // Between scrubs: the time that the owners have waited since the last one, in units of 100 ms.
  uint32_t next_row = 0;
  uint32_t completed_count = 0;
  uint64_t lost_row_count = 0;           // Found by the current scrub so far.
  uint64_t previous_lost_row_count = 0;  // Found by the last completed scrub.
};
static_assert(FixedLayout<ScrubRecord> && sizeof(ScrubRecord) == 32);

// Periodically verifies all data and parity, and repairs what is damaged. A segment that is mostly
// garbage is relocated instead, which verifies its live blocks and gives them new parity.
class Scrubber {
 public:
  Scrubber(StoreEnvironment& environment, const SegmentTable& table)
      : environment_(environment), table_(table) {}

  void restore_record(const ScrubRecord& record) { record_ = record; }
  [[nodiscard]] ScrubRecord get_record() const;
  void start_task();
  void restart_scrub();

  [[nodiscard]] bool is_running() const { return record_.next_segment_id != 0; }
  // Both count data bytes of the current scrub.
  [[nodiscard]] uint64_t get_completed_bytes() const;
  [[nodiscard]] uint64_t get_total_bytes() const;
  // In bytes per second, or 0.
  [[nodiscard]] uint64_t get_rate_limit() const {
    return pacer_ ? pacer_->get_bytes_per_second() : 0;
  }

 private:
  void reset_position();
  Task<> run_scrubs();
  // An idle pool writes no checkpoint, so a takeover would lose the progress or the waiting time.
  Task<> request_checkpoints();
  Task<> scrub_segments(Pacer& pacer);
  // Returns false if garbage collection has not removed the segment in time.
  Task<bool> relocate_segment(SegmentPointer segment, uint64_t live_bytes);

  StoreEnvironment& environment_;
  const SegmentTable& table_;
  ScrubRecord record_;
  // A scrub leaves out segments that were created after it started, or it might never end.
  SegmentId last_segment_id_ = 0;
  std::optional<TimePoint> wait_start_time_;  // Between scrubs. It includes earlier owners' waits.
  std::optional<Pacer> pacer_;                // Of the current scrub.
  Task<> task_;
  Task<> checkpoint_task_;
};

// Reads every column of the segment without repairing it. Returns one line for each defect.
Task<std::vector<std::string>> list_segment_defects(Clock& clock, const DiskTable& disks,
                                                    SegmentPointer segment);

}  // namespace pairstore::stripes
