#include <map>
#include <set>
#include <thread>

#include "cli/commands/commands.h"
#include "cli/commands/move_progress.h"
#include "cli/output.h"
#include "config/units.h"

namespace pairstore {
namespace {

using SteadyTime = std::chrono::steady_clock::time_point;

// A load that alternates between pairs must not keep its volumes moving.
constexpr Duration kMinRepeatedMoveInterval = std::chrono::hours(6);

struct BalanceArguments {
  uint64_t max_bytes_per_second = 200 * kMiB;
  Duration interval{};
  bool is_dry_run = false;
  bool is_json = false;
};

std::string describe_planned_move(const Json& move) {
  return fmt::format("move {} ({}, {:.0f}% of a controller's load) from {} to {}, because {}",
                     format_volume_names(move.at("volumes")),
                     format_rounded_size(move.at("size_bytes")),
                     100 * move.at("survivor_load").get<double>(), move.value("source", ""),
                     move.value("destination", ""), move.value("reason", ""));
}

void print_plan_notes(const Json& plan) {
  for (const char* key : {"notes", "unresolved"}) {
    for (const Json& note : plan.at(key)) print_notice(note);
  }
}

void print_balance_plan(const Json& plan) {
  for (const Json& move : plan.at("moves")) fmt::print("{}\n", describe_planned_move(move));
  if (plan.at("moves").empty()) fmt::print("nothing to move\n");
  print_plan_notes(plan);
}

// One move at a time keeps to the bandwidth. A failure does not stop the others, which relieve
// their sources without it.
Status execute_planned_moves(const ApiCaller& api, const Json& moves,
                             const BalanceArguments& arguments) {
  std::vector<Error> errors;
  for (const Json& move : moves) {
    fmt::print("{}\n", describe_planned_move(move));
    Status status = flush_output();
    if (status) {
      status = move_volume_group(api, move.at("volumes"), move.at("source_pair"),
                                 move.at("destination"), arguments.max_bytes_per_second);
    }
    if (!status) errors.push_back(status.error());
    if (!status && status.error().is_retryable()) break;  // That move may still run.
  }
  return combine_errors(errors);
}

// Moves volumes only out of a pair that the previous plan relieved too, so a burst moves nothing.
class PeriodicBalancer {
 public:
  Json select_moves(const Json& plan) {
    const SteadyTime now = std::chrono::steady_clock::now();
    std::erase_if(move_times_, [now](const auto& entry) {
      return now - entry.second >= kMinRepeatedMoveInterval;
    });
    const std::set<std::string> previous_names = std::exchange(source_pair_names_, {});
    Json moves = Json::array();
    for (const Json& move : plan.at("moves")) {
      const std::string& pair_name = *source_pair_names_.insert(move.at("source_pair")).first;
      if (previous_names.contains(pair_name) &&
          move_times_.try_emplace(move.at("volumes").front(), now).second) {
        moves.push_back(move);
      }
    }
    if (!moves.empty()) source_pair_names_.clear();
    return moves;
  }

 private:
  std::set<std::string> source_pair_names_;
  std::map<std::string, SteadyTime> move_times_;  // By the first volume name of the group.
};

Status balance_periodically(const ApiCaller& api, const BalanceArguments& arguments) {
  for (PeriodicBalancer balancer;; std::this_thread::sleep_for(arguments.interval)) {
    const Result<Json> plan = api.send_request("GET", "/v1/balance");
    if (plan) print_plan_notes(*plan);
    const Status status = plan ? execute_planned_moves(api, balancer.select_moves(*plan), arguments)
                               : forward_error(plan);
    if (!status && status.error().code == ErrorCode::kPermissionDenied) return status;
    if (!status) print_notice("warning: " + status.error().message);
    if (Status flushed = flush_output(); !flushed) return flushed;
  }
}

Status run_balance(const ApiCaller& api, const BalanceArguments& arguments) {
  const bool is_periodic = arguments.interval > Duration::zero();
  if (arguments.is_dry_run ? is_periodic : arguments.is_json) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--json needs --dry-run, which excludes --every");
  }
  if (is_periodic) return balance_periodically(api, arguments);
  const Result<Json> plan = api.send_request("GET", "/v1/balance");
  if (!plan || arguments.is_dry_run)
    return print_response(plan, arguments.is_json, print_balance_plan);
  if (plan->at("moves").empty()) fmt::print("nothing to move\n");
  print_plan_notes(*plan);
  return execute_planned_moves(api, plan->at("moves"), arguments);
}

}  // namespace

void add_balance_command(Command& root) {
  const auto arguments = std::make_shared<BalanceArguments>();
  Command command =
      add_api_command(root, "balance", "Move volumes off nearly full pools and overloaded pairs",
                      [=](const ApiCaller& api) { return run_balance(api, *arguments); });
  command.add_flag("--dry-run", arguments->is_dry_run, "Only print the moves and their reasons");
  command.add_bandwidth_option("--max-bandwidth", arguments->max_bytes_per_second,
                               "Bytes per second for the bulk copies; 0 is unlimited");
  command.add_duration_option("--every", arguments->interval,
                              "Keep running, and plan at this interval");
  command.add_json_flag(arguments->is_json);
}

}  // namespace pairstore
