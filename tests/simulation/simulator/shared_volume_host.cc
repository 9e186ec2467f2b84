#include "simulation/simulator/shared_volume_host.h"

#include "protocol/host_protocol.h"

namespace pairstore::simulation {
namespace {

constexpr uint64_t kHotSectorCount = 6 * kSectorsPerBlock;
constexpr uint64_t kMaxSmallSectorCount = 3 * kSectorsPerBlock;
constexpr uint64_t kMaxAtomicSectorCount = kMaxTransferSize / kSectorSize;
constexpr DurationRange kRequestTimeouts{std::chrono::milliseconds(50), std::chrono::seconds(2)};

}  // namespace

SharedVolumeHost::SharedVolumeHost(RunContext& context, SharedVolumes& volumes, uint32_t host_index)
    : Host(context, fmt::format("host{}", host_index), context.profile.queue_depth),
      volumes_(volumes),
      host_index_(host_index) {}

void SharedVolumeHost::restart_client() {
  kill_client();
  abandoned_writes_.merge(pending_writes_);
  Random& random = get_context().random;
  // A timeout would hide a stall.
  const bool has_timeout =
      get_context().profile.fault_mode != FaultMode::kSingle && random.draw_bool();
  start_client(has_timeout ? std::optional(random.draw_duration(kRequestTimeouts)) : std::nullopt);
}

Task<> SharedVolumeHost::send_request() {
  Random& random = get_context().random;
  const SectorRange range = draw_range();
  const bool is_read_only = host_index_ == 0 && get_context().profile.has_read_only_host;
  if (is_read_only || random.draw_bool(0.45)) return send_read(range);
  return send_write(range, random.draw_bool(0.1) ? 0 : ++volumes_.last_value);
}

SectorRange SharedVolumeHost::draw_range() {
  Random& random = get_context().random;
  const VolumeId volume_id = random.choose_element(volumes_.volume_ids);
  if (random.draw_bool(get_context().profile.large_request_probability)) {
    return draw_sector_range(random, volume_id, SharedVolumes::kSectorCount,
                             3 * kMaxAtomicSectorCount);
  }
  const uint64_t end_sector = random.draw_bool(0.7) ? kHotSectorCount : SharedVolumes::kSectorCount;
  return draw_sector_range(random, volume_id, end_sector, kMaxSmallSectorCount);
}

Task<> SharedVolumeHost::send_read(SectorRange range) {
  const Duration start_time = get_context().world.get_elapsed_time();
  const Result<SectorValues> values = co_await read_sectors(get_client(), range);
  if (values) {
    volumes_.history.record_read(host_index_, range, start_time, *values);
  } else {
    check_read_error_is_expected(values.error());
  }
}

Task<> SharedVolumeHost::send_write(SectorRange range, uint64_t value) {
  RequestHistory& history = volumes_.history;
  const std::set<RequestHistory::WriteIndex> earlier_writes = abandoned_writes_;
  const RequestHistory::WriteIndex index = history.record_write_start(host_index_, range, value);
  pending_writes_.insert(index);
  const Status status = co_await write_sectors(get_client(), range, value);
  pending_writes_.erase(index);

  if (status) {
    history.record_write_success(index);
    for (const RequestHistory::WriteIndex earlier_index : earlier_writes) {
      if (abandoned_writes_.erase(earlier_index) != 0) history.record_write_fenced(earlier_index);
    }
    co_return;
  }
  check_error_is_expected(status.error());
  const ErrorCode code = status.error().code;
  if (code == ErrorCode::kNoSpace && range.sector_count <= kMaxAtomicSectorCount) {
    history.record_write_refusal(index);
  } else if (code == ErrorCode::kSessionExpired && range.sector_count <= kMaxAtomicSectorCount) {
    history.record_write_fenced(index);
  } else {
    abandoned_writes_.insert(index);
  }
}

}  // namespace pairstore::simulation
