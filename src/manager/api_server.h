#pragma once

#include "manager/manager.h"
#include "telemetry/audit/audit_log.h"
#include "telemetry/http/http_server.h"
#include "telemetry/metrics/metric_set.h"

namespace pairstore {

// Serves the route table over HTTP until it is destroyed. It authenticates and authorizes each
// request, and records every change and every refusal in the audit log.
class ApiServer {
 public:
  ApiServer(Manager& manager, AuditLog audit_log);

  Status start_listening(const Address& address);
  // Thread-safe.
  void add_metrics(MetricSet& metrics) const;

 private:
  HttpResponse handle_request(const HttpRequest& message);

  Manager& manager_;
  AuditLog audit_log_;
  std::array<std::atomic<uint64_t>, 6> response_counts_{};  // By the first digit of the status.
  std::unique_ptr<HttpServer> server_;
};

}  // namespace pairstore
