#include "daemon/nodes/key_file_monitor.h"

#include <condition_variable>

#include "config/config_file.h"

namespace pairstore {
namespace {

constexpr Duration kKeyFileReadInterval = std::chrono::seconds(2);

}  // namespace

KeyFileMonitor::KeyFileMonitor(const ClusterConfig& cluster) : cluster_(cluster) {
  std::ignore = load_keys();
  thread_ = std::jthread([this](const std::stop_token& stop_token) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any stopped;
    const auto is_stopped = [&stop_token] { return stop_token.stop_requested(); };
    while (!stopped.wait_for(lock, stop_token, kKeyFileReadInterval, is_stopped)) {
      std::ignore = load_keys();
    }
  });
}

Result<std::vector<std::string>> KeyFileMonitor::load_keys() {
  const std::scoped_lock load_lock(load_mutex_);
  Result<std::vector<std::string>> keys = load_master_keys(cluster_);
  const std::scoped_lock keys_lock(keys_mutex_);
  keys_ = keys.value_or(std::vector<std::string>());
  return keys;
}

std::vector<std::string> KeyFileMonitor::get_keys() const {
  const std::scoped_lock lock(keys_mutex_);
  return keys_;
}

}  // namespace pairstore
