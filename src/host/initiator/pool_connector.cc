#include "host/initiator/pool_connector.h"

#include "config/config_file.h"
#include "config/controller_values.h"
#include "frontend/iscsi/identifiers.h"
#include "frontend/nvme/identifiers.h"
#include "host/client/pool_client.h"
#include "host/initiator/iscsi_initiator.h"
#include "protocol/host_rules.h"
#include "protocol/volume_identity.h"
#include "runtime/linux/socket.h"
#include "runtime/linux/tcp_connections.h"

namespace pairstore {
namespace {

// Outlasts a takeover.
constexpr Duration kScanTimeout = std::chrono::seconds(5);
constexpr Duration kPathCheckInterval = std::chrono::seconds(1);
// For a pool with volumes of the host. It bounds the time until the host notices their move.
constexpr Duration kMaxScanInterval = std::chrono::seconds(10);
// The scans stay frequent for this long after a move, until every pool has reported its end.
constexpr Duration kScanPeriodAfterMove = std::chrono::seconds(5);
constexpr Duration kReachabilityPollInterval = std::chrono::milliseconds(10);

}  // namespace

PoolConnector::PoolConnector(UringRuntime& runtime, const PoolLocator& pool,
                             std::optional<NvmeIdentity> identity,
                             const std::list<PoolConnector>& connectors)
    : runtime_(runtime),
      pool_(pool),
      identity_(std::move(identity)),
      connectors_(connectors),
      logger_(pool.get_pool().name) {}

std::string PoolConnector::format_device_path(const proto::VolumeInfo& volume) const {
  if (identity_) return format_nvme_device_path(format_volume_uuid(volume.identity()));
  return format_iscsi_device_path(
      get_scsi_uuid(volume.identity().uuid(), volume.target_identity()));
}

Task<Status> PoolConnector::scan_volumes() {
  const ClusterConfig cluster = reload_host_credential(*pool_.cluster);
  const auto client =
      create_pool_client(runtime_, {&cluster, pool_.pair_index, pool_.pool_index},
                         {.request_timeout = kScanTimeout, .is_logging_enabled = false});
  const auto query = client->query_volumes({});
  const Result<proto::QueryResult> result = co_await query;
  if (!result) co_return forward_error(result);
  volumes_ = PoolVolumes(*result);
  if (volumes_.is_empty() || monitor_) co_return Status();

  // So that a takeover also aborts the paths from before this process. connect_path() reports
  // errors.
  for (size_t index = 0; index < kControllerCount; ++index)
    std::ignore = co_await resolve_portal(index);
  monitor_.emplace(runtime_, pool_, std::bind_front(&PoolConnector::abort_connections, this));
  co_await monitor_->wait_for_owner(kScanTimeout);
  const TimePoint deadline = runtime_.get_time() + pool_.get_settings().detection.host_timeout;
  while (!(monitor_->is_reachable(0) && monitor_->is_reachable(1)) &&
         runtime_.get_time() < deadline) {
    co_await sleep_for(runtime_, kReachabilityPollInterval);
  }
  co_return Status();
}

Task<std::vector<Status>> PoolConnector::connect_paths() {
  // The owner comes first: the pool would follow a host that reaches only the partner.
  const size_t owner_index = monitor_->get_owner_index().value_or(0);
  std::vector<Status> results(kControllerCount);
  results[owner_index] = co_await connect_path(owner_index);
  results[1 - owner_index] = co_await connect_path(1 - owner_index);
  co_return results;
}

Task<Status> PoolConnector::resolve_portal(size_t controller_index) {
  if (portals_[controller_index].port != 0) co_return Status();
  const ControllerConfig& controller = pool_.get_pair().controllers[controller_index];
  const Address address = controller.get_announced_address(identity_ ? controller.nvme_address
                                                                     : controller.iscsi_address);
  if (address.port == 0) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "{} has no {} for it; set one in the cluster file, and run "
                         "'pairstore host export {}'",
                         pool_.cluster->path, identity_ ? kNvmeAddressKey : kIscsiAddressKey,
                         pool_.cluster->principal.host_name);
  }
  const auto portal =
      std::make_shared<Result<Address>>(get_pool_address(address, pool_.pool_index));
  const auto resolution = run_on_thread([portal] {
    *portal = resolve_host_name(**portal);
    return *portal ? Status() : forward_error(*portal);
  });
  if (Status status = co_await resolution; !status) co_return status;
  portals_[controller_index] = **portal;
  co_return Status();
}

