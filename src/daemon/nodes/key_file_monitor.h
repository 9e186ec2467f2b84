#pragma once

#include <mutex>
#include <thread>

#include "config/cluster_config.h"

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

 private:
  const ClusterConfig& cluster_;
  std::mutex load_mutex_;
  mutable std::mutex keys_mutex_;
  std::vector<std::string> keys_;
  std::jthread thread_;
};

}  // namespace pairstore
