#include "cli/bench/target_volumes.h"

#include <fmt/format.h>

#include <algorithm>

#include "cli/bench/sector_pattern.h"
#include "config/topology.h"
#include "config/units.h"
#include "host/client/local_machine.h"
#include "manager/admin/pool_view.h"
#include "protocol/api/volume_locator.h"
#include "runtime/condition.h"

namespace pairstore {
namespace {

constexpr uint64_t kDefaultScratchSize = 256 * kMiB;
constexpr uint64_t kDefaultSharedBlockCount = 256;
constexpr uint64_t kScanChunkSize = 4 * kMiB;
// The open generation, up to 1/16 of a journal, stays until checkpoint.interval has passed.
constexpr uint64_t kDrainedJournalDivisor = 16;
constexpr Duration kJournalDrainTimeout = std::chrono::seconds(3);
constexpr Duration kJournalPollInterval = std::chrono::milliseconds(20);

uint64_t choose_range_size(const Workload& workload, uint64_t available_bytes) {
  if (workload.size_bytes > 0) return workload.size_bytes;
  if (!workload.is_shared()) return available_bytes;
  return std::min(available_bytes, kDefaultSharedBlockCount * workload.block_size);
}

// Consecutive volumes are on different pools, so that hosts spread evenly over the pools.
std::vector<VolumeDescription> describe_scratch_volumes(const ClusterConfig& cluster,
                                                        const Workload& workload, uint32_t run_id) {
  const std::vector<PoolLocator> pools = list_pools(cluster);
  size_t volume_count = pools.size() * workload.scratch_volumes_per_pool;
  if (workload.host_count > 0) volume_count = std::min<size_t>(volume_count, workload.host_count);
  std::vector<VolumeDescription> volumes;
  for (size_t index = 0; index < volume_count; ++index) {
    const PoolLocator& pool = pools[index % pools.size()];
    const uint64_t share = pool.get_pool().capacity_bytes / 4 / workload.scratch_volumes_per_pool;
    volumes.push_back(
        {.pool = pool,
         .name = fmt::format("bench-{:08x}-{}", run_id, index),
         .size_bytes = choose_range_size(workload, std::min(kDefaultScratchSize, share))});
  }
  return volumes;
}

// Reads the whole volume, because a range of zeroes can be part of a file system or a database.
Task<Status> check_volume_is_unused(PoolClient& client, const VolumeDescription& volume) {
  Bytes buffer;
  for (uint64_t offset = 0; offset < volume.size_bytes; offset += buffer.size()) {
    buffer.resize(std::min(kScanChunkSize, volume.size_bytes - offset));
    Completion<Status> completion;
    client.read(volume.id, offset, buffer, completion.make_callback());
    const Status status = co_await completion;
    if (!status) co_return status;
    for (size_t position = 0; position < buffer.size(); position += kSectorSize) {
      const ByteSpan sector = std::span(buffer).subspan(position, kSectorSize);
      if (is_all_zero(sector) || decode_sector(sector)) continue;
      co_return make_error(ErrorCode::kFailedPrecondition,
                           "volume '{}' holds data at offset {} that bench did not write; name no "
                           "volume to use scratch volumes, or pass --overwrite to destroy the data",
                           volume.name, offset + position);
    }
  }
  co_return Status();
}

Task<Result<VolumeDescription>> select_named_volume(ClusterClient& client, const Workload& workload,
                                                    const std::string& name) {
  if (std::ranges::count(workload.volume_names, name) > 1) {
    co_return make_error(ErrorCode::kInvalidArgument, "volume '{}' is named twice; name it once",
                         name);
  }
  const AttachMode mode = workload.is_read_only() ? AttachMode::kReadOnly : AttachMode::kDefault;
  Result<VolumeDescription> volume = co_await client.attach_volume(name, mode);
  if (!volume) co_return volume;
  if (workload.size_bytes > volume->size_bytes) {
    co_return make_error(ErrorCode::kOutOfRange,
                         "--size {} exceeds the {} of volume '{}'; lower it or omit it",
                         format_size(workload.size_bytes), format_size(volume->size_bytes), name);
  }
  if (!workload.may_overwrite && !workload.is_read_only()) {
    const Status status =
        co_await check_volume_is_unused(client.get_pool_client(volume->pool), *volume);
    if (!status) co_return forward_error(status);
  }
  volume->size_bytes = choose_range_size(workload, volume->size_bytes);
  co_return volume;
}

Task<Status> create_scratch_volume(PoolClient& client, VolumeDescription& volume) {
  const Result<proto::QueryResult> pool = co_await client.query_volumes(volume.name);
  if (!pool) co_return forward_error(pool);
  proto::Command command;
  command.mutable_create_volume()->set_name(volume.name);
  command.mutable_create_volume()->set_size_bytes(align_up(volume.size_bytes, kBlockSize));
  // Both features are of one level, and an older controller refuses the field.
  command.mutable_create_volume()->set_is_compressed(pool->stores_protection());
  const Status status = co_await client.execute_command(command);
  if (!status) co_return status;
  const Result<proto::QueryResult> result = co_await client.query_volumes(volume.name);
  if (!result) co_return forward_error(result);
  if (result->volumes().empty()) {
    co_return make_error(ErrorCode::kNotFound, "volume '{}' was deleted; run bench again",
                         volume.name);
  }
  volume.id = result->volumes(0).id();
  co_return Status();
}

Task<Status> zero_range(PoolClient& client, VolumeDescription& volume) {
  Completion<Status> completion;
  client.zero(volume.id, 0, volume.size_bytes, completion.make_callback());
  co_return co_await completion;
}

}  // namespace

ClusterClientOptions make_client_options(const Workload& workload) {
  return {.control_timeout = workload.timeout,
          .pool_options = {.identity = read_local_machine().get_identity(),
                           .origin = read_local_machine().get_origin(),
                           .request_timeout = workload.timeout},
          .locate_volume = locate_volume_with_manager};
}

Task<Result<std::vector<VolumeDescription>>> select_volumes(Runtime& runtime, ClusterClient& client,
                                                            const ClusterConfig& cluster,
                                                            const Workload& workload) {
  std::vector<VolumeDescription> volumes;
  if (workload.volume_names.empty()) {
    volumes = describe_scratch_volumes(cluster, workload, runtime.generate_random());
  }
  for (const std::string& name : workload.volume_names) {
    const Result<VolumeDescription> named_volume =
        co_await select_named_volume(client, workload, name);
    if (!named_volume) co_return forward_error(named_volume);
    volumes.push_back(*named_volume);
  }
  for (VolumeDescription& volume : volumes) {
    volume.size_bytes = align_down(volume.size_bytes, workload.block_size);
  }
  co_return volumes;
}

Task<Status> prepare_volumes(ClusterClient& client, const Workload& workload,
                             std::span<VolumeDescription> volumes) {
  if (workload.keeps_data) co_return Status();
  const auto prepare_volume = workload.volume_names.empty() ? create_scratch_volume : zero_range;
  Status status;
  for (VolumeDescription& volume : volumes) {
    status = co_await prepare_volume(client.get_pool_client(volume.pool), volume);
    if (!status) break;
  }
  co_return status;
}

Task<> wait_for_journal_drain(Runtime& runtime, std::span<const VolumeDescription> volumes) {
  const TimePoint deadline = runtime.get_time() + kJournalDrainTimeout;
  for (const VolumeDescription& volume : volumes) {
    while (runtime.get_time() < deadline) {
      const PoolView view = co_await fetch_pool_view(runtime, volume.pool, kDefaultStatusTimeout);
      const proto::PoolStatus& pool = view.get_best_reply();
      if (pool.journal_used_bytes() <= pool.journal_size_bytes() / kDrainedJournalDivisor) break;
      co_await sleep_for(runtime, kJournalPollInterval);
    }
  }
}

Task<Status> delete_scratch_volumes(Runtime& runtime, const ClusterConfig& cluster,
                                    const Workload& workload,
                                    std::span<const VolumeDescription> volumes) {
  if (!workload.volume_names.empty()) co_return Status();
  ClusterClient client(runtime, cluster, make_client_options(workload));
  std::vector<std::pair<std::string_view, Task<Status>>> deletions;
  for (const VolumeDescription& volume : volumes) {
    if (volume.id == 0) continue;
    proto::Command command;
    command.mutable_delete_volume()->set_name(volume.name);
    command.set_is_forced(true);  // A load host may have failed to close its session.
    deletions.emplace_back(volume.name,
                           client.get_pool_client(volume.pool).execute_command(command));
  }
  std::vector<std::string> failures;
  for (auto& deletion : deletions) {
    const Status status = co_await deletion.second;
    if (!status)
      failures.push_back(fmt::format("'{}' ({})", deletion.first, status.error().message));
  }
  std::ignore = co_await client.close_sessions();
  if (failures.empty()) co_return Status();
  co_return make_error(ErrorCode::kUnavailable,
                       "cannot delete the scratch volumes {}; use `pairstore volume delete`",
                       fmt::join(failures, ", "));
}

}  // namespace pairstore
