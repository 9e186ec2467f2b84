#include "manager/manager_daemon.h"

#include "config/config_file.h"
#include "config/tls_config.h"
#include "config/topology.h"
#include "daemon/daemon_process.h"
#include "daemon/process_restart.h"
#include "manager/api_server.h"
#include "manager/reconciler.h"
#include "manager/routes/route.h"

namespace pairstore {
namespace {

Status serve_api(const ClusterConfig& cluster, const DaemonOptions& options,
                 ProcessRestart& restart) {
  const auto node = std::ranges::find(cluster.managers, options.node_name, &ManagerConfig::name);
  if (node == cluster.managers.end()) {
    return make_error(ErrorCode::kNotFound,
                      "the cluster file has no manager '{}'; add a [[managers]] table for it",
                      options.node_name);
  }
  if (options.is_startup_check) return check_server_key(cluster, node->name);
  DaemonProcess process(options);
  if (Status locked = process.hold_lock(lock_directory(node->directory)); !locked) return locked;
  const Result<AuditLog> audit_log = AuditLog::open(node->directory);
  if (!audit_log) return forward_error(audit_log);
  auto runtime = UringRuntime::create();
  if (!runtime) return forward_error(runtime);

  Manager manager(cluster, create_etcd_store(cluster, node->name), std::move(*runtime),
                  node->directory);
  manager.node = *node;
  manager.process = &restart;
  ApiServer server(manager, *audit_log);
  const Reconciler reconciler(manager, process.get_logger());
  Status status = server.start_listening(add_tls_options(cluster, node->name, node->address));
  if (status) status = process.start_services(/*loop_count=*/0, nullptr);
  const MetricSource source{
      .runtime = &manager.pools.get_runtime(),
      .labels = {{"node", node->name}},
      .take_snapshot = [&server] { return std::bind_front(&ApiServer::add_metrics, &server); }};
  if (status) {
    status = process.run_until_stopped(
        {.metrics_address = get_metrics_address(*node),
         .metric_sources = {source},
         .certificate = &ServerCertificate::get_shared(get_tls_options(cluster, node->name))});
  }
  manager.pools.cancel_tasks();
  return status;
}

}  // namespace

Status run_manager(const ClusterConfig& cluster, const DaemonOptions& options) {
  return run_restartable(std::bind_front(serve_api, std::cref(cluster), std::cref(options)));
}

Result<Json> handle_request_locally(const ClusterConfig& cluster, ApiRequest request) {
  const bool is_volume_route =
      request.path.starts_with("/v1/volumes") || request.path.starts_with("/v1/snapshots");
  if (!is_volume_route || request.method != "GET") {
    if (const Status status = check_administrator(cluster); !status) return forward_error(status);
  }
  const auto is_prefix = [&request](const char* path) { return request.path.starts_with(path); };
  if (!is_volume_route &&
      std::ranges::none_of(std::array{"/v1/hosts", "/v1/pools", "/v1/deleted-volumes", "/v1/groups",
                                      "/v1/schedules"},
                           is_prefix)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "this command needs a manager; add [[managers]] and [[etcd]] tables to {}",
                      cluster.path);
  }
  const Result<Route> route = match_route(request);
  if (!route) return forward_error(route);
  auto runtime = UringRuntime::create();
  if (!runtime) return forward_error(runtime);
  Manager manager(cluster, create_memory_store(), std::move(*runtime));
  const Result<ApiResponse> response = route->handle(manager, request);
  return response ? parse_response(*response) : forward_error(response);
}

}  // namespace pairstore
