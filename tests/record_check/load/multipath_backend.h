// Keeps a connection on each path, and sends each request on the path that last executed one.
#pragma once

#include <list>
#include <thread>

#include "record_check/load/connection.h"

namespace pairstore::record_check {

struct PathAddress {
  bool operator==(const PathAddress&) const = default;

  std::string address;
  std::string target;
  uint32_t unit = 0;  // The NSID or LUN.
};

// What a protocol gets to run one connection of a path.
struct PathContext {
  const PathAddress& path;
  uint32_t path_index = 0;  // Unique in the process.
  std::stop_token stop_token;
  // Carries requests on the connection until it closes, the path is removed, the connection's
  // lifetime ends, or the function, which is called every 10 ms, returns false.
  std::function<void(const std::shared_ptr<Connection>&, const std::function<bool()>&)>
      serve_requests;
};

class PathProtocol {
 public:
  virtual ~PathProtocol() = default;

  [[nodiscard]] virtual BackendLimits get_limits() const = 0;
  // Connects, calls context.serve_requests() if that succeeds, and disconnects.
  virtual void run_connection(const PathContext& context) = 0;
  // Returns Outcome::kLost for a status after which a host tries another path.
  virtual Outcome execute_request(Connection& connection, uint32_t unit, Request& request) = 0;
};

class MultipathBackend : public Backend {
 public:
  MultipathBackend(const LoadOptions& options, const RecordWriter& record,
                   std::unique_ptr<PathProtocol> protocol);

  [[nodiscard]] BackendLimits get_limits() const override { return protocol_->get_limits(); }
  Outcome execute_request(Request& request) override;

 private:
  struct Route {
    std::shared_ptr<Connection> connection;
    uint32_t unit = 0;
  };

  [[nodiscard]] std::vector<PathAddress> list_paths() const;
  void follow_paths(const std::stop_token& stop_token);
  void run_path(const std::stop_token& stop_token, const PathAddress& path, uint32_t path_index);
  void serve_requests(const PathContext& context, const std::shared_ptr<Connection>& connection,
                      const std::function<bool()>& is_healthy);
  Route wait_for_route();

  const LoadOptions& options_;
  const RecordWriter& record_;
  std::unique_ptr<PathProtocol> protocol_;
  std::mutex mutex_;
  std::list<Route> routes_;  // The first is the active one.
  std::jthread path_follower_;
};

}  // namespace pairstore::record_check
