#include "manager/routes/protection_queries.h"

#include <fmt/format.h>

#include <set>

#include "protocol/move_rules.h"
#include "protocol/protection_rules.h"

namespace pairstore {
namespace {

// Bounds the delay that an unrelated offline pool adds to a lookup that succeeds.
constexpr Duration kFirstLookupTimeout = std::chrono::seconds(1);
constexpr Duration kCutoverPollInterval = std::chrono::milliseconds(20);

// True if the volumes of a move are in no pool's catalog, or were while the pools answered.
Result<bool> has_move_in_cutover(Manager& manager, Duration timeout) {
  const Result<Membership> membership = manager.catalog.read_membership();
  if (!membership) return forward_error(membership);
  const auto listings =
      manager.pools.query_moves(membership->list_member_pools(), make_list_moves_query(), timeout);
  return std::ranges::any_of(listings, [](const auto& listing) {
    return listing && std::ranges::any_of(listing->exports(), is_in_cutover);
  });
}

std::string_view get_set_selector(std::string_view kind) {
  return kind == "group" ? kGroupSelector : kScheduleSelector;
}

// Fails with kNotFound only if every pool has answered.
Result<LocatedVolume> select_deleted_volume(Manager& manager, const Uuid& key,
                                            const std::string& selector,
                                            const std::string& preferred_pair_name,
                                            Duration timeout) {
  Result<Selection> selection = select_volumes(manager, kDeletedVolumeSelector, selector, timeout);
  if (!selection) return forward_error(selection);
  std::erase_if(selection->volumes, [&key](const LocatedVolume& volume) {
    return volume.info.identity().uuid() != key.to_bytes() && get_deletion_id(volume.info) != key;
  });
  if (selection->volumes.empty()) {
    if (selection->errors.empty()) return make_missing_deletion_error(key.to_text());
    return std::unexpected(selection->errors.front());
  }
  const auto is_elsewhere = [&preferred_pair_name](const LocatedVolume& volume) {
    return volume.pool.get_pair().name != preferred_pair_name;
  };
  if (!std::ranges::all_of(selection->volumes, is_elsewhere)) {
    std::erase_if(selection->volumes, is_elsewhere);
  }
  std::set<std::string> ids;  // The answers of two pools can both have a volume that has moved.
  for (const LocatedVolume& volume : selection->volumes) {
    ids.insert(get_deletion_id(volume.info).to_text());
  }
  if (ids.size() == 1) return std::move(selection->volumes.front());
  return make_error(ErrorCode::kFailedPrecondition,
                    "{} deleted volumes have the UUID {}; select one by its deletion ID: {}",
                    ids.size(), key.to_text(), fmt::join(ids, " "));
}

}  // namespace

Json Selection::describe_errors() const {
  Json messages = Json::array();
  for (const Error& error : errors) messages.push_back(error.message);
  return messages;
}

Result<Selection> select_volumes(Manager& manager, std::string_view prefix, const std::string& name,
                                 Duration timeout) {
  const Result<Membership> membership = manager.catalog.read_membership();
  if (!membership) return forward_error(membership);
  const std::vector<PoolLocator> pools = membership->list_member_pools();
  auto contents = manager.pools.query_pools(pools, std::string(prefix) + name, timeout);
  Selection selection;
  if (const Status status = membership->check_pairs_are_configured(); !status) {
    selection.errors.push_back(status.error());
  }
  for (size_t index = 0; index < pools.size(); ++index) {
    if (!contents[index]) {
      selection.errors.push_back(contents[index].error());
      continue;
    }
    for (proto::VolumeInfo& info : *contents[index]->mutable_volumes()) {
      selection.volumes.push_back({pools[index], std::move(info)});
    }
  }
  std::ranges::stable_sort(selection.volumes, {},
                           [](const LocatedVolume& volume) { return volume.info.name(); });
  return selection;
}

Uuid get_deletion_id(const proto::VolumeInfo& deleted) {
  return derive_deletion_id(deleted.identity().uuid(), deleted.protection().deletion());
}

Result<LocatedVolume> fetch_deleted_volume(Manager& manager, const Uuid& key, Duration timeout,
                                           const std::string& preferred_pair_name) {
  Result<LocatedVolume> volume = select_deleted_volume(
      manager, key, key.to_text(), preferred_pair_name, std::min(kFirstLookupTimeout, timeout));
  if (volume || volume.error().code == ErrorCode::kFailedPrecondition) return volume;
  // A pool of release 0.2.0 selects nothing by a deletion ID.
  return select_deleted_volume(manager, key, "", preferred_pair_name, timeout);
}

Result<std::vector<LocatedVolume>> fetch_deleted_members(Manager& manager, std::string_view kind,
                                                         const std::string& name,
                                                         Duration timeout) {
  Result<Selection> selection = select_volumes(manager, kDeletedVolumeSelector,
                                               std::string(get_set_selector(kind)) + name, timeout);
  if (!selection) return forward_error(selection);
  if (!selection->volumes.empty() || selection->errors.empty())
    return std::move(selection->volumes);
  return make_error(selection->errors.front().code, "cannot look up {} '{}': {}", kind, name,
                    selection->errors.front().message);
}

Result<std::vector<LocatedVolume>> fetch_members(Manager& manager, std::string_view kind,
                                                 const std::string& name, Duration timeout) {
  if (const Status status = validate_volume_name(name, kind); !status) return forward_error(status);
  const std::string_view prefix = get_set_selector(kind);
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  // A cutover can end between the answers of two pools, so absence takes a second lookup.
  for (bool is_final = false;;) {
    Result<Selection> selection = select_volumes(
        manager, prefix, name, is_final ? timeout : std::min(timeout, kFirstLookupTimeout));
    if (!selection) return forward_error(selection);
    if (!selection->volumes.empty()) return std::move(selection->volumes);
    if (is_final && selection->errors.empty()) return make_missing_set_error(kind, name);
    if (is_final) {
      return make_error(selection->errors.front().code, "cannot look up {} '{}': {}", kind, name,
                        selection->errors.front().message);
    }
    const Result<bool> is_hidden = has_move_in_cutover(manager, kFirstLookupTimeout);
    if (!is_hidden) return forward_error(is_hidden);
    is_final = !*is_hidden;
    if (is_final) continue;
    if (std::chrono::steady_clock::now() >= deadline) {
      return make_error(ErrorCode::kUnavailable,
                        "cannot look up {} '{}' during the cutover of a move; see `pairstore move "
                        "list`",
                        kind, name);
    }
    std::this_thread::sleep_for(kCutoverPollInterval);
  }
}

Result<std::vector<std::string>> resolve_volume_names(Manager& manager,
                                                      std::vector<std::string> volume_names,
                                                      const std::string& group_name,
                                                      Duration timeout) {
  if (group_name.empty()) return volume_names;
  if (!volume_names.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "give either volumes or group '{}', not both",
                      group_name);
  }
  const auto members = fetch_members(manager, "group", group_name, timeout);
  if (!members) return forward_error(members);
  for (const LocatedVolume& member : *members) volume_names.push_back(member.info.name());
  return volume_names;
}

Result<bool> is_request_applied(Manager& manager, const ApiRequest& request) {
  if (request.id.empty()) return false;
  return manager.changes.resolve_request(request.id, request.timeout);
}

}  // namespace pairstore
