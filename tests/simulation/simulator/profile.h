#pragma once

#include "simulation/cluster/simulated_cluster.h"

namespace pairstore::simulation {

enum class FaultMode : uint8_t {
  kSingle,       // One fault at a time in a healthy cluster. P4's time limit applies.
  kOverlapping,  // Any faults at once, which leave at least one copy of all data.
  kDisaster,     // Any faults at once, including the loss of both controllers' journals.
};

// Two neighbours can exhaust it.
inline constexpr uint64_t kSmallMemoryBudget = 6 * kMiB;

// Everything that is constant during one run.
struct Profile {
  FaultMode fault_mode = FaultMode::kOverlapping;
  size_t round_count = 1;
  // False in a scenario, whose faults the checks know nothing of.
  bool has_random_faults = false;
  ClusterOptions cluster;
  LinkConditions link;
  DiskConditions disk;
  DurationRange wakeup_latency{std::chrono::microseconds(1), std::chrono::microseconds(10)};

  size_t host_count = 2;
  size_t queue_depth = 2;  // Per host.
  Duration max_idle_time = std::chrono::milliseconds(500);
  double large_request_probability = 0;
  // A host without writes keeps reading from an owner that can no longer commit.
  bool has_read_only_host = false;
  bool has_access_host = true;
  size_t neighbour_count = 0;
  // Otherwise their requests wait for a limit in the controller, as those of release 0.1.0 do.
  bool hosts_accept_deferral = true;
  bool may_fill_pool = false;
  bool may_expire_sessions = false;
  bool compresses_volumes = false;

  [[nodiscard]] const PoolConfig& get_pool() const { return cluster.config.pairs[0].pools[0]; }
  [[nodiscard]] bool is_journal_synced() const { return cluster.config.settings.journal.sync; }
  [[nodiscard]] bool has_local_logs() const {
    return cluster.config.settings.journal.uses_local_logs(/*is_pool_default=*/true);
  }
  // If so, the run has a PersistentReservationHost.
  [[nodiscard]] bool has_iscsi_targets() const {
    return cluster.config.pairs[0].controllers[0].has_iscsi_target();
  }
  [[nodiscard]] std::string to_string() const;
};

// The seeds in this range have 4 to 12 shelves, and all others have three.
inline constexpr uint64_t kFirstDataShelfSeed = 1'000'000;
inline constexpr uint64_t kDataShelfSeedCount = 1'000'000;
// Only the seeds in this range have local logs and detection.compare_speed.
inline constexpr uint64_t kFirstLocalLogSeed = 2'000'000;
inline constexpr uint64_t kLocalLogSeedCount = 1'000'000;
// Only the seeds in this range compress their volumes. Some of them have what those above have.
inline constexpr uint64_t kFirstCompressionSeed = 4'000'000;
inline constexpr uint64_t kCompressionSeedCount = 1'000'000;

constexpr bool is_compression_seed(uint64_t seed) {
  return seed - kFirstCompressionSeed < kCompressionSeedCount;
}

Profile generate_profile(uint64_t seed);

}  // namespace pairstore::simulation
