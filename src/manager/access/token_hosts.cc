#include "manager/access/token_hosts.h"

#include <absl/time/clock.h>

#include "manager/access/token_record.h"
#include "protocol/host_rules.h"

namespace pairstore {
namespace {

// The upper bits of a token host's registration ID, which is random for any other host.
constexpr uint64_t kTokenHostMarker = 0x746f6b65;
constexpr unsigned kTokenHostMarkerShift = 32;
// A token that was created for longer counts as expiring during its last so many seconds.
constexpr int64_t kExpiryWarningSeconds = int64_t{14} * 24 * 60 * 60;

uint64_t make_registration_id(const std::string& token_id) {
  return (kTokenHostMarker << kTokenHostMarkerShift) |
         std::stoull(hash_token(token_id).substr(0, 8), nullptr, 16);
}

void update_token_metrics(const TokenRecords& tokens, AccessMetrics& metrics) {
  const int64_t warning_time = absl::ToUnixSeconds(absl::Now()) + kExpiryWarningSeconds;
  metrics.valid_token_count = tokens.size();
  metrics.expiring_token_count = std::ranges::count_if(tokens, [warning_time](const auto& entry) {
    const TokenRecord& token = entry.second;
    return token.expiry_unix_seconds > token.creation_unix_seconds + kExpiryWarningSeconds &&
           token.expiry_unix_seconds < warning_time;
  });
}

}  // namespace

bool is_token_host(const proto::HostRecord& host) {
  return !is_host_deleted(host) && host.name().starts_with(kTokenHostPrefix) &&
         host.registration_id() >> kTokenHostMarkerShift == kTokenHostMarker;
}

Result<proto::HostRecord> register_token_host(Manager& manager, const ApiRequest& request) {
  const std::string name = std::string(kTokenHostPrefix) + request.caller.token_name;
  const uint64_t registration_id = make_registration_id(request.token_id);
  Result<proto::HostRecord> host = manager.hosts.find_host(name, request.timeout);
  if (host && host->registration_id() == registration_id) return host;
  if (host && is_token_host(*host)) {
    // It belongs to an earlier token of this name. A pool removes its mappings when it gets the
    // deletion or the new registration.
    const Status status = manager.hosts.delete_hosts({&*host, 1}, request.timeout);
    if (!status) return forward_error(status);
  }
  const auto create = [&](proto::HostRecord& record) -> Status {
    if (is_host_deleted(record)) {
      record.set_registration_id(registration_id);
      record.set_credential_id(std::stoull(generate_random_hex(8), nullptr, 16) | 1U);
    }
    if (record.registration_id() == registration_id) return {};
    return make_error(ErrorCode::kAlreadyExists,
                      "host '{}' does not belong to this token; use a token with another name",
                      name);
  };
  return manager.hosts.update_host(name, create, "", request.timeout);
}

Status maintain_tokens(Manager& manager, Duration timeout) {
  // In this order, the token of each host has been created before the read of the tokens.
  const Result<HostRecords> hosts = manager.hosts.list_hosts(timeout, kTokenHostPrefix);
  Result<TokenRecords> tokens =
      hosts ? read_unrevoked_tokens(*manager.store) : forward_error(hosts);
  if (!tokens) return forward_error(tokens);
  std::erase_if(*tokens, [](const auto& entry) { return entry.second.has_expired(); });
  update_token_metrics(*tokens, manager.access_metrics);
  std::vector<proto::HostRecord> ended_hosts;
  for (const auto& [name, host] : *hosts) {
    if (!is_token_host(host)) continue;
    const auto token = tokens->find(name.substr(kTokenHostPrefix.size()));
    // Release 0.2.0 let an operator give the host an NQN or an IQN.
    if (token == tokens->end() || can_be_stock_host(host) ||
        make_registration_id(token->second.get_id()) != host.registration_id()) {
      ended_hosts.push_back(host);
    }
  }
  return manager.hosts.delete_hosts(ended_hosts, timeout);
}

}  // namespace pairstore
