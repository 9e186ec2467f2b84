#pragma once

#include <filesystem>
#include <list>
#include <mutex>

#include "config/cluster_config.h"

namespace pairstore {

// The current contents of a cluster file. Thread-safe.
class ClusterFile {
 public:
  explicit ClusterFile(ClusterConfig config) : versions_{std::move(config)} {}

  // Reads the file again if it has changed, and ignores an invalid one. The result stays valid for
  // the lifetime of this object, because running operations and pool clients refer to it.
  const ClusterConfig& load_config();

 private:
  std::mutex mutex_;
  std::list<ClusterConfig> versions_;
  std::filesystem::file_time_type write_time_;
};

}  // namespace pairstore
