#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <functional>

namespace pairstore {

using Epoch = uint64_t;     // Reservation epoch of a pool. 0 means never reserved.
using Lsn = uint64_t;       // Log sequence number. The first record has LSN 1.
using ClientId = uint64_t;  // Issued by a pool and never reused. 0 means none.
using VolumeId = uint32_t;  // Unique within a pool and never reused. 0 means none.

using Duration = std::chrono::nanoseconds;
using TimePoint = std::chrono::time_point<std::chrono::steady_clock, Duration>;

template <typename... Args>
using Callback = std::move_only_function<void(Args...)>;

inline constexpr uint64_t kKiB = 1024;
inline constexpr uint64_t kMiB = 1024 * kKiB;
inline constexpr uint64_t kGiB = 1024 * kMiB;
inline constexpr uint64_t kTiB = 1024 * kGiB;

inline constexpr uint64_t kSectorSize = 512;  // Alignment of host requests.
inline constexpr uint64_t kBlockSize = 4096;  // Unit of the store and alignment of disk I/O.
inline constexpr uint64_t kSectorsPerBlock = kBlockSize / kSectorSize;
inline constexpr uint64_t kMaxVolumeSize = 1024 * kTiB;

inline constexpr size_t kControllerCount = 2;  // Per pair.
// The first shelves of a pair, which keep the mailbox and the disk log.
inline constexpr size_t kQuorumShelfCount = 3;
inline constexpr size_t kShelfMajority = 2;
// Per pair. The shelves after the quorum shelves hold only data disks.
inline constexpr size_t kMaxShelfCount = 12;

constexpr uint64_t divide_rounding_up(uint64_t value, uint64_t divisor) {
  return (value + divisor - 1) / divisor;
}
constexpr uint64_t align_down(uint64_t value, uint64_t alignment) {
  return value / alignment * alignment;
}
constexpr uint64_t align_up(uint64_t value, uint64_t alignment) {
  return divide_rounding_up(value, alignment) * alignment;
}

constexpr double to_milliseconds(Duration duration) {
  return std::chrono::duration<double, std::milli>(duration).count();
}
constexpr double to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

}  // namespace pairstore
