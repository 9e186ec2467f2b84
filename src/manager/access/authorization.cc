#include "manager/access/authorization.h"

#include "manager/pool_views.h"

namespace pairstore {
namespace {

constexpr Duration kLockQueryTimeout = std::chrono::seconds(10);

// Returns why locks exist or may exist, or an empty string.
std::string find_possible_lock(Manager& manager) {
  const Result<Membership> membership = manager.catalog.read_membership();
  const Status configured =
      membership ? membership->check_pairs_are_configured() : forward_error(membership);
  if (!configured) return "some pool may have locked snapshots: " + configured.error().message;
  const std::vector<PoolLocator> pools = membership->list_member_pools();
  // The count includes the snapshots that a move hides, but can be that of a former owner.
  const auto views = fetch_pool_views(manager.pools, pools);
  if (!views) return views.error().message;
  for (const PoolView& view : *views) {
    const std::string& name = view.pool.get_pool().name;
    if (!view.get_server_index()) {
      return fmt::format("pool {} does not answer, so it may have locked snapshots", name);
    }
    if (const uint64_t count = view.get_best_reply().protection().locked_snapshot_count()) {
      return fmt::format("pool {} has locked snapshots ({})", name, count);
    }
  }
  // Only the current owner answers a query.
  const auto contents = manager.pools.query_pools(pools, "", kLockQueryTimeout);
  for (size_t index = 0; index < pools.size(); ++index) {
    const std::string& name = pools[index].get_pool().name;
    if (!contents[index]) {
      return fmt::format("pool {} does not answer, so it may have locked snapshots", name);
    }
    for (const proto::VolumeInfo& volume : contents[index]->volumes()) {
      if (volume.protection().has_lock_end()) return fmt::format("'{}' is locked", volume.name());
    }
  }
  return "";
}

}  // namespace

Status check_role(const ApiRequest& request, Role role) {
  if (request.role >= role) return {};
  return make_error(ErrorCode::kPermissionDenied,
                    "token '{}' is {}, but this request needs the role {}",
                    request.host_name.empty() ? request.caller.token_name : request.host_name,
                    format_role(request.role), format_role(role));
}

Status check_no_locks_exist(Manager& manager, const ApiRequest& request) {
  if (Status status = check_role(request, Role::kAdministrator);
      !status || request.token_id.empty()) {
    return status;
  }
  const std::string cause = find_possible_lock(manager);
  if (cause.empty()) return {};
  ++manager.access_metrics.lock_refusal_count;
  return make_error(ErrorCode::kPermissionDenied,
                    "no token suffices for this request, because it could destroy or hide locked "
                    "data, and {}; run it on a node, with the cluster secret",
                    cause);
}

ClusterConfig make_caller_config(Manager& manager, const ApiRequest& request) {
  ClusterConfig config = manager.cluster_file.load_config();
  config.caller = request.caller;
  return config;
}

}  // namespace pairstore
