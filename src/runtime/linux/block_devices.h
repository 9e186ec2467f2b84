// Whole block devices as disks. An existing image file counts as a device too.
#pragma once

#include "runtime/linux/files.h"

namespace pairstore {

// Implements FileSystem::list_devices().
std::vector<std::string> expand_device_patterns(const std::vector<std::string>& patterns);

// Opens an existing device for direct I/O. See FileSystem::open_device().
Result<LockedFile> open_block_device(const std::string& path, DeviceAccess access);

// Returns the current size of the device's whole blocks.
Result<uint64_t> measure_device_size(const LockedFile& device);

}  // namespace pairstore
