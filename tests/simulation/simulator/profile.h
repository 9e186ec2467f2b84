#pragma once

#include "simulation/cluster/simulated_cluster.h"

namespace pairstore::simulation {

enum class FaultMode : uint8_t {
  kSingle,       // One fault at a time in a healthy cluster. P4's time limit applies.
  kOverlapping,  // Any faults at once, which leave at least one copy of all data.
  kDisaster,     // Any faults at once, including the loss of both controllers' journals.
};

// Everything that is constant during one run.
struct Profile {
  FaultMode fault_mode = FaultMode::kOverlapping;
  size_t round_count = 1;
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
  bool may_fill_pool = false;
  bool may_expire_sessions = false;

  [[nodiscard]] const PoolConfig& get_pool() const { return cluster.config.pairs[0].pools[0]; }
  [[nodiscard]] bool is_journal_synced() const { return cluster.config.settings.journal.sync; }
  [[nodiscard]] std::string to_string() const;
};

Profile generate_profile(uint64_t seed);

}  // namespace pairstore::simulation
