#pragma once

#include "config/cluster_config.h"
#include "protocol/connection.h"
#include "protocol/shelf_protocol.h"

namespace pairstore {

// Sends the data of log writes to other shelves. It reports no failure and repeats nothing, because
// the controller supplies data that is late.
class LogForwarder {
 public:
  LogForwarder(Runtime& runtime, const PoolLocator& pool);

  // Fails only if target is invalid.
  Status forward_data(Epoch epoch, const ForwardTarget& target, ByteSpan data);
  // Call periodically.
  void close_silent_connections();

 private:
  struct Peer {
    Endpoint endpoint;
    std::unique_ptr<Connection> connection;
    size_t pending_count = 0;
    TimePoint activity_time;  // Of the last reply, or of the first pending request.
  };

  void connect_peer(Peer& peer);

  Runtime& runtime_;
  Duration timeout_;
  std::array<Peer, kQuorumShelfCount> peers_;
  uint64_t last_request_id_ = 0;
};

}  // namespace pairstore
