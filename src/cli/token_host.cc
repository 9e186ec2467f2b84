#include "cli/token_host.h"

#include "protocol/api/api_client.h"

namespace pairstore {

Result<ClusterConfig> exchange_token_for_host(const ClusterConfig& cluster, Json body) {
  if (cluster.token.empty()) return cluster;
  const Result<Json> host = send_api_request(
      cluster, {.method = "POST", .path = "/v1/attachments", .body = std::move(body)});
  const auto credential_id =
      host ? parse_credential_id(host->value("credential_id", "")) : forward_error(host);
  if (!credential_id) return forward_error(credential_id);
  ClusterConfig config = cluster;
  config.principal = {host->value("host", ""), *credential_id};
  config.secret = host->value("secret", "");
  config.token.clear();
  config.caller = {};
  config.path.clear();  // It holds no credential to reload.
  return config;
}

}  // namespace pairstore
