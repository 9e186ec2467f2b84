// Starts, finds and stops the processes of a local cluster.
#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "cli/deployment/node_list.h"
#include "runtime/process/process_handle.h"

namespace pairstore {

class NodeProcesses {
 public:
  // cluster_directory is absolute.
  explicit NodeProcesses(std::filesystem::path cluster_directory)
      : cluster_directory_(std::move(cluster_directory)) {}

  // Returns the process in the node's pid file, if it is alive and was started with that pid file.
  [[nodiscard]] std::optional<ProcessHandle> find_process(const std::string& node_name) const;

  // Starts each of nodes that is not running, and waits until they listen. If one fails, stops the
  // processes that this call started and returns that node's error.
  [[nodiscard]] Status start_nodes(const std::vector<ClusterNode>& nodes) const;
  // Sends signal_number to all of nodes. Waits until SIGKILL or SIGSTOP has taken effect. A node
  // that is not running is an error for SIGSTOP and SIGCONT, and then none is signalled.
  [[nodiscard]] Status signal_nodes(const std::vector<ClusterNode>& nodes, int signal_number) const;
  // Stops every node that has a pid file. Needs no valid cluster file.
  [[nodiscard]] Status stop_all_nodes() const;

 private:
  struct StartedNode {
    std::string name;
    ProcessHandle process;
    off_t log_offset;
    std::string_view role;
  };

  [[nodiscard]] std::optional<ProcessHandle> find_process(const std::string& node_name,
                                                          std::string_view required_argument) const;
  [[nodiscard]] Result<StartedNode> spawn_node(const ClusterNode& node) const;
  [[nodiscard]] Status start_role(const std::vector<ClusterNode>& nodes, std::string_view role,
                                  std::vector<StartedNode>& started_nodes) const;
  [[nodiscard]] Status wait_for_startup(const StartedNode& node) const;
  void wait_for_reset(const std::string& node_name) const;
  [[nodiscard]] std::filesystem::path get_pid_file(const std::string& node_name) const;
  [[nodiscard]] std::filesystem::path get_log_file(const std::string& node_name) const;

  std::filesystem::path cluster_directory_;
};

// Evaluates predicate every interval. Returns false if timeout passes before it is true.
bool poll_until(const std::function<bool()>& predicate, Duration timeout,
                Duration interval = std::chrono::milliseconds(2));

}  // namespace pairstore
