#include "config/topology.h"
#include "manager/admin/pool_creation.h"
#include "manager/routes/request_fence.h"

namespace pairstore {
namespace {

Result<bool> is_existing_pool(Manager& manager, const PoolLocator& pool, Duration timeout) {
  return manager.pools.run_task<bool>(
      [&](Runtime& runtime) { return find_existing_pool(runtime, pool, timeout); });
}

// Describes why the catalog shows that the empty pool has existed. Empty if it does not.
Result<std::string> find_earlier_use(Manager& manager, const PoolLocator& pool, Duration timeout) {
  // This read makes the store catch up with the pools that answer. It fails if none does, as before
  // the first pool is created. The stored catalog is then the only evidence.
  std::ignore = manager.store->read_keys({kMembershipKey});
  KeyValueStore& store = manager.unrecovered_store;
  const Result<StoredValues> entries = store.read_prefix(kVolumePrefix);
  if (!entries) return forward_error(entries);
  for (const auto& [name, entry] : *entries) {
    if (entry.value == pool.get_pool().name) return fmt::format("it held the volume '{}'", name);
  }
  const Result<Membership> membership =
      Catalog(manager.cluster_file, store, manager.pools).read_membership();
  if (!membership) return forward_error(membership);
  const std::string& pair_name = pool.get_pair().name;
  const PairState state = membership->get_state(pair_name);
  if (state == PairState::kUnused) return "";
  const bool is_known = manager.known_pools.contains_pool(pool.get_pool().name);
  const std::string own_evidence = is_known ? "it has answered this manager" : "";
  if (state == PairState::kIndexing) return own_evidence;
  // A pool that was added to a pair in service has siblings.
  const auto siblings = find_pair_pools(*pool.cluster, pair_name);
  if (!siblings) return forward_error(siblings);
  for (const PoolLocator& sibling : *siblings) {
    const Result<bool> exists = is_existing_pool(manager, sibling, timeout);
    if (!exists) return forward_error(exists);
    if (*exists) return own_evidence;
  }
  return fmt::format("{} is {}", pair_name, format_pair_state(state));
}

Status check_pool_is_new(Manager& manager, const PoolLocator& pool, Duration timeout) {
  const Result<std::string> earlier_use = find_earlier_use(manager, pool, timeout);
  if (!earlier_use) return forward_error(earlier_use);
  if (earlier_use->empty()) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "pool {} has existed before ({}), but its nodes have empty directories; mount "
                    "or restore those and restart the nodes, or add --recreate to give up all of "
                    "its volumes",
                    pool.get_pool().name, *earlier_use);
}

Result<ApiResponse> create_missing_pool(Manager& manager, const ApiRequest& request) {
  ObjectReader body(request.body);
  const bool may_recreate = body.read_boolean("recreate").value_or(false);
  if (const Status valid = body.check_keys(); !valid) return forward_error(valid);
  const auto pool = find_pool(manager.cluster_file.load_config(), request.parameters.at("name"));
  const Result<bool> exists =
      pool ? is_existing_pool(manager, *pool, request.timeout) : forward_error(pool);
  if (!exists) return forward_error(exists);
  if (*exists) return make_json_response({{"created", false}});
  const auto views = fetch_views_before_response(manager, request, {*pool});
  if (!views) return forward_error(views);
  const auto& home_owner = views->front().replies[pool->get_pool().home_owner_index];
  if (!home_owner) return forward_error(home_owner);
  Status status = may_recreate ? Status() : check_pool_is_new(manager, *pool, request.timeout);
  if (status) {
    const ClusterConfig config = make_caller_config(manager, request);
    const Result<PoolLocator> caller_pool = find_pool(config, pool->get_pool().name);
    if (!caller_pool) return forward_error(caller_pool);
    status = manager.pools.run_task<void>([&](Runtime& runtime) {
      return create_pool(runtime, *caller_pool, /*is_new_cluster=*/false, request.timeout,
                         &*home_owner);
    });
  }
  if (!status) return forward_error(status);
  return make_json_response({{"created", true}});
}

void fence_pool_creation(Manager& manager, const ApiRequest& request) {
  const auto pool = find_pool(manager.cluster_file.load_config(), request.parameters.at("name"));
  if (pool) advance_request_fences(manager, {*pool});
}

}  // namespace

std::vector<Route> list_pool_routes() {
  return {{.method = "PUT",
           .path = "/v1/pools/{name}",
           .required_role = Role::kAdministrator,
           .handle = create_missing_pool,
           .is_for_recovery = true,
           .fence_attempts = fence_pool_creation,
           .endangers_locked_data = [](const ApiRequest& request) {
             return is_option_set(request, "recreate");
           }}};
}

}  // namespace pairstore
