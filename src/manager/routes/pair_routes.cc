#include "config/topology.h"
#include "manager/catalog/request_records.h"
#include "manager/routes/route.h"
#include "protocol/protection_rules.h"

namespace pairstore {
namespace {

Result<ApiResponse> list_pairs(Manager& manager, const ApiRequest&) {
  const Result<Membership> membership = manager.catalog.read_membership();
  if (!membership) return forward_error(membership);
  const Result<StoredValues> entries = manager.store->read_prefix(kVolumePrefix);
  if (!entries) return forward_error(entries);
  std::map<std::string, size_t> volume_counts;  // By pool name.
  for (const auto& [name, entry] : *entries) ++volume_counts[entry.value];
  Json pairs;
  for (const PairConfig& pair : membership->config->pairs) {
    size_t volume_count = 0;
    for (const PoolConfig& pool : pair.pools) volume_count += volume_counts[pool.name];
    pairs.push_back({{"name", pair.name},
                     {"state", format_pair_state(membership->get_state(pair.name))},
                     {"volume_count", volume_count}});
  }
  return make_json_response({{"pairs", pairs}});
}

Result<ApiResponse> add_pair(Manager& manager, const ApiRequest& request) {
  const std::string& name = request.parameters.at("name");
  const auto pools = find_pair_pools(manager.cluster_file.load_config(), name);
  if (!pools) return forward_error(pools);
  // An indexing pair that is offline would block the creation of volumes.
  for (const auto& contents : manager.pools.query_families(*pools, "", request.timeout)) {
    if (!contents) return forward_error(contents);
  }
  Status status = manager.catalog.update_membership(
      [&name](Membership& membership) {
        PairState& state = membership.states[name];
        if (state == PairState::kUnused) state = PairState::kIndexing;
        if (state == PairState::kDraining) state = PairState::kActive;
        return Status();
      },
      request.id);
  // A volume that moves here keeps only the mappings of hosts that the pool knows. The error can be
  // of any pool, and the reconciler retries it.
  std::ignore = manager.hosts.synchronize_pools(request.timeout);
  manager.placer.refresh_samples();
  if (status) status = manager.catalog.index_pairs(request.timeout);
  if (status) status = confirm_membership(manager, request);
  // Reports the pair's volumes whose names are in use elsewhere.
  if (status) status = manager.catalog.synchronize_pools(*pools, request.timeout);
  return make_status_response(status);
}

// A source that cannot find its move's activation withholds its old copy, or serves it again.
Status check_imports_have_ended(Manager& manager, const PoolLocator& pool, Duration timeout) {
  const auto listing = manager.pools.query_moves({pool}, make_list_moves_query(), timeout).front();
  if (!listing) return forward_error(listing);
  for (const proto::Import& move : listing->imports()) {
    if (!manager.catalog.find_member_pool(move.source_pool_name())) continue;
    return make_error(ErrorCode::kFailedPrecondition,
                      "the move from pool {0} to pool {1} has not ended; bring pool {0} online, "
                      "and see `pairstore move list`",
                      move.source_pool_name(), pool.get_pool().name);
  }
  return {};
}

// A move that waits for a mover has no import yet. See MoveRunner::check_destination().
Status check_no_export_targets(Manager& manager, const Membership& membership,
                               const std::vector<PoolLocator>& destinations, Duration timeout) {
  const std::vector<PoolLocator> sources = membership.list_member_pools();
  const auto listings = manager.pools.query_moves(sources, make_list_moves_query(), timeout);
  for (size_t index = 0; index < sources.size(); ++index) {
    if (!listings[index]) {
      return make_error(listings[index].error().code, "cannot list the moves to this pair: {}",
                        listings[index].error().message);
    }
    for (const proto::MoveExport& move : listings[index]->exports()) {
      const std::string& destination_name = move.destination().pool_name();
      const auto is_destination = [&destination_name](const PoolLocator& pool) {
        return pool.get_pool().name == destination_name;
      };
      if (std::ranges::none_of(destinations, is_destination)) continue;
      return make_error(ErrorCode::kFailedPrecondition,
                        "the move from pool {} to pool {} has not ended; see `pairstore move list`",
                        sources[index].get_pool().name, destination_name);
    }
  }
  return {};
}

// An unfinished first copy has no named volume.
Status check_no_replicas(Manager& manager, const PoolLocator& pool, Duration timeout) {
  proto::MoveQuery query;
  query.mutable_replication()->set_list_replications("");
  const auto listing = manager.pools.query_moves({pool}, query, timeout).front();
  if (!listing) {  // A release without replications does not know the query.
    return listing.error().code == ErrorCode::kInvalidArgument ? Status() : forward_error(listing);
  }
  for (const proto::ReplicationState& state : listing->replication().replications()) {
    if (!state.volume_names().empty()) continue;
    return make_error(
        ErrorCode::kFailedPrecondition,
        "pool {0} is receiving the first copy of replication '{1}'; wait for that and "
        "run `pairstore pair drain {2}` again, or restart the copy in another pair "
        "with `pairstore replication delete {1}`",
        pool.get_pool().name, state.membership().name(), pool.get_pair().name);
  }
  return {};
}

// Requires that the pair is draining, so that no change that starts after the fence adds a volume.
Status check_pair_is_empty(Manager& manager, const std::vector<PoolLocator>& pools,
                           Duration timeout) {
  for (const PoolLocator& pool : pools) {
    if (Status fenced = manager.catalog.fence_pool(pool, timeout); !fenced) return fenced;
    // In this order, a first copy that ends between the two checks has left its volumes.
    if (Status idle = check_no_replicas(manager, pool, timeout); !idle) return idle;
    const auto contents = manager.pools.query_family(pool, "", timeout);
    if (!contents) return forward_error(contents);
    if (!contents->moving_names().empty()) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "'{}' is moving from or to pool {}; see `pairstore move list`",
                        contents->moving_names(0), pool.get_pool().name);
    }
    if (!contents->volumes().empty()) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "pool {} still holds '{}'; run `pairstore pair drain {}`",
                        pool.get_pool().name, contents->volumes(0).name(), pool.get_pair().name);
    }
    if (Status ended = check_imports_have_ended(manager, pool, timeout); !ended) return ended;
  }
  return manager.catalog.synchronize_pools(pools, timeout);
}

