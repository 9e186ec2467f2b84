// A clone is created in the pool of its source, and reaches any other pool by a move.
#include "cli/commands/commands.h"
#include "cli/commands/move_progress.h"
#include "cli/commands/volume_output.h"
#include "protocol/volume_rules.h"

namespace pairstore {
namespace {

struct CloneArguments {
  std::string name;
  std::string source_name;
  std::string destination_name;
  uint64_t max_bytes_per_second = 0;
  bool is_forced = false;
  bool is_confirmed = false;
  bool is_json = false;
};

Status print_clone(const Result<Json>& response, const CloneArguments& arguments) {
  return print_response(response, arguments.is_json,
                        [](const Json& volume) { print_volume_table(Json::array({volume})); });
}

Result<Json> fetch_volume_description(const ApiCaller& api, const std::string& name) {
  return api.send_request("GET", make_resource_path("volumes", name));
}

Result<Json> request_clone(const ApiCaller& api, const std::string& name,
                           const std::string& source_name) {
  return api.send_request("POST", make_resource_path("volumes", source_name, "/clones"),
                          {{"name", name}});
}

Status move_clone(const ApiCaller& api, const std::string& name, const std::string& destination,
                  const CloneArguments& arguments) {
  const Json body{{"volumes", Json::array({name})},
                  {"to", destination},
                  {"max_bytes_per_second", arguments.max_bytes_per_second}};
  return check_response(wait_for_move(api, api.send_request("POST", "/v1/moves", body)));
}

Status create_clone(const ApiCaller& api, const CloneArguments& arguments) {
  const Result<Json> clone = request_clone(api, arguments.name, arguments.source_name);
  const std::string& destination = arguments.destination_name;
  if (!clone || destination.empty()) return print_clone(clone, arguments);
  const Status status = move_clone(api, arguments.name, destination, arguments);
  if (!status && !status.error().message.starts_with("the volumes are already in pool")) {
    return make_error(
        status.error().code,
        "the clone was created in pool {0}, but: {1}; continue with `pairstore volume "
        "move {2} --to {3}`, or delete it",
        clone->value("pool", ""), status.error().message, arguments.name, destination);
  }
  return print_clone(fetch_volume_description(api, arguments.name), arguments);
}

// Returns the name of a new clone of source in the pool of clone. The name is the same for each
// attempt, so that a repetition of the command continues the copy.
Result<std::string> copy_to_pool_of_clone(const ApiCaller& api, const Json& clone,
                                          const Json& source, const CloneArguments& arguments) {
  const std::string name =
      fmt::format("refresh.{}.{:.8}", clone.value("uuid", ""), source.value("uuid", ""));
  Result<Json> copy = fetch_volume_description(api, name);
  if (!copy && copy.error().code == ErrorCode::kNotFound) {
    copy = request_clone(api, name, arguments.source_name);
  }
  if (!copy) return forward_error(copy);
  if (copy->at("pool") == clone.at("pool")) return name;
  const Status status = move_clone(api, name, clone.at("pool"), arguments);
  if (status) return name;
  return make_error(status.error().code, "{}; repeat the command, or delete volume '{}'",
                    status.error().message, name);
}

Status refresh_clone(const ApiCaller& api, const CloneArguments& arguments) {
  if (!arguments.is_confirmed) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "a refresh discards the contents of '{}'; add --yes to confirm",
                      arguments.name);
  }
  const std::string path = make_resource_path("volumes", arguments.name, "/refresh");
  Json body{{"from", arguments.source_name}, {"force", arguments.is_forced}, {"dry_run", true}};
  const Result<Json> clone = api.send_request("POST", path, body);
  const Result<Json> source = clone ? fetch_volume_description(api, arguments.source_name) : clone;
  if (!source) return forward_error(source);
  body.erase("dry_run");
  if (source->at("pool") == clone->at("pool")) {
    return print_clone(api.send_request("POST", path, body), arguments);
  }
  const Result<std::string> copy_name = copy_to_pool_of_clone(api, *clone, *source, arguments);
  if (!copy_name) return forward_error(copy_name);
  body["through"] = *copy_name;
  const Result<Json> refreshed = api.send_request("POST", path, body);
  if (!refreshed) {
    return make_error(refreshed.error().code, "{}; a repetition uses the copy in volume '{}'",
                      refreshed.error().message, *copy_name);
  }
  const auto deletion =
      api.send_request("DELETE", make_resource_path("volumes", *copy_name), {{"purge", true}});
  if (!deletion) {
    print_notice(fmt::format("warning: delete volume '{}', which remains: {}", *copy_name,
                             deletion.error().message));
  }
  return print_clone(refreshed, arguments);
}

}  // namespace

void add_clone_commands(Command& volume) {
  const auto arguments = std::make_shared<CloneArguments>();
  Command clone =
      add_api_command(volume, "clone", "Create a volume from a snapshot",
                      [=](const ApiCaller& api) { return create_clone(api, *arguments); });
  Command refresh = add_api_command(
      volume, "refresh", "Replace the contents of a clone by another snapshot of its origin",
      [=](const ApiCaller& api) { return refresh_clone(api, *arguments); });
  for (Command command : {clone, refresh}) {
    command.add_option("NAME", arguments->name, "Volume name").set_required();
    command.add_bandwidth_option("--max-bandwidth", arguments->max_bytes_per_second,
                                 "Bytes per second for a copy to another pool; 0 is unlimited");
    command.add_json_flag(arguments->is_json);
  }
  clone.add_option("--from", arguments->source_name, "VOLUME@SNAPSHOT, or a volume as it is now")
      .set_required();
  clone.add_option("--to", arguments->destination_name,
                   "Copy it to this pair, controller or pool (default: share the source's blocks)");
  refresh.add_option("--from", arguments->source_name, "VOLUME@SNAPSHOT").set_required();
  refresh.add_flag("--yes", arguments->is_confirmed, "Confirm that its contents are discarded");
  refresh.add_flag("--force", arguments->is_forced, "Fence the clone's writers");
}

}  // namespace pairstore
