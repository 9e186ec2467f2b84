#pragma once

#include <deque>

#include "ha/mirror/disk_log_writer.h"
#include "ha/node_context.h"

namespace pairstore {

// Bounds the duration of a takeover by a partner with a stale mirror. The backlog is the live
// records that the partner's journal lacks, and that it would have to read from a log disk. Hosts
// are paced as by a full journal so that this takes a few seconds at the shelves' recent rate.
class BacklogLimiter {
 public:
  struct Callbacks {
    Callback<> request_checkpoint;
    // The ring's usable bytes may have grown.
    Callback<> on_journal_space;
    // Commits then wait for the mirror, so a takeover needs no record that the partner lacks.
    std::function<bool()> is_mirror_in_sync;
  };

  // The partner is assumed to have the ring's present records.
  BacklogLimiter(const NodeContext& node, ShelfReservation& reservation,
                 const DiskLogWriter& disk_log, Callbacks callbacks);
  BacklogLimiter(const BacklogLimiter&) = delete;
  BacklogLimiter& operator=(const BacklogLimiter&) = delete;
  ~BacklogLimiter();

  // The partner has acknowledged the records up to offset.
  void record_mirrored_offset(uint64_t offset);

 private:
  // Lower bounds of the log disks' rate in one period, in bytes per second.
  struct RateSample {
    uint64_t write_rate = 0;
    std::optional<uint64_t> read_rate;
  };

  Task<> run_periods();
  [[nodiscard]] uint64_t get_backlog_offset() const;
  [[nodiscard]] uint64_t compute_max_backlog_bytes() const;
  [[nodiscard]] bool has_read_rate(size_t period_count) const;
  Task<std::optional<uint64_t>> measure_read_rate();
  void apply_limit();

  const NodeContext& node_;
  JournalRing& ring_;
  ShelfReservation& reservation_;
  const DiskLogWriter& disk_log_;
  Callbacks callbacks_;
  uint64_t mirrored_offset_;
  std::deque<RateSample> samples_;  // The newest first.
  std::optional<uint64_t> max_backlog_bytes_;
  bool has_logged_limit_ = false;
  Task<> task_;
};

}  // namespace pairstore
