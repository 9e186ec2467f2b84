#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/error.h"
#include "base/types.h"

namespace pairstore {

enum class Durability : uint8_t {
  kVolatile,  // A power loss before the next sync may drop any of the write's sectors.
  kDurable,   // The write survives a power loss once it has completed.
};

enum class DiskAllocation : uint8_t {
  kSparse,         // A write fails if the file system is full.
  kReserved,       // The file system reserves space for the whole file.
  kReservedFirst,  // The same, and empty disk files beside it need not fit too.
};

enum class DeviceAccess : uint8_t {
  kInspect,    // Only reads, also while the device is in use.
  kExclusive,  // Fails with kUnavailable, at once, if the device is mounted or in use.
};

// A file that backs a disk. Offsets and lengths are multiples of kBlockSize. Concurrent operations
// complete in any order, and a power loss tears writes at sector boundaries. Callbacks run from the
// event loop, and never after the DiskFile is destroyed.
class DiskFile {
 public:
  virtual ~DiskFile() = default;

  [[nodiscard]] virtual uint64_t get_size() const = 0;
  // The bytes are valid until on_complete returns.
  virtual void read(uint64_t offset, size_t length, Callback<Result<ByteSpan>> on_complete) = 0;
  // data need not outlive the call.
  virtual void write(uint64_t offset, ByteSpan data, Durability durability,
                     Callback<Status> on_complete) = 0;
  // Makes every completed write durable. After a failure those writes may be lost.
  virtual void sync(Callback<Status> on_complete) = 0;
  // A hint that durable writes should not have to allocate space. Blocks, and requires that no
  // operation is outstanding.
  virtual void allocate_space() {}
  // Durably extends the file with zeros, unless it has size_bytes already. Blocks.
  virtual Status extend(uint64_t size_bytes, DiskAllocation /*allocation*/) {
    if (size_bytes <= get_size()) return {};
    return make_error(ErrorCode::kIoError, "a disk of {} bytes cannot grow to {} bytes", get_size(),
                      size_bytes);
  }
  // Discards all but the first size_bytes. Blocks, and requires that no operation is outstanding.
  virtual Status truncate(uint64_t size_bytes) {
    return make_error(ErrorCode::kIoError, "a disk of {} bytes cannot shrink to {} bytes",
                      get_size(), size_bytes);
  }
  // Fails if the file has been removed, replaced or truncated since it was opened.
  [[nodiscard]] virtual Status check_intact() const { return {}; }
  // Fails while a restart would not find the file under its path, as after a rename. Does not
  // block: the first call starts periodic checks, and each call returns the last result.
  virtual Status check_path() { return {}; }
};

// A shared mapping of part of a file. Stores survive a process crash. After a power loss each page
// holds any version that it had since the last sync().
class MappedRegion {
 public:
  virtual ~MappedRegion() = default;

  [[nodiscard]] virtual MutableByteSpan get_bytes() = 0;
  // A hint that the range will be stored to soon, so that those stores need not fault.
  virtual void prefault(size_t /*offset*/, size_t /*length*/) {}
  // Blocks until the first length bytes are durable.
  virtual Status sync(size_t length) = 0;
  // Fails if stores may no longer reach the file at the mapped path. Never blocks, and may lag.
  [[nodiscard]] virtual Status check_file() const { return {}; }
};

class FileSystem {
 public:
  virtual ~FileSystem() = default;

  // Opens path. A missing file is created, sparse, with size_if_created bytes and mode 0600.
  virtual Result<std::unique_ptr<DiskFile>> open_disk_file(const std::string& path,
                                                           uint64_t size_if_created) = 0;
  // Returns a handle of file for this event loop, which shares its lock. file is a result of
  // open_disk_file() on any loop of the process, and that loop must not run during the call. A sync
  // of either handle covers the completed writes of both. The new handle's size is fixed.
  virtual Result<std::unique_ptr<DiskFile>> duplicate_disk_file(const DiskFile& /*file*/) {
    return make_error(ErrorCode::kUnavailable, "this file system does not duplicate disk files");
  }
  // Returns the canonical paths of the block devices and image files that match a glob pattern,
  // sorted and without duplicates.
  [[nodiscard]] virtual std::vector<std::string> list_devices(
      const std::vector<std::string>& /*patterns*/) const {
    return {};
  }
  // Like open_disk_file(), but creates nothing. The size is that of the device's whole blocks, and
  // extend() succeeds only if the device itself has grown.
  virtual Result<std::unique_ptr<DiskFile>> open_device(const std::string& path,
                                                        DeviceAccess /*access*/) {
    return make_error(ErrorCode::kNotFound, "{} does not exist", path);
  }
  // Maps length bytes at offset, creating the file and allocating the range where necessary.
  virtual Result<std::unique_ptr<MappedRegion>> map_file(const std::string& path, uint64_t offset,
                                                         size_t length) = 0;

  // Returns whether a power loss erases the file system of path, or nullopt if path is missing.
  [[nodiscard]] virtual std::optional<bool> is_in_memory(const std::string& /*path*/) const {
    return false;
  }

  // The defaults describe a file system that never fills.
  [[nodiscard]] virtual uint64_t get_free_bytes(const std::string& /*directory*/) const {
    return UINT64_MAX;
  }
  // Creates path if it is missing, and allocates size_bytes for it. Returns false on failure.
  virtual bool allocate_file(const std::string& /*path*/, uint64_t /*size_bytes*/) { return false; }
  // Returns false if path is missing or cannot be removed.
  virtual bool remove_file(const std::string& /*path*/) { return false; }
};

}  // namespace pairstore
