#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "base/task.h"
#include "config/cluster_config.h"
#include "runtime/clock.h"

namespace pairstore {

// Reads the key files periodically, so that an event loop can tell whether they would unlock its
// pool after a restart, without waiting for their file system. Thread-safe.
class KeyFileMonitor {
 public:
  explicit KeyFileMonitor(const ClusterConfig& cluster);

  // Reads them now. See load_master_keys().
  Result<std::vector<std::string>> load_keys();
  // Returns the keys of the last read, or none if it has failed.
  [[nodiscard]] std::vector<std::string> get_keys() const;
  // Makes the key files survive a power loss, on the monitor's thread.
  Task<Status> sync_keys(Clock& clock);

 private:
  void run_thread(const std::stop_token& stop_token);
  // Returns nullopt until the sync with this number, or a later one, has ended.
  [[nodiscard]] std::optional<Status> find_sync_result(uint64_t number) const;
  uint64_t request_sync();

  const ClusterConfig& cluster_;
  std::mutex load_mutex_;
  mutable std::mutex mutex_;  // For the members up to sync_result_.
  std::condition_variable_any sync_requested_;
  std::vector<std::string> keys_;
  uint64_t requested_sync_count_ = 0;
  uint64_t finished_sync_count_ = 0;
  Status sync_result_;
  std::jthread thread_;
};

}  // namespace pairstore
