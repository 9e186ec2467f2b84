#include "cli/commands/commands.h"
#include "cli/deployment/etcd_member.h"
#include "cli/self_test.h"
#include "daemon/nodes/daemons.h"
#include "manager/manager_daemon.h"

namespace pairstore {
namespace {

void add_daemon_command(Command& root, const std::string& name, const std::string& description,
                        Status (*run_daemon)(const ClusterConfig&, const DaemonOptions&)) {
  Command command = root.add_subcommand(name, description);
  auto options = std::make_shared<DaemonOptions>();
  command.add_option("NODE", options->node_name, "Node name").set_required();
  command.add_option("--pid-file", options->pid_file, "Write the process ID here once listening");
  if (run_daemon == run_controller || run_daemon == run_shelf) {
    command.add_flag("--allow-fault-injection", options->allows_fault_injection,
                     "Obey the fault markers of `pairstore dev`");
  }
  command.add_flag(kStartupCheckFlag, options->is_startup_check,
                   "Only check the program, the cluster file, the keys and any journal");
  if (run_daemon == run_watchdog) {
    command.add_flag("--no-restart", options->is_controller_supervised,
                     "Kill a hung controller, but leave its restart to a service manager");
  }
  command.set_cluster_action([options, run_daemon](const ClusterConfig& config) {
    Status status = check_administrator(config);
    if (status) status = run_self_tests();
    return status ? run_daemon(config, *options) : status;
  });
}

}  // namespace

void add_daemon_commands(Command& root) {
  add_daemon_command(root, "controller", "Run a controller in the foreground", run_controller);
  add_daemon_command(root, "shelf", "Run a disk shelf in the foreground", run_shelf);
  add_daemon_command(root, "watchdog", "Run the node CONTROLLER-watchdog in the foreground",
                     run_watchdog);
  add_daemon_command(root, "manager", "Run a manager in the foreground", run_manager);
  Command etcd = root.add_subcommand("etcd", "Run an etcd member in the foreground");
  const auto node_name = std::make_shared<std::string>();
  etcd.add_option("NODE", *node_name, "Node name").set_required();
  etcd.set_cluster_action(
      [node_name](const ClusterConfig& config) { return run_etcd_member(config, *node_name); });
}

}  // namespace pairstore
