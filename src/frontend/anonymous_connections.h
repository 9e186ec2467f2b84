#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <string>
#include <vector>

#include "base/types.h"
#include "runtime/periodic_timer.h"

namespace pairstore {

// Bounds the connections of peers that have not authenticated, which includes discovery.
class AnonymousConnections {
 public:
  using CountsByAddress = std::map<std::string, size_t>;

  static constexpr size_t kMaxCount = 4096;
  // What eviction leaves, so that its cost is shared by many connections.
  static constexpr size_t kRetainedCount = kMaxCount / 8 * 7;
  static constexpr Duration kAuthenticationTimeout = std::chrono::seconds(30);
  // Of the unsent replies of all connections, which count in the MemoryBudget without a
  // reservation.
  static constexpr uint64_t kMaxOutputBytes = 8 * kMiB;

  // IDs must increase. Returns true if select_evictions() is due.
  [[nodiscard]] bool add_connection(uint64_t id, std::string peer_address);
  void remove_connection(uint64_t id) { connections_.erase(id); }
  // The connection stays anonymous, but kAuthenticationTimeout no longer applies.
  void cancel_timeout(uint64_t id) { connections_.at(id).has_timeout = false; }

  // Call with the size of each reply. Returns true if select_unread() is due.
  [[nodiscard]] bool add_output(uint64_t bytes) {
    output_bytes_ += bytes;
    return output_bytes_ > kMaxOutputBytes;
  }

  // Returns true if select_expired() is due.
  [[nodiscard]] bool add_tick(Duration interval);

  // The caller must close and remove the results of these. exempt_counts tells how many more
  // connections the authenticated hosts at an address have announced.
  //
  // Returns the oldest connections of the addresses that have the most.
  [[nodiscard]] std::vector<uint64_t> select_evictions(const CountsByAddress& exempt_counts);
  // Returns the connections that have exceeded kAuthenticationTimeout.
  [[nodiscard]] std::vector<uint64_t> select_expired(CountsByAddress exempt_counts = {}) const;
  // Returns the connections with the most unsent output, so that half of kMaxOutputBytes remains.
  [[nodiscard]] std::vector<uint64_t> select_unread(
      absl::FunctionRef<uint64_t(uint64_t /*id*/)> get_output_bytes);

 private:
  struct Connection {
    std::string peer_address;
    InactivityTimer age;
    bool has_timeout = true;

    [[nodiscard]] bool has_expired() const {
      return has_timeout && age.has_exceeded(kAuthenticationTimeout);
    }
  };

  std::map<uint64_t, Connection> connections_;
  size_t free_count_ = kMaxCount;  // So many more connections cannot exceed kMaxCount.
  uint64_t output_bytes_ = 0;      // An upper bound of the unsent output.
};

}  // namespace pairstore
