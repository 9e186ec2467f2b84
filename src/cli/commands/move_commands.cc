#include <absl/algorithm/container.h>
#include <absl/strings/str_join.h>

#include <thread>

#include "cli/commands/api_command.h"
#include "cli/commands/commands.h"
#include "cli/output.h"
#include "host/client/volume_client.h"

namespace pairstore {
namespace {

constexpr Duration kMovePollInterval = std::chrono::milliseconds(50);
constexpr int kPollsPerNotice = 40;

struct MoveArguments {
  std::vector<std::string> volume_names;
  std::string name;  // Of the destination, of the volume to cancel, or of the pair to drain.
  uint64_t max_bytes_per_second = 0;
  bool skips_wait = false;
  bool accepts_data_loss = false;
  bool is_json = false;
};

std::string format_names(const Json& names) {
  return absl::StrJoin(names.get<std::vector<std::string>>(), ",");
}

double get_mebibytes(const Json& move, const char* key) {
  return move.at(key).get<double>() / kMiB;
}

std::string format_progress(const Json& move) {
  std::string text = fmt::format("{:.1f} of {:.1f} MiB", get_mebibytes(move, "copied_bytes"),
                                 get_mebibytes(move, "total_bytes"));
  if (const double limit = get_mebibytes(move, "write_limit_bytes_per_second"); limit > 0) {
    text += fmt::format(", hosts limited to {:.0f} MiB/s", limit);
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

Result<Json> request_move(const ApiCaller& api, const MoveArguments& arguments,
                          const Json& volume_names, const std::string& destination) {
  const Result<Json> move =
      api.send_request("POST", "/v1/moves",
                       {{"volumes", volume_names},
                        {"to", destination},
                        {"max_bytes_per_second", arguments.max_bytes_per_second}});
  return arguments.skips_wait ? move : wait_for_move(api, move);
}

Status move_volumes(const ApiCaller& api, const MoveArguments& arguments) {
  return print_response(request_move(api, arguments, arguments.volume_names, arguments.name),
                        arguments.is_json, print_move);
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
    // Such a manager does not read the request's body.
    if (arguments.accepts_data_loss && !move.contains("prepared")) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "the manager runs release 0.1.0, which does not support "
                        "--accept-data-loss; upgrade the managers first");
    }
    const std::string path = make_resource_path("moves", move.at("id").get<std::string>());
    return check_response(
        api.send_request("DELETE", path, {{"accept_data_loss", arguments.accepts_data_loss}}));
  }
  return make_error(ErrorCode::kNotFound,
                    "no pool reports a move of '{}'; see `pairstore move list`", arguments.name);
}

Status drain_pair(const ApiCaller& api, const MoveArguments& arguments) {
  const Result<Json> plan =
      api.send_request("POST", make_resource_path("pairs", arguments.name, "/drain"));
  if (!plan) return forward_error(plan);
  std::vector<Error> errors;
  for (const Json& volume_names : plan->at("volume_groups")) {
    const Status status = print_response(request_move(api, arguments, volume_names, ""),
                                         /*is_json=*/false, print_move);
    if (!status && status.error().is_retryable()) return forward_error(status);
    if (!status) errors.push_back(status.error());
  }
  if (errors.empty() && !plan->at("volume_groups").empty()) {
    print_notice("waiting for idle hosts to follow");
    std::this_thread::sleep_for(kLocationCheckInterval + std::chrono::seconds(1));
  }
  return combine_errors(errors);
}

}  // namespace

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
  start.add_flag("--no-wait", arguments->skips_wait, "Return once the move has begun");
  start.add_json_flag(arguments->is_json);

  Command drain =
      add_command(root.get_subcommand("pair"), "drain",
                  "Stop placing volumes on a pair, and move its volumes away", drain_pair);
  drain.add_option("PAIR", arguments->name, "Name in the cluster file").set_required();
  for (Command command : {start, drain}) {
    command.add_size_option("--max-bandwidth", arguments->max_bytes_per_second,
                            "Bytes per second for the bulk copy; 0 is unlimited");
  }

  const Command move = root.add_subcommand("move", "List and cancel the moves of `volume move`");
  add_command(move, "list", "List the moves in progress", list_moves)
      .add_json_flag(arguments->is_json);
  Command cancel =
      add_command(move, "cancel", "Cancel a move before its cutover", cancel_volume_move);
  cancel.add_option("NAME", arguments->name, "Any volume of the move").set_required();
  cancel.add_flag("--accept-data-loss", arguments->accepts_data_loss,
                  "In the cutover: give up the offline destination for good, with its writes");
}

}  // namespace pairstore
