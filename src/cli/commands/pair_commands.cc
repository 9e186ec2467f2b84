#include <fmt/format.h>

#include "cli/commands/api_command.h"
#include "cli/commands/commands.h"
#include "cli/commands/idle_hosts.h"
#include "cli/commands/unsafe_writers.h"
#include "cli/output.h"
#include "config/topology.h"
#include "config/units.h"
#include "manager/admin/journal_resize.h"
#include "manager/admin/member_pairs.h"
#include "manager/admin/rolling_restart.h"

namespace pairstore {
namespace {

constexpr Duration kMembershipTimeout = std::chrono::seconds(2);
constexpr uint32_t kDefaultConcurrentPairCount = 4;  // With --all.

struct PairArguments {
  std::string name;
  MoveOptions move_options{.report_progress = print_notice};
  uint32_t concurrent_pair_count = 0;
  bool restarts_all = false;
  bool is_json = false;
};

using SharedPairArguments = std::shared_ptr<PairArguments>;

void print_pair_table(const Json& listing) {
  Table table{{"PAIR", "STATE", "VOLUMES"}};
  for (const Json& pair : listing.at("pairs")) {
    table.push_back({pair["name"], pair["state"], pair["volume_count"].dump()});
  }
  print_table(table);
}

Status request_pair_table(const SharedPairArguments& arguments, const char* method,
                          const char* path, const ApiCaller& api) {
  return print_response(api.send_request(method, path), arguments->is_json, print_pair_table);
}

Status add_pair(const SharedPairArguments& arguments, const ApiCaller& api) {
  return check_response(api.send_request("PUT", make_resource_path("pairs", arguments->name)));
}

// The pair's nodes may be stopped next, and only they redirect a host whose volume has just moved.
Status remove_pair(const SharedPairArguments& arguments, const ApiCaller& api) {
  const auto response = api.send_request("DELETE", make_resource_path("pairs", arguments->name));
  if (!response) return forward_error(response);
  if (const auto names = response->value("deleted_volumes", std::vector<std::string>());
      !names.empty()) {
    print_notice(
        fmt::format("these deleted volumes remain on {0}, and can be undeleted after `pairstore "
                    "pair add {0}`: {1}",
                    arguments->name, fmt::join(names, ", ")));
  }
  wait_for_idle_hosts();
  return {};
}

Task<Status> run_rolling_restart(SharedPairArguments arguments, Runtime& runtime,
                                 const ClusterConfig& config) {
  const auto first_pools =
      find_pair_pools(config, arguments->name.empty() ? config.pairs[0].name : arguments->name);
  if (!first_pools) co_return forward_error(first_pools);
  const Status completeness =
      co_await check_cluster_file_is_complete(runtime, config, kMembershipTimeout);
  // The restart reports an offline pool, and the manager of an earlier release relays no such
  // query.
  if (!completeness && completeness.error().code == ErrorCode::kFailedPrecondition) {
    co_return completeness;
  }
  std::vector<std::vector<PoolLocator>> pairs;
  for (const PairConfig& pair : std::span(config.pairs).subspan(first_pools->front().pair_index)) {
    pairs.push_back(*find_pair_pools(config, pair.name));
  }
  std::vector<PoolLocator> pools;
  for (const auto& pair_pools : pairs)
    pools.insert(pools.end(), pair_pools.begin(), pair_pools.end());
  const auto check =
      check_upgraded_writers(runtime, pools, arguments->move_options.report_progress);
  if (const Status status = co_await check; !status) co_return status;
  const uint32_t default_count = arguments->restarts_all ? kDefaultConcurrentPairCount : 1;
  const RestartPlan plan{.pairs = std::move(pairs),
                         .includes_managers = arguments->restarts_all && arguments->name.empty(),
                         .includes_shelves_and_watchdogs = arguments->restarts_all,
                         .max_concurrent_pair_count = arguments->concurrent_pair_count == 0
                                                          ? default_count
                                                          : arguments->concurrent_pair_count};
  const Task<Status> restart = restart_nodes(runtime, plan, arguments->move_options);
  co_return co_await restart;
}

Task<Status> run_journal_resize(SharedPairArguments arguments, Runtime& runtime,
                                const ClusterConfig& config) {
  const auto pools = find_pair_pools(config, arguments->name);
  if (!pools) co_return forward_error(pools);
  const Task<Status> resize = resize_journal(runtime, *pools, arguments->move_options);
  const Status status = co_await resize;
  if (status) {
    print_notice(fmt::format("{} runs with journal_size = {}", arguments->name,
                             format_size(pools->front().get_pair().journal_size_bytes)));
  }
  co_return status;
}

}  // namespace

void add_pair_commands(Command& root) {
  const auto arguments = std::make_shared<PairArguments>();
  Command pair = root.add_subcommand("pair", "Add, drain and remove controller pairs");
  add_api_command(pair, "list", "List the pairs of the cluster file and their states",
                  std::bind_front(request_pair_table, arguments, "GET", "/v1/pairs"))
      .add_json_flag(arguments->is_json);
  for (Command command : {
           add_api_command(pair, "add", "Start placing volumes on a running pair",
                           std::bind_front(add_pair, arguments)),
           add_api_command(pair, "remove", "Stop using a drained pair",
                           std::bind_front(remove_pair, arguments)),
       }) {
    command.add_option("PAIR", arguments->name, "Name in the cluster file").set_required();
  }

  Command resize = pair.add_subcommand(
      "resize-journal", "Apply the cluster file's journal_size. Hosts pause for some seconds");
  resize.add_option("PAIR", arguments->name, "Name in the cluster file").set_required();
  resize.add_flag("--ignore-host-paths", arguments->move_options.ignore_host_paths,
                  "Proceed although a host does not reach both controllers, and may stall");
  resize.add_duration_option("--timeout", arguments->move_options.timeout,
                             "How long to wait for each restart, and for the resize itself");
  resize.set_cluster_task(std::bind_front(run_journal_resize, arguments));

  Command catalog = root.add_subcommand("catalog", "Maintain the volume catalog in etcd");
  add_api_command(catalog, "rebuild", "Correct the catalog from the contents of the pools",
                  std::bind_front(request_pair_table, arguments, "POST", "/v1/catalog/rebuild"))
      .add_json_flag(arguments->is_json);

  Command restart = root.add_subcommand("rolling-restart",
                                        "Take over, restart and give back each controller in turn");
  restart.add_flag("--all", arguments->restarts_all,
                   "Also restart the managers, watchdogs and shelves");
  restart.add_option("--parallel", arguments->concurrent_pair_count,
                     "Pairs at a time (default: 4 with --all, otherwise 1)");
  restart.add_option("--from", arguments->name, "Skip the managers, and the pairs before this one");
  restart.add_flag("--ignore-host-paths", arguments->move_options.ignore_host_paths,
                   "Proceed although a host does not reach the partner, and may stall");
  restart.add_duration_option("--timeout", arguments->move_options.timeout,
                              "How long to wait for each restart and resync");
  restart.set_cluster_task(std::bind_front(run_rolling_restart, arguments));
}

}  // namespace pairstore
