#pragma once

#include <list>
#include <set>

#include "controller/activity_meter.h"
#include "controller/load_meter.h"
#include "controller/pool_node.h"
#include "frontend/native/relay_service.h"
#include "frontend/request_router.h"
#include "ha/coordinator.h"
#include "telemetry/events/event_log.h"

namespace pairstore {

// Answers the operator requests of admin.proto.
class AdminService {
 public:
  struct Dependencies {
    Clock& clock;
    const Network& network;
    Coordinator& coordinator;
    RequestRouter& router;
    const RelayService& relays;
    const LoadMeter& load;
    ActivityMeter& activity;
    const EventLog& events;
    const PoolNodeOptions& options;
  };

  explicit AdminService(const Dependencies& dependencies);

  void add_connection(std::unique_ptr<Connection> connection);
  [[nodiscard]] proto::PoolStatus get_status() const;

 private:
  struct AdminConnection {
    std::unique_ptr<Connection> connection;
    Task<> task;
  };

  Task<> answer_request(Connection& connection, proto::AdminRequest request);
  Task<Result<std::string>> execute_and_audit_request(const proto::AdminRequest& request);
  // Returns the reply's message.
  Task<Result<std::string>> execute_request(const proto::AdminRequest& request);
  Task<> advance_request_fence();
  Task<Status> reload_keys();
  [[nodiscard]] bool is_key_rotation_pending() const;
  Task<> wait_for_host_paths();

  Clock& clock_;
  const Network& network_;
  Coordinator& coordinator_;
  RequestRouter& router_;
  const RelayService& relays_;
  const LoadMeter& load_;
  ActivityMeter& activity_;
  const EventLog& events_;
  PoolNodeOptions options_;
  uint64_t request_fence_ = options_.incarnation;
  // The expected_request_fence of each running request that has one.
  std::multiset<uint64_t> running_fences_;
  proto::ControllerConfiguration configuration_;
  std::list<AdminConnection> connections_;
};

}  // namespace pairstore
