#include <ctime>
#include <set>

#include "manager/routes/protection_queries.h"
#include "manager/routes/volume_listing.h"
#include "protocol/host_protocol.h"
#include "protocol/protection_rules.h"
#include "protocol/volume_identity.h"
#include "protocol/volume_rules.h"

namespace pairstore {
namespace {

using SnapshotSet = proto::Command::SnapshotSet;

// Leaves space for the command's other fields, such as its success record.
constexpr size_t kMaxGroupCommandSize = kMaxCommandSize - 512;

Json describe_snapshot(const LocatedVolume& snapshot) {
  const auto [volume_name, name] = split_snapshot_name(snapshot.info.name());
  Json description{{"volume", volume_name},
                   {"name", name},
                   {"uuid", format_volume_uuid(snapshot.info.identity())},
                   {"created", format_unix_seconds(snapshot.info.snapshot_unix_time())},
                   {"size_bytes", snapshot.info.size_bytes()},
                   {"pool", snapshot.pool.get_pool().name}};
  if (snapshot.info.has_exclusive_bytes()) {
    description["exclusive_bytes"] =
        snapshot.info.exclusive_bytes() - snapshot.info.saved_exclusive_bytes();
  }
  if (snapshot.info.snapshot_group_size() > 0) {
    description["group_size"] = snapshot.info.snapshot_group_size();
  }
  if (snapshot.info.snapshot_group_size() > 1) {
    description["group"] = fmt::format("{:016x}", snapshot.info.snapshot_group_id());
  }
  if (const auto& protection = snapshot.info.protection(); protection.has_lock_end()) {
    description["locked_until"] = format_deadline(protection.lock_end());
  }
  if (snapshot.info.protection().run_number() != 0) {
    description["schedule"] = name.substr(0, name.size() - kPeriodSuffixLength);
  }
  if (const auto& protection = snapshot.info.protection(); protection.has_recovery_point()) {
    description["replication"] = protection.recovery_point().replication_name();
  }
  return description;
}

Result<SnapshotSet> parse_snapshot_set(Manager& manager, ObjectReader body, Duration timeout) {
  SnapshotSet snapshots;
  snapshots.set_name(body.read_string("name"));
  const std::vector<std::string> listed_names = body.read_strings("volumes");
  const std::string group_name = body.read_string("group");
  Status status = body.check_keys({"name", group_name.empty() ? "volumes" : "group"});
  const auto volume_names = status
                                ? resolve_volume_names(manager, listed_names, group_name, timeout)
                                : forward_error(status);
  if (!volume_names) return forward_error(volume_names);
  if (volume_names->empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "no volume is given for snapshot '{}'; add --volume", snapshots.name());
  }
  status = validate_volume_name(snapshots.name(), "snapshot");
  for (const std::string& name : std::set(volume_names->begin(), volume_names->end())) {
    if (status) status = validate_volume_name(name);
    snapshots.add_volume_names(name);
  }
  if (!status) return forward_error(status);
  return snapshots;
}

// The pool applies command atomically and it changes no catalog entry, so one intent suffices.
Result<ApiResponse> change_snapshot_set(Manager& manager, const ApiRequest& request,
                                        const SnapshotSet& snapshots, Change change) {
  // A new group must also fit into a restore.
  const size_t size_limit =
      change.command.has_create_snapshot() ? kMaxGroupCommandSize : kMaxCommandSize;
  if (change.command.ByteSizeLong() > size_limit) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the names of {} volumes need a command of {} bytes, but the limit is {}; "
                      "split the volumes into several commands",
                      snapshots.volume_names_size(), change.command.ByteSizeLong(), size_limit);
  }
  change.name = make_snapshot_name(snapshots.volume_names(0), snapshots.name());
  const auto& names = snapshots.volume_names();
  const auto pool = locate_common_pool(manager, {names.begin(), names.end()}, request.timeout);
  if (!pool) return forward_error(pool);
  return make_status_response(manager.changes.execute_change(change, request.id, request.timeout));
}

