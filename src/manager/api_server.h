#pragma once

#include <thread>

#include "audit/audit_log.h"
#include "manager/manager.h"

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

 private:
  void install_handlers();

  Manager& manager_;
  AuditLog audit_log_;
  std::unique_ptr<httplib::Server> server_;
  std::jthread accept_thread_;
};

}  // namespace pairstore
