// The route table of the REST API. docs/openapi.yaml describes every route under /v1.
#pragma once

#include "manager/access/authorization.h"
#include "manager/manager.h"
#include "protocol/api/messages.h"

namespace pairstore {

struct Route {
  std::string_view method;
  std::string_view path;  // A segment such as {name} becomes one of ApiRequest::parameters.
  Role required_role;
  // Runs on one of many threads, and may block.
  Result<ApiResponse> (*handle)(Manager& manager, const ApiRequest& request);
  std::vector<std::string_view> query_parameters = {};  // Under /v1, any other is refused.
  bool has_secret_response = false;  // A success is then not recorded in the store.
  // It reports an outage or brings pools online, so it must work while no pool answers, or the
  // store is unavailable. A repetition must destroy no data.
  bool is_for_recovery = false;
  // For such a route: makes the controllers refuse the commands of every attempt that has begun.
  void (*fence_attempts)(Manager& manager, const ApiRequest& request) = nullptr;
  // It ignores a request's ID, because a repetition is harmless or is the client's decision.
  bool is_repeatable = false;
  // It changes nothing although its method is not GET, so the audit log omits a success.
  bool is_query = false;
  // True if the request could destroy or hide locked snapshots. See check_no_locks_exist().
  bool (*endangers_locked_data)(const ApiRequest& request) = nullptr;
  // For the audit log, instead of the method, the path and the body.
  std::string (*describe_action)(Manager& manager, const ApiRequest& request) = nullptr;
};

inline bool is_always_true(const ApiRequest& /*request*/) { return true; }
// True if the request's body has the member key, with the value true.
bool is_option_set(const ApiRequest& request, const std::string& key);

std::vector<Route> list_volume_routes();
std::vector<Route> list_host_routes();
std::vector<Route> list_mapping_routes();
std::vector<Route> list_host_group_routes();
std::vector<Route> list_snapshot_routes();
std::vector<Route> list_deleted_volume_routes();
std::vector<Route> list_group_routes();
std::vector<Route> list_remote_routes();
std::vector<Route> list_replication_routes();
std::vector<Route> list_pair_routes();
std::vector<Route> list_pool_routes();
std::vector<Route> list_move_routes();
std::vector<Route> list_balance_routes();
std::vector<Route> list_token_routes();
std::vector<Route> list_relay_routes();
std::vector<Route> list_audit_routes();
std::vector<Route> list_attachment_routes();
std::vector<Route> list_monitoring_routes();
std::vector<Route> list_activity_routes();
std::vector<Route> list_console_routes();

// Returns the route for request, and adds the variables of its path to request.parameters.
Result<Route> match_route(ApiRequest& request);

// Returns an empty string if the request lacks the parameter.
std::string get_text_parameter(const ApiRequest& request, const std::string& name);
Result<uint64_t> parse_count_parameter(const ApiRequest& request, const std::string& name,
                                       uint64_t default_count, uint64_t minimum, uint64_t maximum);

// For a route without options, which must not ignore one that a later release sends.
template <auto kHandle>
Result<ApiResponse> refuse_options(Manager& manager, const ApiRequest& request) {
  if (const Status status = ObjectReader(request.body).check_keys(); !status) {
    return forward_error(status);
  }
  return kHandle(manager, request);
}

// Succeeds once no restore of the store can undo the request's update of the membership.
Status confirm_membership(Manager& manager, const ApiRequest& request);

// Returns an empty object, or the error.
Result<ApiResponse> make_status_response(const Status& status);

}  // namespace pairstore