Result<ApiResponse> create_snapshots(Manager& manager, const ApiRequest& request) {
  ObjectReader body(request.body);
  const uint64_t lock_seconds = body.read_count("lock_seconds").value_or(0);
  Result<SnapshotSet> snapshots = parse_snapshot_set(manager, body, request.timeout);
  if (!snapshots) return forward_error(snapshots);
  snapshots->set_lock_seconds(lock_seconds);
  snapshots->set_unix_time(std::time(nullptr));
  Change change{.kind = Change::Kind::kCreation};
  *change.command.mutable_create_snapshot() = *snapshots;
  return change_snapshot_set(manager, request, *snapshots, change);
}

Result<ApiResponse> restore_snapshots(Manager& manager, const ApiRequest& request) {
  ObjectReader body(request.body);
  Change change;
  change.command.set_is_forced(body.read_boolean("force").value_or(false));
  const Result<SnapshotSet> snapshots = parse_snapshot_set(manager, body, request.timeout);
  if (!snapshots) return forward_error(snapshots);
  *change.command.mutable_restore_snapshot() = *snapshots;
  return change_snapshot_set(manager, request, *snapshots, change);
}

Result<ApiResponse> lock_snapshots(Manager& manager, const ApiRequest& request) {
  ObjectReader body(request.body);
  Change change;
  auto& lock = *change.command.mutable_protection()->mutable_lock_snapshots();
  lock.set_lock_seconds(body.read_count("lock_seconds").value_or(0));
  const Result<SnapshotSet> snapshots = parse_snapshot_set(manager, body, request.timeout);
  if (!snapshots) return forward_error(snapshots);
  lock.set_name(snapshots->name());
  *lock.mutable_volume_names() = snapshots->volume_names();
  return change_snapshot_set(manager, request, *snapshots, change);
}

// Returns their pool if the snapshots fit one command, and are in one pool that has
// Command.delete_snapshot. Sets has_deleted_volume if the deletion may outdate a catalog entry.
Result<std::optional<PoolLocator>> find_atomic_deletion_pool(Manager& manager,
                                                             const SnapshotSet& snapshots,
                                                             bool& has_deleted_volume,
                                                             Duration timeout) {
  if (snapshots.volume_names_size() == 1 || snapshots.ByteSizeLong() > kMaxGroupCommandSize)
    return std::nullopt;
  const auto family = manager.catalog.fetch_family(
      make_snapshot_name(snapshots.volume_names(0), snapshots.name()), timeout);
  const auto contents =
      family ? manager.pools.query_family(family->pool, "", timeout) : forward_error(family);
  if (!contents) return forward_error(contents);
  std::set<std::string> names(snapshots.volume_names().begin(), snapshots.volume_names().end());
  for (const proto::VolumeInfo& volume : contents->volumes()) names.erase(volume.name());
  has_deleted_volume = !names.empty();
  for (const proto::VolumeInfo& volume : contents->volumes())
    names.erase(split_snapshot_name(volume.name()).first);
  for (const std::string& name : contents->moving_names()) names.erase(name);
  // Both need feature level 3.
  if (!names.empty() || !contents->stores_manager_records()) return std::nullopt;
  return family->pool;
}

// For snapshots that one command cannot delete.
Result<ApiResponse> delete_each_snapshot(Manager& manager, const ApiRequest& request,
                                         const SnapshotSet& snapshots) {
  std::vector<Change> changes;
  for (const std::string& volume_name : snapshots.volume_names()) {
    const std::string name = make_snapshot_name(volume_name, snapshots.name());
    const auto is_applied = manager.changes.is_change_applied(name, request.id, request.timeout);
    if (!is_applied) return forward_error(is_applied);
    if (*is_applied) continue;
    const Result<LocatedVolume> snapshot = fetch_volume(manager, name, request.timeout);
    if (!snapshot) return forward_error(snapshot);
    if (const auto& protection = snapshot->info.protection(); protection.has_lock_end()) {
      return make_locked_snapshot_error(name, protection.lock_end());
    }
    changes.push_back({.kind = Change::Kind::kDeletion, .name = name});
    changes.back().command.mutable_delete_volume()->set_name(name);
  }
  Status status;
  for (const Change& change : changes) {
    if (status) status = manager.changes.execute_change(change, request.id, request.timeout);
  }
  return make_status_response(status);
}

