// The files through which a daemon excludes other instances and talks to `pairstore dev`.
#pragma once

#include <string>
#include <string_view>

#include "base/error.h"
#include "base/types.h"
#include "runtime/linux/errno_error.h"

namespace pairstore {

// A killed process keeps its locks until the kernel has unmapped its memory.
inline constexpr Duration kLockTimeout = std::chrono::seconds(3);

// lock_directory() and lock_file() create path if it is missing, accessible only to its owner, and
// lock it for as long as the returned descriptor is open.
Result<FileDescriptor> lock_directory(const std::string& path, Duration timeout = kLockTimeout);
Result<FileDescriptor> lock_file(const std::string& path, Duration timeout = kLockTimeout);

// Creates path with mode 0700 if it is missing.
Status create_private_directory(const std::string& path);

// Atomically replaces path with a file that holds the ID of this process.
Status write_pid_file(const std::string& path);

// Marker files for fault injection, in a node's directory. Read at startup and on SIGUSR1.
inline constexpr std::string_view kLinkCutMarkerName = "link-cut";
// Holds bytes per second for the whole shelf, which its pools share equally.
inline constexpr std::string_view kWriteLimitMarkerName = "write-limit";

struct FaultMarkers {
  bool is_link_cut = false;
  uint64_t write_limit_bytes_per_second = 0;  // 0 means no limit.
};

Result<FaultMarkers> read_fault_markers(const std::string& node_directory);

}  // namespace pairstore
