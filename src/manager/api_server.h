#pragma once

#include <thread>

#include "audit/audit_log.h"
#include "manager/manager.h"
#include "metrics/metric_set.h"

namespace httplib {
class Server;
}

namespace pairstore {

// Serves the route table over HTTP until it is destroyed. It authenticates and authorizes each
// request, and records every change and every refusal in the audit log.
class ApiServer {
 public:
  ApiServer(Manager& manager, AuditLog audit_log);
  ~ApiServer();

  Status start_listening(const Address& address);
  // Thread-safe.
  void add_metrics(MetricSet& metrics) const;

 private:
  void install_handlers();

  Manager& manager_;
  AuditLog audit_log_;
  std::array<std::atomic<uint64_t>, 6> response_counts_{};  // By the first digit of the status.
  std::unique_ptr<httplib::Server> server_;
  std::jthread accept_thread_;
};

}  // namespace pairstore