Task<Status> PoolConnector::connect_path(size_t controller_index) {
  if (Status status = co_await resolve_portal(controller_index); !status) co_return status;
  // The driver connects one path at a time, so a silent controller would delay all pools.
  if (!monitor_->is_reachable(controller_index) || !monitor_->get_owner_index()) {
    co_return make_error(ErrorCode::kUnavailable,
                         "it does not answer, or the pool is offline; see 'pairstore status'");
  }
  if (monitor_->get_target_uuid().is_nil()) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "the pool's owner runs an earlier release; upgrade the pair, or use "
                         "nvme-cli or iscsiadm");
  }
  if (!identity_) {
    const auto login = run_on_thread([this, path = get_iscsi_path(controller_index)] {
      return connect_iscsi_path(reload_host_credential(*pool_.cluster), path);
    });
    co_return co_await login;
  }
  const auto connection =
      run_on_thread([this, portal = portals_[controller_index], nqns = list_subsystems()] {
        const ClusterConfig host_file = reload_host_credential(*pool_.cluster);
        Status first_error;
        for (const std::string& nqn : nqns) {
          const Status status = connect_nvme_path(*identity_, host_file, nqn, portal);
          if (first_error) first_error = status;
        }
        return first_error;
      });
  co_return co_await connection;
}

IscsiPath PoolConnector::get_iscsi_path(size_t controller_index) const {
  return {iscsi::format_target_name(pool_, monitor_->get_target_uuid()), portals_[controller_index],
          iscsi::get_portal_group_tag(controller_index)};
}

std::set<std::string> PoolConnector::list_subsystems() const {
  return volumes_.list_subsystems({pool_.get_pool().name, monitor_->get_target_uuid()});
}

bool PoolConnector::has_move() const {
  return volumes_.has_move() || std::ranges::any_of(connectors_, [this](const auto& other) {
           return other.volumes_.list_destination_pools().contains(pool_.get_pool().name);
         });
}

// A path that is newer than the pool's answer must not count as stale.
Task<Status> PoolConnector::scan_and_remove_stale_paths() {
  KernelPaths paths = list_kernel_paths();
  const Status status = co_await scan_volumes();
  if (!status || !knows_target()) co_return status;
  const auto removal = identity_ ? remove_stale_subsystems(std::move(paths.subsystem_nqns))
                                 : remove_stale_devices(std::move(paths.devices));
  const Status outcome = co_await removal;
  if (!outcome) logger_.log_warning("cannot remove a stale path: {}", outcome.error().message);
  co_return status;
}

PoolConnector::KernelPaths PoolConnector::list_kernel_paths() const {
  KernelPaths paths;
  for (size_t index = 0; knows_target() && index < kControllerCount; ++index) {
    if (identity_) {
      paths.subsystem_nqns.merge(list_connected_subsystems(portals_[index]));
    } else {
      std::ranges::move(list_scsi_devices(get_iscsi_path(index)),
                        std::back_inserter(paths.devices));
    }
  }
  return paths;
}

Task<Status> PoolConnector::remove_stale_devices(std::vector<ScsiDevice> devices) {
  std::set<std::string> designators;
  for (const PoolConnector& other : connectors_) {
    for (const auto& [lun, designator] : other.volumes_.list_units()) {
      if (lun) designators.insert(designator);
    }
  }
  const size_t kept_count =
      std::erase_if(devices, [&, units = volumes_.list_units()](const ScsiDevice& device) {
        return !designators.contains(device.designator) ||
               units.contains({device.lun, device.designator}) ||
               units.contains({std::nullopt, device.designator});
      });
  if (devices.empty()) co_return Status();
  logger_.log_info("removing {} paths of volumes that are in another pool", devices.size());
  std::vector<IscsiPath> unused_paths;
  if (kept_count == 0 && volumes_.is_empty()) unused_paths = {get_iscsi_path(0), get_iscsi_path(1)};
  const auto removal = run_on_thread([devices, unused_paths] {
    Status status;
    for (const ScsiDevice& device : devices) status = status ? delete_scsi_device(device) : status;
    for (const IscsiPath& path : unused_paths)
      status = status ? disconnect_iscsi_path(path) : status;
    return status;
  });
  co_return co_await removal;
}

