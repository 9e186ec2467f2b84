#include "runtime/linux/block_devices.h"

#include <fcntl.h>
#include <glob.h>
#include <linux/fs.h>
#include <sys/ioctl.h>

#include <filesystem>
#include <set>
#include <utility>

#include "runtime/linux/errno_error.h"

namespace pairstore {
namespace {

// Opening any other type, such as a watchdog or a FIFO, can have effects or block.
bool is_device_or_image(const std::filesystem::path& path) {
  std::error_code error;
  const std::filesystem::file_status status = std::filesystem::status(path, error);
  return is_block_file(status) || is_regular_file(status);
}

}  // namespace

std::vector<std::string> expand_device_patterns(const std::vector<std::string>& patterns) {
  std::set<std::string> paths;
  for (const std::string& pattern : patterns) {
    glob_t matches{};
    // NOLINTNEXTLINE(concurrency-mt-unsafe): only tilde expansion is not thread-safe.
    if (glob(pattern.c_str(), GLOB_NOSORT, nullptr, &matches) == 0) {
      for (const char* match : std::span(matches.gl_pathv, matches.gl_pathc)) {
        std::error_code error;
        const std::filesystem::path path = std::filesystem::canonical(match, error);
        if (!error && is_device_or_image(path)) paths.insert(path);
      }
    }
    globfree(&matches);
  }
  return {paths.begin(), paths.end()};
}

Result<LockedFile> open_block_device(const std::string& path, DeviceAccess access) {
  if (!is_device_or_image(path)) {
    return make_error(ErrorCode::kNotFound, "{} does not exist, or is not a block device", path);
  }
  // The kernel holds a killed process's claim and lock until its last write has completed.
  const bool is_exclusive = access == DeviceAccess::kExclusive;
  const int flags = (is_exclusive ? O_RDWR | O_EXCL : O_RDONLY) | O_DIRECT | O_CLOEXEC;
  LockedFile device{
      .path = path, .descriptor = FileDescriptor(open(path.c_str(), flags)), .is_device = true};
  if (!device.descriptor.is_open()) {
    if (errno != EBUSY) return make_errno_error("open", path);
    return make_error(
        ErrorCode::kUnavailable,
        "{} is in use: it is mounted, or a shelf, RAID array or other program holds it", path);
  }
  int sector_size = 0;  // The request fails for an image file.
  if (ioctl(device.descriptor.get(), BLKSSZGET, &sector_size) == 0 &&
      std::cmp_greater(sector_size, kBlockSize)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} has sectors of {} bytes, but a disk needs sectors of at most {} bytes",
                      path, sector_size, kBlockSize);
  }
  // O_EXCL has no effect on an image file. On a block device, udev takes the lock briefly.
  std::error_code error;
  if (is_exclusive && std::filesystem::is_regular_file(path, error)) {
    const Status status = wait_for_file_lock(device.descriptor, path, Duration::zero());
    if (!status) return forward_error(status);
  }
  const Result<uint64_t> size_bytes = measure_device_size(device);
  if (!size_bytes) return forward_error(size_bytes);
  device.size_bytes = *size_bytes;
  return device;
}

Result<uint64_t> measure_device_size(const LockedFile& device) {
  const off_t size = lseek(device.descriptor.get(), 0, SEEK_END);
  if (size < 0) return make_errno_error("get the size of", device.path);
  return align_down(static_cast<uint64_t>(size), kBlockSize);
}

}  // namespace pairstore
