// A deleted volume is addressed by its deletion ID or its UUID, because several can have had one
// name.
#include "manager/catalog/request_digests.h"
#include "manager/catalog/request_records.h"
#include "manager/routes/protection_queries.h"
#include "manager/routes/uuid_conflicts.h"
#include "manager/routes/volume_description.h"
#include "protocol/protection_rules.h"
#include "protocol/volume_identity.h"

namespace pairstore {
namespace {

Result<Uuid> parse_uuid_parameter(const ApiRequest& request) {
  const std::string& text = request.parameters.at("uuid");
  if (const std::optional<Uuid> uuid = Uuid::from_text(text)) return *uuid;
  return make_error(ErrorCode::kInvalidArgument,
                    "'{}' is not a UUID; see `pairstore volume list --deleted`", text);
}

// Orders the deletions of each name by their times. Clocks step, and differ between pools, so the
// ages decide where they differ by more than tolerance.
void sort_deletions(std::vector<LocatedVolume>& volumes, Duration tolerance) {
  std::ranges::stable_sort(volumes, {}, [](const LocatedVolume& volume) {
    return std::pair(volume.info.name(), volume.info.protection().deletion().unix_milliseconds());
  });
  const auto is_older = [tolerance](const LocatedVolume& first, const LocatedVolume& second) {
    const auto get_age = [](const LocatedVolume& volume) {
      return std::chrono::milliseconds(volume.info.protection().deletion().age_milliseconds());
    };
    return first.info.name() == second.info.name() &&
           second.info.protection().deletion().has_age_milliseconds() &&
           get_age(first) > get_age(second) + tolerance;
  };
  // An insertion sort, because the tolerance makes is_older no strict weak order.
  for (size_t end = 1; end < volumes.size(); ++end) {
    for (size_t index = end; index > 0 && is_older(volumes[index], volumes[index - 1]); --index) {
      std::swap(volumes[index], volumes[index - 1]);
    }
  }
}

Result<ApiResponse> list_deleted_volumes(Manager& manager, const ApiRequest& request) {
  const std::string name = get_text_parameter(request, "volume");
  if (const Status status = validate_volume_name(name); !status && !name.empty()) {
    return forward_error(status);
  }
  const auto start_time = std::chrono::steady_clock::now();
  Result<Selection> selection =
      select_volumes(manager, kDeletedVolumeSelector, name, request.timeout);
  if (!selection) return forward_error(selection);
  // In one pool, the IDs order the deletions even if the clock has stepped.
  const auto is_from_first_pool = [&](const LocatedVolume& volume) {
    return !volume.info.protection().deletion().has_moved() &&
           volume.pool.get_pool().name == selection->volumes.front().pool.get_pool().name;
  };
  if (!std::ranges::all_of(selection->volumes, is_from_first_pool)) {
    // The pools measure the ages at different times, and round them to 1 ms.
    sort_deletions(selection->volumes,
                   std::chrono::steady_clock::now() - start_time + std::chrono::milliseconds(2));
  }
  Json volumes = Json::array();
  for (const LocatedVolume& volume : selection->volumes) volumes.push_back(describe_volume(volume));
  return make_json_response({{"errors", selection->describe_errors()}, {"volumes", volumes}});
}

// Returns what selects the volume in its pool. A UUID selects the first that has it, at any feature
// level.
Result<std::string> choose_undeletion_key(Manager& manager, const LocatedVolume& volume,
                                          Duration timeout) {
  const auto namesakes = manager.pools.query_pool(
      volume.pool, std::string(kDeletedVolumeSelector) + format_volume_uuid(volume.info.identity()),
      timeout);
  if (!namesakes) return forward_error(namesakes);
  const bool is_first =
      !namesakes->volumes().empty() && namesakes->volumes(0).id() == volume.info.id();
  return is_first ? volume.info.identity().uuid() : get_deletion_id(volume.info).to_bytes();
}

Result<PoolLocator> choose_undeletion_pool(Manager& manager, const Uuid& uuid, Duration timeout,
                                           const Membership& membership,
                                           const std::optional<LocatedFamily>& snapshots) {
  const Result<LocatedVolume> volume = fetch_deleted_volume(manager, uuid, timeout);
  if (!volume) return forward_error(volume);
  const std::string& pool_name = volume->pool.get_pool().name;
  const std::string& pair_name = volume->pool.get_pair().name;
  if (membership.get_state(pair_name) != PairState::kActive) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the deleted volume is on {0}, which is draining; run `pairstore pair add "
                      "{0}` first",
                      pair_name);
  }
  if (Status status = check_uuid_is_free(manager, *volume, timeout); !status) {
    return forward_error(status);
  }
  if (!snapshots || snapshots->pool.get_pool().name == pool_name) return volume->pool;
  return make_error(ErrorCode::kAlreadyExists,
                    "the deleted volume is in pool {}, but snapshot '{}' is in pool {}; move the "
                    "snapshots there, or choose another name with --as",
                    pool_name, snapshots->contents.volumes(0).name(),
                    snapshots->pool.get_pool().name);
}

