#include "protocol/api/api_client.h"

#include "config/tls_config.h"
#include "config/units.h"
#include "protocol/api/credentials.h"
#include "protocol/api/http_client.h"

namespace pairstore {
namespace {

constexpr Duration kProbeTimeout = std::chrono::seconds(1);
// Lets a manager report the timeout of a pool or of etcd before the client's own timeout.
constexpr Duration kMaxResponseMargin = std::chrono::seconds(15);

Result<ApiResponse> send_to_manager(const ClusterConfig& config, const ManagerConfig& manager,
                                    const ApiRequest& request, Duration timeout) {
  HttpClient::Request message{.method = request.method, .target = request.path};
  for (char separator = '?'; const auto& [name, value] : request.parameters) {
    message.target +=
        fmt::format("{}{}={}", std::exchange(separator, '&'), name, encode_path_segment(value));
  }
  message.headers["Authorization"] =
      "Bearer " +
      (config.token.empty() ? derive_token(config.principal, config.secret) : config.token);
  if (!config.caller.command.empty()) {
    message.headers[kUserHeader] = encode_path_segment(config.caller.user);
    message.headers[kCommandHeader] = encode_path_segment(config.caller.command);
  }
  message.headers[kTimeoutHeader] = format_duration(request.timeout);
  if (request.method != "GET") {
    if (!request.id.empty()) message.headers[kRequestIdHeader] = request.id;
    message.headers["Content-Type"] = kJsonContentType;
    message.body = format_canonical_json(request.body);
  }
  const Address address = add_tls_options(config, manager.name, manager.address);
  auto result = send_http_request(address, timeout, std::move(message));
  if (result) return ApiResponse{.status = result->status, .body = std::move(result->body)};
  return make_error(ErrorCode::kUnavailable, "{} at {}: {}", manager.name,
                    manager.address.to_string(), result.error().message);
}

// Tries at most max_manager_count managers.
Result<Json> send_to_managers(const ClusterConfig& config, const ApiRequest& request,
                              size_t max_manager_count) {
  const Duration timeout = request.timeout + std::min(4 * request.timeout, kMaxResponseMargin);
  // A frozen manager accepts connections, so it would otherwise use up the whole timeout.
  std::vector<ManagerConfig> managers = config.managers;
  const auto is_responsive = [&](const ManagerConfig& manager) {
    return managers.size() == 1 ||
           send_to_manager(config, manager, {.path = "/v1/health"}, kProbeTimeout);
  };
  std::ranges::rotate(managers, std::ranges::find_if(managers, is_responsive));
  managers.resize(std::min(managers.size(), max_manager_count));

  std::string failures;
  for (const ManagerConfig& manager : managers) {
    const Result<ApiResponse> response = send_to_manager(config, manager, request, timeout);
    if (response) return parse_response(*response);
    failures += response.error().message + "; ";
  }
  return make_error(
      ErrorCode::kUnavailable, "no manager answered: {}start one with `pairstore manager NODE`{}",
      failures,
      request.method == "GET" ? "" : "; one that has received the change may still apply it");
}

}  // namespace

Result<Json> send_api_request(const ClusterConfig& config, ApiRequest request) {
  if (request.id.empty() && request.method != "GET") request.id = generate_random_hex(16);
  return send_to_managers(config, request, SIZE_MAX);
}

Result<Json> send_api_request_once(const ClusterConfig& config, const ApiRequest& request) {
  return send_to_managers(config, request, 1);
}

Result<Json> send_manager_request(const ClusterConfig& config, const ManagerConfig& manager,
                                  const ApiRequest& request, Duration timeout) {
  const Result<ApiResponse> response = send_to_manager(config, manager, request, timeout);
  return response ? parse_response(*response) : forward_error(response);
}

}  // namespace pairstore
