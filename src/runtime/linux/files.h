#pragma once

#include "runtime/file_system.h"
#include "runtime/linux/file_descriptor.h"

namespace pairstore {

struct LockedFile {
  std::string path;
  FileDescriptor descriptor;
  uint64_t size_bytes = 0;
  bool is_device = false;  // Its size cannot be set.
};

// Takes an exclusive flock() on file. Fails with kUnavailable if it stays locked for timeout.
Status wait_for_file_lock(const FileDescriptor& file, const std::string& path, Duration timeout);

// Opens path for direct I/O with an exclusive lock. A missing or empty file gets size_if_created
// bytes. Fails with kUnavailable if the file stays locked.
Result<LockedFile> open_locked_file(const std::string& path, uint64_t size_if_created);

// Fails if file has been removed or truncated. The kernel lets writes to such a file succeed.
Status check_file_intact(const LockedFile& file);

// Writes zeros to the holes of a sparse file, up to the first error.
void fill_holes(const LockedFile& file);

// Implements FileSystem::map_file().
Result<std::unique_ptr<MappedRegion>> map_file_range(const std::string& path, uint64_t offset,
                                                     size_t length);

}  // namespace pairstore
