#include "manager/routes/volume_queries.h"

#include "config/topology.h"
#include "protocol/volume_rules.h"

namespace pairstore {

Result<LocatedVolume> fetch_volume(Manager& manager, const std::string& name, Duration timeout) {
  const Result<PoolLocator> pool = manager.catalog.locate_volume(name, timeout);
  if (!pool) return forward_error(pool);
  const auto family = manager.pools.query_pool(*pool, make_family_selector(name), timeout);
  if (!family) return forward_error(family);
  const Result<bool> has_moved = manager.catalog.wait_for_cutover(name, *pool, *family, timeout);
  if (!has_moved) return forward_error(has_moved);
  if (*has_moved) return fetch_volume(manager, name, timeout);
  const proto::VolumeInfo* info = find_volume_info(*family, name);
  if (info == nullptr) return make_missing_volume_error(name);
  return LocatedVolume{*pool, *info};
}

Result<PoolLocator> locate_common_pool(Manager& manager,
                                       const std::vector<std::string>& volume_names,
                                       Duration timeout) {
  Result<PoolLocator> first_pool = make_error(ErrorCode::kInvalidArgument, "'volumes' is empty");
  for (const std::string& name : volume_names) {
    Result<PoolLocator> pool = manager.catalog.locate_volume(name, timeout);
    if (!pool) return pool;
    if (!first_pool) first_pool = pool;
    if (pool->get_pool().name == first_pool->get_pool().name) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "volume '{0}' is in pool {1} but '{2}' is in pool {3}, and only one pool has "
                      "a consistent point; handle them separately, or run `pairstore volume move "
                      "{2} --to {1}`, and create such volumes with --beside {0}",
                      volume_names.front(), first_pool->get_pool().name, name,
                      pool->get_pool().name);
  }
  return first_pool;
}

Result<ApiResponse> list_pool_contents(Manager& manager, Duration timeout, bool lists_snapshots,
                                       Json (*describe)(const LocatedVolume&)) {
  const Result<Membership> membership = manager.catalog.read_membership();
  if (!membership) return forward_error(membership);
  const std::vector<PoolLocator> pools = membership->list_member_pools();
  const auto contents = manager.pools.query_pools(pools, {}, timeout);
  std::multimap<std::string, Json> descriptions;
  Json errors = Json::array();
  for (size_t index = 0; index < pools.size(); ++index) {
    if (!contents[index]) {
      errors.push_back(contents[index].error().message);
      continue;
    }
    for (const proto::VolumeInfo& info : contents[index]->volumes()) {
      if (is_snapshot_name(info.name()) != lists_snapshots) continue;
      descriptions.emplace(info.name(), describe({pools[index], info}));
    }
  }
  Json entries = Json::array();
  for (auto& [name, description] : descriptions) entries.push_back(std::move(description));
  return make_json_response(
      {{lists_snapshots ? "snapshots" : "volumes", std::move(entries)}, {"errors", errors}});
}

Result<std::vector<PoolLocator>> list_candidate_pools(const Membership& membership,
                                                      const std::string& name) {
  std::vector<PoolLocator> pools = membership.list_member_pools(PairState::kActive);
  if (pools.empty()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "no pair is active; use `pairstore pair add`");
  }
  std::erase_if(pools, [&name](const PoolLocator& pool) {
    return !name.empty() && name != pool.get_pair().name && name != get_home_owner(pool) &&
           name != pool.get_pool().name;
  });
  if (!pools.empty()) return pools;
  return make_error(ErrorCode::kNotFound,
                    "'{}' is not an active pair, nor a controller or pool of one; see `pairstore "
                    "pair list` and `pairstore status`",
                    name);
}

}  // namespace pairstore