// A schedule's snapshots are what remains after a backup machine has been compromised.
Status check_backup_role_may_delete(Manager& manager, const SnapshotSet& snapshots,
                                    Duration timeout) {
  for (const std::string& volume_name : snapshots.volume_names()) {
    const std::string name = make_snapshot_name(volume_name, snapshots.name());
    const Result<LocatedVolume> snapshot = fetch_volume(manager, name, timeout);
    if (!snapshot && snapshot.error().code != ErrorCode::kNotFound) return forward_error(snapshot);
    if (!snapshot || snapshot->info.protection().run_number() == 0) continue;
    return make_error(ErrorCode::kPermissionDenied,
                      "a schedule has taken '{}', so its deletion needs the role operator", name);
  }
  return {};
}

// Deletes nothing unless each snapshot exists without a lock, or was deleted by an earlier attempt
// of the request.
Result<ApiResponse> delete_snapshots(Manager& manager, const ApiRequest& request) {
  const Result<SnapshotSet> snapshots =
      parse_snapshot_set(manager, ObjectReader(request.body), request.timeout);
  if (!snapshots) return forward_error(snapshots);
  Change group_change{.kind = Change::Kind::kDeletion,
                      .name = make_snapshot_name(snapshots->volume_names(0), snapshots->name())};
  *group_change.command.mutable_delete_snapshot() = *snapshots;
  const std::string group_id = request.id.empty() ? "" : request.id + "/group";
  const auto is_done =
      manager.changes.is_change_applied(group_change.name, group_id, request.timeout);
  const auto has_begun =
      is_done ? manager.changes.is_change_applied(group_change.name, request.id, request.timeout)
              : is_done;
  if (!has_begun) return forward_error(has_begun);
  if (*is_done) return make_json_response();
  if (request.role == Role::kBackup) {
    const Status status = check_backup_role_may_delete(manager, *snapshots, request.timeout);
    if (!status) return forward_error(status);
  }
  if (!*has_begun) {
    bool has_deleted_volume = false;
    const auto pool =
        find_atomic_deletion_pool(manager, *snapshots, has_deleted_volume, request.timeout);
    if (!pool) return forward_error(pool);
    if (pool->has_value()) {
      const Status status = manager.changes.execute_change(group_change, group_id, request.timeout);
      // The intent covers only the first entry. A reconciler corrects the others too.
      if (status && has_deleted_volume)
        std::ignore = manager.catalog.copy_names({**pool}, request.timeout);
      return make_status_response(status);
    }
  }
  return delete_each_snapshot(manager, request, *snapshots);
}

Result<ApiResponse> list_snapshots(Manager& manager, const ApiRequest& request) {
  std::map<std::string, std::string> parameters = request.parameters;
  ListingOptions options{.lists_snapshots = true, .first_name = parameters["start"]};
  if (parameters.contains("volume")) {
    options.volume_name = parameters["volume"];
    if (const Status status = validate_volume_name(options.volume_name); !status)
      return forward_error(status);
  }
  const Result<uint64_t> limit =
      parse_count_parameter(request, "limit", options.max_count, 1, UINT32_MAX);
  if (!limit) return forward_error(limit);
  options.max_count = static_cast<uint32_t>(*limit);
  if (options.first_name.size() > (2 * kMaxVolumeNameLength) + 1 ||
      !std::ranges::all_of(options.first_name, absl::ascii_isgraph)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "start {:?} is not a name; pass the previous page's 'next'",
                      options.first_name);
  }
  return list_pool_contents(manager, request.timeout, options, describe_snapshot);
}

}  // namespace

std::vector<Route> list_snapshot_routes() {
  return {{"GET", "/v1/snapshots", Role::kReadOnly, list_snapshots, {"volume", "start", "limit"}},
          {"POST", "/v1/snapshots", Role::kBackup, create_snapshots},
          {"POST", "/v1/snapshots/lock", Role::kBackup, lock_snapshots},
          {"POST", "/v1/snapshots/restore", Role::kAdministrator, restore_snapshots},
          {"POST", "/v1/snapshots/delete", Role::kBackup, delete_snapshots}};
}

}  // namespace pairstore
