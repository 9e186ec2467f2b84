#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>

#include "base/error.h"
#include "config/settings.h"
#include "pool/access/host_table.h"
#include "protocol/principal.h"

namespace pairstore {

// Destroying it stops counting its connection. It must not outlive its ConnectionLimiter.
using ConnectionSlot = std::shared_ptr<void>;

// Bounds the host connections to one pool on one controller. The administrator's connections are
// counted apart from those of the registered hosts, so that no host can prevent its own revocation.
// A credential that is revoked, or that the pool does not know yet, holds none of those slots: such
// connections share a smaller limit, within which they learn that their access is refused.
class ConnectionLimiter {
 public:
  explicit ConnectionLimiter(const Settings::Connections& settings) : settings_(settings) {}

  // Fails with kUnavailable at a limit. hosts is null if the pool's hosts are not known now.
  // mapping_count is that of the principal's host.
  Result<ConnectionSlot> acquire_slot(const Principal& principal, const HostTable* hosts,
                                      size_t mapping_count = 0);

 private:
  [[nodiscard]] bool is_valid(CredentialId credential_id) const;
  // Of the hosts whose credentials are valid, or of the other hosts.
  [[nodiscard]] uint64_t count_host_connections(bool has_valid_credential) const;

  const Settings::Connections& settings_;
  // By credential and not by name, so that a revoked credential cannot exclude its successor.
  std::map<CredentialId, uint64_t> counts_;
  std::optional<std::set<CredentialId>> valid_credential_ids_;  // From the last table.
  std::pair<const HostTable*, uint64_t> last_table_;  // With its change count. Only compared.
  uint64_t registered_count_ = 0;                     // Without the administrator's connections.
};

}  // namespace pairstore
