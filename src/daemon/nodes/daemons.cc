#include "daemon/nodes/daemons.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_join.h>

#include <algorithm>
#include <csignal>
#include <filesystem>

#include "config/config_file.h"
#include "config/thread_plan.h"
#include "config/tls_config.h"
#include "config/topology.h"
#include "controller/pool_node.h"
#include "daemon/daemon_process.h"
#include "daemon/nodes/controller_restart.h"
#include "daemon/nodes/cuttable_network.h"
#include "daemon/nodes/journal_file.h"
#include "daemon/nodes/key_file_monitor.h"
#include "daemon/nodes/process_monitor.h"
#include "daemon/nodes/status_page.h"
#include "daemon/portal/portal_takeover.h"
#include "ha/detection/speed_monitor.h"
#include "runtime/linux/core_count.h"
#include "runtime/linux/socket.h"
#include "runtime/linux/spinning_cpu_probe.h"
#include "runtime/tls/server_certificate.h"
#include "shelf/server/shelf_server.h"
#include "telemetry/audit/audit_reader.h"
#include "telemetry/events/event_file.h"
#include "telemetry/metrics/node_metrics.h"

namespace pairstore {
namespace {

struct NodeLocation {
  std::string name;
  size_t pair_index;
  size_t node_index;
  size_t pool_count;
  std::string directory;
  Address metrics_address;
};

// Searches the member nodes of every pair for the node whose name followed by suffix is name.
template <typename Nodes>
Result<NodeLocation> locate_node(const ClusterConfig& cluster, Nodes PairConfig::* nodes,
                                 const std::string& name, const std::string& suffix = "") {
  std::vector<std::string> valid_names;
  for (size_t pair_index = 0; pair_index < cluster.pairs.size(); ++pair_index) {
    const PairConfig& pair = cluster.pairs[pair_index];
    for (size_t node_index = 0; node_index < (pair.*nodes).size(); ++node_index) {
      const auto& node = (pair.*nodes)[node_index];
      if (valid_names.emplace_back(node.name + suffix) == name) {
        return NodeLocation{name,           pair_index,
                            node_index,     pair.pools.size(),
                            node.directory, get_metrics_address(node)};
      }
    }
  }
  return make_error(ErrorCode::kNotFound,
                    "the cluster file has no node '{}' of this kind; use one of: {}", name,
                    absl::StrJoin(valid_names, ", "));
}

// Returns a source for the event loop of each pool of node.
std::vector<MetricSource> list_metric_sources(
    DaemonProcess& process, const ClusterConfig& cluster, const NodeLocation& node,
    const std::function<MetricSnapshot(const PoolLocator&)>& take_snapshot) {
  std::vector<MetricSource> sources;
  for (size_t index = 0; index < node.pool_count; ++index) {
    const PoolLocator pool{&cluster, node.pair_index, index};
    sources.push_back({&process.get_runtime(index), make_pool_labels(node.name, pool),
                       std::bind_front(take_snapshot, pool)});
  }
  return sources;
}

Duration get_unix_time() { return std::chrono::system_clock::now().time_since_epoch(); }

struct ControllerLoop {
  std::shared_ptr<EventLog> events = std::make_shared<EventLog>(get_unix_time);
  std::unique_ptr<EventFile> event_file;
  std::unique_ptr<CuttableNetwork> link_network;
  std::unique_ptr<PoolNode> node;

  Status start(Runtime& runtime, const PoolNodeOptions& options) {
    link_network = std::make_unique<CuttableNetwork>(runtime);
    auto started = start_pool_node(runtime, *link_network, options);
    if (!started) return forward_error(started);
    node = std::move(*started);
    return {};
  }

