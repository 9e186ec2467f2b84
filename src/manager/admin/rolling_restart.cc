#include "manager/admin/rolling_restart.h"

#include <fmt/format.h>

#include "config/units.h"
#include "ha/mailbox/mailbox_quorum.h"
#include "manager/admin/admin_client.h"
#include "manager/admin/host_path_report.h"
#include "manager/admin/running_configuration.h"
#include "protocol/feature_level.h"
#include "protocol/host_paths.h"
#include "runtime/condition.h"

namespace pairstore {
namespace {

constexpr Duration kRestartPollInterval = std::chrono::milliseconds(100);

using PoolCheck = Status (*)(const PoolView& view, size_t restarting_index);

Status check_paths_to_partner(const PoolView& view, size_t restarting_index) {
  return check_paths_to_controller(view, 1 - restarting_index);
}

Status check_probes(const PoolView& view, size_t /*restarting_index*/) {
  for (size_t index = 0; index < kControllerCount; ++index) {
    const std::vector<std::string> names = list_probing_hosts(view, index);
    if (names.empty()) continue;
    return std::unexpected(make_probing_path_error(names, view.get_controller_name(index)));
  }
  return {};
}

// Refuses changes of the cluster file that would stop a controller or fail the writes of hosts.
Status check_configuration_change(const PoolView& view, size_t restarting_index) {
  const std::string journal_size = format_size(view.pool.get_pair().journal_size_bytes);
  const std::string running_size =
      find_running_value(view, restarting_index, "journal_size").value_or(journal_size);
  if (running_size != journal_size) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "journal_size cannot change from {} to {}; restore it in the cluster file",
                      running_size, journal_size);
  }
  const proto::PoolStatus& status = view.get_best_reply();
  const uint64_t capacity = view.pool.get_pool().capacity_bytes;
  const uint64_t required_bytes = status.used_bytes() + status.space().reserved_bytes();
  if (capacity < std::min(required_bytes, status.configuration().capacity_bytes())) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "capacity {} is below the {} bytes that are used or reserved; raise it in "
                      "the cluster file",
                      format_size(capacity), required_bytes);
  }
  return check_compatibility(view.pool, view.record);
}

// Restarts one controller.
class ControllerRestart {
 public:
  ControllerRestart(Runtime& runtime, ControllerLocator controller, const MoveOptions& options)
      : runtime_(runtime), controller_(std::move(controller)), options_(options) {}

  Task<Status> run_steps() {
    const PairConfig& pair = controller_.pair_pools.front().get_pair();
    const std::string& name = pair.controllers[controller_.controller_index].name;
    Status status = co_await wait_until_redundant(Duration::zero());
    if (status) status = co_await check_pools(&check_configuration_change);
    if (status) status = co_await wait_for_host_paths();
    if (status) {
      options_.report_progress("restarting " + name);
      status = find_first_error(co_await take_over_controller(runtime_, controller_, options_));
    }
    if (status) co_await wait_for_probes();
    // No handover has checked the hosts of a pool that the partner already owned.
    if (status) status = co_await wait_for_host_paths();
    if (status) status = co_await request_restart();
    if (status) status = co_await wait_until_redundant(options_.timeout);
    if (status) {
      status = find_first_error(co_await give_back_to_controller(runtime_, controller_, options_));
    }
    if (status) status = co_await wait_until_redundant(options_.timeout);
    if (status) co_return status;
    co_return make_error(status.error().code,
                         "stopped at {}: {}; repair that, and continue with --from {}", name,
                         status.error().message, pair.name);
  }

  // Requires that run_steps() has succeeded.
  [[nodiscard]] bool is_earlier_release() const { return feature_level_ < kSupportedFeatureLevel; }

 private:
  static Status find_first_error(const MoveResults& results) {
    for (const Result<std::string>& result : results) {
      if (!result) return forward_error(result);
    }
    return {};
  }

