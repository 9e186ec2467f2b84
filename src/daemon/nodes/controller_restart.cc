#include "daemon/nodes/controller_restart.h"

#include "config/config_file.h"
#include "journal/journal_region.h"
#include "pool/encryption/pool_key.h"
#include "runtime/condition.h"
#include "runtime/linux/socket_listener.h"

namespace pairstore {
namespace {

constexpr Duration kCheckPollInterval = std::chrono::milliseconds(10);

}  // namespace

Status check_controller_startup(const ClusterConfig& cluster, size_t pair_index,
                                size_t controller_index) {
  if (const auto key = load_master_key(cluster); !key) return forward_error(key);
  const PairConfig& pair = cluster.pairs[pair_index];
  const ControllerConfig& controller = pair.controllers[controller_index];
  for (const Address& address : {controller.address, controller.link_address,
                                 controller.nvme_address, controller.iscsi_address}) {
    if (address.port == 0) continue;
    if (Status status = check_local_address(address); !status) return status;
  }
  if (Status status = check_server_key(cluster, controller.name); !status) return status;
  for (size_t pool_index = 0; pool_index < pair.pools.size(); ++pool_index) {
    Status status =
        JournalRegion::check_stored_headers({&cluster, pair_index, pool_index}, controller_index);
    if (!status) return status;
  }
  return {};
}

Task<Status> restart_controller(ProcessRestart& restart, Clock& clock, const ClusterConfig& cluster,
                                std::string wrapped_pool_key) {
  // The loop keeps running, because it serves a mirror. The task is cancelled if the operator's
  // connection closes.
  StartupCheck check(restart.make_command());
  std::optional<Status> result = check.wait_for_result(Duration::zero());
  for (; !result; result = check.wait_for_result(Duration::zero())) {
    co_await sleep_for(clock, kCheckPollInterval);
  }
  if (!*result) co_return *result;
  // A later release's cluster file can have keys that this one refuses.
  const ClusterConfig next_cluster = load_cluster_config(cluster.path).value_or(cluster);
  MasterKeys keys{.newest = load_master_key(next_cluster).value_or("")};
  if (const auto loaded = load_master_keys(next_cluster)) keys.add_keys(*loaded);
  if (!wrapped_pool_key.empty() && !keys.unwrap_key(wrapped_pool_key)) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "{} differs from the key that the controller runs with; restore it",
                         next_cluster.key_file);
  }
  restart.stop_for_restart();
  co_return Status();
}

}  // namespace pairstore
