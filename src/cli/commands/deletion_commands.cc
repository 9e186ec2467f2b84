#include <fmt/format.h>

#include "cli/commands/api_command.h"
#include "cli/commands/commands.h"
#include "cli/output.h"
#include "protocol/protection_rules.h"

namespace pairstore {
namespace {

struct DeletionArguments {
  std::string name;
  std::string uuid;
  std::string new_name;
  bool is_forced = false;
  bool is_purged = false;
  bool ends_reservation = false;
};

// Returns the deletion IDs of the deleted volumes that the arguments select, the last deletion
// last.
Result<std::vector<std::string>> find_deleted_uuids(const ApiCaller& api,
                                                    const DeletionArguments& arguments) {
  if (Status status = validate_volume_name(arguments.name); !status) return forward_error(status);
  const Result<Json> listing =
      api.send_request("GET", "/v1/deleted-volumes", Json::object(), {{"volume", arguments.name}});
  if (!listing) return forward_error(listing);
  const std::string selector = absl::AsciiStrToLower(arguments.uuid);
  std::vector<std::string> uuids;
  for (const Json& volume : listing->at("volumes")) {
    if (volume["name"] != arguments.name) continue;
    const std::string uuid = volume["uuid"];
    const std::string deletion_id = volume.value("deletion_id", uuid);
    if (selector.empty() || selector == uuid || selector == deletion_id)
      uuids.push_back(deletion_id);
  }
  if (!selector.empty() && !uuids.empty()) return uuids;
  if (const Json& errors = listing->at("errors"); !errors.empty()) {
    return make_error(ErrorCode::kUnavailable,
                      "cannot list every deleted volume '{}': {}; --uuid selects one that "
                      "`pairstore volume list --deleted` shows",
                      arguments.name, errors.front().get<std::string>());
  }
  if (!uuids.empty()) return uuids;
  return make_missing_deletion_error(arguments.uuid.empty() ? arguments.name : arguments.uuid);
}

Status purge_volume(const ApiCaller& api, const DeletionArguments& arguments) {
  const auto uuids = find_deleted_uuids(api, arguments);
  if (!uuids) return forward_error(uuids);
  if (uuids->size() > 1) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "{} deleted volumes were named '{}'; select one with --uuid: {}",
                      uuids->size(), arguments.name, fmt::join(*uuids, " "));
  }
  return check_response(
      api.send_request("DELETE", make_resource_path("deleted-volumes", uuids->front())));
}

Status undelete_volume(const ApiCaller& api, const DeletionArguments& arguments) {
  const auto uuids = find_deleted_uuids(api, arguments);
  if (!uuids) return forward_error(uuids);
  Json body{{"name", arguments.new_name.empty() ? arguments.name : arguments.new_name}};
  if (arguments.ends_reservation) body["end_reservation"] = true;
  Result<Json> response = api.send_request(
      "POST", make_resource_path("deleted-volumes", uuids->back(), "/undelete"), body);
  if (!response && response.error().message.ends_with("choose another name")) {
    response.error().message += " with --as";
  }
  if (response && uuids->size() > 1) {
    print_notice(fmt::format(
        "this is the last of {} deleted volumes named '{}'; --uuid selects "
        "another: {}",
        uuids->size(), arguments.name, fmt::join(uuids->begin(), uuids->end() - 1, " ")));
  }
  return check_response(response);
}

Status delete_volume(const ApiCaller& api, const DeletionArguments& arguments) {
  Json body{{"force", arguments.is_forced}};
  if (arguments.is_purged) body["purge"] = true;
  if (!arguments.uuid.empty()) body["uuid"] = arguments.uuid;
  const Result<Json> response =
      api.send_request("DELETE", make_resource_path("volumes", arguments.name), body);
  if (!response && response.error().code == ErrorCode::kNotFound && arguments.is_purged) {
    Status status = purge_volume(api, arguments);
    if (status || status.error().code != ErrorCode::kNotFound) return status;
  }
  if (!response) return forward_error(response);
  if (response->contains("retained_until")) {
    print_notice(
        fmt::format("`pairstore volume undelete {}` restores it until {}, unless its pool "
                    "runs out of space",
                    arguments.name, response->at("retained_until").get<std::string>()));
  }
  const std::vector<std::string> snapshot_names = response->at("remaining_snapshots");
  if (!snapshot_names.empty()) {
    print_notice(fmt::format(
        "these snapshots remain and keep their data until `pairstore snapshot delete`: {}",
        fmt::join(snapshot_names, ", ")));
  }
  return {};
}

}  // namespace

void add_deletion_commands(Command& volume) {
  const auto arguments = std::make_shared<DeletionArguments>();
  const auto add_command = [&](const std::string& name, const std::string& description,
                               auto action) {
    Command command = add_api_command(
        volume, name, description, [=](const ApiCaller& api) { return action(api, *arguments); });
    command.add_option("NAME", arguments->name, "Volume name").set_required();
    command.add_option("--uuid", arguments->uuid, "Act only on the volume with this UUID");
    return command;
  };
  Command remove =
      add_command("delete", "Delete a volume; it can be undeleted for a day", delete_volume);
  remove.add_flag("--force", arguments->is_forced,
                  "Delete it even if a host is writing it, or has reserved it");
  remove.add_flag("--purge", arguments->is_purged,
                  "Free its space now, with no way to undelete it");
  Command undelete = add_command("undelete", "Restore a deleted volume", undelete_volume);
  undelete.add_option("--as", arguments->new_name, "Give it this name");
  undelete.add_flag("--no-reserve", arguments->ends_reservation, "End its guarantee of space");
  add_command("purge", "Free the space of a deleted volume now", purge_volume);
}

}  // namespace pairstore
