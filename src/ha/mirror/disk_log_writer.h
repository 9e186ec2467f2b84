#pragma once

#include <bitset>
#include <deque>

#include "ha/mirror/forwarding_backoff.h"
#include "ha/mirror/log_request_sender.h"
#include "ha/node_context.h"
#include "runtime/adaptive_timeout.h"
#include "runtime/latency_estimator.h"

namespace pairstore {

// Without Feature::kPipelinedGroups, recovery relies on this limit to recognize durable groups.
// With it, the limit applies to small groups only.
inline constexpr size_t kMaxOutstandingGroupCount = 2;

// Copies the journal ring to the log disks, at the same offsets, with durable writes. Each shelf
// advances at its own speed, so a slow one needs no queue. While two shelves keep pace with each
// other, the third is a spare and is not written. A shelf that is behind skips the durable groups,
// so each record is on two log disks, but no disk need have all records. With a backlog, a write
// goes to only one of the two shelves, which forwards its data to the other.
class DiskLogWriter {
 public:
  // on_progress is called when get_durable_offset() has advanced.
  DiskLogWriter(const NodeContext& node, ShelfReservation& reservation, Callback<> on_progress);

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
  // Returns the total by which writes have advanced the durable offset.
  [[nodiscard]] uint64_t get_logged_bytes() const { return logged_bytes_; }
  [[nodiscard]] Duration get_mean_latency() const { return write_latency_.get_mean(); }

  // Returns a shelf that holds the last durable group.
  [[nodiscard]] std::optional<size_t> find_current_shelf() const;

  // Pads the journal to a block boundary and writes it as one group. Does nothing while too many
  // groups are outstanding, so that groups grow with the load and an idle log never waits. The
  // ring's stable offset may lag afterwards.
  void write_group();
  // Writes again, from the journal, what a shelf has failed to write.
  void retry_failed_writes();
  void handle_shelf_change(size_t shelf_index);

  // Returns the shelves without a usable log disk on which no record after offset relies.
  [[nodiscard]] std::bitset<kQuorumShelfCount> find_absent_shelves(uint64_t offset) const;
  // These shelves are not written, even if they return.
  void set_excluded_shelves(std::bitset<kQuorumShelfCount> shelves);

  Samples shelf_samples; size_t forwarded_count = 0;
 private:
  struct Write {
    uint64_t begin_offset;
    uint64_t end_offset;
    TimePoint start_time;
    uint64_t transfer_id = 0;   // Not 0 while the data is expected from another shelf.
    bool is_forwarded = false;  // Its latency includes that of the other shelf.
    bool is_complete = false;
  };

  struct Group {
    uint64_t end_offset;
    bool is_small;
  };

  struct ShelfLog {
    [[nodiscard]] uint64_t get_sent_offset() const {
      return writes.empty() ? durable_offset : writes.back().end_offset;
    }

    // The disk holds what lies between durable_group_offset_ and this offset.
    uint64_t durable_offset = 0;
    std::deque<Write> writes;  // After durable_offset, in order.
    size_t pending_count = 0;
    bool has_failed = false;  // writes is void, and no write may start until none is pending.
  };

  [[nodiscard]] bool can_start_group(bool is_small) const;
  [[nodiscard]] bool has_log_disk(size_t shelf_index) const;
  [[nodiscard]] bool is_writable(size_t shelf_index) const;
  [[nodiscard]] bool is_spare_needed() const;
  // Returns the offset before which no shelf needs to be written.
  [[nodiscard]] uint64_t get_first_write_offset() const;
  // True if one of the two shelves that are written has a much higher latency than the other.
  [[nodiscard]] bool has_slow_shelf() const;
  [[nodiscard]] size_t find_slowest_shelf() const;
  // Returns the time after which a write is unusually late.
  [[nodiscard]] Duration get_write_timeout() const;
  void record_write_latency(Duration latency);
  // True if writes spend most of their time in queues, such as that of a full link.
  [[nodiscard]] bool is_queueing() const;
  [[nodiscard]] bool has_backlog() const;
  void check_for_lagging_shelf();
  // Sends the data of each forwarded write that is older than timeout.
  void supply_late_data(Duration timeout);
  void supply_data(size_t shelf_index, const Write& write);
  void send_writes_to_all();
  // Returns nullopt if the shelf is not to be written now, however many writes it has pending.
  [[nodiscard]] std::optional<uint64_t> find_next_write_offset(size_t shelf_index) const;
  // Returns another shelf whose next write is at offset too, if one of them may forward it.
  [[nodiscard]] std::optional<size_t> find_forwarding_peer(size_t shelf_index,
                                                           uint64_t offset) const;
  // Also sends each write to the other shelves that need it next.
  void send_writes(size_t shelf_index);
  // These record the writes whose requests they return.
  LogRequestSender::Requests make_direct_writes(const Write& write);
  LogRequestSender::Requests make_forwarded_writes(std::array<size_t, 2> shelf_indexes,
                                                   Write write);
  LogRequestSender::Request make_write(size_t shelf_index, ShelfOpcode opcode, const Write& write,
                                       ByteSpan payload_prefix);
  void handle_damage(const Write& write);
  void handle_write_reply(size_t shelf_index, uint64_t end_offset, const Status& reply);

  Clock& clock_;
  JournalRing& ring_;
  ShelfReservation& reservation_;
  LogThreads& threads_;
  LogRequestSender sender_;
  Logger logger_;
  bool may_forward_;
  Callback<> on_progress_;
  FeatureLevel feature_level_ = kFirstFeatureLevel;
  bool is_running_ = false;
  uint64_t inherited_offset_;  // The mailbox shows where the records before it end.
  uint64_t start_offset_ = 0;
  uint64_t end_offset_ = 0;  // Of the last group.
  uint64_t durable_offset_ = 0;
  uint64_t logged_bytes_ = 0;
  uint64_t durable_group_offset_ = 0;  // The end of the last durable group, or start_offset_.
  std::deque<Group> groups_;           // After durable_offset_.
  std::array<ShelfLog, kQuorumShelfCount> shelf_logs_;
  std::array<bool, kQuorumShelfCount>
      is_failing_{};  // The last write failed, which has been logged.
  std::bitset<kQuorumShelfCount> has_write_error_;
  // By shelf: durable_offset_ when its acknowledgements were last discarded.
  std::array<uint64_t, kQuorumShelfCount> discard_offsets_{};
  std::bitset<kQuorumShelfCount> excluded_shelves_;
  size_t spare_shelf_index_;
  std::optional<TimePoint> hedge_end_time_;  // Until then, the spare is written too.
  // The fastest shelf's offset at the last check. A majority should have reached it by the next.
  uint64_t leading_offset_ = 0;
  LatencyEstimator write_latency_;
  AdaptiveTimeout backlog_timeout_;  // Of the writes while is_queueing().
  TimePoint queue_expiry_time_;      // Until then, backlog_timeout_ applies.
  Duration min_write_latency_ = Duration::max();
  std::vector<LatencyEstimator> shelf_latencies_;  // By shelf.
  TimePoint next_comparison_time_;                 // Until then, has_slow_shelf() starts no hedge.
  uint64_t last_transfer_id_ = 0;
  bool is_second_source_next_ = false;  // The parts of a group have the same source.
  ForwardingBackoff forwarding_backoff_;
  std::unique_ptr<Timer> lag_timer_;
};

}  // namespace pairstore
