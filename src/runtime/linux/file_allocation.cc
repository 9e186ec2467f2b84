#include "runtime/linux/file_allocation.h"

#include <fcntl.h>
#include <linux/fiemap.h>
#include <linux/fs.h>
#include <linux/magic.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <algorithm>
#include <array>
#include <span>
#include <vector>

namespace pairstore {
namespace {

// Btrfs, NILFS, ZFS and bcachefs. A snapshot makes even a NOCOW file of Btrfs copy-on-write again.
constexpr auto kCopyOnWriteFileSystemTypes =
    std::to_array<uint32_t>({BTRFS_SUPER_MAGIC, NILFS_SUPER_MAGIC, 0x2FC12FC1, 0xCA451A4E});
constexpr uint32_t kFuseFileSystemType = 0x65735546;  // The headers of Linux 5.14 lack it.

struct UnreservedRange {
  uint64_t offset;
  uint64_t length;
  bool is_shared;  // Otherwise a hole.
};

// Whatever the file system does not map counts as a hole, as does all beyond the end of the file.
std::vector<UnreservedRange> list_unreserved_ranges(const FileDescriptor& file, uint64_t offset,
                                                    uint64_t end_offset) {
  constexpr uint32_t kExtentsPerCall = 256;
  const auto file_size = static_cast<uint64_t>(std::max<off_t>(lseek(file.get(), 0, SEEK_END), 0));
  const uint64_t mapped_end = std::min(end_offset, file_size);
  std::vector<uint64_t> buffer((sizeof(fiemap) + (kExtentsPerCall * sizeof(fiemap_extent))) /
                               sizeof(uint64_t));
  auto* map = reinterpret_cast<fiemap*>(buffer.data());
  std::vector<UnreservedRange> ranges;
  const auto add_range = [&](uint64_t range_end, bool is_shared) {
    if (range_end > offset) ranges.push_back({offset, range_end - offset, is_shared});
    offset = std::max(offset, range_end);
  };
  while (offset < mapped_end) {
    map->fm_start = offset;
    map->fm_length = mapped_end - offset;
    map->fm_extent_count = kExtentsPerCall;
    if (ioctl(file.get(), FS_IOC_FIEMAP, map) != 0 || map->fm_mapped_extents == 0) break;
    for (const fiemap_extent& extent : std::span(&map->fm_extents[0], map->fm_mapped_extents)) {
      const uint64_t extent_end =
          std::min<uint64_t>(extent.fe_logical + extent.fe_length, mapped_end);
      add_range(std::min<uint64_t>(extent.fe_logical, mapped_end), /*is_shared=*/false);
      if ((extent.fe_flags & FIEMAP_EXTENT_SHARED) != 0) add_range(extent_end, /*is_shared=*/true);
      offset = std::max(offset, extent_end);
    }
  }
  add_range(end_offset, /*is_shared=*/false);
  return ranges;
}

// Returns the type of the file system that stores the file's data, or 0 if there is none or it is
// unknown. For a device, fstatfs() describes /dev, which is a tmpfs.
uint32_t get_file_system_type(const FileDescriptor& file) {
  struct stat attributes{};
  if (fstat(file.get(), &attributes) != 0 || !S_ISREG(attributes.st_mode)) return 0;
  struct statfs file_system{};
  return fstatfs(file.get(), &file_system) == 0 ? static_cast<uint32_t>(file_system.f_type) : 0;
}

}  // namespace

bool is_on_tmpfs(const FileDescriptor& file) { return get_file_system_type(file) == TMPFS_MAGIC; }

bool is_on_fuse(const FileDescriptor& file) {
  return get_file_system_type(file) == kFuseFileSystemType;
}

bool is_copy_on_write(const FileDescriptor& file) {
  return std::ranges::count(kCopyOnWriteFileSystemTypes, get_file_system_type(file)) > 0;
}

uint64_t count_shared_bytes(const FileDescriptor& file, uint64_t size_bytes) {
  uint64_t shared_bytes = 0;
  for (const UnreservedRange& range : list_unreserved_ranges(file, 0, size_bytes)) {
    if (range.is_shared) shared_bytes += range.length;
  }
  return shared_bytes;
}

// XFS needs the whole length of a fallocate() call to be free, even where it is allocated already.
int allocate_file_range(const FileDescriptor& file, int mode, uint64_t offset, uint64_t length) {
  for (const UnreservedRange& range : list_unreserved_ranges(file, offset, offset + length)) {
    const int range_mode = range.is_shared ? mode | FALLOC_FL_UNSHARE_RANGE : mode;
    if (fallocate(file.get(), range_mode, static_cast<off_t>(range.offset),
                  static_cast<off_t>(range.length)) == 0) {
      continue;
    }
    if (!range.is_shared || errno != EOPNOTSUPP) return errno;
  }
  return 0;
}

}  // namespace pairstore
