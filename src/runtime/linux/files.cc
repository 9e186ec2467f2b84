#include "runtime/linux/files.h"

#include <fcntl.h>
#include <linux/mman.h>  // glibc 2.34 lacks MADV_POPULATE_WRITE.
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <condition_variable>
#include <thread>

#include "base/directory_sync.h"
#include "runtime/linux/errno_error.h"
#include "runtime/linux/file_allocation.h"
#include "runtime/linux/mapped_file_monitor.h"
#include "runtime/linux/mapping_faults.h"

namespace pairstore {
namespace {

constexpr Duration kDiskLockTimeout = std::chrono::seconds(2);
constexpr Duration kLockRetryDelay = std::chrono::milliseconds(5);

FileDescriptor open_or_create(const std::string& path) {
  return FileDescriptor(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR));
}

// Makes the size and the directory entry of a new or extended file durable.
Status sync_metadata(const FileDescriptor& file, const std::string& path) {
  if (fsync(file.get()) != 0) return make_errno_error("sync", path);
  return sync_parent_directories(path);
}

class FileMapping final : public MappedRegion {
 public:
  FileMapping(FileDescriptor file, std::string path, uint64_t offset, MutableByteSpan bytes)
      : path_(std::move(path)),
        bytes_(bytes),
        has_writeback_(!is_on_tmpfs(file)),
        monitor_(std::move(file), path_, offset + bytes.size()) {}
  ~FileMapping() override {
    prefault_thread_ = {};
    munmap(bytes_.data(), bytes_.size());
  }

  MutableByteSpan get_bytes() override { return bytes_; }

  Status sync(size_t length) override {
    PAIRSTORE_CHECK(length <= bytes_.size());
    if (msync(bytes_.data(), length, MS_SYNC) != 0) return make_errno_error("sync", path_);
    return {};
  }

  [[nodiscard]] Status check_file() const override { return monitor_.get_status(); }

  void prefault(size_t offset, size_t length) override {
    if (!has_writeback_) return;
    {
      const std::lock_guard lock(mutex_);
      prefault_range_ = bytes_.subspan(offset, length);
    }
    prefault_condition_.notify_one();
  }

 private:
  // Writeback write-protects a page, and the fault on the next store can wait for the file system's
  // journal. This thread takes those faults instead of the event loop.
  void run_prefaults(const std::stop_token& stop_token) {
    std::unique_lock lock(mutex_);
    while (
        prefault_condition_.wait(lock, stop_token, [this] { return !prefault_range_.empty(); })) {
      const MutableByteSpan range = std::exchange(prefault_range_, {});
      lock.unlock();
      madvise(range.data(), range.size(), MADV_POPULATE_WRITE);
      lock.lock();
    }
  }

  std::string path_;
  MutableByteSpan bytes_;
  bool has_writeback_;  // Otherwise the pages stay writable after MAP_POPULATE.
  MappedFileMonitor monitor_;
  MappingFaultReporter fault_reporter_{path_, bytes_};
  std::mutex mutex_;
  std::condition_variable_any prefault_condition_;
  MutableByteSpan prefault_range_;
  std::jthread prefault_thread_{std::bind_front(&FileMapping::run_prefaults, this)};
};

}  // namespace

Status wait_for_file_lock(const FileDescriptor& file, const std::string& path, Duration timeout) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (flock(file.get(), LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK) return make_errno_error("lock", path);
    if (std::chrono::steady_clock::now() >= deadline) {
      return make_error(ErrorCode::kUnavailable,
                        "{} is in use by another process; stop that process first", path);
    }
    std::this_thread::sleep_for(kLockRetryDelay);
  }
  return {};
}

