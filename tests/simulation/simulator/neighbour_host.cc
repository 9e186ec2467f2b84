#include "simulation/simulator/neighbour_host.h"

#include "base/test_hooks.h"
#include "protocol/host_protocol.h"

namespace pairstore::simulation {
namespace {

constexpr uint64_t kNeighbourVolumeSize = 8 * kGiB;
constexpr size_t kSlotCount = 16;
constexpr uint32_t kSectorsPerSlot = 32 * kKiB / kSectorSize;
constexpr uint64_t kFirstHoleOffset = kSlotCount * kSectorsPerSlot * kSectorSize;
constexpr size_t kMaxCloneCount = 6;
constexpr size_t kStoppedClientCount = 3;
// Outlasts the limit on a stall, so that the end of the freeze cannot be what ends one.
constexpr Duration kLongFreezeDuration = std::chrono::seconds(19);

SectorRange get_slot_range(VolumeId volume_id, size_t slot_index) {
  return {volume_id, slot_index * kSectorsPerSlot, kSectorsPerSlot};
}

// Returns the first error, once all tasks have ended.
Task<Status> wait_for_tasks(std::vector<Task<Status>> tasks) {
  Status first_status;
  for (Task<Status>& task : tasks) {
    const Status status = co_await task;
    if (first_status) first_status = status;
  }
  co_return first_status;
}

Task<Status> read_hole(const RunContext& context, PoolClient& client, VolumeId volume_id,
                       uint64_t offset) {
  const Duration start_time = context.world.get_elapsed_time();
  const Result<Bytes> data = co_await read_volume(client, volume_id, offset, kMaxTransferSize);
  if (!data && context.is_read_error_expected(data.error(), start_time)) co_return Status();
  if (!data) co_return forward_error(data);
  if (is_all_zero(*data)) co_return Status();
  co_return make_error(ErrorCode::kProtocolError, "the hole at offset {} has data", offset);
}

}  // namespace

NeighbourHost::NeighbourHost(RunContext& context, size_t index,
                             std::vector<std::string> shared_volume_names)
    : Host(context, fmt::format("neighbour{}", index), 1, LatencyPromise::kNone),
      volume_name_(fmt::format("neighbour{}", index)),
      shared_volume_names_(std::move(shared_volume_names)),
      slot_values_(kSlotCount, 0) {}

Task<> NeighbourHost::send_request() {
  const Status status = co_await run_job();
  if (!status) check_error_is_expected(status.error());
}

Task<Status> NeighbourHost::run_job() {
  Random& random = get_context().random;
  if (volume_id_ == 0) {
    const Result<VolumeId> volume_id = co_await create_volume(
        get_client(), volume_name_, kNeighbourVolumeSize, get_context().profile.compresses_volumes);
    if (!volume_id) co_return forward_error(volume_id);
    volume_id_ = *volume_id;
  }
  const uint64_t percentile = random.draw_below(100);
  if (percentile < 8) co_return co_await write_slots();
  if (percentile < 13) co_return co_await read_holes(get_client());
  if (percentile < 16) co_return co_await stop_reading_replies();
  if (percentile < 22) co_return co_await trim_volume();
  if (percentile < 26) co_return co_await list_allocation_and_volumes();
  if (percentile < 38) co_return co_await change_limit();
  if (percentile < 42) co_return co_await request_excessive_reservation();
  if (percentile < 45) co_return co_await create_and_delete_clones();
  const size_t slot_index = random.draw_below(kSlotCount);
  co_return co_await verify_slot(volume_id_, slot_index, slot_values_[slot_index]);
}

Task<Status> NeighbourHost::write_slots() {
  record_probe("neighbour.deep_writes");
  std::vector<Task<Status>> writes(kSlotCount);
  for (size_t index = 0; index < kSlotCount; ++index) writes[index] = write_slot(index);
  return wait_for_tasks(std::move(writes));
}

Task<Status> NeighbourHost::write_slot(size_t slot_index) {
  const uint64_t value = ++last_value_;
  const Status status =
      co_await write_sectors(get_client(), get_slot_range(volume_id_, slot_index), value);
  if (status) {
    slot_values_[slot_index] = value;
  } else if (status.error().code != ErrorCode::kNoSpace) {
    slot_values_[slot_index].reset();
  }
  co_return status;
}

Task<Status> NeighbourHost::verify_slot(VolumeId volume_id, size_t slot_index,
                                        std::optional<uint64_t> value) {
  const Duration start_time = get_context().world.get_elapsed_time();
  const Result<SectorValues> values =
      co_await read_sectors(get_client(), get_slot_range(volume_id, slot_index));
  if (!values && get_context().is_read_error_expected(values.error(), start_time))
    co_return Status();
  if (!values) co_return forward_error(values);
  if (value && *values != SectorValues(kSectorsPerSlot, *value)) {
    get_context().report_violation(
        "wrong read: slot {} of volume {} starts with value {}, expected {}", slot_index, volume_id,
        values->front(), *value);
  }
  co_return Status();
}

Task<Status> NeighbourHost::read_holes(PoolClient& client) {
  record_probe("neighbour.deep_reads");
  std::vector<Task<Status>> reads(get_context().random.draw_between(4, 10));
  for (size_t index = 0; index < reads.size(); ++index) {
    reads[index] =
        read_hole(get_context(), client, volume_id_, kFirstHoleOffset + (index * kMaxTransferSize));
  }
  return wait_for_tasks(std::move(reads));
}

Task<Status> NeighbourHost::stop_reading_replies() {
  RunContext& context = get_context();
  std::array<std::unique_ptr<PoolClient>, kStoppedClientCount> clients;
  std::vector<Task<Status>> tasks;
  for (auto& client : clients) {
    client = create_pool_client(get_process(), context.cluster.get_pool());
    tasks.push_back(client->open_session());
  }
  Status status = co_await wait_for_tasks(std::exchange(tasks, {}));
  if (status) {
    for (const auto& client : clients) tasks.push_back(read_holes(*client));
    const Duration duration = context.random.draw_bool(0.2)
                                  ? kLongFreezeDuration
                                  : context.random.draw_duration({.min = std::chrono::seconds(1),
                                                                  .max = std::chrono::seconds(6)});
    context.world.schedule_event(context.profile.link.delay.min,
                                 [this] { get_process().freeze(); });
    context.world.schedule_event(duration, [this] { get_process().resume(); });
    record_probe("neighbour.stopped_reading");
    status = co_await wait_for_tasks(std::move(tasks));
  }
  co_await sleep_for(get_process(), Duration::zero());  // A callback must not destroy its client.
  if (status) co_return status;
  // A client that is newer than an accepted data loss sees the rollback without kDataLoss.
  const Result<proto::QueryResult> query = co_await get_client().query_volumes(volume_name_);
  co_return query ? status : forward_error(query);
}

// As a file system's first trim does: the whole volume, in many ranges at once.
Task<Status> NeighbourHost::trim_volume() {
  record_probe("neighbour.trimmed");
  const uint64_t range_size = get_context().random.choose_value({256 * kMiB, kGiB});
  std::vector<Task<Status>> trims;
  for (uint64_t offset = 0; offset < kNeighbourVolumeSize; offset += range_size) {
    trims.push_back(zero_volume(get_client(), volume_id_, offset, range_size));
  }
  const Status status = co_await wait_for_tasks(std::move(trims));
  std::ranges::fill(slot_values_, status ? std::optional<uint64_t>(0) : std::nullopt);
  co_return status;
}

Task<Status> NeighbourHost::list_allocation_and_volumes() {
  record_probe("neighbour.listed");
  const Duration start_time = get_context().world.get_elapsed_time();
  Completion<Result<proto::AllocationMap>> completion;
  get_client().map_allocation(volume_id_, 0, kMaxMapSize, completion.make_callback());
  const Result<proto::AllocationMap> map = co_await completion;
  if (!map && get_context().is_read_error_expected(map.error(), start_time)) co_return Status();
  if (!map) co_return forward_error(map);
  for (size_t index = 0; index < kSlotCount; ++index) {
    const uint64_t offset = index * kSectorsPerSlot * kSectorSize;
    const bool is_mapped = std::ranges::any_of(map->extents(), [offset](const auto& extent) {
      return extent.offset() <= offset && offset < extent.offset() + extent.length();
    });
    if (slot_values_[index].value_or(0) != 0 && !is_mapped) {
      get_context().report_violation("wrong read: slot {} of volume {} has data but is a hole",
                                     index, volume_id_);
    }
  }
  const Result<proto::QueryResult> volumes = co_await get_client().query_volumes("");
  co_return volumes ? Status() : forward_error(volumes);
}

Task<Status> NeighbourHost::change_limit() {
  Random& random = get_context().random;
  record_probe("neighbour.changed_limit");
  const bool is_own = random.draw_bool();
  proto::Command command;
  proto::Command::SetVolumeLimits& change = *command.mutable_set_volume_limits();
  change.set_name(is_own ? volume_name_ : random.choose_element(shared_volume_names_));
  proto::VolumeLimits& limits = *change.mutable_limits();
  limits.set_requests_per_second(random.choose_value({0, is_own ? 4 : 40, 500}));
  limits.set_bytes_per_second(random.choose_value<uint64_t>({0, is_own ? 256 * kKiB : 4 * kMiB}));
  limits.set_weight(random.choose_value({1, 100, 1000}));
  return get_client().execute_command(command);
}

Task<Status> NeighbourHost::request_excessive_reservation() {
  proto::Command command;
  command.mutable_set_volume_limits()->set_name(volume_name_);
  command.mutable_set_volume_limits()->mutable_limits()->set_is_reserved(true);
  const Status status = co_await get_client().execute_command(command);
  if (status)
    co_return make_error(ErrorCode::kProtocolError, "the pool reserved more than its capacity");
  if (status.error().code != ErrorCode::kNoSpace) co_return status;
  record_probe("neighbour.reservation_refused");
  co_return Status();
}

// Each clone gets one write, which must not change the others.
Task<Status> NeighbourHost::create_and_delete_clones() {
  Random& random = get_context().random;
  std::vector<std::string> names(random.draw_between(2, kMaxCloneCount));
  std::vector<Task<Status>> commands;
  for (size_t index = 0; index < names.size(); ++index) {
    names[index] = fmt::format("{}-clone{}-{}", volume_name_, ++last_value_, index);
    proto::Command command;
    command.mutable_clone_volume()->set_name(names[index]);
    command.mutable_clone_volume()->set_source_name(volume_name_);
    commands.push_back(get_client().execute_command(command));
  }
  Status status = co_await wait_for_tasks(std::exchange(commands, {}));
  if (!status) co_return status;
  record_probe("neighbour.cloned");
  const size_t slot_index = random.draw_below(kSlotCount);
  for (size_t index = 0; status && index < names.size(); ++index) {
    const Result<proto::QueryResult> clone = co_await get_client().query_volumes(names[index]);
    if (!clone) co_return forward_error(clone);
    const VolumeId clone_id = clone->volumes().at(0).id();
    status = co_await verify_slot(clone_id, slot_index, slot_values_[slot_index]);
    const SectorRange sector{clone_id, slot_index * kSectorsPerSlot, 1};
    if (status) status = co_await write_sectors(get_client(), sector, ++last_value_);
  }
  proto::Command release;
  release.mutable_access()->mutable_release_claims();
  const Status release_status = co_await get_client().execute_command(release);
  if (!release_status) co_return release_status;
  for (const std::string& name : names) {
    proto::Command command;
    command.mutable_delete_volume()->set_name(name);
    commands.push_back(get_client().execute_command(command));
  }
  const Status deletion_status = co_await wait_for_tasks(std::move(commands));
  co_return deletion_status ? status : deletion_status;
}

}  // namespace pairstore::simulation
