#pragma once

#include "cli/deployment/config_generator.h"
#include "cli/dev/node_processes.h"

namespace pairstore {

// The operations of `pairstore dev` on the cluster in one directory. File system errors that have
// no specific message are thrown as std::filesystem::filesystem_error.
class LocalCluster {
 public:
  explicit LocalCluster(const std::filesystem::path& directory);

  // Creates the cluster and its pools if necessary, starts every node that is not running, and
  // waits until the pools are online, and in sync if the cluster is new. A changed option restarts
  // running nodes.
  [[nodiscard]] Status start_cluster(const GeneratorOptions& options, Duration timeout) const;
  [[nodiscard]] Status stop_cluster() const;
  // Starts one more pair, adds it to the service and returns its name.
  [[nodiscard]] Result<std::string> add_pair(Duration timeout) const;
  // Starts one more shelf, restarts the pair's controllers one at a time, adds the shelf to their
  // pools and returns its name. It completes an interrupted addition instead, if there is one.
  [[nodiscard]] Result<std::string> add_shelf(const std::string& pair_name, Duration timeout) const;

  [[nodiscard]] Status start_nodes(const std::vector<std::string>& node_names) const;
  [[nodiscard]] Status signal_nodes(const std::vector<std::string>& node_names,
                                    int signal_number) const;
  [[nodiscard]] Status set_link_cut(const std::string& pair_name, bool is_cut) const;
  // A bytes_per_second of 0 removes the limit.
  [[nodiscard]] Status set_write_limit(const std::vector<std::string>& shelf_names,
                                       uint64_t bytes_per_second) const;

 private:
  [[nodiscard]] Status create_cluster(GeneratorOptions options) const;
  [[nodiscard]] Status restart_cluster(const GeneratorOptions& options) const;
  // An empty role matches every node.
  [[nodiscard]] Result<std::vector<ClusterNode>> find_nodes(const std::vector<std::string>& names,
                                                            std::string_view role = {}) const;
  // Removes the marker if contents is nullopt.
  [[nodiscard]] Status update_marker(const std::vector<std::string>& node_names,
                                     std::string_view role, std::string_view marker_name,
                                     const std::optional<std::string>& contents) const;

  std::filesystem::path directory_;
  std::filesystem::path cluster_file_;
  NodeProcesses processes_;
};

}  // namespace pairstore