Result<LockedFile> open_locked_file(const std::string& path, uint64_t size_if_created) {
  FileDescriptor file = open_or_create(path);
  if (!file.is_open()) return make_errno_error("open", path);
  if (fcntl(file.get(), F_SETFL, O_DIRECT) != 0)
    return make_errno_error("enable O_DIRECT on", path);
  // The kernel holds a killed process's lock until that process's last write has completed. Waiting
  // for the lock therefore also guarantees that no such write lands later.
  if (auto status = wait_for_file_lock(file, path, kDiskLockTimeout); !status) {
    return forward_error(status);
  }
  const off_t size = lseek(file.get(), 0, SEEK_END);
  if (size < 0) return make_errno_error("get the size of", path);
  if (size == 0 && ftruncate(file.get(), static_cast<off_t>(size_if_created)) != 0) {
    return make_errno_error("set the size of", path);
  }
  // The process that created an existing file may have crashed before this sync.
  if (auto status = sync_metadata(file, path); !status) return forward_error(status);
  return LockedFile{path, std::move(file),
                    size > 0 ? static_cast<uint64_t>(size) : size_if_created};
}

void fill_holes(const LockedFile& file) {
  struct alignas(kBlockSize) Zeros {
    std::array<std::byte, kMiB> bytes;
  };
  const auto zeros = std::make_unique<const Zeros>();
  const int descriptor = file.descriptor.get();
  const auto file_size = static_cast<off_t>(file.size_bytes);
  for (off_t hole = lseek(descriptor, 0, SEEK_HOLE); hole >= 0 && hole < file_size;) {
    const off_t next_data = lseek(descriptor, hole, SEEK_DATA);
    if (next_data < 0 && errno != ENXIO) return;  // ENXIO: the hole extends to the end of the file.
    const size_t length =
        std::min<size_t>((next_data < 0 ? file_size : next_data) - hole, sizeof(Zeros));
    const ssize_t written_size = pwrite(descriptor, zeros.get(), length, hole);
    if (written_size <= 0) return;
    hole = lseek(descriptor, hole + written_size, SEEK_HOLE);
  }
}

Status check_file_intact(const LockedFile& file) {
  // No timestamp is requested: since Linux 6.13 that makes the next write update the inode.
  // Without AT_STATX_DONT_SYNC, FUSE and NFS block the event loop behind their queue of transfers.
  struct statx attributes{};
  if (statx(file.descriptor.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC,
            STATX_TYPE | STATX_NLINK | STATX_SIZE, &attributes) != 0) {
    return make_errno_error("get the attributes of", file.path);
  }
  if (attributes.stx_nlink == 0)
    return make_error(ErrorCode::kIoError, "{} was removed", file.path);
  if (S_ISREG(attributes.stx_mode) && attributes.stx_size < file.size_bytes) {
    return make_error(ErrorCode::kIoError, "{} was truncated from {} to {} bytes", file.path,
                      file.size_bytes, attributes.stx_size);
  }
  return {};
}

Result<std::unique_ptr<MappedRegion>> map_file_range(const std::string& path, uint64_t offset,
                                                     size_t length) {
  FileDescriptor file = open_or_create(path);
  if (!file.is_open()) return make_errno_error("open", path);
  const bool is_extended = std::cmp_less(lseek(file.get(), 0, SEEK_END), offset + length);
  if (auto status = allocate_mapped_range(file, path, offset, length); !status) {
    return forward_error(status);
  }
  if (is_extended) {
    if (auto status = sync_metadata(file, path); !status) return forward_error(status);
  }
  // A failed writeback is reported once per open(), and both msync() and the monitor must see it.
  FileDescriptor monitored_file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!monitored_file.is_open()) return make_errno_error("open", path);
  void* address = mmap(nullptr, length, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_POPULATE,
                       file.get(), static_cast<off_t>(offset));
  if (address == MAP_FAILED) return make_errno_error("map", path);
  return std::make_unique<FileMapping>(std::move(monitored_file), path, offset,
                                       MutableByteSpan(static_cast<std::byte*>(address), length));
}

}  // namespace pairstore