  Task<Status> request_restart() {
    proto::AdminRequest request;
    request.mutable_restart();
    const auto reply =
        co_await send_admin_request(runtime_, controller_.pair_pools.front(),
                                    controller_.controller_index, request, options_.timeout);
    if (!reply) co_return forward_error(reply);
    old_incarnation_ = reply->status().incarnation();
    co_return Status();
  }

  Task<Status> wait_until_redundant(Duration timeout) {
    const TimePoint deadline = runtime_.get_time() + timeout;
    while (true) {
      const Status status = co_await check_redundancy();
      if (status || runtime_.get_time() >= deadline) co_return status;
      co_await sleep_for(runtime_, kRestartPollInterval);
    }
  }

  // Waits until every host reaches the partner, which is its only path during the restart.
  Task<Status> wait_for_host_paths() { return poll_hosts(&check_paths_to_partner); }

  // A host that has not yet switched to the partner would send commands to the stopping controller,
  // and hold them until a timeout. Hosts that keep reconnecting must not prevent the restart.
  Task<> wait_for_probes() { std::ignore = co_await poll_hosts(&check_probes); }

  Task<Status> poll_hosts(PoolCheck check) {
    if (options_.ignore_host_paths) co_return Status();
    const TimePoint deadline = runtime_.get_time() + std::min(kHostPathTimeout, options_.timeout);
    std::string reported_message;
    while (true) {
      const Status status = co_await check_pools(check);
      if (status || runtime_.get_time() >= deadline) co_return status;
      if (std::exchange(reported_message, status.error().message) != status.error().message) {
        options_.report_progress("waiting: " + reported_message);
      }
      co_await sleep_for(runtime_, kRestartPollInterval);
    }
  }

  Task<Status> check_pools(PoolCheck check) {
    for (const PoolLocator& pool : controller_.pair_pools) {
      const PoolView view = co_await fetch_pool_view(runtime_, pool, kDefaultStatusTimeout);
      const Status status = check(view, controller_.controller_index);
      if (status) continue;
      co_return make_error(status.error().code, "{}: {}", pool.get_pool().name,
                           status.error().message);
    }
    co_return Status();
  }

  Task<Status> check_redundancy() {
    for (const PoolLocator& pool : controller_.pair_pools) {
      const PoolView view = co_await fetch_pool_view(runtime_, pool, kDefaultStatusTimeout);
      std::string problem = view.get_redundancy_problem();
      if (problem.empty() &&
          view.replies[controller_.controller_index]->incarnation() == old_incarnation_) {
        problem = "still has the old controller process";
      }
      if (!problem.empty()) {
        co_return make_error(ErrorCode::kFailedPrecondition, "{} {}", pool.get_pool().name,
                             problem);
      }
      feature_level_ = view.replies[controller_.controller_index]->configuration().feature_level();
    }
    co_return Status();
  }

  Runtime& runtime_;
  ControllerLocator controller_;
  const MoveOptions& options_;
  std::optional<uint64_t> old_incarnation_;
  FeatureLevel feature_level_ = 0;  // That the controller supports.
};

}  // namespace

Task<Status> restart_pairs(Runtime& runtime, std::vector<std::vector<PoolLocator>> pairs,
                           MoveOptions options) {
  options.keeps_automatic_giveback = true;  // The restart may still be refused.
  std::vector<std::string> outdated_names;
  for (const std::vector<PoolLocator>& pools : pairs) {
    for (size_t index = 0; index < kControllerCount; ++index) {
      ControllerRestart restart(runtime, {pools, index}, options);
      const Status status = co_await restart.run_steps();
      if (!status) co_return status;
      if (restart.is_earlier_release()) {
        outdated_names.push_back(pools.front().get_pair().controllers[index].name);
      }
    }
  }
  if (outdated_names.empty()) co_return Status();
  // Those releases execute their old file again if it was renamed instead of replaced.
  co_return make_error(
      ErrorCode::kFailedPrecondition,
      "every controller has restarted, but an earlier release than this command's still runs on "
      "{}; to upgrade each, install the program, run `pairstore takeover CONTROLLER`, restart its "
      "service and run `pairstore giveback CONTROLLER`",
      fmt::join(outdated_names, ", "));
}

}  // namespace pairstore
