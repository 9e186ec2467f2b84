#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "base/task.h"
#include "config/cluster_config.h"
#include "protocol/admin.pb.h"
#include "runtime/runtime.h"

namespace pairstore {

inline constexpr Duration kDefaultStatusTimeout = std::chrono::seconds(1);

// What both controllers, and the mailbox if neither serves, report about one pool.
struct PoolView {
  PoolLocator pool;
  std::array<Result<proto::PoolStatus>, kControllerCount> replies;
  // The newest record of all sources. Its epoch is 0 if no source has one.
  proto::MailboxRecord record;
  // The owner does not answer this machine, but the shelves receive its heartbeats.
  bool is_owner_unreachable = false;
  // record includes that of a majority of the shelves, which were asked because no controller
  // serves.
  bool has_read_mailbox = false;

  // Returns nullopt if the pool is offline or its owner is unreachable. A controller that has not
  // yet noticed that record names its partner does not count as serving.
  [[nodiscard]] std::optional<size_t> get_server_index() const;
  // Returns the reply of the serving controller, or else any reply, or else an empty message.
  [[nodiscard]] const proto::PoolStatus& get_best_reply() const;
  // True if the shelf is running, and is out of use only because it or its network is too slow.
  [[nodiscard]] bool is_shelf_slow(size_t shelf_index) const;
  // True if both controllers report that the pool has not been created.
  [[nodiscard]] bool is_awaiting_creation() const;
  // Empty exactly if the pool is online.
  [[nodiscard]] std::string get_offline_reason() const;
  // Why the owner's partner could not take the pool now. Empty if it could.
  [[nodiscard]] std::string get_takeover_obstacle() const;
  // Completes a sentence that starts with the pool's name. Empty if no node or data disk is missing
  // or behind.
  [[nodiscard]] std::string get_redundancy_problem() const;
  [[nodiscard]] const std::string& get_controller_name(size_t controller_index) const;
};

// Takes at most twice timeout.
Task<PoolView> fetch_pool_view(Runtime& runtime, PoolLocator pool, Duration timeout);
Task<std::vector<PoolView>> fetch_pool_views(Runtime& runtime, std::vector<PoolLocator> pools,
                                             Duration timeout);
// Fetches the views of all pools concurrently, in the order of list_pools().
Task<std::vector<PoolView>> fetch_pool_views(Runtime& runtime, const ClusterConfig& cluster,
                                             Duration timeout);

// True if the node is running, but it and this machine do not accept each other.
bool is_authentication_error(const Error& error);

}  // namespace pairstore
