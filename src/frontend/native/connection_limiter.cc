#include "frontend/native/connection_limiter.h"

#include "protocol/connection_rules.h"
#include "protocol/host_rules.h"

namespace pairstore {
namespace {

// The share of connections.max_count that hosts without a valid credential may open in addition.
constexpr uint64_t kInvalidCredentialDivisor = 4;

}  // namespace

Result<ConnectionSlot> ConnectionLimiter::acquire_slot(const Principal& principal,
                                                       const HostTable* hosts,
                                                       size_t mapping_count) {
  const CredentialId credential_id = principal.credential_id;
  const bool is_registered = !principal.is_administrator();
  // In a reconnect storm, the time for each valid host must not grow with the number of hosts.
  if (hosts != nullptr && (last_table_ != std::pair(hosts, hosts->get_change_count()) ||
                           (is_registered && !is_valid(credential_id)))) {
    last_table_ = {hosts, hosts->get_change_count()};
    valid_credential_ids_.emplace();
    for (const auto& [name, host] : hosts->get_records()) {
      for (const CredentialId id : list_valid_credentials(host)) valid_credential_ids_->insert(id);
    }
  }
  const auto entry = counts_.find(credential_id);
  const uint64_t count = entry == counts_.end() ? 0 : entry->second;
  const proto::HostRecord* record = hosts == nullptr || !is_valid(credential_id)
                                        ? nullptr
                                        : hosts->find_by_name(principal.host_name);
  const uint64_t host_limit = get_host_connection_limit(settings_, record, mapping_count);
  if (is_registered && count >= host_limit) {
    return make_error(ErrorCode::kUnavailable,
                      "host '{}' has its limit of {} connections; close some or raise "
                      "connections.max_count_per_host",
                      principal.host_name, host_limit);
  }
  if (is_registered && !is_valid(credential_id)) {
    if (count_host_connections(/*has_valid_credential=*/false) >
        settings_.max_count / kInvalidCredentialDivisor) {
      return make_error(ErrorCode::kUnavailable,
                        "the pool does not know the credential of host '{}', and has its limit of "
                        "such connections; map a volume to the host, or renew its host file",
                        principal.host_name);
    }
  } else if (is_registered
                 ? registered_count_ >= settings_.max_count &&
                       count_host_connections(/*has_valid_credential=*/true) >= settings_.max_count
                 : count >= settings_.max_count) {
    return make_error(ErrorCode::kUnavailable,
                      "the pool has its limit of {} connections; close some or raise "
                      "connections.max_count",
                      settings_.max_count);
  }
  ++counts_[credential_id];
  if (is_registered) ++registered_count_;
  return ConnectionSlot(nullptr, [this, credential_id, is_registered](void* /*unused*/) {
    if (is_registered) --registered_count_;
    if (--counts_[credential_id] == 0) counts_.erase(credential_id);
  });
}

bool ConnectionLimiter::is_valid(CredentialId credential_id) const {
  return !valid_credential_ids_ || valid_credential_ids_->contains(credential_id);
}

uint64_t ConnectionLimiter::count_host_connections(bool has_valid_credential) const {
  uint64_t total = 0;
  for (const auto& [credential_id, count] : counts_) {
    if (credential_id != kAdministratorCredentialId &&
        is_valid(credential_id) == has_valid_credential)
      total += count;
  }
  return total;
}

}  // namespace pairstore
