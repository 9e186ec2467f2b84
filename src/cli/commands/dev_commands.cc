#include <csignal>

#include "cli/cluster_options.h"
#include "cli/commands/commands.h"
#include "cli/dev/local_cluster.h"
#include "config/config_file.h"

namespace pairstore {
namespace {

constexpr size_t kMaxLocalPairs = 100;

struct DevArguments {
  std::string directory;
  std::vector<std::string> node_names;
  std::string pair_name;
  uint64_t bytes_per_second = 0;
  uint64_t pair_count = 1;
  uint64_t shelf_count = kQuorumShelfCount;
  Duration timeout = std::chrono::seconds(30);

  [[nodiscard]] LocalCluster get_cluster() const { return LocalCluster(directory); }
};

using SharedDevArguments = std::shared_ptr<DevArguments>;

Command add_dev_command(Command& dev, DevArguments& arguments, const std::string& name,
                        const std::string& description) {
  Command command = dev.add_subcommand(name, description);
  command.add_option("DIR", arguments.directory, "Directory of the cluster").set_required();
  return command;
}

Status print_usage_notes(const std::string& directory) {
  const std::filesystem::path path = std::filesystem::canonical(directory) / kClusterFileName;
  const Result<ClusterConfig> config = load_cluster_config(path);
  if (!config) return forward_error(config);
  if (!config->settings.journal.sync) {
    fmt::print(
        "journal.sync is false: the journal files stand in for non-volatile memory, so a power "
        "loss can lose acknowledged writes. `--set journal.sync=true` prevents that.\n");
  }
  fmt::print("The cluster is online. To use it:\n  export PAIRSTORE_CONFIG='{}'\n", path.string());
  return {};
}

void add_up_command(Command& dev, const SharedDevArguments& arguments) {
  Command up = add_dev_command(dev, *arguments, "up", "Create or restart the cluster");
  const Option pairs = up.add_option("--pairs", arguments->pair_count, "Controller pairs")
                           .set_range(1, kMaxLocalPairs);
  const Option shelves = up.add_option("--shelves", arguments->shelf_count, "Shelves of each pair")
                             .set_range(kQuorumShelfCount, kMaxShelfCount);
  const auto get_options = add_cluster_options(up);
  up.add_duration_option("--timeout", arguments->timeout, "How long to wait for the pools");
  up.set_action([=] {
    GeneratorOptions options = get_options();
    if (pairs.is_given()) options.pair_count = arguments->pair_count;
    if (shelves.is_given()) options.shelf_count = arguments->shelf_count;
    const Status started = arguments->get_cluster().start_cluster(options, arguments->timeout);
    return started ? print_usage_notes(arguments->directory) : started;
  });
}

void add_shelf_addition_command(Command& dev, const SharedDevArguments& arguments) {
  Command command = add_dev_command(dev, *arguments, "add-shelf",
                                    "Start one more shelf and widen a pair's stripes onto it");
  command.add_option("PAIR", arguments->pair_name, "Pair name, such as pair0").set_required();
  command.set_action([arguments]() -> Status {
    const Result<std::string> name =
        arguments->get_cluster().add_shelf(arguments->pair_name, arguments->timeout);
    if (!name) return forward_error(name);
    fmt::print("{} is in use\n", *name);
    return {};
  });
}

void add_node_commands(Command& dev, const SharedDevArguments& arguments) {
  const auto add_node_command = [&](const std::string& name, const std::string& description) {
    Command command = add_dev_command(dev, *arguments, name, description);
    command.add_option("NODE", arguments->node_names, "Node names").set_required();
    return command;
  };
  const auto make_signal_action = [&arguments](int signal_number) {
    return [arguments, signal_number] {
      return arguments->get_cluster().signal_nodes(arguments->node_names, signal_number);
    };
  };
  add_node_command("kill", "Crash nodes with SIGKILL").set_action(make_signal_action(SIGKILL));
  add_node_command("pause", "Freeze nodes with SIGSTOP").set_action(make_signal_action(SIGSTOP));
  add_node_command("resume", "Continue nodes with SIGCONT").set_action(make_signal_action(SIGCONT));
  add_node_command("start", "Start nodes without waiting for their pools").set_action([arguments] {
    return arguments->get_cluster().start_nodes(arguments->node_names);
  });

  Command throttle = add_node_command("throttle", "Limit the data disk writes of shelves");
  throttle.add_size_option("--rate", arguments->bytes_per_second, "Bytes per second; 0 is no limit")
      .set_required();
  throttle.set_action([arguments] {
    return arguments->get_cluster().set_write_limit(arguments->node_names,
                                                    arguments->bytes_per_second);
  });
}

void add_link_command(Command& dev, const SharedDevArguments& arguments, const std::string& name,
                      const std::string& description, bool is_cut) {
  Command command = add_dev_command(dev, *arguments, name, description);
  command.add_option("PAIR", arguments->pair_name, "Pair name, such as pair0").set_required();
  command.set_action([arguments, is_cut] {
    return arguments->get_cluster().set_link_cut(arguments->pair_name, is_cut);
  });
}

}  // namespace

void add_dev_commands(Command& root) {
  Command dev = root.add_subcommand("dev", "Run a local cluster and inject faults into it");
  const auto arguments = std::make_shared<DevArguments>();
  add_up_command(dev, arguments);
  add_dev_command(dev, *arguments, "down", "Stop the cluster and keep its data")
      .set_action([arguments] { return arguments->get_cluster().stop_cluster(); });
  add_dev_command(dev, *arguments, "add-pair", "Start one more pair and place volumes on it")
      .set_action([arguments]() -> Status {
        const Result<std::string> name = arguments->get_cluster().add_pair(arguments->timeout);
        if (!name) return forward_error(name);
        fmt::print("{} is active\n", *name);
        return {};
      });
  add_shelf_addition_command(dev, arguments);
  add_node_commands(dev, arguments);
  add_link_command(dev, arguments, "cut-link", "Drop all traffic of a pair link", /*is_cut=*/true);
  add_link_command(dev, arguments, "heal-link", "Restore a pair link", /*is_cut=*/false);
}

}  // namespace pairstore
