#include "manager/admin/rolling_restart.h"

#include <fmt/format.h>

#include "config/units.h"
#include "ha/mailbox/mailbox_quorum.h"
#include "manager/admin/admin_client.h"
#include "manager/admin/host_path_report.h"
#include "manager/admin/node_restart.h"
#include "manager/admin/running_configuration.h"
#include "protocol/feature_level.h"
#include "protocol/host_paths.h"
#include "protocol/process_control.h"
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

// A restart alone would not apply another size.
Status check_journal_size(const PoolView& view, size_t restarting_index) {
  const std::string journal_size = format_size(view.pool.get_pair().journal_size_bytes);
  const std::string running_size =
      find_running_value(view, restarting_index, "journal_size").value_or(journal_size);
  if (running_size == journal_size) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "a restart cannot change journal_size from {} to {}; restore it in the cluster "
                    "file, or run `pairstore pair resize-journal {}`",
                    running_size, journal_size, view.pool.get_pair().name);
}

// Refuses changes of the cluster file that would stop a controller or fail the writes of hosts.
Status check_configuration_change(const PoolView& view, size_t /*restarting_index*/) {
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

bool is_unused_by_pool(const PoolView& view, size_t shelf_index) {
  const auto& states = view.get_best_reply().shelves();
  return std::cmp_less(shelf_index, states.size()) &&
         states[static_cast<int>(shelf_index)] == proto::PoolStatus::SHELF_STATE_UNUSED;
}

// Until the owner has a session with a shelf's new process, it may not have noticed the restart,
// and so would still report full redundancy. shelf_index is nullopt for a watchdog.
Status check_node_rejoined(const PoolView& view, std::optional<size_t> shelf_index,
                           uint64_t start_id) {
  std::string problem = view.get_redundancy_problem();
  const auto& processes = view.get_best_reply().shelf_processes();
  if (problem.empty() && shelf_index && !is_unused_by_pool(view, *shelf_index) &&
      (std::cmp_greater_equal(*shelf_index, processes.size()) ||
       processes[static_cast<int>(*shelf_index)].start_id() != start_id)) {
    problem = "has no session with the new shelf process";
  }
  if (problem.empty()) return {};
  return make_error(ErrorCode::kFailedPrecondition, "{} {}", view.pool.get_pool().name, problem);
}

// Restarts one controller.
class ControllerRestart {
 public:
  ControllerRestart(Runtime& runtime, ControllerLocator controller, const MoveOptions& options)
      : runtime_(runtime), controller_(std::move(controller)), options_(options) {}

  Task<Status> run_steps(bool may_change_journal_size) {
    const PairConfig& pair = controller_.pair_pools.front().get_pair();
    const std::string& name = pair.controllers[controller_.controller_index].name;
    Status status = co_await wait_until_redundant(Duration::zero());
    if (status && !may_change_journal_size) status = co_await check_pools(&check_journal_size);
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
    co_return status;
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

class ClusterRestart {
 public:
  ClusterRestart(Runtime& runtime, const RestartPlan& plan, const MoveOptions& options)
      : runtime_(runtime), plan_(plan), options_(options) {}

  Task<Status> run_steps() {
    const ClusterConfig& config = *plan_.pairs.front().front().cluster;
    for (const ManagerConfig& manager : config.managers) {
      if (!plan_.includes_managers) break;
      const Task<Result<uint64_t>> restart =
          restart_process(locate_manager_process(config, manager));
      if (const Result<uint64_t> start_id = co_await restart; !start_id) {
        co_return make_error(start_id.error().code,
                             "stopped at {}: {}; repair that, and repeat the command", manager.name,
                             start_id.error().message);
      }
    }
    std::vector<Task<>> tasks;
    while (tasks.size() < std::min(plan_.max_concurrent_pair_count, plan_.pairs.size())) {
      tasks.push_back(restart_next_pairs());
    }
    for (const Task<>& task : tasks) co_await task;
    co_return errors_.empty() ? check_releases() : describe_errors();
  }

 private:
  using Pools = std::vector<PoolLocator>;

  Task<> restart_next_pairs() {
    while (errors_.empty() && next_pair_index_ < plan_.pairs.size()) {
      const size_t index = next_pair_index_++;
      Status status = co_await restart_controllers(plan_.pairs[index]);
      if (status && plan_.includes_shelves_and_watchdogs) {
        status = co_await restart_other_nodes(plan_.pairs[index]);
      }
      if (!status) errors_.emplace(index, status.error());
    }
  }

  static Status make_stop_error(const std::string& node_name, const Error& error) {
    return make_error(error.code, "stopped at {}: {}", node_name, error.message);
  }

  Task<Status> restart_controllers(const Pools& pools) {
    for (size_t index = 0; index < kControllerCount; ++index) {
      const std::string& name = pools.front().get_pair().controllers[index].name;
      ControllerRestart restart(runtime_, {pools, index}, options_);
      const Status status = co_await restart.run_steps(plan_.may_change_journal_size);
      if (!status) co_return make_stop_error(name, status.error());
      if (restart.is_earlier_release()) outdated_controller_names_.push_back(name);
    }
    co_return Status();
  }

  Task<Status> restart_other_nodes(const Pools& pools) {
    const size_t shelf_count = pools.front().get_pair().shelves.size();
    for (size_t index = 0; index < kControllerCount + shelf_count; ++index) {
      const std::optional<size_t> shelf_index =
          index < kControllerCount ? std::nullopt : std::optional(index - kControllerCount);
      const NodeProcess node = shelf_index
                                   ? locate_shelf_process(runtime_, pools.front(), *shelf_index)
                                   : locate_watchdog_process(runtime_, pools.front(), index);
      // A retired shelf may be powered off.
      if (shelf_index && co_await is_shelf_unused(pools, *shelf_index)) continue;
      const Task<Result<uint64_t>> restart = restart_process(node);
      const Result<uint64_t> start_id = co_await restart;
      if (!start_id) co_return make_stop_error(node.name, start_id.error());
      const Status status = co_await wait_until_rejoined(pools, shelf_index, *start_id);
      if (!status) co_return make_stop_error(node.name, status.error());
    }
    co_return Status();
  }

  Task<bool> is_shelf_unused(const Pools& pools, size_t shelf_index) {
    const std::vector<PoolView> views =
        co_await fetch_pool_views(runtime_, pools, kDefaultStatusTimeout);
    co_return std::ranges::all_of(views, [shelf_index](const PoolView& view) {
      return is_unused_by_pool(view, shelf_index);
    });
  }

  // Returns the new process's start ID, or 0 if the node cannot restart on request.
  Task<Result<uint64_t>> restart_process(NodeProcess node) {
    options_.report_progress("restarting " + node.name);
    const Task<Result<proto::ProcessStatus>> restart =
        restart_node(runtime_, node, options_.timeout);
    const Result<proto::ProcessStatus> process = co_await restart;
    if (!process) co_return forward_error(process);
    if (process->version() != get_program_version()) outdated_node_names_.push_back(node.name);
    co_return process->start_id();
  }

  Task<Status> wait_until_rejoined(const Pools& pools, std::optional<size_t> shelf_index,
                                   uint64_t start_id) {
    const TimePoint deadline = runtime_.get_time() + options_.timeout;
    while (true) {
      const std::vector<PoolView> views =
          co_await fetch_pool_views(runtime_, pools, kDefaultStatusTimeout);
      Status status;
      for (const PoolView& view : views) {
        if (status) status = check_node_rejoined(view, shelf_index, start_id);
      }
      if (status || runtime_.get_time() >= deadline) co_return status;
      co_await sleep_for(runtime_, kRestartPollInterval);
    }
  }

  [[nodiscard]] Status describe_errors() const {
    std::vector<std::string> messages;
    messages.reserve(errors_.size());
    for (const auto& [index, error] : errors_) messages.push_back(error.message);
    const auto& [first_index, first_error] = *errors_.begin();
    const std::string next_step =
        plan_.may_change_journal_size
            ? "repeat the command"
            : "continue with --from " + plan_.pairs[first_index].front().get_pair().name;
    return make_error(first_error.code, "{}; repair that, and {}", fmt::join(messages, "; "),
                      next_step);
  }

  [[nodiscard]] Status check_releases() const {
    // Those releases execute their old file again if it was renamed instead of replaced.
    if (!outdated_controller_names_.empty()) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "every controller has restarted, but an earlier release than this "
                        "command's still runs on "
                        "{}; to upgrade each, install the program, run `pairstore takeover "
                        "CONTROLLER`, restart its "
                        "service and run `pairstore giveback CONTROLLER`",
                        fmt::join(outdated_controller_names_, ", "));
    }
    if (outdated_node_names_.empty()) return {};
    return make_error(
        ErrorCode::kFailedPrecondition,
        "another release than this command's {} still runs on {}; install the program "
        "there, and restart each service, one at a time",
        get_program_version(), fmt::join(outdated_node_names_, ", "));
  }

  Runtime& runtime_;
  const RestartPlan& plan_;
  const MoveOptions& options_;
  size_t next_pair_index_ = 0;
  std::map<size_t, Error> errors_;  // By index in plan_.pairs.
  std::vector<std::string> outdated_controller_names_;
  std::vector<std::string> outdated_node_names_;
};

}  // namespace

Task<Status> restart_nodes(Runtime& runtime, RestartPlan plan, MoveOptions options) {
  options.keeps_automatic_giveback = true;  // The restart may still be refused.
  ClusterRestart restart(runtime, plan, options);
  co_return co_await restart.run_steps();
}

}  // namespace pairstore
