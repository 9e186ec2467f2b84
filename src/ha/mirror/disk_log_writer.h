#pragma once

#include <bitset>
#include <deque>

#include "journal/journal_ring.h"
#include "runtime/latency_estimator.h"
#include "shelf/client/shelf_reservation.h"

namespace pairstore {

// Recovery relies on this limit to recognize durable groups, so it is part of the log's format.
inline constexpr size_t kMaxOutstandingGroupCount = 2;

// Copies the journal ring to the log disks, at the same offsets, with durable writes. Each shelf
// advances at its own speed, so a slow one needs no queue. While two shelves keep pace with each
// other, the third is a spare and is not written. A shelf that is behind skips the durable groups,
// so each record is on two log disks, but no disk need have all records.
class DiskLogWriter {
 public:
  // on_progress is called when get_durable_offset() has advanced.
  DiskLogWriter(Clock& clock, JournalRing& ring, ShelfReservation& reservation, Logger logger,
                Callback<> on_progress);

  void start(uint64_t start_offset);
  void stop() { is_running_ = false; }
  // Requires that a mailbox majority has level.
  void set_feature_level(FeatureLevel level) { feature_level_ = level; }
  [[nodiscard]] bool is_running() const { return is_running_; }
  // True if too few log disks work although a majority of the shelves votes.
  [[nodiscard]] bool is_failing() const;
  // True if the log runs, and its last write in the shelf's session has had an I/O error.
  [[nodiscard]] bool has_write_error(size_t shelf_index) const {
    return is_running_ && has_write_error_[shelf_index];
  }

  // Two shelves hold every live record between start_offset and this offset.
  [[nodiscard]] uint64_t get_durable_offset() const { return durable_offset_; }

  // Returns a shelf that holds the last durable group.
  [[nodiscard]] std::optional<size_t> find_current_shelf() const;

  // Pads the journal to a block boundary and writes it as one group. Does nothing while too many
  // groups are outstanding, so that groups grow with the load and an idle log never waits.
  void write_group();
  // Writes again, from the journal, what a shelf has failed to write.
  void retry_failed_writes();
  void handle_shelf_change(size_t shelf_index);

  // Returns the shelves without a usable log disk on which no record after offset relies.
  [[nodiscard]] std::bitset<kShelfCount> find_absent_shelves(uint64_t offset) const;
  // These shelves are not written, even if they return.
  void set_excluded_shelves(std::bitset<kShelfCount> shelves);

 private:
  struct Write {
    uint64_t begin_offset;
    uint64_t end_offset;
    TimePoint start_time;
    bool is_complete = false;
  };

  struct OffsetRange {
    uint64_t begin = 0;
    uint64_t end = 0;
  };

  struct ShelfLog {
    // The disk holds what lies between durable_group_offset_ and this offset.
    uint64_t durable_offset = 0;
    std::deque<Write> writes;  // After durable_offset, in order.
    size_t pending_count = 0;
    bool has_failed = false;  // writes is void, and no write may start until none is pending.
  };

  [[nodiscard]] bool has_log_disk(size_t shelf_index) const;
  [[nodiscard]] bool is_writable(size_t shelf_index) const;
  [[nodiscard]] bool is_spare_needed() const;
  // Returns the offset before which no shelf needs to be written.
  [[nodiscard]] uint64_t get_first_write_offset() const;
  // True if one of the two shelves that are written has a much higher latency than the other.
  [[nodiscard]] bool has_slow_shelf() const;
  [[nodiscard]] size_t find_slowest_shelf() const;
  void check_for_lagging_shelf();
  void send_writes_to_all();
  // Skips the verification of verified_range, and extends it by what it verifies.
  void send_writes(size_t shelf_index, OffsetRange& verified_range);
  [[nodiscard]] bool verify_once(OffsetRange range, OffsetRange& verified_range);
  void handle_write_reply(size_t shelf_index, uint64_t end_offset, const Result<ByteSpan>& reply);

  Clock& clock_;
  JournalRing& ring_;
  ShelfReservation& reservation_;
  Logger logger_;
  Callback<> on_progress_;
  FeatureLevel feature_level_ = kFirstFeatureLevel;
  bool is_running_ = false;
  uint64_t inherited_offset_;  // The mailbox shows where the records before it end.
  uint64_t start_offset_ = 0;
  uint64_t end_offset_ = 0;  // Of the last group.
  uint64_t durable_offset_ = 0;
  uint64_t durable_group_offset_ = 0;       // The end of the last durable group, or start_offset_.
  std::deque<uint64_t> group_end_offsets_;  // After durable_offset_.
  std::array<ShelfLog, kShelfCount> shelf_logs_;
  std::array<bool, kShelfCount> is_failing_{};  // The last write failed, which has been logged.
  std::bitset<kShelfCount> has_write_error_;
  // By shelf: durable_offset_ when its acknowledgements were last discarded.
  std::array<uint64_t, kShelfCount> discard_offsets_{};
  std::bitset<kShelfCount> excluded_shelves_;
  size_t spare_shelf_index_;
  std::optional<TimePoint> hedge_end_time_;  // Until then, the spare is written too.
  // The fastest shelf's offset at the last check. A majority should have reached it by the next.
  uint64_t leading_offset_ = 0;
  LatencyEstimator write_latency_;
  std::vector<LatencyEstimator> shelf_latencies_;  // By shelf.
  TimePoint next_comparison_time_;                 // Until then, has_slow_shelf() starts no hedge.
  std::unique_ptr<Timer> lag_timer_;
};

}  // namespace pairstore
