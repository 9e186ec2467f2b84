#include "runtime/linux/mapped_file_monitor.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "base/types.h"
#include "runtime/linux/errno_error.h"

namespace pairstore {
namespace {

constexpr Duration kCheckInterval = std::chrono::milliseconds(200);

// No timestamp is requested: since Linux 6.13 that makes the next store update the inode.
bool read_attributes(const FileDescriptor& file, struct statx& attributes) {
  return statx(file.get(), "", AT_EMPTY_PATH, STATX_TYPE | STATX_INO | STATX_SIZE, &attributes) ==
         0;
}

auto get_file_id(const struct statx& attributes) {
  return std::tuple(attributes.stx_dev_major, attributes.stx_dev_minor, attributes.stx_ino);
}

}  // namespace

MappedFileMonitor::MappedFileMonitor(FileDescriptor file, std::string path,
                                     std::optional<uint64_t> end_offset)
    : file_(std::move(file)),
      path_(std::move(path)),
      end_offset_(end_offset),
      thread_(std::bind_front(&MappedFileMonitor::run_checks, this)) {}

Status MappedFileMonitor::get_status() const {
  const std::lock_guard lock(mutex_);
  return status_;
}

void MappedFileMonitor::run_checks(const std::stop_token& stop_token) {
  std::condition_variable_any stop_condition;
  std::unique_lock lock(mutex_);
  while (!stop_condition.wait_for(lock, stop_token, kCheckInterval,
                                  [&] { return stop_token.stop_requested(); })) {
    lock.unlock();
    Status status = check_file();
    lock.lock();
    status_ = std::move(status);
  }
}

Status MappedFileMonitor::check_file() {
  // Fails with EIO if ext4 or XFS has shut down, and with EROFS if it has become read-only.
  const FileDescriptor named_file(open(path_.c_str(), O_RDWR | O_CLOEXEC | O_NONBLOCK));
  if (!named_file.is_open()) {
    const bool is_resource_limit = errno == EMFILE || errno == ENFILE || errno == ENOMEM;
    return is_resource_limit ? get_status() : make_errno_error("open", path_);
  }
  struct statx named_attributes{};
  struct statx attributes{};
  if (!read_attributes(named_file, named_attributes) || !read_attributes(file_, attributes)) {
    return make_errno_error("get the attributes of", path_);
  }
  if (get_file_id(named_attributes) != get_file_id(attributes)) {
    return make_error(ErrorCode::kIoError, "{} was replaced by another file", path_);
  }
  if (!end_offset_) return {};
  if (S_ISREG(attributes.stx_mode) && attributes.stx_size < *end_offset_) {
    return make_error(ErrorCode::kIoError, "{} was truncated to {} bytes, but must have {}", path_,
                      attributes.stx_size, *end_offset_);
  }
  // This starts no writeback, and reports a failure of any page of the file.
  if (writeback_status_ && sync_file_range(file_.get(), 0, 1, SYNC_FILE_RANGE_WAIT_BEFORE) != 0 &&
      (errno == EIO || errno == ENOSPC)) {
    writeback_status_ = make_errno_error("write back", path_);
  }
  return writeback_status_;
}

}  // namespace pairstore
