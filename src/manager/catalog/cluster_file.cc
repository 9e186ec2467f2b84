#include "manager/catalog/cluster_file.h"

#include "base/logger.h"
#include "config/config_file.h"

namespace pairstore {

const ClusterConfig& ClusterFile::load_config() {
  const std::scoped_lock lock(mutex_);
  const std::string& path = versions_.front().path;
  std::error_code error;
  const auto write_time = std::filesystem::last_write_time(path, error);
  if (error || std::exchange(write_time_, write_time) == write_time) return versions_.back();
  if (Result<ClusterConfig> config = load_cluster_config(path)) {
    versions_.push_back(std::move(*config));
  } else {
    Logger("catalog").log_error("keeping the previous configuration: {}", config.error().message);
  }
  return versions_.back();
}

}  // namespace pairstore
