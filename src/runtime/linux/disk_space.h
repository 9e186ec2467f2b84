#pragma once

#include "runtime/linux/files.h"

namespace pairstore {

// Allocates the first size_bytes of a disk file, without changing its size. It never takes space
// that the sparse disk files in the same directory may still need: it then allocates nothing and
// fails with kNoSpace, except that a new file beside sparse disks in use stays sparse like them.
Status reserve_disk_space(const LockedFile& file, uint64_t size_bytes);

}  // namespace pairstore
