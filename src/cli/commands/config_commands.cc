#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <nlohmann/json.hpp>

#include "cli/cluster_options.h"
#include "cli/commands/commands.h"
#include "cli/deployment/cluster_files.h"
#include "cli/deployment/config_generator.h"
#include "cli/deployment/failure_domains.h"
#include "cli/deployment/node_list.h"
#include "cli/output.h"
#include "config/units.h"

namespace pairstore {
namespace {

constexpr const char* kSharedMachinesHelp = "Accept nodes of a pair on one machine";

struct GenerateArguments {
  std::string directory;
  std::string data_directory = "/var/lib/pairstore";
  std::vector<PairMachines> pairs;
  std::vector<std::array<std::string, kControllerCount>> nvme_hosts;
  std::vector<std::array<std::string, kControllerCount>> iscsi_hosts;
  std::vector<std::string> managers;
  bool allows_shared_machines = false;
};

Status append_machines(const std::string& text, std::vector<std::string>& hosts) {
  for (const auto item : absl::StrSplit(text, ',')) {
    const Result<std::string> host = parse_host(std::string(absl::StripAsciiWhitespace(item)));
    if (!host) return forward_error(host);
    hosts.push_back(*host);
  }
  return {};
}

// expected_hosts describes the min_count to max_count hosts that text must name.
Result<std::vector<std::string>> parse_pair_hosts(const std::string& text, size_t min_count,
                                                  size_t max_count,
                                                  std::string_view expected_hosts) {
  std::vector<std::string> hosts;
  if (Status parsed = append_machines(text, hosts); !parsed) return forward_error(parsed);
  if (hosts.size() >= min_count && hosts.size() <= max_count) return hosts;
  return make_error(ErrorCode::kInvalidArgument, "'{}' names {} machines; give those of {}", text,
                    hosts.size(), expected_hosts);
}

Status append_pair_machines(const std::string& text, std::vector<PairMachines>& pairs) {
  const auto hosts = parse_pair_hosts(
      text, kControllerCount + kQuorumShelfCount, kControllerCount + kMaxShelfCount,
      fmt::format("2 controllers and {} to {} shelves", kQuorumShelfCount, kMaxShelfCount));
  if (!hosts) return forward_error(hosts);
  pairs.push_back(*hosts);
  return {};
}

Status append_controller_hosts(const std::string& text,
                               std::vector<std::array<std::string, kControllerCount>>& pairs) {
  const auto hosts = parse_pair_hosts(text, kControllerCount, kControllerCount, "2 controllers");
  if (!hosts) return forward_error(hosts);
  std::ranges::copy(*hosts, pairs.emplace_back().begin());
  return {};
}

Status generate_config(const GenerateArguments& arguments, GeneratorOptions options) {
  for (const auto& [option, count] : {std::pair("--nvme", arguments.nvme_hosts.size()),
                                      std::pair("--iscsi", arguments.iscsi_hosts.size())}) {
    if (count == 0 || count == arguments.pairs.size()) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "{0} is given {1} times and --pair {2} times; give {0} once for each "
                      "pair, in the same order",
                      option, count, arguments.pairs.size());
  }
  options.iscsi_hosts = arguments.iscsi_hosts;
  options.nvme_hosts = arguments.nvme_hosts;
  options.pair_count = arguments.pairs.size();
  options.pair_machines = arguments.pairs;
  options.manager_machines = arguments.managers;
  options.data_directory = arguments.data_directory;
  const auto config = generate_cluster_config(
      std::filesystem::weakly_canonical(std::filesystem::absolute(arguments.directory)), options);
  if (!config) return forward_error(config);
  if (std::filesystem::exists(config->path)) {
    return make_error(ErrorCode::kAlreadyExists, "{} exists; edit it, or use another directory",
                      config->path);
  }
  Status status = arguments.allows_shared_machines ? Status() : check_failure_domains(*config);
  if (status) status = write_new_cluster_files(*config);
  if (status) fmt::print("{}\n", config->path);
  return status;
}

void add_generate_command(Command& parent) {
  Command command = parent.add_subcommand("generate", "Write a cluster file and its credentials");
  const auto arguments = std::make_shared<GenerateArguments>();
  command.add_option("DIR", arguments->directory, "Output directory").set_required();
  command
      .add_repeated_option(
          "--pair", "A,B,SHELF0,SHELF1,SHELF2[,SHELF]...",
          [arguments](const std::string& text) {
            return append_pair_machines(text, arguments->pairs);
          },
          "Machines of a pair's controllers and shelves; repeatable")
      .set_required();
  command
      .add_repeated_option(
          "--manager", "MACHINE",
          [arguments](const std::string& text) {
            return append_machines(text, arguments->managers);
          },
          "Machine of a manager and an etcd member; give 3 or 5")
      .set_required();
  command.add_repeated_option(
      "--nvme", "A,B",
      [arguments](const std::string& text) {
        return append_controller_hosts(text, arguments->nvme_hosts);
      },
      "Serve unencrypted NVMe/TCP on these addresses of a pair's controllers; once per --pair");
  command.add_repeated_option(
      "--iscsi", "A,B",
      [arguments](const std::string& text) {
        return append_controller_hosts(text, arguments->iscsi_hosts);
      },
      "Serve unencrypted iSCSI on these addresses of a pair's controllers; once per --pair");
  command.add_option("--data-directory", arguments->data_directory, "Holds each node's directory");
  command.add_flag("--allow-shared-machines", arguments->allows_shared_machines,
                   kSharedMachinesHelp);
  command.set_action([arguments, get_options = add_cluster_options(command)] {
    return generate_config(*arguments, get_options());
  });
}

void add_validate_command(Command& parent) {
  Command command =
      parent.add_subcommand("validate", "Check a cluster file and its failure domains");
  const auto allows_shared_machines = std::make_shared<bool>();
  command.add_flag("--allow-shared-machines", *allows_shared_machines, kSharedMachinesHelp);
  command.set_cluster_action([allows_shared_machines](const ClusterConfig& config) {
    Status status = *allows_shared_machines ? Status() : check_failure_domains(config);
    if (status) fmt::print("{} is valid\n", config.path);
    return status;
  });
}

void add_nodes_command(Command& parent) {
  Command command = parent.add_subcommand("nodes", "List the processes that each machine runs");
  const auto is_json = std::make_shared<bool>();
  command.add_json_flag(*is_json);
  command.set_cluster_action([is_json](const ClusterConfig& config) {
    Table table{{"MACHINE", "ROLE", "NODE", "SYSTEMD UNIT"}};
    Json nodes = Json::array();
    for (const ClusterNode& node : list_nodes(config)) {
      table.push_back({node.machine, std::string(node.role), node.name, node.systemd_unit});
      nodes.push_back({{"machine", node.machine},
                       {"role", node.role},
                       {"name", node.name},
                       {"unit", node.systemd_unit}});
    }
    *is_json ? print_json({{"nodes", nodes}}) : print_table(table);
    return Status();
  });
}

}  // namespace

void add_config_commands(Command& root) {
  Command config =
      root.add_subcommand("config", "Create and check cluster files for real machines");
  add_generate_command(config);
  add_validate_command(config);
  add_nodes_command(config);
}

}  // namespace pairstore