  Status shut_down() { return node ? std::exchange(node, nullptr)->shut_down() : Status(); }
};

// The journal has its own lock because it may be a symbolic link that another directory shares.
Status lock_controller_files(DaemonProcess& process, const std::string& directory) {
  if (Status locked = process.hold_lock(lock_directory(directory)); !locked) return locked;
  return process.hold_lock(lock_file(directory + "/journal"));
}

// An NVMe discovery entry must hold an IP address, and not every iSCSI initiator resolves names.
ClusterConfig resolve_target_addresses(ClusterConfig cluster, const NodeLocation& node) {
  for (ControllerConfig& controller : cluster.pairs[node.pair_index].controllers) {
    for (const auto& [protocol, target_address] : {std::pair("NVMe", &controller.nvme_address),
                                                   std::pair("iSCSI", &controller.iscsi_address)}) {
      if (target_address->port == 0) continue;
      const Address announced = controller.get_announced_address(*target_address);
      const Result<Address> address = resolve_host_name(announced);
      if (address && announced.host != target_address->host) {
        controller.resolved_host = address->host;  // The portal listens on a wildcard address.
      } else if (address) {
        *target_address = *address;
      } else {
        Logger(node.name).log_error("{} discovery lacks the IP address of {} until a restart: {}",
                                    protocol, controller.name, address.error().message);
      }
    }
  }
  return cluster;
}

Status serve_pools(ClusterConfig cluster, const DaemonOptions& options, ProcessRestart& restart) {
  const auto node = locate_node(cluster, &PairConfig::controllers, options.node_name);
  if (!node) return forward_error(node);
  PairConfig& pair = cluster.pairs[node->pair_index];
  if (options.is_startup_check) {
    pair.journal_size_bytes = JournalFile(pair, node->node_index).get_size();
    return check_controller_startup(cluster, node->pair_index, node->node_index);
  }
  const Result<std::string> master_key = load_master_key(cluster);
  if (!master_key) return forward_error(master_key);
  DaemonProcess process(options);
  if (Status locked = lock_controller_files(process, node->directory); !locked) return locked;
  if (Status opened = process.open_audit_log(node->directory); !opened) return opened;
  // The lock's previous holder may have replaced the file.
  JournalFile journal_file(pair, node->node_index);
  pair.journal_size_bytes = journal_file.get_size();
  journal_file.prepare_resize();

  cluster = resolve_target_addresses(std::move(cluster), *node);
  KeyFileMonitor key_files(cluster);
  std::shared_ptr<SharedThreads> threads;
  std::vector<ControllerLoop> loops(node->pool_count);
  const absl::Cleanup shut_down_after_startup_error = [&loops] {
    for (ControllerLoop& loop : loops) std::ignore = loop.shut_down();
  };
  for (size_t index = 0; index < loops.size(); ++index) {
    const std::string& pool_name = cluster.pairs[node->pair_index].pools[index].name;
    loops[index].event_file = std::make_unique<EventFile>(
        fmt::format("{}/{}.events", node->directory, pool_name), *loops[index].events);
  }
  ServerCertificate& certificate =
      ServerCertificate::get_shared(get_tls_options(cluster, node->name));
  uint64_t incarnation = 0;
  const auto targets = std::make_shared<TargetDirectory>();
  const auto running_probe_count = std::make_shared<std::atomic<size_t>>();
  const auto speed = std::make_shared<SharedSpeedState>(std::make_unique<SpinningCpuProbe>());
  Status started =
      process.start_services(loops.size(), [&](UringRuntime& runtime, size_t index) -> Status {
        while (incarnation == 0) incarnation = runtime.generate_random();
        const PoolLocator pool{&cluster, node->pair_index, index};
        const uint32_t core_count = count_available_cores();
        if (!threads) {
          auto new_threads =
              SharedThreads::start(runtime, plan_threads(pool, core_count).reader_count);
          if (!new_threads) return forward_error(new_threads);
          threads = std::move(*new_threads);
        }
        return loops[index].start(
            runtime,
            {.pool = pool,
             .controller_index = node->node_index,
             .incarnation = incarnation,
             .master_key = *master_key,
             .load_master_keys = std::bind_front(&KeyFileMonitor::load_keys, &key_files),
             .get_stored_keys = std::bind_front(&KeyFileMonitor::get_keys, &key_files),
             .sync_key_files =
                 std::bind_front(&KeyFileMonitor::sync_keys, &key_files, std::ref(runtime)),
             .has_new_key_file =
                 [path = get_new_key_path(cluster)] {
                   std::error_code error;
                   return std::filesystem::exists(path, error);
                 },
             .read_audit_log =
                 std::bind_front(read_audit_log_on_thread, std::ref(runtime), node->directory),
             .core_count = core_count,
             .get_busy_time = [&runtime] { return runtime.get_busy_time(); },
             .get_unix_time = get_unix_time,
             .get_certificate_expiry_time =
                 [&certificate] { return certificate.get_expiry_time(); },
             .events = loops[index].events,
             .request_restart =
                 [&](const std::string& wrapped_pool_key) {
                   return restart_controller(restart, runtime, cluster, wrapped_pool_key);
                 },
             .threads = threads,
             .targets = targets,
             .running_probe_count = running_probe_count,
             .speed = speed,
             .journal_resize =
                 journal_file.describe_resize(index, [&restart] { restart.stop_for_restart(); })});
      });
  if (!started) return started;

  auto page = StatusPage::publish(node->directory, incarnation, loops.size());
  if (!page) return forward_error(page);
  for (size_t index = 0; index < loops.size(); ++index) {
    process.get_runtime(index).set_progress_counter(&(*page)->get_progress_counter(index));
  }
  const auto apply_markers = [&loops](size_t index, const FaultMarkers& markers) {
    loops[index].link_network->set_cut(markers.is_link_cut);
  };
  const auto shut_down = [&](size_t index) {
    process.get_runtime(index).set_progress_counter(nullptr);
    return loops[index].shut_down();
  };
  const auto take_snapshot = [&loops](const PoolLocator& pool) {
    return std::bind_front(add_controller_metrics, pool, loops[pool.pool_index].node->get_status());
  };
  const Status stopped = process.run_until_stopped(
      {.marker_directory = node->directory,
       .apply_markers = apply_markers,
       .on_stop = [&page] { (*page)->report_exit(); },
       .shut_down = shut_down,
       .metrics_address = node->metrics_address,
       .metric_sources = list_metric_sources(process, cluster, *node, take_snapshot),
       .certificate = &certificate});
  return stopped ? journal_file.finish_resize() : stopped;
}

Status serve_disks(const ClusterConfig& cluster, const DaemonOptions& options,
                   ProcessRestart& restart) {
  const auto node = locate_node(cluster, &PairConfig::shelves, options.node_name);
  if (!node) return forward_error(node);
  if (options.is_startup_check) return check_server_key(cluster, node->name);
  DaemonProcess process(options);
  if (Status locked = process.hold_lock(lock_directory(node->directory)); !locked) return locked;
  if (Status opened = process.open_audit_log(node->directory); !opened) return opened;

  std::vector<std::unique_ptr<ShelfServer>> servers(node->pool_count);
  const auto history = std::make_shared<CompletionHistory>();
  const DataThreadOptions thread_options{
      .core_count = count_available_cores(), .get_busy_time = [](Runtime& runtime) {
        return dynamic_cast<UringRuntime&>(runtime).get_busy_time();
      }};
  Status started =
      process.start_services(servers.size(), [&](Runtime& runtime, size_t index) -> Status {
        const PoolLocator pool{&cluster, node->pair_index, index};
        auto server = start_shelf_server(runtime, pool, node->node_index, history, thread_options);
        if (!server) return forward_error(server);
        servers[index] = std::move(*server);
        servers[index]->set_process(restart);
        return {};
      });
  if (!started) return started;

  const auto apply_markers = [&servers](size_t index, const FaultMarkers& markers) {
    servers[index]->set_data_write_limit(
        divide_rounding_up(markers.write_limit_bytes_per_second, servers.size()));
  };
  const auto take_snapshot = [&servers](const PoolLocator& pool) {
    return std::bind_front(add_shelf_metrics, servers[pool.pool_index]->get_statistics());
  };
  return process.run_until_stopped(
      {.marker_directory = node->directory,
       .apply_markers = apply_markers,
       .metrics_address = node->metrics_address,
       .metric_sources = list_metric_sources(process, cluster, *node, take_snapshot),
       .certificate = &ServerCertificate::get_shared(get_tls_options(cluster, node->name))});
}

Status watch_controller(const ClusterConfig& cluster, const DaemonOptions& options,
                        ProcessRestart& restart) {
  const auto node = locate_node(cluster, &PairConfig::controllers, options.node_name, "-watchdog");
  if (!node) return forward_error(node);
  if (options.is_startup_check) return {};
  DaemonProcess process(options);
  if (Status created = create_private_directory(node->directory); !created) return created;
  Status locked = process.hold_lock(lock_file(node->directory + "/watchdog.lock"));
  if (!locked) return locked;
  std::ignore = std::signal(SIGCHLD, SIG_IGN);  // Reaps the controllers that a reset starts.

  std::unique_ptr<ProcessMonitor> monitor;
  std::unique_ptr<Watchdog> watchdog;
  // It has its own loop, because listing the sockets of a busy machine would delay an alert.
  const bool has_portal_takeover = cluster.settings.watchdog.portal_takeover_port != 0;
  const ClusterConfig resolved_cluster =
      has_portal_takeover ? resolve_target_addresses(cluster, *node) : ClusterConfig();
  std::unique_ptr<PortalTakeover> portal_takeover;
  const size_t loop_count = has_portal_takeover ? 2 : 1;
  Status started = process.start_services(loop_count, [&](UringRuntime& runtime, size_t index) {
    if (index == 1) {
      portal_takeover = std::make_unique<PortalTakeover>(runtime, resolved_cluster,
                                                         node->pair_index, node->node_index);
      return Status();
    }
    monitor = std::make_unique<ProcessMonitor>(
        node->directory, options.is_controller_supervised, process.get_logger(),
        [&] { runtime.post([&watchdog] { watchdog->check_controller(); }); });
    watchdog =
        start_watchdog(runtime, *monitor, {&cluster, node->pair_index, node->node_index, &restart});
    return Status();
  });
  if (!started) return started;
  const PairConfig& pair = cluster.pairs[node->pair_index];
  const MetricSource source{.runtime = &process.get_runtime(0),
                            .labels = {{"node", node->name}, {"pair", pair.name}},
                            .take_snapshot = [&] {
                              return std::bind_front(add_watchdog_metrics, watchdog->get_report());
                            }};
  return process.run_until_stopped(
      {.metrics_address = get_watchdog_metrics_address(pair.controllers[node->node_index]),
       .metric_sources = {source}});
}

}  // namespace

Status run_controller(const ClusterConfig& cluster, const DaemonOptions& options) {
  return run_restartable(std::bind_front(serve_pools, std::cref(cluster), std::cref(options)));
}

Status run_shelf(const ClusterConfig& cluster, const DaemonOptions& options) {
  return run_restartable(std::bind_front(serve_disks, std::cref(cluster), std::cref(options)));
}

Status run_watchdog(const ClusterConfig& cluster, const DaemonOptions& options) {
  return run_restartable(std::bind_front(watch_controller, std::cref(cluster), std::cref(options)));
}

}  // namespace pairstore
