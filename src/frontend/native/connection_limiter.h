#pragma once

#include <map>
#include <memory>

#include "base/error.h"
#include "config/settings.h"
#include "protocol/principal.h"

namespace pairstore {

// Destroying it stops counting its connection. It must not outlive its ConnectionLimiter.
using ConnectionSlot = std::shared_ptr<void>;

// Bounds the host connections to one pool on one controller. The administrator's connections are
// counted apart from those of the registered hosts, so that no host can prevent its own revocation.
class ConnectionLimiter {
 public:
  explicit ConnectionLimiter(const Settings::Connections& settings) : settings_(settings) {}

  // Fails with kUnavailable at a limit.
  Result<ConnectionSlot> acquire_slot(const Principal& principal);

 private:
  const Settings::Connections& settings_;
  // By credential and not by name, so that a revoked credential cannot exclude its successor.
  std::map<CredentialId, uint64_t> counts_;
  uint64_t registered_host_total_ = 0;
};

}  // namespace pairstore
