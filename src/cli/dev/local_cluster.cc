#include "cli/dev/local_cluster.h"

#include <fmt/format.h>

#include <algorithm>
#include <csignal>

#include "cli/deployment/cluster_files.h"
#include "config/config_file.h"
#include "config/private_file.h"
#include "config/topology.h"
#include "config/units.h"
#include "manager/admin/pool_creation.h"
#include "manager/admin/rolling_restart.h"
#include "manager/admin/shelf_operations.h"
#include "protocol/api/api_client.h"
#include "runtime/linux/uring_runtime.h"
#include "runtime/process/node_directory.h"

namespace pairstore {
namespace {

namespace fs = std::filesystem;

constexpr Duration kStatusPollInterval = std::chrono::milliseconds(50);

// Creates each pool whose nodes are all empty, and waits until every pool is online.
Status bring_pools_online(UringRuntime& runtime, const ClusterConfig& config, bool is_new,
                          Duration timeout) {
  std::string problems;
  const auto are_pools_ready = [&] {
    problems.clear();
    std::vector<Task<Status>> creations;
    for (const PoolView& view :
         runtime.run_task(fetch_pool_views(runtime, config, kDefaultStatusTimeout))) {
      if (view.is_awaiting_creation()) {
        creations.push_back(create_pool(runtime, view.pool, is_new, timeout));
      }
      if (!is_new && view.get_server_index()) continue;
      const std::string problem = view.get_redundancy_problem();
      if (!problem.empty())
        problems += fmt::format("\n  {} {}", view.pool.get_pool().name, problem);
    }
    // After a failure, the next view shows the cause.
    for (Task<Status>& creation : creations) std::ignore = runtime.run_task(std::move(creation));
    return problems.empty();
  };
  if (poll_until(are_pools_ready, timeout, kStatusPollInterval)) return {};
  return make_error(ErrorCode::kTimeout, "the nodes are running, but after {}:{}",
                    format_duration(timeout), problems);
}

// True if the cluster file's last shelf is a data shelf that some pool does not use.
bool has_unused_last_shelf(const std::vector<PoolView>& views) {
  return std::ranges::any_of(views, [](const PoolView& view) {
    const auto& states = view.get_best_reply().shelves();
    return std::cmp_less(states.size(), view.pool.get_shelf_count()) ||
           *states.rbegin() == proto::PoolStatus::SHELF_STATE_UNUSED;
  });
}

}  // namespace

LocalCluster::LocalCluster(const fs::path& directory)
    : directory_((fs::weakly_canonical(fs::absolute(directory)) / "").parent_path()),
      cluster_file_(directory_ / kClusterFileName),
      processes_(directory_) {}

Status LocalCluster::start_cluster(const GeneratorOptions& options, Duration timeout) const {
  const auto runtime = UringRuntime::create();
  if (!runtime) return forward_error(runtime);
  fs::create_directories(directory_);
  const Result<FileDescriptor> lock = lock_directory(directory_, timeout);
  if (!lock) return forward_error(lock);
  const bool is_new = !fs::exists(cluster_file_);
  Status started = is_new ? create_cluster(options) : restart_cluster(options);
  if (!started) return started;
  const Result<ClusterConfig> config = load_cluster_config(cluster_file_);
  if (!config) return forward_error(config);
  Status ready = bring_pools_online(**runtime, *config, is_new, timeout);
  if (!ready || config->managers.empty()) return ready;
  const auto pairs = send_api_request(*config, {.method = "POST", .path = "/v1/catalog/rebuild"});
  return pairs ? Status() : forward_error(pairs);
}

Result<std::string> LocalCluster::add_pair(Duration timeout) const {
  const auto runtime = UringRuntime::create();
  if (!runtime) return forward_error(runtime);
  const Result<FileDescriptor> lock = lock_directory(directory_, timeout);
  Result<ClusterConfig> config = lock ? load_cluster_config(cluster_file_) : forward_error(lock);
  if (config) config = append_pair(directory_, *config);
  if (!config) return forward_error(config);
  ClusterConfig addition = *config;
  addition.pairs = {config->pairs.back()};
  Status status = write_cluster_file(*config, cluster_file_);
  if (status) status = processes_.start_nodes(list_nodes(addition));
  if (status) status = bring_pools_online(**runtime, addition, /*is_new=*/true, timeout);
  if (!status) return forward_error(status);
  const std::string& name = config->pairs.back().name;
  const auto added =
      send_api_request(*config, {.method = "PUT", .path = make_resource_path("pairs", name)});
  if (!added) return forward_error(added);
  return name;
}

Result<std::string> LocalCluster::add_shelf(const std::string& pair_name, Duration timeout) const {
  const auto runtime = UringRuntime::create();
  if (!runtime) return forward_error(runtime);
  const Result<FileDescriptor> lock = lock_directory(directory_, timeout);
  Result<ClusterConfig> config = lock ? load_cluster_config(cluster_file_) : forward_error(lock);
  if (!config) return forward_error(config);
  const Result<std::vector<PoolLocator>> pools = find_pair_pools(*config, pair_name);
  if (!pools) return forward_error(pools);
  std::vector<PoolView> views;
  for (const PoolLocator& pool : *pools) {
    views.push_back((*runtime)->run_task(fetch_pool_view(**runtime, pool, kDefaultStatusTimeout)));
    if (const std::string problem = views.back().get_redundancy_problem(); !problem.empty()) {
      return make_error(ErrorCode::kFailedPrecondition, "{} {}; repair that before you add a shelf",
                        pool.get_pool().name, problem);
    }
  }
  if (!has_unused_last_shelf(views)) {
    Result<ClusterConfig> extended = append_shelf(directory_, *config, pools->front().pair_index);
    if (!extended) return forward_error(extended);
    *config = std::move(*extended);  // pools still refers to it.
  }
  const std::string& name = pools->front().get_pair().shelves.back().name;
  Status status = write_cluster_file(*config, cluster_file_);
  if (status) status = start_nodes({name});
  if (status) status = (*runtime)->run_task(restart_nodes(**runtime, {.pairs = {*pools}}, {}));
  const ShelfLocator shelf{*pools, pools->front().get_shelf_count() - 1};
  if (status) status = (*runtime)->run_task(pairstore::add_shelf(**runtime, shelf));
  if (!status) return forward_error(status);
  return name;
}

Status LocalCluster::stop_cluster() const {
  if (fs::exists(cluster_file_) || fs::exists(directory_ / "run")) {
    return processes_.stop_all_nodes();
  }
  return make_error(ErrorCode::kNotFound, "{} holds no cluster; give the directory of `dev up`",
                    directory_.string());
}

Status LocalCluster::start_nodes(const std::vector<std::string>& node_names) const {
  const auto nodes = find_nodes(node_names);
  return nodes ? processes_.start_nodes(*nodes) : forward_error(nodes);
}

Status LocalCluster::signal_nodes(const std::vector<std::string>& node_names,
                                  int signal_number) const {
  const auto nodes = find_nodes(node_names);
  return nodes ? processes_.signal_nodes(*nodes, signal_number) : forward_error(nodes);
}

Status LocalCluster::set_link_cut(const std::string& pair_name, bool is_cut) const {
  const Result<ClusterConfig> config = load_cluster_config(cluster_file_);
  if (!config) return forward_error(config);
  const auto pair = std::ranges::find(config->pairs, pair_name, &PairConfig::name);
  if (pair == config->pairs.end()) {
    return make_error(ErrorCode::kNotFound, "the cluster has no pair '{}'; use a name such as {}",
                      pair_name, config->pairs.front().name);
  }
  return update_marker({pair->controllers[0].name, pair->controllers[1].name}, kControllerRole,
                       kLinkCutMarkerName, is_cut ? std::optional<std::string>("") : std::nullopt);
}

Status LocalCluster::set_write_limit(const std::vector<std::string>& shelf_names,
                                     uint64_t bytes_per_second) const {
  std::optional<std::string> contents;
  if (bytes_per_second != 0) contents = fmt::format("{}\n", bytes_per_second);
  return update_marker(shelf_names, kShelfRole, kWriteLimitMarkerName, contents);
}

Status LocalCluster::create_cluster(GeneratorOptions options) const {
  options.assignments.insert(options.assignments.begin(), "shelf.preallocate=false");
  const Result<ClusterConfig> config = generate_cluster_config(directory_, options);
  if (!config) return forward_error(config);
  const std::vector<ClusterNode> nodes = list_nodes(*config);
  std::vector<fs::path> new_paths{cluster_file_};
  for (const ClusterNode& node : nodes) {
    if (!fs::exists(fs::symlink_status(node.directory))) new_paths.push_back(node.directory);
  }
  Status status = write_new_cluster_files(*config);
  if (status) status = processes_.start_nodes(nodes);
  if (!status) {
    // The next attempt may then use other sizes.
    for (const fs::path& path : new_paths) fs::remove_all(path);
  }
  return status;
}

Status LocalCluster::restart_cluster(const GeneratorOptions& options) const {
  const Result<ClusterConfig> previous = load_cluster_config(cluster_file_);
  if (!previous) return forward_error(previous);
  const Result<ClusterConfig> config = update_cluster_config(*previous, options);
  if (!config) return forward_error(config);
  const std::string text = format_cluster_config(*config, directory_);
  Status status;
  if (text != format_cluster_config(*previous, directory_)) {
    status = processes_.stop_all_nodes();  // Nodes read the cluster file only when they start.
    if (status) status = write_private_file(directory_ / kDefaultSecretFileName, config->secret);
    if (status) status = write_cluster_file(*config, cluster_file_);
  }
  const std::vector<ClusterNode> nodes = list_nodes(*config);
  if (status) status = processes_.start_nodes(nodes);
  return status ? processes_.signal_nodes(nodes, SIGCONT) : status;
}

Result<std::vector<ClusterNode>> LocalCluster::find_nodes(const std::vector<std::string>& names,
                                                          std::string_view role) const {
  const Result<ClusterConfig> config = load_cluster_config(cluster_file_);
  if (!config) return forward_error(config);
  std::vector<ClusterNode> nodes;
  std::vector<std::string> known_names;
  for (const ClusterNode& node : list_nodes(*config)) {
    if (!role.empty() && node.role != role) continue;
    known_names.push_back(node.name);
    if (std::ranges::count(names, node.name) > 0) nodes.push_back(node);
  }
  for (const std::string& name : names) {
    if (std::ranges::count(known_names, name) > 0) continue;
    return make_error(ErrorCode::kNotFound, "the cluster has no {} '{}'; use one of: {}",
                      role.empty() ? "node" : role, name, fmt::join(known_names, ", "));
  }
  return nodes;
}

Status LocalCluster::update_marker(const std::vector<std::string>& node_names,
                                   std::string_view role, std::string_view marker_name,
                                   const std::optional<std::string>& contents) const {
  const auto nodes = find_nodes(node_names, role);
  if (!nodes) return forward_error(nodes);
  for (const ClusterNode& node : *nodes) {
    const fs::path marker = node.directory / marker_name;
    if (!contents) {
      fs::remove(marker);
    } else if (Status written = write_private_file(marker, *contents); !written) {
      return written;
    }
  }
  return processes_.signal_nodes(*nodes, SIGUSR1);
}

}  // namespace pairstore
