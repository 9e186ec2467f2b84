#include "manager/admin/audit_report.h"
#include "manager/routes/route.h"
#include "telemetry/audit/audit_reader.h"

namespace pairstore {
namespace {

Result<ApiResponse> list_audit_records(Manager& manager, const ApiRequest& request) {
  const Result<proto::AuditQuery> query = parse_audit_parameters(request.parameters);
  if (!query) return forward_error(query);
  const std::string scope = get_text_parameter(request, "scope");
  if (scope == "manager") {
    const auto records = read_audit_log(manager.node.directory, *query);
    if (!records) return forward_error(records);
    return make_json_response(describe_audit_records(manager.node.name, *records));
  }
  if (!scope.empty() && scope != "cluster") {
    return make_error(ErrorCode::kInvalidArgument, "scope '{}' is unknown; use cluster or manager",
                      scope);
  }
  const ClusterConfig& config = manager.cluster_file.load_config();
  const Result<Json> report = manager.pools.run_task<Json>(
      [&](Runtime& runtime) { return fetch_audit_report(runtime, config, *query); });
  if (!report) return forward_error(report);
  return make_json_response(*report);
}

}  // namespace

std::vector<Route> list_audit_routes() {
  return {{.method = "GET",
           .path = "/v1/audit",
           .required_role = Role::kReadOnly,
           .handle = list_audit_records,
           .query_parameters = {"since", "until", "principal", "text", "limit", "scope"},
           .is_for_recovery = true}};
}

}  // namespace pairstore
