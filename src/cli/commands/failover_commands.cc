#include "cli/commands/commands.h"
#include "cli/output.h"
#include "manager/admin/admin_client.h"
#include "manager/admin/pool_move.h"

namespace pairstore {
namespace {

constexpr Duration kTestAlertTimeout = std::chrono::seconds(10);

struct FailoverArguments {
  std::string controller_name;
  MoveOptions options{.report_progress = print_notice};
};

using SharedFailoverArguments = std::shared_ptr<FailoverArguments>;
using MoveFunction = Task<MoveResults> (*)(Runtime&, ControllerLocator, MoveOptions);

Task<Status> run_move(SharedFailoverArguments arguments, MoveFunction move_pools, Runtime& runtime,
                      const ClusterConfig& config) {
  const Result<ControllerLocator> controller = find_controller(config, arguments->controller_name);
  if (!controller) co_return forward_error(controller);
  const Task<MoveResults> moves = move_pools(runtime, *controller, arguments->options);
  const MoveResults results = co_await moves;
  std::vector<Error> errors;
  for (const Result<std::string>& result : results) {
    if (result) {
      fmt::print("{}\n", *result);
    } else {
      errors.push_back(result.error());
    }
  }
  co_return combine_errors(errors);
}

Task<Status> run_test_alert(SharedFailoverArguments arguments, Runtime& runtime,
                            const ClusterConfig& config) {
  const Result<ControllerLocator> controller = find_controller(config, arguments->controller_name);
  if (!controller) co_return forward_error(controller);
  const size_t partner_index = 1 - controller->controller_index;
  const PairConfig& pair = controller->pair_pools.front().get_pair();
  const std::string route = fmt::format(
      "from {} to {}", get_watchdog_name(pair.controllers[controller->controller_index]),
      pair.controllers[partner_index].name);
  proto::AdminRequest request;
  request.mutable_test_alert();
  for (const PoolLocator& pool : controller->pair_pools) {
    const auto reply =
        co_await send_admin_request(runtime, pool, partner_index, request, kTestAlertTimeout);
    if (!reply) {
      co_return make_error(reply.error().code, "the test alert {} failed: {}", route,
                           reply.error().message);
    }
  }
  fmt::print("The test alert {} arrived\n", route);
  co_return Status();
}

}  // namespace

void add_failover_commands(Command& root) {
  const auto arguments = std::make_shared<FailoverArguments>();
  const auto add_command = [&](const std::string& name, const std::string& description) {
    Command command = root.add_subcommand(name, description);
    command.add_option("CONTROLLER", arguments->controller_name, "Controller name").set_required();
    return command;
  };
  MoveOptions& options = arguments->options;
  const auto add_move_options = [&options](Command& command) {
    command.add_flag("--ignore-host-paths", options.ignore_host_paths,
                     "Proceed although a host does not reach the destination, and may stall");
    command.add_duration_option("--timeout", options.timeout, "How long to wait for a resync");
  };

  Command takeover = add_command("takeover", "Move a controller's pools to its partner");
  takeover.add_flag("--from-disk-log", options.from_disk_log,
                    "Recover pools with a stale mirror from the disk log, unless it has a gap");
  takeover.add_flag("--accept-data-loss", options.accept_data_loss,
                    "Proceed despite a gap, which discards acknowledged writes");
  add_move_options(takeover);
  takeover.set_cluster_task(std::bind_front(run_move, arguments, take_over_controller));

  Command giveback = add_command("giveback", "Return a controller's home pools to it");
  add_move_options(giveback);
  giveback.set_cluster_task(std::bind_front(run_move, arguments, give_back_to_controller));

  add_command("test-alert", "Check that a controller's watchdog can alert the partner")
      .set_cluster_task(std::bind_front(run_test_alert, arguments));
}

}  // namespace pairstore