Task<Status> PoolConnector::remove_stale_subsystems(std::set<std::string> subsystem_nqns) {
  std::set<std::string> other_nqns;
  for (const PoolConnector& other : connectors_) {
    if (other.knows_target()) other_nqns.merge(other.list_subsystems());
  }
  std::erase_if(subsystem_nqns, [&, own_nqns = list_subsystems()](const std::string& nqn) {
    return own_nqns.contains(nqn) || !other_nqns.contains(nqn);
  });
  if (subsystem_nqns.empty()) co_return Status();
  logger_.log_info("removing the paths to {} subsystems whose volumes are in another pool",
                   subsystem_nqns.size());
  const auto removal = run_on_thread([subsystem_nqns, portals = portals_] {
    Status status;
    for (const std::string& nqn : subsystem_nqns) {
      for (const Address& portal : portals)
        status = status ? disconnect_nvme_path(nqn, portal) : status;
    }
    return status;
  });
  co_return co_await removal;
}

Task<Status> PoolConnector::run_on_thread(std::function<Status()> blocking_function) {
  Completion<Status> completion;
  thread_ = std::async(std::launch::async, [this, function = std::move(blocking_function),
                                            on_done = completion.make_callback()]() mutable {
    runtime_.post(
        [on_done = std::move(on_done), status = function()]() mutable { on_done(status); });
  });
  co_return co_await completion;
}

Task<> PoolConnector::maintain_paths(Duration scan_interval) {
  TimePoint next_scan_time = TimePoint::min();
  TimePoint frequent_scan_end_time = TimePoint::min();
  while (true) {
    if (has_move()) frequent_scan_end_time = runtime_.get_time() + kScanPeriodAfterMove;
    if (runtime_.get_time() >= next_scan_time || runtime_.get_time() < frequent_scan_end_time) {
      const Status status = co_await scan_and_remove_stale_paths();
      log_change("the list of volumes", status);
      const Duration interval =
          volumes_.is_empty() ? scan_interval : std::min(scan_interval, kMaxScanInterval);
      // The jitter spreads the scans of hosts that have booted together.
      const Duration half_delay = (status ? interval : kScanTimeout) / 2;
      next_scan_time = runtime_.get_time() + half_delay +
                       Duration(runtime_.generate_random() % (half_delay.count() + 1));
    }
    if (!volumes_.is_empty()) {
      const std::vector<Status> results = co_await connect_paths();
      for (size_t index = 0; index < kControllerCount; ++index) {
        log_change("the path to " + pool_.get_pair().controllers[index].name, results[index]);
      }
    }
    co_await sleep_for(runtime_, kPathCheckInterval);
  }
}

void PoolConnector::abort_connections(size_t controller_index) {
  if (portals_[controller_index].port == 0) return;
  const std::string& name = pool_.get_pair().controllers[controller_index].name;
  if (const Result<size_t> count = abort_tcp_connections(portals_[controller_index])) {
    logger_.log_info("the pool was taken from {}; aborted {} connections to it", name, *count);
  } else {
    logger_.log_error("the pool was taken from {}; {}", name, count.error().message);
  }
}

void PoolConnector::log_change(const std::string& subject, const Status& status) {
  const std::string error = status ? "" : status.error().message;
  const auto [entry, is_new] = logged_errors_.try_emplace(subject);
  if (std::exchange(entry->second, error) == error && !is_new) return;
  status ? logger_.log_info("{} is available", subject)
         : logger_.log_warning("{} is unavailable: {}", subject, error);
}

}  // namespace pairstore
