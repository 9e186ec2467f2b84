#pragma once

#include <list>

#include "ha/coordinator.h"

namespace pairstore {

// Answers the operator requests of admin.proto.
class AdminService {
 public:
  explicit AdminService(Coordinator& coordinator) : coordinator_(coordinator) {}

  void add_connection(std::unique_ptr<Connection> connection);

 private:
  struct Session {
    std::unique_ptr<Connection> connection;
    Task<> task;
  };

  Task<> answer_request(Connection& connection, proto::AdminRequest request);
  // Returns the reply's message.
  Task<Result<std::string>> execute_request(const proto::AdminRequest& request);

  Coordinator& coordinator_;
  std::list<Session> sessions_;
};

}  // namespace pairstore
