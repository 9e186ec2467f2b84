#pragma once

#include "runtime/linux/files.h"

namespace pairstore {

// Returns the free space of the file system that holds path, or UINT64_MAX if it is unknown.
uint64_t measure_free_bytes(const std::string& path);

// Implements FileSystem::is_in_memory().
std::optional<bool> is_path_in_memory(const std::string& path);

// Implements FileSystem::allocate_file().
bool try_allocate_file(const std::string& path, uint64_t size_bytes);

// Allocates the first size_bytes of a disk file, without changing its size. It never takes space
// that the sparse disk files in the same directory may still need: it then allocates nothing and
// fails with kNoSpace, except that a new file beside sparse disks in use stays sparse like them.
// Also fails on a copy-on-write file system. allocation is not kSparse.
Status reserve_disk_space(const LockedFile& file, uint64_t size_bytes, DiskAllocation allocation);

}  // namespace pairstore
