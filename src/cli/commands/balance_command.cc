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
// After this time, the pools' recent loads no longer include a measurement.
constexpr Duration kLoadSettlingTime = std::chrono::seconds(6);

struct BalanceArguments {
  uint64_t max_bytes_per_second = 200 * kMiB;
  Duration interval{};
  bool is_dry_run = false;
  bool measures_all = false;
  bool is_json = false;
};

std::string describe_planned_move(const Json& move) {
  return fmt::format("move {} ({}, {:.0f}% of a controller's load) from {} to {}, because {}",
                     format_names(move.at("volumes")), format_rounded_size(move.at("size_bytes")),
                     100 * move.at("survivor_load").get<double>(), move.value("source", ""),
                     move.value("destination", ""), move.value("reason", ""));
}

void print_plan_notes(const Json& plan) {
  for (const char* key : {"notes", "unresolved"}) {
    for (const Json& note : plan.at(key)) print_notice(note);
  }
}

void print_balance_plan(const Json& plan) {
  Table table{{"PAIR", "WRITES/S", "CAPACITY", "SURVIVOR LOAD"}};
  for (const Json& pair : plan.at("pairs")) {
    const double load = pair["writes_per_second"];
    const double capacity = pair["capacity_writes_per_second"];
    table.push_back({pair["name"], fmt::format("{:.0f}", load), fmt::format("{:.0f}", capacity),
                     fmt::format("{:.0f}%", 100 * load / capacity)});
  }
  print_table(table);
  if (const size_t count = plan.at("unmeasured_controllers").size(); count > 0) {
    print_notice(fmt::format("the capacities of {} controllers are assumed; add --measure", count));
  }
  for (const Json& move : plan.at("moves")) fmt::print("{}\n", describe_planned_move(move));
  if (plan.at("moves").empty()) fmt::print("nothing to move\n");
  print_plan_notes(plan);
}

// A controller that cannot be measured keeps its earlier or assumed capacity.
void measure_controllers(const ApiCaller& api, const std::vector<std::string>& names) {
  for (const std::string& name : names) {
    const auto result =
        api.send_request("POST", make_resource_path("controllers", name, "/measure"));
    print_notice(result ? fmt::format("{} sustains {:.0f} writes/s", name,
                                      result->at("capacity_writes_per_second").get<double>())
                        : "warning: " + result.error().message);
  }
  std::this_thread::sleep_for(kLoadSettlingTime);
}

Status measure_all_controllers(const ApiCaller& api) {
  const Result<Json> status = api.send_request("GET", "/v1/status");
  if (!status) return forward_error(status);
  std::vector<std::string> names;
  for (const Json& controller : status->at("controllers")) names.push_back(controller["name"]);
  measure_controllers(api, names);
  return {};
}

// Measures the controllers that need it, unless they are in attempted_names, and adds them to that.
Result<Json> fetch_measured_plan(const ApiCaller& api, std::set<std::string>& attempted_names) {
  Result<Json> plan = api.send_request("GET", "/v1/balance");
  if (!plan) return plan;
  std::vector<std::string> names;
  for (const Json& name : plan->at("unmeasured_controllers")) {
    if (attempted_names.insert(name).second) names.push_back(name);
  }
  if (names.empty()) return plan;
  measure_controllers(api, names);
  return api.send_request("GET", "/v1/balance");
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
  std::set<std::string> attempted_names;
  for (PeriodicBalancer balancer;; std::this_thread::sleep_for(arguments.interval)) {
    const Result<Json> plan = fetch_measured_plan(api, attempted_names);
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
  if (arguments.measures_all) {
    if (Status status = measure_all_controllers(api); !status) return status;
  }
  if (is_periodic) return balance_periodically(api, arguments);
  std::set<std::string> attempted_names;
  const Result<Json> plan = arguments.is_dry_run ? api.send_request("GET", "/v1/balance")
                                                 : fetch_measured_plan(api, attempted_names);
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
  command.add_flag("--measure", arguments->measures_all,
                   "First measure every controller again, which saturates each for 10 s");
  command.add_bandwidth_option("--max-bandwidth", arguments->max_bytes_per_second,
                               "Bytes per second for the bulk copies; 0 is unlimited");
  command.add_duration_option("--every", arguments->interval,
                              "Keep running, and plan at this interval");
  command.add_json_flag(arguments->is_json);
}

}  // namespace pairstore
