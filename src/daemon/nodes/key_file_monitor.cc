#include "daemon/nodes/key_file_monitor.h"

#include <fcntl.h>
#include <unistd.h>

#include <system_error>

#include "base/directory_sync.h"
#include "config/config_file.h"
#include "runtime/condition.h"

namespace pairstore {
namespace {

constexpr Duration kKeyFileReadInterval = std::chrono::seconds(2);
constexpr Duration kKeySyncPollInterval = std::chrono::milliseconds(2);

Status sync_key_file(const std::string& path) {
  const int file = open(path.c_str(), O_RDONLY | O_CLOEXEC);
  const int error_number = file >= 0 && fsync(file) == 0 ? 0 : errno;
  if (file >= 0) close(file);
  if (error_number == 0) return sync_parent_directories(path);
  // The last two are from a file system that has nothing to sync.
  if (error_number == ENOENT || error_number == EINVAL || error_number == EROFS) return {};
  return make_error(ErrorCode::kIoError, "cannot sync {}: {}", path,
                    std::generic_category().message(error_number));
}

// In this order, a concurrent rename of the new file cannot hide it.
Status sync_key_files(const ClusterConfig& cluster) {
  const Status status = sync_key_file(get_new_key_path(cluster));
  return status ? sync_key_file(cluster.key_file) : status;
}

}  // namespace

KeyFileMonitor::KeyFileMonitor(const ClusterConfig& cluster) : cluster_(cluster) {
  std::ignore = load_keys();
  // A new pool is about to depend on a file that may just have been copied.
  std::ignore = sync_key_files(cluster_);
  thread_ = std::jthread([this](const std::stop_token& stop_token) { run_thread(stop_token); });
}

Result<std::vector<std::string>> KeyFileMonitor::load_keys() {
  const std::scoped_lock load_lock(load_mutex_);
  Result<std::vector<std::string>> keys = load_master_keys(cluster_);
  const std::scoped_lock lock(mutex_);
  keys_ = keys.value_or(std::vector<std::string>());
  return keys;
}

std::vector<std::string> KeyFileMonitor::get_keys() const {
  const std::scoped_lock lock(mutex_);
  return keys_;
}

Task<Status> KeyFileMonitor::sync_keys(Clock& clock) {
  const uint64_t number = request_sync();
  while (true) {
    if (const std::optional<Status> result = find_sync_result(number)) co_return *result;
    co_await sleep_for(clock, kKeySyncPollInterval);
  }
}

uint64_t KeyFileMonitor::request_sync() {
  const std::scoped_lock lock(mutex_);
  sync_requested_.notify_one();
  return ++requested_sync_count_;
}

std::optional<Status> KeyFileMonitor::find_sync_result(uint64_t number) const {
  const std::scoped_lock lock(mutex_);
  return finished_sync_count_ >= number ? std::optional(sync_result_) : std::nullopt;
}

void KeyFileMonitor::run_thread(const std::stop_token& stop_token) {
  while (true) {
    std::unique_lock lock(mutex_);
    const bool is_sync_requested =
        sync_requested_.wait_for(lock, stop_token, kKeyFileReadInterval,
                                 [this] { return requested_sync_count_ > finished_sync_count_; });
    const uint64_t number = requested_sync_count_;
    lock.unlock();
    if (stop_token.stop_requested()) return;
    std::ignore = load_keys();
    if (!is_sync_requested) continue;
    Status result = sync_key_files(cluster_);
    lock.lock();
    sync_result_ = std::move(result);
    finished_sync_count_ = number;
  }
}

}  // namespace pairstore
