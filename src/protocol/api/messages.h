// The requests and responses of the REST API, apart from HTTP. See docs/openapi.yaml.
#pragma once

#include <map>

#include "base/types.h"
#include "config/cluster_config.h"
#include "protocol/api/json.h"
#include "protocol/api/roles.h"

namespace pairstore {

inline constexpr const char* kRequestIdHeader = "Idempotency-Key";
inline constexpr const char* kTimeoutHeader = "Request-Timeout";
// Percent-encoded, and only for the audit log. See proto::Caller.
inline constexpr const char* kUserHeader = "Pairstore-User";
inline constexpr const char* kCommandHeader = "Pairstore-Command";
inline constexpr const char* kJsonContentType = "application/json";
inline constexpr Duration kDefaultApiTimeout = std::chrono::seconds(15);  // Outlasts a takeover.
inline constexpr Duration kMaxApiTimeout = std::chrono::minutes(2);

struct ApiRequest {
  std::string method = "GET";
  std::string path;  // Percent-encoded.
  Json body = Json::object();
  // Changes with equal, non-empty IDs are applied once.
  std::string id;
  Duration timeout = kDefaultApiTimeout;  // For each answer of a pool.
  // The query parameters. The server adds the variables in the route's path.
  std::map<std::string, std::string> parameters;
  std::string host_name;  // Set by the server if the client is a registered host.
  // Set by the server. The token's name is empty for the cluster secret and for a host.
  Caller caller;
  Role role = Role::kAdministrator;
  std::string token_id;  // Differs between two tokens that have had the same name.
  // Set by the server if the client can repeat the request. Each attempt has its own.
  std::string attempt_id;
};

struct ApiResponse {
  int status = 200;
  std::string body;
  std::string content_type = kJsonContentType;
};

ApiResponse make_json_response(const Json& body = Json::object());
ApiResponse make_error_response(const Error& error);
// Reverses the two functions above.
Result<Json> parse_response(const ApiResponse& response);

std::string encode_path_segment(std::string_view text);
std::string decode_url_component(const std::string& component);
// Returns /v1/COLLECTION/NAME followed by suffix, with name percent-encoded.
std::string make_resource_path(std::string_view collection, std::string_view name,
                               std::string_view suffix = "");

}  // namespace pairstore
