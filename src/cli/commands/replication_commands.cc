#include <fmt/ranges.h>

#include <thread>

#include "cli/commands/api_command.h"
#include "cli/commands/commands.h"
#include "cli/commands/volume_selection.h"
#include "cli/output.h"
#include "config/units.h"

namespace pairstore {
namespace {

constexpr Duration kReplicationPollInterval = std::chrono::milliseconds(100);

struct ReplicationArguments {
  [[nodiscard]] std::string get_path(std::string_view path_suffix = "") const {
    return make_resource_path("replications", name, path_suffix);
  }

  std::string name;
  VolumeSelection selection;
  std::string remote_name;
  std::string suffix = "-test";
  uint64_t interval_seconds = 0;
  uint64_t max_bytes_per_second = 0;
  bool is_forced = false;
  bool undoes_promotion = false;
  bool is_detached = false;
  bool is_json = false;
};

std::string get_text_member(const Json& object, const char* key) {
  return object[key].is_null() ? "-" : object[key].get<std::string>();
}

std::string join_names(const Json& names) {
  return fmt::to_string(fmt::join(names.get<std::vector<std::string>>(), ","));
}

std::string describe_divergence(const Json& replication) {
  const Json& diverged = replication["diverged"];
  return fmt::format("{} that were written here never reached '{}'; snapshot {} keeps them",
                     format_size(diverged["bytes"]), get_text_member(replication, "remote"),
                     get_text_member(diverged, "snapshot"));
}

void print_replication_table(const Json& listing) {
  Table table{{"REPLICATION", "ROLE", "REMOTE", "STATE", "EVERY", "LAG", "RECOVERY POINT", "POOL",
               "VOLUMES"}};
  Table notes;
  for (const Json& entry : listing.at("replications")) {
    table.push_back(
        {entry["name"], entry["role"], entry["remote"], entry["state"],
         format_duration(std::chrono::seconds(entry["interval_seconds"].get<int64_t>())),
         fmt::format("{:.1f}s{}", entry["lag_seconds"].get<double>(),
                     entry["late"] == true ? " (late)" : ""),
         get_text_member(entry, "recovery_point"), entry["pool"], join_names(entry["volumes"])});
    if (!entry["reason"].is_null()) notes.push_back({entry["name"], entry["reason"]});
    if (!entry["diverged"].is_null()) notes.push_back({entry["name"], describe_divergence(entry)});
  }
  print_table(table);
  if (notes.empty()) return;
  fmt::print("\n");
  print_table(notes);
}

// Polls while the replication is in state, and has no reason for that.
Result<Json> wait_for_state_change(const ApiCaller& api, const ReplicationArguments& arguments,
                                   Result<Json> replication, std::string_view state) {
  while (replication && (*replication)["state"] == state && (*replication)["reason"].is_null() &&
         !arguments.is_detached) {
    std::this_thread::sleep_for(kReplicationPollInterval);
    replication = api.send_request("GET", arguments.get_path());
  }
  return replication;
}

Status create_replication(const ApiCaller& api, const ReplicationArguments& arguments) {
  Json body = arguments.selection.make_body(arguments.name);
  body["remote"] = arguments.remote_name;
  body["interval_seconds"] = arguments.interval_seconds;
  body["max_bytes_per_second"] = arguments.max_bytes_per_second;
  const Result<Json> replication = wait_for_state_change(
      api, arguments, api.send_request("POST", "/v1/replications", body), "connecting");
  if (!replication || (*replication)["reason"].is_null() || arguments.is_detached) {
    return check_response(replication);
  }
  // It is the way back to a promoted replica, and `replication reverse` needs it.
  const bool is_kept =
      (*replication)["state"] == "two_sources" || !api.send_request("DELETE", arguments.get_path());
  return make_error(ErrorCode::kFailedPrecondition, "{}; replication '{}' {}",
                    get_text_member(*replication, "reason"), arguments.name,
                    is_kept ? "exists, and keeps trying" : "was not created");
}

Status change_replicated_volumes(const char* suffix, const ApiCaller& api,
                                 const ReplicationArguments& arguments) {
  return check_response(api.send_request("POST", arguments.get_path(suffix),
                                         {{"volumes", arguments.selection.volume_names}}));
}

Status delete_replication(const ApiCaller& api, const ReplicationArguments& arguments) {
  return check_response(api.send_request("DELETE", arguments.get_path()));
}

Status test_replica(const ApiCaller& api, const ReplicationArguments& arguments) {
  return print_response(
      api.send_request("POST", arguments.get_path("/test"), {{"suffix", arguments.suffix}}),
      arguments.is_json, [](const Json& test) {
        print_table({{"CLONES", join_names(test["clones"])},
                     {"RECOVERY POINT", get_text_member(test, "recovery_point")}});
      });
}

Status promote_replica(const ApiCaller& api, const ReplicationArguments& arguments) {
  return print_response(
      api.send_request("POST", arguments.get_path("/promote")), arguments.is_json,
      [](const Json& replication) {
        const Json ended_names = replication.value("ended_reservations", Json::array());
        if (ended_names.is_null()) {
          fmt::print(
              "a reservation may have ended for lack of space; see 'pairstore volume list'\n");
        } else if (!ended_names.empty()) {
          fmt::print(
              "ended the reservations of {}, because pool {} lacks the space; free some, and run "
              "'pairstore volume reserve NAME'\n",
              join_names(ended_names), get_text_member(replication, "pool"));
        }
        if (replication["promoted_point"].is_null()) {
          fmt::print(
              "cancelled the reversal; {} have the writes of this cluster, "
              "and none that '{}' may have taken since a promotion\n",
              join_names(replication["volumes"]), get_text_member(replication, "remote"));
          return;
        }
        fmt::print("promoted {}; they have every write before the recovery point {}\n",
                   join_names(replication["volumes"]),
                   get_text_member(replication, "promoted_point"));
      });
}

Status reverse_replication(const ApiCaller& api, const ReplicationArguments& arguments) {
  const Json body{{"force", arguments.is_forced}, {"undo_promotion", arguments.undoes_promotion}};
  const Result<Json> replication = wait_for_state_change(
      api, arguments, api.send_request("POST", arguments.get_path("/reverse"), body), "reversing");
  if (replication && !(*replication)["reason"].is_null()) {
    return make_error(ErrorCode::kUnavailable,
                      "{}; the volumes are out of service, and the reversal continues; 'pairstore "
                      "replication promote {}' cancels it",
                      get_text_member(*replication, "reason"), arguments.name);
  }
  return print_response(replication, arguments.is_json, [](const Json& entry) {
    if (entry["role"] != "replica") return;
    fmt::print("{} are now a replica of '{}', {}\n", join_names(entry["volumes"]),
               get_text_member(entry, "remote"),
               entry["recovery_point"].is_null()
                   ? "without a recovery point until a full copy has arrived"
                   : "at the recovery point " + get_text_member(entry, "recovery_point"));
    if (!entry["diverged"].is_null()) fmt::print("{}\n", describe_divergence(entry));
  });
}

}  // namespace

void add_replication_commands(Command& root) {
  Command parent = root.add_subcommand("replication", "Replicate volumes to another cluster");
  const auto arguments = std::make_shared<ReplicationArguments>();
  const auto add_named_command = [&](const char* name, const char* description, auto action) {
    Command command = add_api_command(
        parent, name, description, [=](const ApiCaller& api) { return action(api, *arguments); });
    command.add_option("NAME", arguments->name, "The replication's name").set_required();
    return command;
  };

  Command create = add_named_command("create", "Start to replicate volumes", create_replication);
  arguments->selection.add_options(create);
  create.add_option("--to", arguments->remote_name, "The remote").set_required();
  add_seconds_option(create, "--every", arguments->interval_seconds,
                     "Interval between recovery points, such as 5s")
      .set_required();
  create.add_bandwidth_option("--max-bandwidth", arguments->max_bytes_per_second,
                              "Bytes per second to send at most");
  create.add_flag("--no-wait", arguments->is_detached, "Do not check that the remote accepts it");

  add_api_command(parent, "list", "List the replications", [arguments](const ApiCaller& api) {
    return print_response(api.send_request("GET", "/v1/replications"), arguments->is_json,
                          print_replication_table);
  }).add_json_flag(arguments->is_json);

  for (Command command :
       {add_named_command("add", "Add volumes, at the source",
                          std::bind_front(change_replicated_volumes, "/add")),
        add_named_command("remove", "Remove volumes, at the source",
                          std::bind_front(change_replicated_volumes, "/remove"))}) {
    arguments->selection.add_volume_option(command).set_required();
  }

  Command test = add_named_command("test", "Clone a replica, which continues", test_replica);
  test.add_option("--suffix", arguments->suffix, "Appended to the volumes' names");
  test.add_json_flag(arguments->is_json);

  add_named_command("promote", "Put a replica into service, and refuse its source", promote_replica)
      .add_json_flag(arguments->is_json);

  Command reverse = add_named_command(
      "reverse", "Make this cluster's volumes the replica of the other's", reverse_replication);
  reverse.add_flag("--force", arguments->is_forced, "Fence the volumes' writers");
  reverse.add_flag("--undo-promotion", arguments->undoes_promotion,
                   "Follow the former source, although this cluster was promoted");
  reverse.add_flag("--no-wait", arguments->is_detached, "Return once the reversal has begun");
  reverse.add_json_flag(arguments->is_json);

  add_named_command("delete", "End a replication here; its volumes remain", delete_replication);
}

}  // namespace pairstore
