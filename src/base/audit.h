#pragma once

#include <string>

#include "base/error.h"

namespace pairstore {

// Not a valid name of a token or a host.
inline constexpr const char* kClusterSecretPrincipal = "(cluster secret)";

// A change, a read of a snapshot, or a refused access. No member may hold a secret.
struct AuditEvent {
  std::string pool_name;
  std::string user_name;  // Empty if the peer has not authenticated.
  std::string action;
  Status result;
  // Of an operator's request, as its client states them.
  std::string client_user;
  std::string command;
};

class AuditSink {
 public:
  virtual ~AuditSink() = default;

  // Thread-safe, and does not wait for I/O.
  virtual void add_event(AuditEvent event) = 0;
};

// The audit sink belongs to the process. Call only while no event loop runs. With a null
// sink, which is the default, events are discarded.
void set_audit_sink(AuditSink* sink);
void record_audit_event(AuditEvent event);

}  // namespace pairstore
