#include "manager/placer.h"

#include <algorithm>

#include "manager/admin/pair_load.h"

namespace pairstore {
namespace {

using Samples = std::map<std::string, PoolSample>;

// A pool above either limit is chosen only if every other candidate is above one too.
constexpr double kMaxUsedFraction = 0.8;
constexpr double kMaxSurvivorLoad = 0.8;
// For this long after a choice, a sample may lack its volume.
constexpr Duration kCreationDelay = std::chrono::seconds(5);

Task<Result<Samples>> fetch_samples(Runtime& runtime, const ClusterConfig& config) {
  const auto views = co_await fetch_pool_views(runtime, config, kDefaultStatusTimeout);
  Samples samples;
  for (size_t index = 0; index < views.size(); ++index) {
    const PoolLocator& pool = views[index].pool;
    const proto::PoolStatus& status = views[index].get_best_reply();
    const uint64_t capacity_bytes = get_capacity_bytes(views[index]);
    const double capacity = capacity_bytes;
    const uint64_t taken_bytes = get_taken_bytes(views[index]);
    samples[pool.get_pool().name] = {
        .is_online = views[index].get_server_index().has_value() &&
                     views[index].get_offline_reason().empty(),
        .provisioned_fraction = status.provisioned_sector_count() / capacity * kSectorSize,
        .used_fraction = taken_bytes / capacity,
        .survivor_load = estimate_survivor_load(
            std::span(views).subspan(index - pool.pool_index, pool.get_pair().pools.size())),
        // Only an owner reports its space.
        .free_bytes =
            status.has_space() ? capacity_bytes - std::min(capacity_bytes, taken_bytes) : 0,
        .data_generation = views[index].record.data_generation(),
        .capacity_bytes = capacity_bytes};
    for (const proto::ReplicationStatus& replication : status.protection().replications()) {
      samples[pool.get_pool().name].replicated_volume_count += replication.volume_count();
    }
  }
  co_return samples;
}

}  // namespace

size_t choose_sample(const std::vector<PoolSample>& samples) {
  const double max_provisioned =
      std::ranges::max(samples, {}, &PoolSample::provisioned_fraction).provisioned_fraction;
  const auto get_cost = [max_provisioned](const PoolSample& sample) {
    const double provisioned =
        max_provisioned > 0 ? sample.provisioned_fraction / max_provisioned : 0;
    return std::tuple(!sample.is_online, sample.used_fraction > kMaxUsedFraction,
                      sample.survivor_load > kMaxSurvivorLoad,
                      provisioned + sample.used_fraction + sample.survivor_load);
  };
  return std::ranges::min_element(samples, {}, get_cost) - samples.begin();
}

void Placer::refresh_samples() {
  const ClusterConfig& config = cluster_file_.load_config();
  const auto start_time = std::chrono::steady_clock::now();
  Result<Samples> samples =
      pools_.run_task<Samples>([&](Runtime& runtime) { return fetch_samples(runtime, config); });
  const std::scoped_lock lock(mutex_);
  if (!samples || start_time < sample_time_) return;
  for (auto& [name, sample] : *samples) {
    if (!choice_times_.contains(name) || choice_times_[name] + kCreationDelay < start_time)
      continue;
    sample.provisioned_fraction =
        std::max(sample.provisioned_fraction, samples_[name].provisioned_fraction);
  }
  samples_ = std::move(*samples);
  sample_time_ = start_time;
}

std::map<std::string, uint64_t> Placer::list_data_generations() {
  const std::scoped_lock lock(mutex_);
  std::map<std::string, uint64_t> generations;
  for (const auto& [name, sample] : samples_) {
    if (sample.is_online && sample.data_generation != 0) generations[name] = sample.data_generation;
  }
  return generations;
}

std::map<std::string, uint64_t> Placer::count_replicated_volumes() {
  const std::scoped_lock lock(mutex_);
  std::map<std::string, uint64_t> counts;
  for (const auto& [name, sample] : samples_) {
    if (sample.is_online && sample.replicated_volume_count != 0) {
      counts[name] = sample.replicated_volume_count;
    }
  }
  return counts;
}

std::vector<PoolLocator> Placer::select_pools_with_space(const std::vector<PoolLocator>& candidates,
                                                         uint64_t size_bytes) {
  if (candidates.size() == 1) return candidates;
  refresh_samples();
  const std::scoped_lock lock(mutex_);
  std::vector<PoolLocator> selection;
  for (const PoolLocator& pool : candidates) {
    const PoolSample& sample = samples_[pool.get_pool().name];
    if (sample.is_online && sample.free_bytes >= size_bytes) selection.push_back(pool);
  }
  return selection.empty() ? candidates : selection;
}

PoolLocator Placer::choose_pool(const std::vector<PoolLocator>& candidates, uint64_t size_bytes) {
  std::unique_lock lock(mutex_);
  const auto is_sampled = [this](const PoolLocator& pool) {
    return samples_.contains(pool.get_pool().name);
  };
  if (!std::ranges::all_of(candidates, is_sampled)) {
    lock.unlock();
    refresh_samples();
    lock.lock();
  }
  std::vector<PoolSample> samples;
  samples.reserve(candidates.size());
  for (const PoolLocator& pool : candidates) samples.push_back(samples_[pool.get_pool().name]);
  const PoolLocator& chosen = candidates[choose_sample(samples)];
  PoolSample& sample = samples_[chosen.get_pool().name];
  sample.provisioned_fraction += static_cast<double>(size_bytes) /
                                 sample.capacity_bytes.value_or(chosen.get_pool().capacity_bytes);
  choice_times_[chosen.get_pool().name] = std::chrono::steady_clock::now();
  return chosen;
}

}  // namespace pairstore
