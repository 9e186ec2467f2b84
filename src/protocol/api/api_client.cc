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

// Returns how many kinds of nodes the manager cannot reach, or SIZE_MAX if it does not answer. A
// frozen manager accepts connections, so a request would otherwise use up its whole timeout.
size_t probe_manager(const ClusterConfig& config, const ManagerConfig& manager) {
  const auto response = send_to_manager(config, manager, {.path = "/v1/health"}, kProbeTimeout);
  if (!response) return SIZE_MAX;
  return parse_response(*response).value_or(Json::object()).value("unreachable", Json()).size();
}

// Moves the first of the managers with the lowest result of probe_manager() to the front, and
// returns that result.
size_t select_manager(const ClusterConfig& config, std::span<ManagerConfig> managers) {
  size_t best_index = 0;
  size_t best_result = SIZE_MAX;
  for (size_t index = 0; index < managers.size() && best_result != 0; ++index) {
    const size_t result = probe_manager(config, managers[index]);
    if (result < best_result) best_index = index;
    best_result = std::min(best_result, result);
  }
  std::ranges::rotate(managers, managers.begin() + static_cast<ptrdiff_t>(best_index));
  return best_result;
}

// True if the error is one of a manager that is cut off, and others[0] then is a better one.
bool should_try_other_manager(const ClusterConfig& config, const ManagerConfig& manager,
                              const Error& error, std::span<ManagerConfig> others) {
  if (others.empty() || !error.is_retryable()) return false;
  const size_t result = probe_manager(config, manager);
  return result != 0 && select_manager(config, others) < result;
}

// Tries at most max_manager_count managers.
Result<Json> send_to_managers(const ClusterConfig& config, const ApiRequest& request,
                              size_t max_manager_count) {
  const Duration timeout = request.timeout + std::min(4 * request.timeout, kMaxResponseMargin);
  std::vector<ManagerConfig> managers = config.managers;
  if (managers.size() > 1) select_manager(config, managers);
  managers.resize(std::min(managers.size(), max_manager_count));

  std::string failures;
  for (size_t index = 0; index < managers.size(); ++index) {
    const Result<ApiResponse> response = send_to_manager(config, managers[index], request, timeout);
    Result<Json> body = response ? parse_response(*response) : forward_error(response);
    if (body || (response && !should_try_other_manager(config, managers[index], body.error(),
                                                       std::span(managers).subspan(index + 1)))) {
      return body;
    }
    failures += body.error().message + "; ";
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
