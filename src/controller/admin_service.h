#pragma once

#include <list>

#include "controller/load_meter.h"
#include "controller/pool_node.h"
#include "ha/coordinator.h"
#include "telemetry/events/event_log.h"

namespace pairstore {

// Answers the operator requests of admin.proto.
class AdminService {
 public:
  AdminService(Coordinator& coordinator, const LoadMeter& load, const EventLog& events,
               PoolNodeOptions options);

  void add_connection(std::unique_ptr<Connection> connection);
  [[nodiscard]] proto::PoolStatus get_status() const;

 private:
  struct Session {
    std::unique_ptr<Connection> connection;
    Task<> task;
  };

  Task<> answer_request(Connection& connection, proto::AdminRequest request);
  // Returns the reply's message.
  Task<Result<std::string>> execute_request(const proto::AdminRequest& request);

  Coordinator& coordinator_;
  const LoadMeter& load_;
  const EventLog& events_;
  PoolNodeOptions options_;
  proto::ControllerConfiguration configuration_;
  std::list<Session> sessions_;
};

}  // namespace pairstore
