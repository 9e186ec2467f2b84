#include "cli/bench/workload.h"

#include <algorithm>
#include <cmath>

#include "config/units.h"

namespace pairstore {
namespace {

constexpr uint64_t kMaxBlockSize = 32 * kMiB;
constexpr uint64_t kMaxBufferBytes = 4 * kGiB;
constexpr uint64_t kMaxTotalBlockCount = uint64_t{1} << 29;  // Each costs 4 bytes of memory.
constexpr int64_t kMaxIntervalCount = 1'000'000;
constexpr Duration kMinInterval = std::chrono::milliseconds(1);
constexpr uint64_t kClosedLoopQueueDepth = 32;
constexpr uint64_t kOpenLoopQueueDepth = 256;
constexpr uint64_t kDefaultHostsPerVolume = 4;
constexpr uint32_t kMaxDefaultThreadCount = 8;
constexpr double kMaxSessionsPerHost = 16;

}  // namespace

uint32_t Workload::count_sessions(double rate_share) const {
  if (max_session_rate == 0) return 1;
  return static_cast<uint32_t>(std::clamp(
      std::ceil(requests_per_second * rate_share / max_session_rate), 1.0, kMaxSessionsPerHost));
}

Status validate_workload(const Workload& workload) {
  if (workload.block_size == 0 || workload.block_size % kSectorSize != 0 ||
      workload.block_size > kMaxBlockSize) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--block-size is {}; use a positive multiple of {} up to {}",
                      workload.block_size, kSectorSize, format_size(kMaxBlockSize));
  }
  if (workload.duration <= Duration::zero() || workload.timeout <= Duration::zero()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--duration is {} and --timeout is {}; both must be positive",
                      format_duration(workload.duration), format_duration(workload.timeout));
  }
  const Duration min_interval = std::max(kMinInterval, workload.duration / kMaxIntervalCount);
  if (workload.timeline_interval > Duration::zero() && workload.timeline_interval < min_interval) {
    return make_error(ErrorCode::kInvalidArgument, "--interval is {}; use at least {}",
                      format_duration(workload.timeline_interval), format_duration(min_interval));
  }
  return {};
}

Result<Workload> resolve_workload(Workload workload, std::span<const uint64_t> range_sizes,
                                  uint32_t core_count) {
  const uint64_t volume_count = range_sizes.size();
  const uint64_t min_block_count = std::ranges::min(range_sizes) / workload.block_size;
  if (workload.keeps_data && (workload.volume_names.empty() || workload.is_shared())) {
    return make_error(ErrorCode::kInvalidArgument, "--keep-data {}",
                      workload.is_shared()
                          ? "excludes --history, whose volumes must start as zeroes; omit one"
                          : "needs existing volumes; name at least one VOLUME");
  }
  if (!workload.volume_weights.empty() &&
      (workload.volume_weights.size() != volume_count || !workload.is_open_loop())) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--weight is given {} times; it needs --rate, and one value for each of the "
                      "{} volumes",
                      workload.volume_weights.size(), volume_count);
  }
  // Kept data has a checksum for each sector.
  const uint64_t tracked_size = workload.keeps_data ? kSectorSize : workload.block_size;
  if (std::ranges::max(range_sizes) / tracked_size > kMaxTotalBlockCount / volume_count) {
    return make_error(ErrorCode::kLimitExceeded,
                      "too many blocks to track in memory; pass --size {} or less",
                      format_size(kMaxTotalBlockCount / volume_count * tracked_size));
  }
  if (workload.host_count == 0) {
    workload.host_count =
        volume_count * std::clamp<uint64_t>(min_block_count, 1, kDefaultHostsPerVolume);
  }
  if (workload.host_count < volume_count) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--hosts is {}, but each host uses one volume; pass at least {}",
                      workload.host_count, volume_count);
  }

  // Each session has a queue. All further sessions can be of one volume.
  const uint64_t further_session_count =
      workload.max_session_rate == 0
          ? 0
          : static_cast<uint64_t>(std::min(workload.requests_per_second / workload.max_session_rate,
                                           kMaxSessionsPerHost * workload.host_count));
  const uint64_t session_count = workload.host_count + further_session_count;
  const uint64_t sessions_per_volume =
      divide_rounding_up(workload.host_count, volume_count) + further_session_count;
  if (workload.queue_depth == 0) {
    const uint64_t max_depth = std::min(min_block_count / sessions_per_volume,
                                        kMaxBufferBytes / workload.block_size / session_count);
    workload.queue_depth = std::clamp<uint64_t>(
        max_depth, 1, workload.is_open_loop() ? kOpenLoopQueueDepth : kClosedLoopQueueDepth);
  }
  const uint64_t required_block_count =
      workload.is_shared() ? 1 : sessions_per_volume * workload.queue_depth;
  if (min_block_count < required_block_count) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a volume has {} blocks of {}, but its hosts need {}; raise --size, or lower "
                      "--hosts, --queue-depth or --block-size",
                      min_block_count, format_size(workload.block_size), required_block_count);
  }
  const uint64_t buffer_bytes = workload.block_size * session_count * workload.queue_depth;
  if (buffer_bytes > kMaxBufferBytes) {
    return make_error(ErrorCode::kLimitExceeded,
                      "the request buffers need {}, above the limit of {}; lower --hosts, "
                      "--queue-depth or --block-size",
                      format_rounded_size(buffer_bytes), format_size(kMaxBufferBytes));
  }

  if (workload.thread_count == 0) {
    workload.thread_count = std::clamp(core_count / 4, 1U, kMaxDefaultThreadCount);
  }
  workload.thread_count = std::min(workload.thread_count, workload.host_count);
  return workload;
}

}  // namespace pairstore
