#pragma once

#include <future>
#include <list>

#include "base/logger.h"
#include "host/client/takeover_monitor.h"
#include "host/initiator/iscsi_initiator.h"
#include "host/initiator/nvme_driver.h"
#include "host/initiator/pool_volumes.h"
#include "runtime/linux/uring_runtime.h"

namespace pairstore {

// Keeps this machine's paths to one pool, if the host has a volume there or one is moving there,
// and aborts the connections to an owner from which the pool has been taken. The driver then fails
// over at once.
class PoolConnector {
 public:
  // pool must be from a host file. The paths use iSCSI if identity is absent. connectors has those
  // of all pools, including this one.
  PoolConnector(UringRuntime& runtime, const PoolLocator& pool,
                std::optional<NvmeIdentity> identity, const std::list<PoolConnector>& connectors);

  // Asks the pool for the host's volumes. A failure keeps the previous answer.
  Task<Status> scan_volumes();
  // Creates the missing paths, and returns the outcome for each controller. Requires volumes.
  Task<std::vector<Status>> connect_paths();
  // Repeats both without end, removes the paths that moves have left behind, and logs each change.
  Task<> maintain_paths(Duration scan_interval);

  [[nodiscard]] std::string format_device_path(const proto::VolumeInfo& volume) const;
  [[nodiscard]] const PoolLocator& get_pool() const { return pool_; }
  [[nodiscard]] const PoolVolumes& get_volumes() const { return volumes_; }

 private:
  // What the kernel has for this pool, on either controller.
  struct KernelPaths {
    std::vector<ScsiDevice> devices;
    std::set<std::string> subsystem_nqns;
  };

  // Does nothing once it has succeeded.
  Task<Status> resolve_portal(size_t controller_index);
  Task<Status> connect_path(size_t controller_index);
  // These require a monitor that knows the target UUID.
  [[nodiscard]] IscsiPath get_iscsi_path(size_t controller_index) const;
  [[nodiscard]] std::set<std::string> list_subsystems() const;
  [[nodiscard]] bool knows_target() const {
    return monitor_ && !monitor_->get_target_uuid().is_nil();
  }
  // True if a volume of the host is moving into this pool or out of it.
  [[nodiscard]] bool has_move() const;
  Task<Status> scan_and_remove_stale_paths();
  [[nodiscard]] KernelPaths list_kernel_paths() const;
  // A path is stale if the pool lacks its volume or subsystem, and the host has that elsewhere.
  Task<Status> remove_stale_devices(std::vector<ScsiDevice> devices);
  Task<Status> remove_stale_subsystems(std::set<std::string> subsystem_nqns);
  Task<Status> run_on_thread(std::function<Status()> blocking_function);
  void abort_connections(size_t controller_index);
  void log_change(const std::string& subject, const Status& status);

  UringRuntime& runtime_;
  PoolLocator pool_;
  std::optional<NvmeIdentity> identity_;
  const std::list<PoolConnector>& connectors_;
  Logger logger_;
  PoolVolumes volumes_;
  std::optional<TakeoverMonitor> monitor_;  // From the first volume on.
  // With IP addresses. The port is 0 until the name has been resolved.
  std::array<Address, kControllerCount> portals_;
  std::map<std::string, std::string> logged_errors_;  // By subject.
  std::future<void> thread_;
};

}  // namespace pairstore
