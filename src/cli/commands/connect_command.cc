#include <list>
#include <nlohmann/json.hpp>
#include <ranges>

#include "cli/commands/commands.h"
#include "cli/output.h"
#include "config/topology.h"
#include "host/initiator/iscsi_initiator.h"
#include "host/initiator/pool_connector.h"
#include "protocol/api/volume_locator.h"
#include "runtime/condition.h"
#include "runtime/linux/tcp_connections.h"
#include "runtime/process/process_environment.h"

namespace pairstore {
namespace {

struct ConnectArguments {
  Duration scan_interval = std::chrono::seconds(30);
  bool is_nvme_forced = false;
  bool is_once = false;
  bool is_json = false;
};

// Keeps the load of all hosts on the managers low.
constexpr int kScansPerPoolListing = 10;
constexpr Duration kDestinationCheckInterval = std::chrono::seconds(1);
// For --once. Linux can fail an iSCSI login by a race between two of its requests.
constexpr int kMaxConnectAttemptCount = 3;

struct ConnectReport {
  Json volumes = Json::array();
  std::vector<Error> errors;
};

Task<> connect_pool(PoolConnector& connector, ConnectReport& report) {
  const PoolLocator& pool = connector.get_pool();
  const auto add_error = [&](std::string_view subject, const Error& error) {
    report.errors.push_back(
        {error.code, fmt::format("{}: {}: {}", pool.get_pool().name, subject, error.message)});
  };
  const Status scanned = co_await connector.scan_volumes();
  if (!scanned) add_error("cannot list the volumes", scanned.error());
  if (connector.get_volumes().is_empty()) co_return;

  std::vector<Status> results;
  for (int attempt = 0; attempt < kMaxConnectAttemptCount; ++attempt) {
    results = co_await connector.connect_paths();
    if (std::ranges::all_of(results, &Status::has_value)) break;
  }
  for (size_t index = 0; index < results.size(); ++index) {
    if (results[index]) continue;
    add_error("no path to " + pool.get_pair().controllers[index].name, results[index].error());
  }
  for (const proto::VolumeInfo& volume : connector.get_volumes().get_volumes()) {
    report.volumes.push_back({{"volume", volume.name()},
                              {"pool", pool.get_pool().name},
                              {"path_count", std::ranges::count_if(results, &Status::has_value)},
                              {"device", connector.format_device_path(volume)}});
  }
}

Task<Status> connect_pools_once(std::list<PoolConnector>& connectors, bool is_json) {
  ConnectReport report;
  std::vector<Task<>> tasks;
  for (PoolConnector& connector : connectors) tasks.push_back(connect_pool(connector, report));
  for (const Task<>& task : tasks) co_await task;
  std::ranges::sort(report.volumes.get_ref<Json::array_t&>(), {},
                    [](const Json& volume) { return volume["volume"].get<std::string>(); });
  Table table{{"VOLUME", "POOL", "PATHS", "DEVICE"}};
  for (const Json& volume : report.volumes) {
    table.push_back(
        {volume["volume"], volume["pool"], volume["path_count"].dump(), volume["device"]});
  }
  is_json ? print_json({{"volumes", report.volumes}}) : print_table(table);
  co_return combine_errors(report.errors);
}

bool has_connector(const std::list<PoolConnector>& connectors, const std::string& pool_name) {
  return std::ranges::any_of(connectors, [&pool_name](const PoolConnector& connector) {
    return connector.get_pool().get_pool().name == pool_name;
  });
}

bool has_unlisted_destination(const std::list<PoolConnector>& connectors) {
  return std::ranges::any_of(connectors, [&connectors](const PoolConnector& connector) {
    return !std::ranges::all_of(connector.get_volumes().list_destination_pools(),
                                std::bind_front(has_connector, std::cref(connectors)));
  });
}

// Adds the pools that the host file lacks. Without a manager, that file is the only source.
Task<Status> add_unlisted_pools(UringRuntime& runtime, const ClusterConfig& cluster,
                                const std::optional<NvmeIdentity>& identity,
                                std::list<PoolConnector>& connectors) {
  const auto pools = co_await list_pools_with_manager(runtime, cluster);
  if (!pools) co_return forward_error(pools);
  for (const PoolLocator& pool : *pools) {
    if (!has_connector(connectors, pool.get_pool().name)) {
      connectors.emplace_back(runtime, pool, identity, connectors);
    }
  }
  co_return Status();
}

Task<> run_connectors(UringRuntime& runtime, const ClusterConfig& cluster,
                      const std::optional<NvmeIdentity>& identity,
                      std::list<PoolConnector>& connectors, Duration scan_interval) {
  std::vector<Task<>> tasks;
  const auto start_new_connectors = [&] {
    for (PoolConnector& connector : connectors | std::views::drop(tasks.size())) {
      tasks.push_back(connector.maintain_paths(scan_interval));
    }
  };
  start_new_connectors();
  while (true) {
    const Status status = co_await add_unlisted_pools(runtime, cluster, identity, connectors);
    start_new_connectors();
    const TimePoint deadline =
        runtime.get_time() +
        scan_interval * (status || !status.error().is_retryable() ? kScansPerPoolListing : 1);
    for (bool is_due = false; !is_due;) {
      co_await sleep_for(runtime, std::min(scan_interval, kDestinationCheckInterval));
      is_due = runtime.get_time() >= deadline || has_unlisted_destination(connectors);
    }
  }
}

// The paths outlast this process, so that it can be restarted while the volumes are in use.
void maintain_pools(UringRuntime& runtime, const ClusterConfig& cluster,
                    const std::optional<NvmeIdentity>& identity,
                    std::list<PoolConnector>& connectors, Duration scan_interval) {
  if (const Status status = check_tcp_abort_support(); !status) {
    Logger("connect").log_error("a silent controller will pause I/O until a keep-alive timeout: {}",
                                status.error().message);
  }
  const Task<> task = run_connectors(runtime, cluster, identity, connectors, scan_interval);
  const std::jthread signal_waiter([&runtime] {
    wait_for_stop_signal();
    runtime.stop();
  });
  runtime.run();
}

Status connect_host(const ClusterConfig& cluster, const ConnectArguments& arguments) {
  if (cluster.principal.is_administrator()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} is a cluster file; pass the host file from 'pairstore host create'",
                      cluster.path);
  }
  std::optional<NvmeIdentity> nvme_identity;
  if (arguments.is_nvme_forced || cluster.iscsi_secrets.host.empty()) {
    const Result<NvmeIdentity> identity = load_nvme_identity();
    if (!identity) return forward_error(identity);
    nvme_identity = *identity;
  } else if (Status status = check_iscsi_initiator(); !status) {
    return status;
  }
  std::optional<ProcessEnvironment> environment;
  if (!arguments.is_once) environment.emplace();
  const auto runtime = UringRuntime::create();
  if (!runtime) return forward_error(runtime);
  std::list<PoolConnector> connectors;
  for (const PoolLocator& pool : list_pools(cluster)) {
    connectors.emplace_back(**runtime, pool, nvme_identity, connectors);
  }
  if (arguments.is_once) {
    std::ignore =
        (*runtime)->run_task(add_unlisted_pools(**runtime, cluster, nvme_identity, connectors));
    return (*runtime)->run_task(connect_pools_once(connectors, arguments.is_json));
  }
  maintain_pools(**runtime, cluster, nvme_identity, connectors, arguments.scan_interval);
  return {};
}

}  // namespace

void add_connect_command(Command& root) {
  Command command = root.add_subcommand(
      "connect",
      "Keep this host connected to its volumes over NVMe/TCP or iSCSI, in the foreground");
  const auto arguments = std::make_shared<ConnectArguments>();
  command.add_flag("--once", arguments->is_once,
                   "Connect the missing paths, list the volumes and exit");
  command.add_flag("--nvme", arguments->is_nvme_forced,
                   "Use NVMe/TCP although the host has an IQN");
  command.add_duration_option("--scan-interval", arguments->scan_interval,
                              "Longest time until a further pool's first volume is noticed");
  command.add_json_flag(arguments->is_json);
  command.set_cluster_action(
      [arguments](const ClusterConfig& cluster) { return connect_host(cluster, *arguments); });
}

}  // namespace pairstore
