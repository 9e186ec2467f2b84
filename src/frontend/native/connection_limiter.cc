#include "frontend/native/connection_limiter.h"

namespace pairstore {

Result<ConnectionSlot> ConnectionLimiter::acquire_slot(const Principal& principal) {
  const CredentialId credential_id = principal.credential_id;
  const bool is_registered = !principal.is_administrator();
  const auto entry = counts_.find(credential_id);
  const uint64_t count = entry == counts_.end() ? 0 : entry->second;
  if (is_registered && count >= settings_.max_count_per_host) {
    return make_error(ErrorCode::kUnavailable,
                      "host '{}' has its limit of {} connections; close some or raise "
                      "connections.max_count_per_host",
                      principal.host_name, settings_.max_count_per_host);
  }
  if ((is_registered ? registered_host_total_ : count) >= settings_.max_count) {
    return make_error(ErrorCode::kUnavailable,
                      "the pool has its limit of {} connections; close some or raise "
                      "connections.max_count",
                      settings_.max_count);
  }
  ++counts_[credential_id];
  if (is_registered) ++registered_host_total_;
  return ConnectionSlot(nullptr, [this, credential_id, is_registered](void* /*unused*/) {
    if (--counts_[credential_id] == 0) counts_.erase(credential_id);
    if (is_registered) --registered_host_total_;
  });
}

}  // namespace pairstore
