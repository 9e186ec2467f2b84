#include "manager/reconciler.h"

#include <condition_variable>

#include "manager/access/revocation_witness.h"
#include "manager/access/token_hosts.h"
#include "manager/capacity_probe.h"
#include "manager/catalog/request_records.h"
#include "manager/pool_views.h"

namespace pairstore {
namespace {

constexpr Duration kShortInterval = std::chrono::seconds(2);
constexpr Duration kPoolTimeout = std::chrono::seconds(5);

Status catch_exceptions(const std::function<Status()>& run_job) try {
  return run_job();
} catch (const std::exception& error) {
  return make_error(ErrorCode::kCorruption, "{}", error.what());
}

// Returns false if a stop was requested.
bool sleep_unless_stopped(const std::stop_token& stop_token, Duration delay) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop_token, delay, [] { return false; });
  return !stop_token.stop_requested();
}

// A rollback can discard a pool's copy of a revocation.
Status repair_rolled_back_pools(Manager& manager,
                                std::map<std::string, uint64_t>& known_generations) {
  const std::map<std::string, uint64_t> generations = manager.placer.list_data_generations();
  if (std::ranges::includes(known_generations, generations)) return {};
  if (Status marked = manager.hosts.mark_pending(); !marked) return marked;
  for (const auto& [name, generation] : generations) known_generations[name] = generation;
  const Status status = manager.hosts.synchronize_pools(kPoolTimeout);
  const Status records_status = manager.records.synchronize_pools(kPoolTimeout);
  return status ? records_status : status;
}

// Another cluster creates the volumes of a replica in their pool, without a catalog entry.
Status index_replicas(Manager& manager, std::map<std::string, uint64_t>& known_counts) {
  const std::map<std::string, uint64_t> counts = manager.placer.count_replicated_volumes();
  std::vector<PoolLocator> pools;
  for (const auto& [name, count] : counts) {
    if (known_counts[name] == count) continue;
    if (const auto pool = manager.catalog.find_member_pool(name)) pools.push_back(*pool);
  }
  Status status = pools.empty() ? Status() : manager.catalog.copy_names(pools, kPoolTimeout);
  if (status) known_counts = counts;
  return status;
}

void probe_etcd(Manager& manager) {
  if (manager.cluster_file.load_config().managers.size() > 1 &&
      manager.unrecovered_store.read_key(kMembershipKey)) {
    manager.etcd_contact.record_answer();
  }
}

// Asks one pair, and moves on to the next if neither of its controllers answers.
void probe_controllers(Manager& manager, size_t& pair_index) {
  const ClusterConfig& config = manager.cluster_file.load_config();
  if (config.managers.size() <= 1) return;
  const PoolLocator pool{&config, pair_index % config.pairs.size(), /*pool_index=*/0};
  const auto views = fetch_pool_views(manager.pools, {pool});
  if (views && std::ranges::any_of(views->front().replies, &Result<proto::PoolStatus>::has_value)) {
    manager.controller_contact.record_answer();
  } else {
    ++pair_index;
  }
}

}  // namespace

Reconciler::Reconciler(Manager& manager, Logger logger) : logger_(std::move(logger)) {
  start_job("measure the load", kShortInterval, [&manager] {
    manager.placer.refresh_samples();
    return Status();
  });
  start_job("probe etcd", ContactTime::kProbeInterval, [&manager] {
    probe_etcd(manager);
    return Status();
  });
  start_job("probe the controllers", ContactTime::kProbeInterval,
            [&manager, pair_index = size_t{0}]() mutable {
              probe_controllers(manager, pair_index);
              return Status();
            });
  start_job("catch up with every pool", kShortInterval, [&manager] {
    const auto is_committed = manager.store->commit_transaction({.needs_every_pool = true});
    return is_committed ? Status() : forward_error(is_committed);
  });
  start_job("distribute changed records", kShortInterval,
            [&manager, records = std::string()]() mutable {
              return manager.records.synchronize_if_changed(records, kPoolTimeout);
            });
  start_job("synchronize the records", std::chrono::minutes(1), [&manager] {
    const Status status = manager.records.synchronize_pools(kPoolTimeout);
    const Status published = publish_revocations(manager, kPoolTimeout);
    return status ? published : status;
  });
  start_job("remember the revoked tokens", kShortInterval,
            [&manager] { return synchronize_known_revocations(manager); });
  start_job("delete the hosts of revoked and expired tokens", kShortInterval,
            [&manager] { return maintain_tokens(manager, kPoolTimeout); });
  start_job("renew the change counter of a new membership", kShortInterval,
            [&manager, version = std::string()]() mutable {
              return manager.witness.renew_counter(version, kPoolTimeout);
            });
  start_job("renew the change counter", std::chrono::minutes(1), [&manager] {
    std::string version;
    return manager.witness.renew_counter(version, kPoolTimeout);
  });
  start_job("index the pairs", kShortInterval,
            [&manager] { return manager.catalog.index_pairs(kPoolTimeout); });
  start_job("distribute changed hosts", kShortInterval,
            [&manager] { return manager.hosts.synchronize_if_pending(kPoolTimeout); });
  start_job("synchronize the hosts", std::chrono::minutes(1),
            [&manager] { return manager.hosts.synchronize_pools(kPoolTimeout); });
  start_job("repair the records of pools that were rolled back", kShortInterval / 10,
            [&manager, generations = std::map<std::string, uint64_t>()]() mutable {
              return repair_rolled_back_pools(manager, generations);
            });
  start_job("index new replicas", kShortInterval / 10,
            [&manager, counts = std::map<std::string, uint64_t>()]() mutable {
              return index_replicas(manager, counts);
            });
  start_job("end the overlaps of credentials", kShortInterval,
            [&manager] { return manager.hosts.end_expired_overlaps(kPoolTimeout); });
  start_job("resolve intents", kShortInterval, [&manager, intents = StoredValues()]() mutable {
    return manager.changes.resolve_abandoned_intents(intents, kPoolTimeout);
  });
  start_job("resume moves", kShortInterval, [&manager, move_ids = std::set<uint64_t>()]() mutable {
    return manager.moves.resume_abandoned_moves(move_ids, kPoolTimeout);
  });
  start_job("synchronize the catalog", std::chrono::minutes(1),
            [&manager] { return manager.catalog.synchronize_differing_pools(kPoolTimeout); });
  start_job("purge the volumes of interrupted measurements", std::chrono::minutes(1),
            [&manager, names = StoredValues()]() mutable {
              return purge_abandoned_probe_volumes(manager, names);
            });
  start_job("store the pending refusals", kShortInterval, [&manager] {
    manager.refusals.flush_refusals();
    return Status();
  });
  start_job("expire request IDs", std::chrono::minutes(1),
            [expiry = RequestExpiry(*manager.store)]() mutable {
              return expiry.expire_requests(std::chrono::steady_clock::now());
            });
}

void Reconciler::start_job(std::string name, Duration interval, std::function<Status()> run_job) {
  threads_.emplace_back([this, name = std::move(name), interval,
                         run_job = std::move(run_job)](const std::stop_token& stop_token) {
    std::string last_message;
    while (sleep_unless_stopped(stop_token, interval)) {
      const Status status = catch_exceptions(run_job);
      const std::string message = status ? "" : status.error().message;
      if (std::exchange(last_message, message) != message && !status) {
        logger_.log_warning("cannot {}: {}", name, message);
      }
    }
  });
}

}  // namespace pairstore
