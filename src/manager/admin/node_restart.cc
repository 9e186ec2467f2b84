#include "manager/admin/node_restart.h"

#include "config/topology.h"
#include "config/units.h"
#include "manager/admin/admin_client.h"
#include "protocol/api/api_client.h"
#include "runtime/condition.h"

namespace pairstore {
namespace {

using ProcessResult = Result<proto::ProcessStatus>;

constexpr Duration kProcessPollInterval = std::chrono::milliseconds(50);
constexpr Duration kProcessRequestTimeout = std::chrono::seconds(10);

Task<ProcessResult> fetch_shelf_process(Runtime& runtime, PoolLocator pool, size_t shelf_index) {
  const ShelfRequest request{.opcode = ShelfOpcode::kInspect};
  const auto state = co_await send_shelf_request(runtime, pool, shelf_index, request);
  co_return state ? ProcessResult(state->process()) : forward_error(state);
}

Task<Status> request_shelf_restart(Runtime& runtime, PoolLocator pool, size_t shelf_index) {
  const ShelfRequest request{.opcode = ShelfOpcode::kRestart};
  const auto state = co_await send_shelf_request(runtime, pool, shelf_index, request);
  co_return state ? Status() : forward_error(state);
}

Task<ProcessResult> fetch_watchdog_process(Runtime& runtime, PoolLocator pool,
                                           size_t partner_index) {
  proto::AdminRequest request;
  request.mutable_get_status();
  const auto reply =
      co_await send_admin_request(runtime, pool, partner_index, request, kProcessRequestTimeout);
  if (!reply) co_return forward_error(reply);
  if (reply->status().is_partner_watchdog_up()) co_return reply->status().partner_watchdog();
  co_return make_error(ErrorCode::kUnavailable, "it does not report to {}",
                       pool.get_pair().controllers[partner_index].name);
}

Task<Status> request_watchdog_restart(Runtime& runtime, PoolLocator pool, size_t partner_index) {
  proto::AdminRequest request;
  request.mutable_restart_watchdog();
  const auto reply =
      co_await send_admin_request(runtime, pool, partner_index, request, kProcessRequestTimeout);
  co_return reply ? Status() : forward_error(reply);
}

Task<ProcessResult> fetch_manager_process(const ClusterConfig& config,
                                          const ManagerConfig& manager) {
  co_return fetch_manager_status(config, manager, kProcessRequestTimeout);
}

Task<Status> request_manager_restart(const ClusterConfig& config, const ManagerConfig& manager) {
  const ApiRequest request{.method = "POST", .path = "/v1/process/restart"};
  const Result<Json> response =
      send_manager_request(config, manager, request, kProcessRequestTimeout);
  co_return response ? Status() : forward_error(response);
}

}  // namespace

NodeProcess locate_shelf_process(Runtime& runtime, const PoolLocator& pool, size_t shelf_index) {
  return {pool.get_pair().shelves[shelf_index].name,
          std::bind_front(fetch_shelf_process, std::ref(runtime), pool, shelf_index),
          std::bind_front(request_shelf_restart, std::ref(runtime), pool, shelf_index)};
}

NodeProcess locate_watchdog_process(Runtime& runtime, const PoolLocator& pool,
                                    size_t controller_index) {
  return {get_watchdog_name(pool.get_pair().controllers[controller_index]),
          std::bind_front(fetch_watchdog_process, std::ref(runtime), pool, 1 - controller_index),
          std::bind_front(request_watchdog_restart, std::ref(runtime), pool, 1 - controller_index)};
}

NodeProcess locate_manager_process(const ClusterConfig& config, const ManagerConfig& manager) {
  return {manager.name,
          std::bind_front(fetch_manager_process, std::cref(config), std::cref(manager)),
          std::bind_front(request_manager_restart, std::cref(config), std::cref(manager))};
}

Task<ProcessResult> restart_node(Clock& clock, NodeProcess node, Duration timeout) {
  const TimePoint deadline = clock.get_time() + timeout;
  const ProcessResult previous = co_await node.fetch_status();
  if (!previous || previous->version().empty()) co_return previous;
  // The process can stop before its reply has left.
  const Status request = co_await node.request_restart();
  if (!request && !request.error().is_retryable()) co_return forward_error(request);
  while (true) {
    co_await sleep_for(clock, kProcessPollInterval);
    const ProcessResult current = co_await node.fetch_status();
    if (current && current->start_id() != previous->start_id()) co_return current;
    if (current && current->failed_restart_count() > previous->failed_restart_count()) {
      co_return make_error(ErrorCode::kFailedPrecondition, "{}", current->restart_failure());
    }
    if (clock.get_time() < deadline) continue;
    const Status cause = current ? request : forward_error(current);
    co_return make_error(ErrorCode::kTimeout, "it has not restarted within {}{}",
                         format_duration(timeout), cause ? "" : ": " + cause.error().message);
  }
}

Json encode_process_status(const std::string& node_name, const proto::ProcessStatus& status) {
  return {{"name", node_name},
          {"version", status.version()},
          {"start_id", fmt::format("{:016x}", status.start_id())},
          {"failed_restart_count", status.failed_restart_count()},
          {"restart_failure", status.restart_failure()}};
}

Result<Json> fetch_manager_description(const ClusterConfig& config, const ManagerConfig& manager,
                                       Duration timeout) {
  Result<Json> response = send_manager_request(config, manager, {.path = "/v1/process"}, timeout);
  if (!response && response.error().code == ErrorCode::kNotFound) return Json::object();
  return response;
}

ProcessResult fetch_manager_status(const ClusterConfig& config, const ManagerConfig& manager,
                                   Duration timeout) {
  const Result<Json> response = fetch_manager_description(config, manager, timeout);
  if (!response) return forward_error(response);
  proto::ProcessStatus status;
  status.set_version(response->value("version", ""));
  status.set_start_id(std::strtoull(response->value("start_id", "").c_str(), nullptr, 16));
  status.set_failed_restart_count(response->value("failed_restart_count", uint64_t{0}));
  status.set_restart_failure(response->value("restart_failure", ""));
  return status;
}

}  // namespace pairstore
