#include "manager/routes/volume_queries.h"

#include <set>

#include "config/topology.h"
#include "protocol/volume_rules.h"

namespace pairstore {
namespace {

// Spans a move that switches the volumes between two lookups, and its return.
constexpr int kCommonPoolAttemptCount = 3;

using Families = std::map<std::string, std::vector<LocatedVolume>>;  // By volume name.

bool is_in_one_pool(const std::vector<LocatedVolume>& family) {
  return !family.empty() &&
         family.front().pool.get_pool().name == family.back().pool.get_pool().name;
}

// The pools answer at different times, so a move can leave a family out or list it twice.
Status refresh_family(Manager& manager, const std::string& name, Duration timeout,
                      std::vector<LocatedVolume>& members) {
  const Result<LocatedFamily> family = manager.catalog.fetch_family(name, timeout);
  if (!family)
    return family.error().code == ErrorCode::kNotFound ? Status() : forward_error(family);
  std::map<std::string, PoolLocator> other_pools;
  for (const LocatedVolume& member : std::exchange(members, {})) {
    other_pools[member.pool.get_pool().name] = member.pool;
  }
  other_pools.erase(family->pool.get_pool().name);
  for (const proto::VolumeInfo& info : family->contents.volumes()) {
    members.push_back({family->pool, info});
  }
  // Unrelated volumes of one name are both listed, so that the operator can resolve the conflict.
  for (const auto& [pool_name, pool] : other_pools) {
    const auto other = manager.pools.query_pool(pool, make_family_selector(name), timeout);
    if (!other) return forward_error(other);
    for (const proto::VolumeInfo& info : other->volumes()) members.push_back({pool, info});
  }
  return {};
}

// Adds an empty family for each name that a pool or the catalog knows, but no pool has listed.
Result<Families> query_families(Manager& manager, Duration timeout, Json& errors) {
  const Result<Membership> membership = manager.catalog.read_membership();
  const auto entries =
      membership ? manager.store->read_prefix(kVolumePrefix) : forward_error(membership);
  if (!entries) return forward_error(entries);
  const std::vector<PoolLocator> pools = membership->list_member_pools();
  auto contents = manager.pools.query_pools(pools, {}, timeout);
  Families families;
  std::set<std::string> queried_pools;
  for (size_t index = 0; index < pools.size(); ++index) {
    if (!contents[index]) {
      errors.push_back(contents[index].error().message);
      continue;
    }
    queried_pools.insert(pools[index].get_pool().name);
    for (proto::VolumeInfo& info : *contents[index]->mutable_volumes()) {
      std::vector<LocatedVolume>& family = families[split_snapshot_name(info.name()).first];
      family.push_back({pools[index], std::move(info)});
    }
    for (const std::string& name : contents[index]->moving_names()) families.try_emplace(name);
  }
  for (const auto& [name, entry] : *entries) {
    if (queried_pools.contains(entry.value)) families.try_emplace(name);
  }
  return families;
}

Result<PoolLocator> try_locate_common_pool(Manager& manager,
                                           const std::vector<std::string>& volume_names,
                                           Duration timeout) {
  Result<PoolLocator> first_pool = make_error(ErrorCode::kInvalidArgument, "'volumes' is empty");
  for (const std::string& name : volume_names) {
    const Result<LocatedFamily> family = manager.catalog.fetch_family(name, timeout);
    if (!family) return forward_error(family);
    const std::string& pool_name = family->pool.get_pool().name;
    if (!first_pool) first_pool = family->pool;
    if (pool_name == first_pool->get_pool().name) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "volume '{0}' is in pool {1} but '{2}' is in pool {3}, and only one pool has "
                      "a consistent point; handle them separately, or run `pairstore volume move "
                      "{2} --to {1}`, and create such volumes with --beside {0}",
                      volume_names.front(), first_pool->get_pool().name, name, pool_name);
  }
  return first_pool;
}

}  // namespace

Result<LocatedVolume> fetch_volume(Manager& manager, const std::string& name, Duration timeout) {
  const Result<LocatedFamily> family = manager.catalog.fetch_family(name, timeout);
  if (!family) return forward_error(family);
  const proto::VolumeInfo* info = find_volume_info(family->contents, name);
  if (info == nullptr) return make_missing_volume_error(name);
  return LocatedVolume{family->pool, *info};
}

Result<PoolLocator> locate_common_pool(Manager& manager,
                                       const std::vector<std::string>& volume_names,
                                       Duration timeout) {
  for (int attempt = 1;; ++attempt) {
    Result<PoolLocator> pool = try_locate_common_pool(manager, volume_names, timeout);
    if (pool || pool.error().code != ErrorCode::kInvalidArgument ||
        attempt == kCommonPoolAttemptCount) {
      return pool;
    }
  }
}

Result<ApiResponse> list_pool_contents(Manager& manager, Duration timeout, bool lists_snapshots,
                                       Json (*describe)(const LocatedVolume&)) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  Json errors = Json::array();
  Result<Families> families = query_families(manager, timeout, errors);
  if (!families) return forward_error(families);
  std::multimap<std::string, Json> descriptions;
  for (auto& [name, members] : *families) {
    if (!is_in_one_pool(members)) {
      const Duration remaining_time = deadline - std::chrono::steady_clock::now();
      const Status status =
          remaining_time > Duration::zero()
              ? refresh_family(manager, name, remaining_time, members)
              : make_error(ErrorCode::kUnavailable,
                           "cannot locate '{}' in time; see `pairstore move list`", name);
      if (!status) errors.push_back(status.error().message);
    }
    for (const LocatedVolume& member : members) {
      if (is_snapshot_name(member.info.name()) != lists_snapshots) continue;
      descriptions.emplace(member.info.name(), describe(member));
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
