#include "runtime/linux/disk_space.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/vfs.h>

#include <filesystem>
#include <mutex>

#include "runtime/linux/errno_error.h"
#include "runtime/linux/file_allocation.h"

namespace pairstore {
namespace {

// The other disk files of a directory that are on one file system.
struct SiblingDisks {
  uint64_t unallocated_bytes = 0;
  bool has_used_sparse_disk = false;
};

uint64_t count_unallocated_bytes(const struct stat& attributes, uint64_t size_bytes) {
  return size_bytes - std::min<uint64_t>(size_bytes, attributes.st_blocks * S_BLKSIZE);
}

SiblingDisks measure_sibling_disks(const std::filesystem::path& path,
                                   const struct stat& own_attributes, DiskAllocation allocation) {
  SiblingDisks siblings;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(path.parent_path(), error), end;
       !error && entry != end; entry.increment(error)) {
    struct stat attributes{};
    if (entry->path().extension() != path.extension() ||
        stat(entry->path().c_str(), &attributes) != 0 ||
        attributes.st_dev != own_attributes.st_dev || attributes.st_ino == own_attributes.st_ino) {
      continue;
    }
    if (attributes.st_blocks == 0 && allocation == DiskAllocation::kReservedFirst) continue;
    const uint64_t unallocated_bytes = count_unallocated_bytes(attributes, attributes.st_size);
    siblings.unallocated_bytes += unallocated_bytes;
    if (unallocated_bytes > 0 && attributes.st_blocks > 0) siblings.has_used_sparse_disk = true;
  }
  return siblings;
}

}  // namespace

std::optional<bool> is_path_in_memory(const std::string& path) {
  std::error_code error;
  struct statfs file_system{};
  if (statfs(path.c_str(), &file_system) != 0) return std::nullopt;
  // For a device, statfs() describes /dev, which is a tmpfs.
  return !std::filesystem::is_block_file(path, error) &&
         (file_system.f_type == TMPFS_MAGIC || file_system.f_type == RAMFS_MAGIC);
}

uint64_t measure_free_bytes(const std::string& path) {
  struct statvfs file_system{};
  // A file system without a size limit reports no blocks.
  if (statvfs(path.c_str(), &file_system) != 0 || file_system.f_blocks == 0) return UINT64_MAX;
  return file_system.f_bavail * file_system.f_frsize;
}

bool try_allocate_file(const std::string& path, uint64_t size_bytes) {
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  return file.is_open() && allocate_file_range(file, 0, 0, size_bytes) == 0;
}

Status reserve_disk_space(const LockedFile& file, uint64_t size_bytes, DiskAllocation allocation) {
  if (is_copy_on_write(file.descriptor)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "cannot allocate {}: on its copy-on-write file system an overwrite can "
                      "still fail; use ext4 or XFS, or set shelf.preallocate = false and restart "
                      "the shelf",
                      file.path);
  }
  // Another pool's thread would take a partly allocated file for a sparse disk in use.
  static std::mutex allocation_mutex;
  const std::scoped_lock lock(allocation_mutex);
  const int descriptor = file.descriptor.get();
  struct stat attributes{};
  if (fstat(descriptor, &attributes) != 0) return make_errno_error("get the size of", file.path);
  const uint64_t unallocated_bytes = count_unallocated_bytes(attributes, size_bytes) +
                                     count_shared_bytes(file.descriptor, size_bytes);
  if (unallocated_bytes == 0) return {};
  // The check comes first, because ext4 keeps the blocks that a failed fallocate() has allocated.
  const SiblingDisks siblings = measure_sibling_disks(file.path, attributes, allocation);
  const uint64_t required_bytes = unallocated_bytes + siblings.unallocated_bytes;
  const uint64_t free_bytes = measure_free_bytes(file.path);
  if (required_bytes > free_bytes) {
    if (attributes.st_blocks == 0 && siblings.has_used_sparse_disk) return {};
    return make_error(ErrorCode::kNoSpace,
                      "cannot allocate {}: the disks of its shelf need {} more bytes, but its file "
                      "system has {} free; add space, or set shelf.preallocate = false and restart "
                      "the shelf",
                      file.path, required_bytes, free_bytes);
  }
  // A file system without the reservation, such as NFS 3, leaves the file sparse.
  const int error_number = allocate_file_range(file.descriptor, FALLOC_FL_KEEP_SIZE, 0, size_bytes);
  if (error_number != 0 && error_number != EOPNOTSUPP) {
    return make_errno_error(fmt::format("allocate {} bytes for", size_bytes), file.path,
                            error_number);
  }
  return {};
}

}  // namespace pairstore
