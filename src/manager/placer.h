#pragma once

#include "manager/catalog/cluster_file.h"
#include "manager/catalog/pool_gateway.h"

namespace pairstore {

struct PoolSample {
  bool is_online = false;
  double provisioned_fraction = 0;  // Of the capacity. Thin volumes can take it far above 1.
  double used_fraction = 0;
  double survivor_load = 0;                // Of the pool's pair. See admin/pair_load.h.
  uint64_t free_bytes = 0;                 // Neither used nor reserved.
  uint64_t data_generation = 0;            // Increases with each accepted data loss.
  std::optional<uint64_t> capacity_bytes;  // The usable one.
  uint64_t replicated_volume_count = 0;
};

// Returns the index of the best of samples for a new volume. Requires that samples is not empty.
size_t choose_sample(const std::vector<PoolSample>& samples);

// Chooses pools for volumes, by recent measurements and by its own choices since. Thread-safe.
class Placer {
 public:
  Placer(ClusterFile& cluster_file, PoolGateway& pools)
      : cluster_file_(cluster_file), pools_(pools) {}

  void refresh_samples();
  // Requires that candidates is not empty. Blocks only if one of them has never been sampled.
  PoolLocator choose_pool(const std::vector<PoolLocator>& candidates, uint64_t size_bytes);
  // Measures the pools, and returns the candidates that have size_bytes free. If none has, it
  // returns them all, so that the chosen pool explains the refusal.
  std::vector<PoolLocator> select_pools_with_space(const std::vector<PoolLocator>& candidates,
                                                   uint64_t size_bytes);

  // Of the online pools that have been rolled back, by pool name.
  std::map<std::string, uint64_t> list_data_generations();
  // Of the online pools that have any, by pool name.
  std::map<std::string, uint64_t> count_replicated_volumes();

 private:
  ClusterFile& cluster_file_;
  PoolGateway& pools_;
  std::mutex mutex_;
  std::map<std::string, PoolSample> samples_;          // By pool name.
  std::chrono::steady_clock::time_point sample_time_;  // When the fetch of samples_ began.
  std::map<std::string, std::chrono::steady_clock::time_point> choice_times_;  // By pool name.
};

}  // namespace pairstore
