// Volume groups and schedules. Their pool stores them with their volumes, and runs the schedules.
#include <ctime>

#include "manager/catalog/request_digests.h"
#include "manager/routes/protection_queries.h"
#include "protocol/protection_rules.h"

namespace pairstore {
namespace {

using Members = std::vector<LocatedVolume>;

// As in ScheduleRunner.
constexpr int64_t kMaxRunDelaySeconds = 60;

Json describe_members(const std::string& name, const Members& members) {
  Json volume_names = Json::array();
  for (const LocatedVolume& member : members) volume_names.push_back(member.info.name());
  return {
      {"name", name}, {"pool", members.front().pool.get_pool().name}, {"volumes", volume_names}};
}

Json describe_schedule(const std::string& name, const Members& members) {
  proto::SnapshotSchedule schedule = *find_schedule(members.front().info.protection(), name);
  for (const LocatedVolume& member : members) {
    schedule.set_last_period_start(
        std::max(schedule.last_period_start(),
                 find_schedule(member.info.protection(), name)->last_period_start()));
  }
  const int64_t last_start = schedule.last_period_start();
  const auto interval_seconds = static_cast<int64_t>(schedule.interval_seconds());
  const int64_t overdue_time =
      last_start + interval_seconds + std::min(interval_seconds, kMaxRunDelaySeconds);
  Json description = describe_members(name, members);
  description["group"] = schedule.group_name().empty() ? Json() : Json(schedule.group_name());
  description["interval_seconds"] = schedule.interval_seconds();
  description["keep"] = schedule.keep_count();
  description["lock_seconds"] = schedule.lock_seconds();
  description["last_period"] = last_start == 0 ? Json() : Json(format_unix_seconds(last_start));
  description["overdue"] = last_start != 0 && std::time(nullptr) > overdue_time;
  return description;
}

Result<ApiResponse> list_sets(Manager& manager, const ApiRequest& request, bool lists_groups) {
  const Result<Selection> selection = select_volumes(
      manager, lists_groups ? kGroupSelector : kScheduleSelector, "", request.timeout);
  if (!selection) return forward_error(selection);
  std::map<std::pair<std::string, std::string>, Members> sets;  // By name and pool.
  for (const LocatedVolume& volume : selection->volumes) {
    const std::string& pool_name = volume.pool.get_pool().name;
    if (lists_groups) {
      sets[{volume.info.protection().group_name(), pool_name}].push_back(volume);
      continue;
    }
    for (const auto& schedule : volume.info.protection().schedules()) {
      sets[{schedule.name(), pool_name}].push_back(volume);
    }
  }
  Json entries = Json::array();
  for (const auto& [key, members] : sets) {
    entries.push_back((lists_groups ? describe_members : describe_schedule)(key.first, members));
  }
  return make_json_response(
      {{"errors", selection->describe_errors()}, {lists_groups ? "groups" : "schedules", entries}});
}

Result<ApiResponse> list_groups(Manager& manager, const ApiRequest& request) {
  return list_sets(manager, request, /*lists_groups=*/true);
}

Result<ApiResponse> list_schedules(Manager& manager, const ApiRequest& request) {
  return list_sets(manager, request, /*lists_groups=*/false);
}

Result<ApiResponse> show_group(Manager& manager, const ApiRequest& request) {
  const std::string& name = request.parameters.at("name");
  const Result<Members> members = fetch_members(manager, "group", name, request.timeout);
  if (!members) return forward_error(members);
  return make_json_response(describe_members(name, *members));
}

// Sends command to the pool of volume_names, which must be one. It changes no catalog entry.
Status change_set(Manager& manager, const ApiRequest& request,
                  const std::vector<std::string>& volume_names,
                  const proto::ProtectionCommand& command) {
  if (volume_names.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "no volume is given; add --volume");
  }
  if (command.ByteSizeLong() > kMaxGroupNameBytes + 256) {
    return make_error(ErrorCode::kLimitExceeded,
                      "the names of {} volumes exceed {} bytes; use fewer volumes",
                      volume_names.size(), kMaxGroupNameBytes);
  }
  for (const std::string& name : volume_names) {
    if (Status status = validate_volume_name(name); !status) return status;
  }
  const auto pool = locate_common_pool(manager, volume_names, request.timeout);
  if (!pool) return forward_error(pool);
  Change change{.name = volume_names.front()};
  *change.command.mutable_protection() = command;
  return manager.changes.execute_change(change, request.id, request.timeout);
}

Status check_name_is_unused(Manager& manager, std::string_view kind, const std::string& name,
                            Duration timeout) {
  const Result<Members> members = fetch_members(manager, kind, name, timeout);
  if (members) {
    return make_error(ErrorCode::kAlreadyExists,
                      "{} '{}' already exists in pool {}; choose another name", kind, name,
                      members->front().pool.get_pool().name);
  }
  if (members.error().code != ErrorCode::kNotFound) return forward_error(members);
  const Result<Members> deleted = fetch_deleted_members(manager, kind, name, timeout);
  if (!deleted) return forward_error(deleted);
  if (deleted->empty()) return {};
  return make_retained_set_error(kind, name, deleted->front().info.name());
}

Status create_group(Manager& manager, const ApiRequest& request) {
  ObjectReader body(request.body);
  const std::string name = body.read_string("name");
  const std::vector<std::string> volume_names = body.read_strings("volumes");
  Status status = body.check_keys({"name", "volumes"});
  if (status) status = check_name_is_unused(manager, "group", name, request.timeout);
  if (!status) return status;
  proto::ProtectionCommand command;
  command.mutable_create_group()->set_name(name);
  command.mutable_create_group()->mutable_volume_names()->Add(volume_names.begin(),
                                                              volume_names.end());
  return change_set(manager, request, volume_names, command);
}

template <auto kGetMembers>
Status change_members(Manager& manager, const ApiRequest& request) {
  ObjectReader body(request.body);
  const std::string& name = request.parameters.at("name");
  std::vector<std::string> volume_names = body.read_strings("volumes");
  const Status status = body.check_keys({"volumes"});
  const auto members =
      status ? fetch_members(manager, "group", name, request.timeout) : forward_error(status);
  if (!members) return forward_error(members);
  proto::ProtectionCommand command;
  proto::ProtectionCommand::GroupMembers& change = *std::invoke(kGetMembers, command);
  change.set_name(name);
  change.mutable_volume_names()->Add(volume_names.begin(), volume_names.end());
  if (!volume_names.empty())
    volume_names.insert(volume_names.begin(), members->front().info.name());
  return change_set(manager, request, volume_names, command);
}

// For a group or schedule that has only deleted volumes. Those have no name that an intent could
// lock.
Status delete_retained_set(Manager& manager, const ApiRequest& request, std::string_view kind,
                           const proto::ProtectionCommand& deletion) {
  const std::string& name = request.parameters.at("name");
  const Result<Members> members = fetch_deleted_members(manager, kind, name, request.timeout);
  if (!members) return forward_error(members);
  if (members->empty()) return make_missing_set_error(kind, name);
  proto::Command command;
  *command.mutable_protection() = deletion;
  if (!request.id.empty()) command.set_request_digest(make_request_digest(request.id + "/set"));
  return manager.pools.execute_command(members->front().pool, command, request.timeout);
}

// Concurrent creations can give two pools one name. A deletion then removes one of them.
Status delete_set(Manager& manager, const ApiRequest& request, std::string_view kind,
                  const proto::ProtectionCommand& command) {
  const Status status = ObjectReader(request.body).check_keys();
  const auto members =
      status ? fetch_members(manager, kind, request.parameters.at("name"), request.timeout)
             : forward_error(status);
  if (members) return change_set(manager, request, {members->front().info.name()}, command);
  if (members.error().code != ErrorCode::kNotFound) return forward_error(members);
  return delete_retained_set(manager, request, kind, command);
}

Status delete_group(Manager& manager, const ApiRequest& request) {
  proto::ProtectionCommand command;
  command.set_delete_group_name(request.parameters.at("name"));
  return delete_set(manager, request, "group", command);
}

Status delete_schedule(Manager& manager, const ApiRequest& request) {
  proto::ProtectionCommand command;
  command.set_delete_schedule_name(request.parameters.at("name"));
  return delete_set(manager, request, "schedule", command);
}

Status create_schedule(Manager& manager, const ApiRequest& request) {
  ObjectReader body(request.body);
  proto::ProtectionCommand command;
  proto::SnapshotSchedule& schedule = *command.mutable_create_schedule()->mutable_schedule();
  schedule.set_name(body.read_string("name"));
  schedule.set_group_name(body.read_string("group"));
  schedule.set_interval_seconds(body.read_count("interval_seconds").value_or(0));
  schedule.set_keep_count(std::min<uint64_t>(body.read_count("keep").value_or(0), UINT32_MAX));
  schedule.set_lock_seconds(body.read_count("lock_seconds").value_or(0));
  const std::vector<std::string> listed_names = body.read_strings("volumes");
  command.mutable_create_schedule()->mutable_volume_names()->Add(listed_names.begin(),
                                                                 listed_names.end());
  Status status = body.check_keys({"name", "interval_seconds", "keep"});
  if (status) status = validate_schedule(schedule);
  if (status) status = check_name_is_unused(manager, "schedule", schedule.name(), request.timeout);
  const auto volume_names =
      status ? resolve_volume_names(manager, listed_names, schedule.group_name(), request.timeout)
             : forward_error(status);
  if (!volume_names) return forward_error(volume_names);
  return change_set(manager, request, *volume_names, command);
}

template <auto kChange>
Result<ApiResponse> change_once(Manager& manager, const ApiRequest& request) {
  const Result<bool> is_applied = is_request_applied(manager, request);
  if (!is_applied) return forward_error(is_applied);
  return make_status_response(*is_applied ? Status() : kChange(manager, request));
}

}  // namespace

std::vector<Route> list_group_routes() {
  using Command = proto::ProtectionCommand;
  return {{"GET", "/v1/groups", Role::kReadOnly, list_groups},
          {"POST", "/v1/groups", Role::kOperator, change_once<create_group>},
          {"GET", "/v1/groups/{name}", Role::kReadOnly, show_group},
          {"DELETE", "/v1/groups/{name}", Role::kOperator, change_once<delete_group>},
          {"POST", "/v1/groups/{name}/add", Role::kOperator,
           change_once<change_members<&Command::mutable_add_to_group>>},
          {"POST", "/v1/groups/{name}/remove", Role::kAdministrator,
           change_once<change_members<&Command::mutable_remove_from_group>>},
          {"GET", "/v1/schedules", Role::kReadOnly, list_schedules},
          {"POST", "/v1/schedules", Role::kOperator, change_once<create_schedule>},
          {"DELETE", "/v1/schedules/{name}", Role::kAdministrator, change_once<delete_schedule>}};
}

}  // namespace pairstore
