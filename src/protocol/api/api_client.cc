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
  message.headers["Authorization"] = "Bearer " + derive_token(config.principal, config.secret);
  message.headers[kTimeoutHeader] = format_duration(request.timeout);
  if (request.method != "GET") {
    message.headers[kRequestIdHeader] = request.id;
    message.headers["Content-Type"] = kJsonContentType;
    message.body = format_canonical_json(request.body);
  }
  const Address address = add_tls_options(config, manager.name, manager.address);
  auto result = send_http_request(address, timeout, std::move(message));
  if (result) return ApiResponse{.status = result->status, .body = std::move(result->body)};
  return make_error(ErrorCode::kUnavailable, "{} at {}: {}", manager.name,
                    manager.address.to_string(), result.error().message);
}

}  // namespace

Result<Json> send_api_request(const ClusterConfig& config, ApiRequest request) {
  if (request.id.empty() && request.method != "GET") request.id = generate_random_hex(16);
  const Duration timeout = request.timeout + std::min(4 * request.timeout, kMaxResponseMargin);
  // A frozen manager accepts connections, so it would otherwise use up the whole timeout.
  std::vector<ManagerConfig> managers = config.managers;
  const auto is_responsive = [&](const ManagerConfig& manager) {
    return managers.size() == 1 ||
           send_to_manager(config, manager, {.path = "/v1/health"}, kProbeTimeout);
  };
  std::ranges::rotate(managers, std::ranges::find_if(managers, is_responsive));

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

}  // namespace pairstore