Result<ApiResponse> undelete_volume(Manager& manager, const ApiRequest& request) {
  ObjectReader body(request.body);
  Change change{.kind = Change::Kind::kCreation, .name = body.read_string("name")};
  auto& undeletion = *change.command.mutable_protection()->mutable_undelete_volume();
  undeletion.set_name(change.name);
  undeletion.set_ends_reservation(body.read_boolean("end_reservation").value_or(false));
  Status status = body.check_keys({"name"});
  if (status) status = validate_volume_name(change.name);
  const Result<Uuid> uuid = status ? parse_uuid_parameter(request) : forward_error(status);
  if (!uuid) return forward_error(uuid);
  const Result<bool> is_applied = is_request_applied(manager, request);
  if (!is_applied) return forward_error(is_applied);
  if (*is_applied) return respond_with_volume(manager, change.name, request.timeout);
  const Result<LocatedVolume> volume = fetch_deleted_volume(manager, *uuid, request.timeout);
  const Result<std::string> key =
      volume ? choose_undeletion_key(manager, *volume, request.timeout) : forward_error(volume);
  if (!key) return forward_error(key);
  undeletion.set_uuid(*key);
  change.choose_pool =
      std::bind_front(choose_undeletion_pool, std::ref(manager), *uuid, request.timeout);
  status = manager.changes.execute_change(change, request.id, request.timeout);
  if (!status) return forward_error(status);
  return respond_with_volume(manager, change.name, request.timeout);
}

// Returns the pool's name and the volume's ID, which are the same for every attempt of the request.
Result<std::string> reserve_purge_target(Manager& manager, const ApiRequest& request) {
  Result<std::string> effect = read_request_effect(*manager.store, request.id);
  if (!effect || !effect->empty()) return effect;
  const Result<Uuid> uuid = parse_uuid_parameter(request);
  const auto volume =
      uuid ? fetch_deleted_volume(manager, *uuid, request.timeout) : forward_error(uuid);
  if (!volume) return forward_error(volume);
  const std::string target = fmt::format("{} {}", volume->pool.get_pool().name, volume->info.id());
  if (request.id.empty()) return target;
  Transaction reservation;
  add_request_effect(reservation, request.id, target);
  const Result<bool> is_committed = manager.store->commit_transaction(reservation);
  if (!is_committed) return forward_error(is_committed);
  effect = read_request_effect(*manager.store, request.id);
  if (effect && effect->empty())
    return make_error(ErrorCode::kUnavailable, "etcd was restored; retry");
  return effect;
}

// Needs no intent: it changes no name, and its volume ID belongs to this one deletion.
Result<ApiResponse> purge_volume(Manager& manager, const ApiRequest& request) {
  const Result<std::string> target = reserve_purge_target(manager, request);
  if (!target) return forward_error(target);
  const std::pair<std::string, std::string> parts = absl::StrSplit(*target, ' ');
  const Result<PoolLocator> pool = manager.catalog.find_member_pool(parts.first);
  if (!pool) return forward_error(pool);
  proto::Command command;
  command.mutable_protection()->mutable_purge_volumes()->add_volume_ids(std::stoul(parts.second));
  // After a loss of etcd, a repetition could find a later deletion of the same volume.
  if (!request.id.empty()) command.set_request_digest(make_request_digest(request.id + "/purge"));
  return make_status_response(manager.pools.execute_command(*pool, command, request.timeout));
}

}  // namespace

std::vector<Route> list_deleted_volume_routes() {
  return {
      {"GET", "/v1/deleted-volumes", Role::kReadOnly, list_deleted_volumes, {"volume"}},
      {"POST", "/v1/deleted-volumes/{uuid}/undelete", Role::kOperator, undelete_volume},
      {"DELETE", "/v1/deleted-volumes/{uuid}", Role::kAdministrator, refuse_options<purge_volume>}};
}

}  // namespace pairstore
