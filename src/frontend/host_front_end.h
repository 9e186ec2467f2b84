#pragma once

#include "frontend/path_table.h"
#include "pool/pool_server.h"

namespace pairstore {

// All front ends of a pool, as the coordinator sees them.
class HostFrontEnd : public ReplySink {
 public:
  // state stays current until the next call. It is null unless this controller is the pool's owner
  // or its in_sync partner.
  virtual void set_pool_state(const PoolState* state) = 0;
  // Announces the epoch, and passes requests to server until stop_serving().
  virtual void start_serving(PoolServer& server, const proto::OwnerAnnouncement& announcement) = 0;
  // After a handover, no unanswered request has been journaled.
  virtual void stop_serving(bool is_handover) = 0;
  virtual void set_offline_reason(const std::string& reason) = 0;

  [[nodiscard]] virtual const PathTable& get_paths() const = 0;
};

}  // namespace pairstore
