#include <set>

#include "cli/commands/api_command.h"
#include "cli/commands/commands.h"
#include "cli/commands/volume_selection.h"
#include "cli/output.h"
#include "config/units.h"
#include "protocol/volume_rules.h"

namespace pairstore {
namespace {

constexpr size_t kSnapshotsPerPage = 5000;

struct SnapshotArguments {
  std::string name;
  VolumeSelection selection;
  uint64_t lock_seconds = 0;
  bool is_confirmed = false;
  bool is_forced = false;
  bool is_json = false;
};

// Accepts VOLUME@NAME as the short form of NAME --volume VOLUME.
Json make_snapshot_set(const SnapshotArguments& arguments) {
  VolumeSelection selection = arguments.selection;
  std::string name = arguments.name;
  if (selection.volume_names.empty() && is_snapshot_name(name)) {
    std::tie(selection.volume_names.emplace_back(), name) = split_snapshot_name(arguments.name);
  }
  Json body = selection.make_body(name);
  if (arguments.lock_seconds != 0) body["lock_seconds"] = arguments.lock_seconds;
  return body;
}

std::string format_group(const Json& snapshot) {
  return snapshot.value("group", snapshot.contains("group_size") ? "-" : "unknown");
}

void print_snapshot_table(const Json& listing) {
  Table table{{"SNAPSHOT", "CREATED", "SIZE", "EXCLUSIVE", "POOL", "LOCKED UNTIL", "GROUP"}};
  for (const Json& snapshot : listing.at("snapshots")) {
    const Json exclusive_bytes = snapshot.value("exclusive_bytes", Json());
    table.push_back({make_snapshot_name(snapshot["volume"].get<std::string>(),
                                        snapshot["name"].get<std::string>()),
                     snapshot["created"], format_rounded_size(snapshot["size_bytes"]),
                     exclusive_bytes.is_null() ? "-" : format_rounded_size(exclusive_bytes),
                     snapshot["pool"], snapshot.value("locked_until", "-"),
                     format_group(snapshot)});
  }
  print_table(table);
}

// An empty volume_name selects every volume.
Status fetch_snapshots(const ApiCaller& api, const std::string& volume_name, Json& listing) {
  std::map<std::string, std::string> parameters{{"limit", std::to_string(kSnapshotsPerPage)}};
  if (!volume_name.empty()) parameters["volume"] = volume_name;
  while (true) {
    Result<Json> page = api.send_request("GET", "/v1/snapshots", Json::object(), parameters);
    if (!page) return forward_error(page);
    for (Json& snapshot : page->at("snapshots"))
      listing["snapshots"].push_back(std::move(snapshot));
    Json& errors = listing["errors"];
    for (const Json& error : page->at("errors")) {
      if (std::find(errors.begin(), errors.end(), error) == errors.end()) errors.push_back(error);
    }
    if (!page->contains("next")) return {};
    parameters["start"] = page->at("next");
  }
}

Status list_snapshots(const ApiCaller& api, const SnapshotArguments& arguments) {
  const VolumeSelection& selection = arguments.selection;
  std::set<std::string> volume_names(selection.volume_names.begin(), selection.volume_names.end());
  if (!selection.group_name.empty()) {
    const auto group = api.send_request("GET", make_resource_path("groups", selection.group_name));
    if (!group) return forward_error(group);
    volume_names.merge(group->at("volumes").get<std::set<std::string>>());
  }
  if (volume_names.empty()) volume_names.emplace();
  Result<Json> listing = Json{{"snapshots", Json::array()}, {"errors", Json::array()}};
  for (const std::string& volume_name : volume_names) {
    if (Status status = fetch_snapshots(api, volume_name, *listing); !status) return status;
  }
  return print_response(listing, arguments.is_json, print_snapshot_table);
}

Status create_snapshots(const ApiCaller& api, const SnapshotArguments& arguments) {
  return check_response(api.send_request("POST", "/v1/snapshots", make_snapshot_set(arguments)));
}

Status lock_snapshots(const ApiCaller& api, const SnapshotArguments& arguments) {
  return check_response(
      api.send_request("POST", "/v1/snapshots/lock", make_snapshot_set(arguments)));
}

Status delete_snapshots(const ApiCaller& api, const SnapshotArguments& arguments) {
  return check_response(
      api.send_request("POST", "/v1/snapshots/delete", make_snapshot_set(arguments)));
}

Status restore_snapshots(const ApiCaller& api, const SnapshotArguments& arguments) {
  if (!arguments.is_confirmed) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "restoring snapshot '{}' discards everything written since it was "
                      "created; detach the volumes and repeat the command with --yes",
                      arguments.name);
  }
  Json body = make_snapshot_set(arguments);
  body["force"] = arguments.is_forced;
  return check_response(api.send_request("POST", "/v1/snapshots/restore", body));
}

}  // namespace

void add_snapshot_commands(Command& root) {
  Command snapshot = root.add_subcommand("snapshot", "Manage read-only snapshots of volumes");
  const auto arguments = std::make_shared<SnapshotArguments>();
  const auto add_command = [&](const std::string& name, const std::string& description,
                               auto action) {
    Command command = add_api_command(
        snapshot, name, description, [=](const ApiCaller& api) { return action(api, *arguments); });
    arguments->selection.add_options(command);
    return command;
  };
  Command create =
      add_command("create", "Snapshot volumes at one consistent point", create_snapshots);
  Command list = add_command("list", "List snapshots", list_snapshots);
  Command lock = add_command("lock", "Let nobody delete a snapshot for a time", lock_snapshots);
  Command restore = add_command("restore", "Roll volumes back to a snapshot", restore_snapshots);
  const Command remove =
      add_command("delete", "Delete a snapshot; its clones remain", delete_snapshots);

  for (Command command : {create, lock, restore, remove}) {
    command.add_option("NAME", arguments->name, "Snapshot name, or VOLUME@NAME").set_required();
  }
  add_seconds_option(create, "--lock", arguments->lock_seconds,
                     "Let nobody delete the snapshots for this long, such as 7d");
  add_seconds_option(lock, "--for", arguments->lock_seconds,
                     "Time from now, such as 7d; a lock can only be extended")
      .set_required();
  restore.add_flag("--yes", arguments->is_confirmed, "Confirm that later writes are discarded");
  restore.add_flag("--force", arguments->is_forced,
                   "Fence the hosts that write the volumes, and ignore persistent reservations");
  list.add_json_flag(arguments->is_json);
}

}  // namespace pairstore
