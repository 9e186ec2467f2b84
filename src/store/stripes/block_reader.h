#pragma once

#include <absl/container/inlined_vector.h>

#include "base/slot_pool.h"
#include "store/stripes/row_buffer.h"

namespace pairstore::stripes {

// The read path. It verifies every block, and reconstructs those that are missing, damaged or on a
// lagging or slow disk. The public methods have the contracts of those of SegmentArray.
class BlockReader {
 public:
  // What a read does about damage, and if too few disks answer.
  enum class Recovery : uint8_t { kFailFast, kWait, kWaitAndRepair };

  BlockReader(Clock& clock, const SegmentMap& segments, Recovery recovery,
              std::function<bool()> should_cancel_waiting_reads = nullptr);

  void read_blocks(std::span<const BlockRead> reads, Callback<Status> on_complete);
  Task<Result<StripeSummary>> read_stripe_summary(SegmentPointer segment, uint32_t offset);
  [[nodiscard]] BlockAddress get_next_row_address(BlockAddress address) const {
    const auto entry = segments_.find(get_segment_id(address));
    return address + (entry == segments_.end() ? 1 : entry->second->data_column_count);
  }
  // Counts the runs of cells for which a disk has returned wrong data or a media error.
  [[nodiscard]] uint64_t get_damaged_run_count() const { return damaged_run_count_; }

 private:
  struct Request {
    Callback<Status> on_complete;
    size_t pending_run_count = 0;
    Status status;
  };

  struct Cell {
    std::byte* destination;
    std::optional<uint32_t> checksum;  // A stripe header has none: it verifies itself.
    bool is_filled = false;
  };

  // The cells of one request that are adjacent in one column.
  struct Run {
    Request* request = nullptr;
    SegmentPointer segment;
    uint32_t column = 0;
    uint32_t first_row = 0;
    absl::InlinedVector<Cell, 4> cells;
    bool is_damaged = false;  // The disk returned wrong data or a media error.
    bool has_io_error = false;
    uint32_t reconstructed_cell_count = 0;
    uint32_t tick_count = 0;  // Its age, in calls of hedge_lagging_runs().
    std::optional<Task<>> reconstruction;

    [[nodiscard]] uint32_t get_end_row() const {
      return first_row + static_cast<uint32_t>(cells.size());
    }
    // Returns the lowest value of metric that enough of columns have to reconstruct a row, or zero.
    template <typename Metric>
    [[nodiscard]] Duration get_quorum_value(ColumnSet columns, Metric metric) const;
    // Returns the valid columns on usable disks.
    [[nodiscard]] ColumnSet get_valid_columns() const;
    // Returns the time after which a read of this row is unusually late.
    [[nodiscard]] Duration get_timeout(ColumnSet valid_columns) const;
    // Returns the valid columns, except where a read has timed out.
    [[nodiscard]] ColumnSet get_responsive_columns() const;
    // Returns the valid columns on disks that are not silent, without those that are much slower
    // than the others if the others suffice.
    [[nodiscard]] ColumnSet get_source_columns() const;
    // True if reconstruction is likely to be faster than reading the run's own column.
    [[nodiscard]] bool should_avoid_disk() const;
    // True if the run's own read has timed out, and the other columns can replace it.
    [[nodiscard]] bool is_late() const;
    [[nodiscard]] bool is_correct(uint32_t row, ByteSpan cell) const;
    // The fill functions copy the correct cells to their destinations, and return true once all
    // destinations are filled.
    bool fill_from_column(ByteSpan data);
    bool fill_from_rows(RowBuffer& rows);
  };

  // A read of a disk can outlast its run, if a reconstruction has finished that.
  struct RunSlot {
    uint64_t finished_count = 0;
    std::optional<Run> run;
  };

  struct RunId {
    RunSlot* slot;
    uint64_t finished_count;

    // Returns null once the run has finished.
    [[nodiscard]] Run* find_run() const {
      return slot->finished_count == finished_count ? &*slot->run : nullptr;
    }
  };

  Request& create_request(Callback<Status> on_complete);
  void start_run(Run new_run);
  void handle_direct_read(RunId run_id, const Result<ByteSpan>& result);
  void hedge_lagging_runs();
  // Takes the cost of the reconstruction from hedge_credit_ if run is late.
  bool try_charge_late_run(const Run& run);
  Task<> reconstruct_run(RunId run_id, Run& run);
  void repair_run(const Run& run, RowBuffer& rows);
  void finish_run(RunId run_id, const Status& status);
  void defer_call(Callback<> call);

  Clock& clock_;
  const SegmentMap& segments_;
  Recovery recovery_;
  std::function<bool()> should_cancel_waiting_reads_;  // See StoreEnvironment.
  uint64_t damaged_run_count_ = 0;
  uint32_t hedge_credit_;  // Each direct read adds 1.
  SlotPool<Request> requests_;
  SlotPool<RunSlot> runs_;
  size_t pending_repair_count_ = 0;
  std::vector<Callback<>> deferred_calls_;
  std::unique_ptr<Timer> deferral_timer_;
  std::unique_ptr<Timer> hedge_timer_;
};

}  // namespace pairstore::stripes
