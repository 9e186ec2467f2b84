#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "manager/admin/node_restart.h"
#include "manager/routes/route.h"

namespace pairstore {
namespace {

const std::vector<Route>& get_routes();

Result<ApiResponse> report_health(Manager& manager, const ApiRequest&) {
  Json health = Json::object();
  if (manager.cluster_file.load_config().managers.size() > 1) {
    if (!manager.etcd_contact.is_recent()) health["unreachable"].push_back("etcd");
    if (!manager.controller_contact.is_recent()) health["unreachable"].push_back("controllers");
  }
  return make_json_response(health);
}

Result<ApiResponse> describe_routes(Manager&, const ApiRequest&) {
  Json routes;
  for (const Route& route : get_routes()) {
    routes.push_back({{"method", route.method},
                      {"path", route.path},
                      {"role", format_role(route.required_role)}});
  }
  return make_json_response({{"routes", routes}});
}

Result<ApiResponse> describe_process(Manager& manager, const ApiRequest& /*request*/) {
  if (manager.process == nullptr) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "this API is not that of a manager's process");
  }
  Json description = encode_process_status(manager.node.name, manager.process->get_status());
  if (manager.unrecovered_store.is_full()) description["catalog_problem"] = kFullStoreMessage;
  return make_json_response(description);
}

Result<ApiResponse> restart_process(Manager& manager, const ApiRequest& request) {
  Result<ApiResponse> response = describe_process(manager, request);
  if (response) manager.process->begin_restart();
  return response;
}

std::vector<Route> list_service_routes() {
  return {{"GET", "/v1/health", Role::kAnonymous, report_health},
          {"GET", "/v1/routes", Role::kReadOnly, describe_routes},
          {.method = "GET",
           .path = "/v1/process",
           .required_role = Role::kReadOnly,
           .handle = describe_process,
           .is_for_recovery = true},
          {.method = "POST",
           .path = "/v1/process/restart",
           .required_role = Role::kOperator,
           .handle = refuse_options<restart_process>,
           .is_for_recovery = true,
           .is_repeatable = true}};
}

const std::vector<Route>& get_routes() {
  static const std::vector<Route> routes = [] {
    std::vector<Route> all_routes;
    for (const auto list_routes : {
             list_service_routes,        list_volume_routes,     list_host_routes,
             list_mapping_routes,        list_host_group_routes, list_snapshot_routes,
             list_deleted_volume_routes, list_group_routes,      list_remote_routes,
             list_replication_routes,    list_pair_routes,       list_pool_routes,
             list_move_routes,           list_token_routes,      list_relay_routes,
             list_audit_routes,          list_attachment_routes, list_monitoring_routes,
             list_activity_routes,       list_console_routes,    list_balance_routes,
         }) {
      std::ranges::copy(list_routes(), std::back_inserter(all_routes));
    }
    return all_routes;
  }();
  return routes;
}

bool match_path(const std::string& pattern, ApiRequest& request) {
  const std::vector<std::string> expected = absl::StrSplit(pattern, '/');
  const std::vector<std::string> actual = absl::StrSplit(request.path, '/');
  const auto matches = [](const std::string& expected_segment, const std::string& segment) {
    return expected_segment == segment || expected_segment.starts_with('{');
  };
  if (!std::ranges::equal(expected, actual, matches)) return false;
  for (size_t index = 0; index < expected.size(); ++index) {
    if (const std::string& variable = expected[index]; variable.starts_with('{')) {
      request.parameters[variable.substr(1, variable.size() - 2)] =
          decode_url_component(actual[index]);
    }
  }
  return true;
}

Status check_query_parameters(const Route& route, const std::map<std::string, std::string>& query) {
  if (!route.path.starts_with("/v1/")) return {};
  for (const auto& [name, value] : query) {
    if (std::ranges::count(route.query_parameters, name) != 0) continue;
    return make_error(ErrorCode::kInvalidArgument, "query parameter {:?} is unknown; {} {} has {}",
                      name, route.method, route.path,
                      route.query_parameters.empty()
                          ? "none"
                          : fmt::format("{}", fmt::join(route.query_parameters, ", ")));
  }
  return {};
}

}  // namespace

Result<Route> match_route(ApiRequest& request) {
  const std::map<std::string, std::string> query = request.parameters;
  for (const Route& route : get_routes()) {
    if (route.method != request.method || !match_path(std::string(route.path), request)) continue;
    if (const Status status = check_query_parameters(route, query); !status) {
      return forward_error(status);
    }
    return route;
  }
  return make_error(ErrorCode::kNotFound, "there is no route {} {}; GET /v1/routes lists them",
                    request.method, request.path);
}

bool is_option_set(const ApiRequest& request, const std::string& key) {
  return request.body.value(key, Json()) == Json(true);
}

std::string get_text_parameter(const ApiRequest& request, const std::string& name) {
  const auto entry = request.parameters.find(name);
  return entry == request.parameters.end() ? "" : entry->second;
}

Result<uint64_t> parse_count_parameter(const ApiRequest& request, const std::string& name,
                                       uint64_t default_count, uint64_t minimum, uint64_t maximum) {
  const auto entry = request.parameters.find(name);
  if (entry == request.parameters.end()) return default_count;
  uint64_t count = 0;
  if (absl::SimpleAtoi(entry->second, &count) && count >= minimum && count <= maximum) return count;
  return make_error(ErrorCode::kInvalidArgument, "{} '{}' is not a number from {} to {}", name,
                    entry->second, minimum, maximum);
}

Result<ApiResponse> make_status_response(const Status& status) {
  if (!status) return forward_error(status);
  return make_json_response();
}

}  // namespace pairstore