// Those that were deleted since the drain, or that it could not move.
Json list_remaining_deletions(Manager& manager, const std::vector<PoolLocator>& pools,
                              Duration timeout) {
  Json response = Json::object();
  for (const auto& contents :
       manager.pools.query_pools(pools, std::string(kDeletedVolumeSelector), timeout)) {
    if (!contents) continue;
    for (const auto& volume : contents->volumes())
      response["deleted_volumes"].push_back(volume.name());
  }
  return response;
}

// Neither a drain nor the check that a pair is empty works without its pools.
Status check_pair_is_online(Manager& manager, const std::vector<PoolLocator>& pools,
                            Duration timeout) {
  const auto listings = manager.pools.query_moves(pools, make_list_moves_query(), timeout);
  for (const Result<proto::MoveQueryResult>& listing : listings) {
    if (listing) continue;
    return make_error(
        listing.error().code,
        "{0} is offline: {1}; if it is lost for good, with its volumes, stop its nodes, "
        "delete it from the managers' cluster file, and run `pairstore pair remove {0}` again",
        pools.front().get_pair().name, listing.error().message);
  }
  return {};
}

Result<ApiResponse> remove_pair(Manager& manager, const ApiRequest& request) {
  const std::string& name = request.parameters.at("name");
  const auto pools = find_pair_pools(manager.cluster_file.load_config(), name);
  Json response = Json::object();
  // A pool that has missed the start of the drain would still take new replicas.
  if (pools) std::ignore = manager.records.synchronize_pools(request.timeout / 4);
  Status status = manager.catalog.update_membership(
      [&](Membership& membership) -> Status {
        const Membership previous = membership;
        const PairState state = std::exchange(membership.states[name], PairState::kUnused);
        // The operator has given up a pair that is no longer in the cluster file.
        if (!pools) return state == PairState::kUnused ? forward_error(pools) : Status();
        if (state == PairState::kUnused) return {};
        if (Status online = check_pair_is_online(manager, *pools, request.timeout); !online)
          return online;
        if (state == PairState::kDraining) {
          // In this order, a move that ends between the two checks has left its volumes here.
          const Status idle = check_no_export_targets(manager, previous, *pools, request.timeout);
          Status empty = idle ? check_pair_is_empty(manager, *pools, request.timeout) : idle;
          if (empty) response = list_remaining_deletions(manager, *pools, request.timeout);
          return empty;
        }
        return make_error(ErrorCode::kFailedPrecondition,
                          "{0} is {1}; run `pairstore pair drain {0}` first", name,
                          format_pair_state(state));
      },
      request.id);
  if (status) status = confirm_membership(manager, request);
  const auto remaining = status ? manager.catalog.read_membership() : forward_error(status);
  if (remaining && !pools) {
    // Frees the names of a lost pair's volumes. A reconciler repeats it if a pool is offline.
    constexpr Duration kCopyTimeout = std::chrono::seconds(1);
    std::ignore = manager.catalog.copy_names(remaining->list_member_pools(), kCopyTimeout);
  }
  if (!status) return forward_error(status);
  return make_json_response(response);
}

Result<ApiResponse> rebuild_catalog(Manager& manager, const ApiRequest& request) {
  const Status indexed = manager.catalog.index_pairs(request.timeout);
  const auto membership = indexed ? manager.catalog.read_membership() : forward_error(indexed);
  if (!membership) return forward_error(membership);
  const Status synchronized =
      manager.catalog.synchronize_pools(membership->list_member_pools(), request.timeout);
  if (!synchronized) return forward_error(synchronized);
  manager.placer.refresh_samples();
  return list_pairs(manager, request);
}

}  // namespace

Status confirm_membership(Manager& manager, const ApiRequest& request) {
  const Status status = manager.records.confirm_records(request.timeout);
  return status ? check_request_effect(*manager.store, request.id) : status;
}

std::vector<Route> list_pair_routes() {
  return {{"GET", "/v1/pairs", Role::kReadOnly, list_pairs},
          {"PUT", "/v1/pairs/{name}", Role::kAdministrator, refuse_options<add_pair>},
          {.method = "DELETE",
           .path = "/v1/pairs/{name}",
           .required_role = Role::kAdministrator,
           .handle = refuse_options<remove_pair>,
           .endangers_locked_data = is_always_true},
          {"POST", "/v1/catalog/rebuild", Role::kAdministrator, refuse_options<rebuild_catalog>}};
}

}  // namespace pairstore
