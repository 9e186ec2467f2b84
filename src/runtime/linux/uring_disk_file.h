#pragma once

#include "runtime/file_system.h"
#include "runtime/linux/event_loop.h"

namespace pairstore {

// Implements FileSystem::open_disk_file() with O_DIRECT and one io_uring per file. Fails with
// kUnavailable if the file is open elsewhere. Once the file has been removed or truncated, every
// operation fails. EAGAIN, EINTR and short transfers are resubmitted, as TransferProgress decides.
// Destroying the DiskFile blocks until the kernel has finished its operations.
Result<std::unique_ptr<DiskFile>> open_uring_disk_file(EventLoop& loop, const std::string& path,
                                                       uint64_t size_if_created);
// Implements FileSystem::open_device() in the same way.
Result<std::unique_ptr<DiskFile>> open_uring_device(EventLoop& loop, const std::string& path,
                                                    DeviceAccess access);
// Implements FileSystem::duplicate_disk_file().
Result<std::unique_ptr<DiskFile>> duplicate_uring_disk_file(EventLoop& loop, const DiskFile& file);

}  // namespace pairstore
