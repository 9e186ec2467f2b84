#include <absl/algorithm/container.h>
#include <absl/strings/str_join.h>

#include <set>
#include <thread>

#include "cli/commands/api_command.h"
#include "cli/commands/commands.h"
#include "cli/commands/idle_hosts.h"
#include "cli/commands/move_progress.h"
#include "cli/output.h"
#include "protocol/move_rules.h"

namespace pairstore {
namespace {

constexpr Duration kMovePollInterval = std::chrono::milliseconds(50);
constexpr int kPollsPerNotice = 40;
// So many names fit in a request's body. The manager finds the members of a larger group.
constexpr size_t kMaxSentNameCount = 200;
constexpr size_t kMaxPrintedNameCount = 20;

struct MoveArguments {
  std::vector<std::string> volume_names;
  std::string name;  // Of the destination, of the volume to cancel, or of the pair to drain.
  uint64_t max_bytes_per_second = 0;
  bool includes_group = false;
  bool skips_wait = false;
  bool ignores_host_paths = false;
  bool accepts_data_loss = false;
  bool is_destination_stopped = false;
  bool is_json = false;
};

double get_mebibytes(const Json& move, const char* key) {
  return move.at(key).get<double>() / kMiB;
}

std::string format_progress(const Json& move) {
  std::string text = fmt::format("{:.1f} of {:.1f} MiB", get_mebibytes(move, "copied_bytes"),
                                 get_mebibytes(move, "total_bytes"));
  if (const double limit = get_mebibytes(move, "write_limit_bytes_per_second"); limit > 0) {
    text += fmt::format(", hosts limited to {:.0f} MiB/s", limit);
  }
  if (const Json hosts = move.value("awaited_hosts", Json::array()); !hosts.empty()) {
    text += fmt::format(", waiting for a path from host {} to pool {}", format_names(hosts),
                        move.at("destination").get<std::string>());
  }
  return text;
}

void print_move(const Json& move) {
  const std::string names = format_names(move.at("volumes"));
  const std::string destination = move.at("destination");
  if (move.at("state") == "finished") {
    fmt::print("moved {} to pool {}: copied {:.1f} MiB, cutover {:.1f} ms\n", names, destination,
               get_mebibytes(move, "copied_bytes"), move.at("cutover_ms").get<double>());
  } else {
    fmt::print("moving {} to pool {}; see `pairstore move list`\n", names, destination);
  }
}

Result<Json> request_move(const ApiCaller& api, const MoveArguments& arguments, Json body) {
  body["max_bytes_per_second"] = arguments.max_bytes_per_second;
  if (arguments.ignores_host_paths) body["ignore_host_paths"] = true;
  const Result<Json> started = api.send_request("POST", "/v1/moves", std::move(body));
  if (!started) return started;
  if (started->contains("warning")) print_notice("warning: " + started->value("warning", ""));
  Result<Json> move = arguments.skips_wait ? started : wait_for_move(api, started);
  if (move && started->contains("warning")) (*move)["warning"] = started->at("warning");
  return move;
}

Status move_volumes(const ApiCaller& api, const MoveArguments& arguments) {
  Json body{{"volumes", arguments.volume_names}, {"to", arguments.name}};
  if (arguments.includes_group) body["with_group"] = "recorded";
  return print_response(request_move(api, arguments, body), arguments.is_json, print_move);
}

Status list_moves(const ApiCaller& api, const MoveArguments& arguments) {
  return print_response(
      api.send_request("GET", "/v1/moves"), arguments.is_json, [](const Json& listing) {
        Table table{{"VOLUMES", "SOURCE", "DESTINATION", "STATE", "COPIED"}};
        for (const Json& move : listing.at("moves")) {
          table.push_back({format_names(move["volumes"]), move["source"], move["destination"],
                           move["state"], format_progress(move)});
        }
        print_table(table);
      });
}

Status cancel_volume_move(const ApiCaller& api, const MoveArguments& arguments) {
  const Result<Json> listing = api.send_request("GET", "/v1/moves");
  if (!listing) return forward_error(listing);
  for (const Json& move : listing->at("moves")) {
    if (!absl::c_linear_search(move.at("volumes"), Json(arguments.name))) continue;
    Json body{{"accept_data_loss", arguments.accepts_data_loss}};
    if (arguments.is_destination_stopped) body["destination_stopped"] = true;
    const std::string path = make_resource_path("moves", move.at("id").get<std::string>());
    return check_response(api.send_request("DELETE", path, body));
  }
  return make_error(ErrorCode::kNotFound,
                    "no pool reports a move of '{}'; see `pairstore move list`", arguments.name);
}

Json make_group_body(const Json& volume_names, const char* scope_name) {
  if (volume_names.size() <= kMaxSentNameCount) return {{"volumes", volume_names}};
  return {{"volumes", Json::array({volume_names.front()})}, {"with_group", scope_name}};
}

Status move_group(const ApiCaller& api, const MoveArguments& arguments, const Json& plan,
                  const Json& volume_names, const char* scope_name) {
  Json body = make_group_body(volume_names, scope_name);
  // A manager whose plan lacks "pair" rejects "from".
  if (plan.contains("pair")) body["from"] = plan.at("pair");
  return print_response(request_move(api, arguments, body), /*is_json=*/false, print_move);
}

// Returns the plan's recorded groups that are proper subsets of volume_names.
std::vector<Json> list_subgroups(const Json& plan, const Json& volume_names) {
  const auto names = volume_names.get<std::set<std::string>>();
  std::vector<Json> subgroups;
  for (const Json& group : plan.value("recorded_groups", Json::array())) {
    if (group.size() < names.size() && names.contains(group.front().get<std::string>())) {
      subgroups.push_back(group);
    }
  }
  return subgroups;
}

// Returns an error that ends the drain, and adds the others to errors. Volumes that are only
// possibly a group move separately if they cannot move together.
Status drain_group(const ApiCaller& api, const MoveArguments& arguments, const Json& plan,
                   const Json& volume_names, std::vector<Error>& errors) {
  Status status = move_group(api, arguments, plan, volume_names, "possible");
  if (status || status.error().is_retryable()) return status;
  const std::vector<Json> subgroups = list_subgroups(plan, volume_names);
  if (subgroups.empty() || status.error().message.ends_with(kOperatorCancelReason)) {
    errors.push_back(status.error());
    return {};
  }
  print_notice(
      fmt::format("moving {} separately: {}", format_names(volume_names), status.error().message));
  for (const Json& subgroup : subgroups) {
    status = move_group(api, arguments, plan, subgroup, "recorded");
    if (!status && status.error().is_retryable()) return status;
    if (!status) errors.push_back(status.error());
  }
  return {};
}

Status drain_pair(const ApiCaller& api, const MoveArguments& arguments) {
  const Result<Json> plan =
      api.send_request("POST", make_resource_path("pairs", arguments.name, "/drain"));
  if (!plan) return forward_error(plan);
  std::vector<Error> errors;
  for (const Json& volume_names : plan->at("volume_groups")) {
    if (Status status = drain_group(api, arguments, *plan, volume_names, errors); !status) {
      return status;
    }
  }
  if (errors.empty() && !plan->at("volume_groups").empty()) wait_for_idle_hosts();
  return combine_errors(errors);
}

}  // namespace

Result<Json> wait_for_move(const ApiCaller& api, Result<Json> move) {
  for (int poll_count = 1; move && move->at("state") != "finished"; ++poll_count) {
    const std::string names = format_names(move->at("volumes"));
    if (move->at("state") == "cancelled") {
      return make_error(ErrorCode::kCancelled, "the move of {} was cancelled: {}", names,
                        move->at("cancel_reason").get<std::string>());
    }
    if (poll_count % kPollsPerNotice == 0) {
      print_notice(fmt::format("moving {}: {}", names, format_progress(*move)));
    }
    std::this_thread::sleep_for(kMovePollInterval);
    move = api.send_request("GET", make_resource_path("moves", move->at("id").get<std::string>()));
    if (!move) move.error().message += "; the move is not cancelled, see `pairstore move list`";
  }
  return move;
}

std::string format_names(const Json& names) {
  auto printed_names = names.get<std::vector<std::string>>();
  if (names.size() > kMaxPrintedNameCount) {
    printed_names.resize(kMaxPrintedNameCount);
    printed_names.back() += fmt::format(" and {} more", names.size() - kMaxPrintedNameCount);
  }
  return absl::StrJoin(printed_names, ",");
}

Status move_volume_group(const ApiCaller& api, const Json& volume_names,
                         const std::string& pair_name, const std::string& destination_name,
                         uint64_t max_bytes_per_second) {
  Json body = make_group_body(volume_names, "possible");
  body["from"] = pair_name;
  body["to"] = destination_name;
  const MoveArguments arguments{.max_bytes_per_second = max_bytes_per_second};
  return print_response(request_move(api, arguments, body), /*is_json=*/false, print_move);
}

void add_move_commands(Command& root) {
  const auto arguments = std::make_shared<MoveArguments>();
  const auto add_command = [&](Command parent, const std::string& name,
                               const std::string& description, auto action) {
    return add_api_command(parent, name, description,
                           [=](const ApiCaller& api) { return action(api, *arguments); });
  };
  Command start =
      add_command(root.get_subcommand("volume"), "move",
                  "Move volumes and their snapshots while they are in use", move_volumes);
  start.add_option("NAME", arguments->volume_names, "Volumes of one pool").set_required();
  start.add_option("--to", arguments->name, "Pair, controller or pool").set_required();
  start.add_flag("--with-group", arguments->includes_group,
                 "Also move the volumes that were snapshotted together with these");
  start.add_flag("--no-wait", arguments->skips_wait, "Return once the move has begun");
  start.add_json_flag(arguments->is_json);

  Command drain =
      add_command(root.get_subcommand("pair"), "drain",
                  "Stop placing volumes on a pair, and move its volumes away", drain_pair);
  drain.add_option("PAIR", arguments->name, "Name in the cluster file").set_required();
  for (Command command : {start, drain}) {
    command.add_bandwidth_option("--max-bandwidth", arguments->max_bytes_per_second,
                                 "Bytes per second for the bulk copy; 0 is unlimited");
    command.add_flag(
        "--ignore-host-paths", arguments->ignores_host_paths,
        "Switch after 30 s although an NVMe or iSCSI host lacks a path, and gets errors");
  }

  const Command move = root.add_subcommand("move", "List and cancel the moves of `volume move`");
  add_command(move, "list", "List the moves in progress", list_moves)
      .add_json_flag(arguments->is_json);
  Command cancel =
      add_command(move, "cancel", "Cancel a move before its cutover", cancel_volume_move);
  cancel.add_option("NAME", arguments->name, "Any volume of the move").set_required();
  cancel.add_flag("--accept-data-loss", arguments->accepts_data_loss,
                  "In the cutover: give up the offline destination for good, with its writes");
  cancel.add_flag("--destination-stopped", arguments->is_destination_stopped,
                  "Confirm that both controllers of the destination are stopped or powered off");
}

}  // namespace pairstore
