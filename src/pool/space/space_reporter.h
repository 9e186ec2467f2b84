#pragma once

#include <deque>

#include "pool/space/space_account.h"
#include "protocol/space.pb.h"
#include "runtime/periodic_timer.h"

namespace pairstore {

// Tells operators about a pool's space: logs when it becomes full, estimates when it will, and
// measures the space that each volume and snapshot alone holds. It keeps all of this in memory.
class SpaceReporter {
 public:
  struct Dependencies {
    Clock& clock;
    const PoolConfig& pool;
    const PoolState& state;
    Store& store;
    const SpaceAccount& account;
    Logger logger;
  };

  explicit SpaceReporter(Dependencies dependencies);

  [[nodiscard]] proto::PoolSpace describe_space() const;
  // Returns the space that deleting the volume would free, as of the last measurement. Nullopt
  // until one has ended.
  [[nodiscard]] std::optional<uint64_t> find_exclusive_bytes(VolumeId volume_id) const;

 private:
  struct Sample {
    TimePoint time;
    uint64_t free_bytes;
  };

  void handle_tick();
  // True if no space is free or purgeable, or if a write has been refused since the last tick.
  [[nodiscard]] bool has_become_full() const;
  [[nodiscard]] uint64_t count_deleted_bytes() const;
  // The free space, and what the pool frees by itself before it refuses a write.
  [[nodiscard]] uint64_t count_available_bytes() const;
  void update_full_state();
  void update_headroom_state();
  [[nodiscard]] std::optional<double> estimate_days_until_full() const;
  Task<> measure_exclusive_space();

  Dependencies dependencies_;
  bool is_full_ = false;
  bool has_reported_headroom_ = false;  // Since the pool has become full.
  uint64_t seen_refusal_count_ = 0;

  std::optional<absl::flat_hash_map<VolumeId, uint64_t>> exclusive_block_counts_;
  std::deque<Sample> samples_;
  uint64_t snapshot_bytes_ = 0;  // The snapshots' share of exclusive_block_counts_.
  std::optional<uint64_t> measured_checkpoint_offset_;
  TimePoint next_measurement_time_ = TimePoint::min();
  Task<> measurement_task_;
  PeriodicTimer timer_;
};

}  // namespace pairstore
