#include "pool/space/space_reporter.h"

#include "protocol/volume_rules.h"

namespace pairstore {
namespace {

constexpr Duration kReportInterval = std::chrono::seconds(1);
constexpr Duration kGrowthSampleInterval = std::chrono::minutes(1);
constexpr Duration kGrowthWindow = std::chrono::hours(24);
// A full pool must regain this share of its capacity to count as no longer full.
constexpr uint64_t kRecoveryDivisor = 100;
// Measuring takes at most 2% of the store thread's time.
constexpr int kIdleTimePerMeasurementTime = 49;

}  // namespace

SpaceReporter::SpaceReporter(Dependencies dependencies)
    : dependencies_(std::move(dependencies)),
      samples_{{dependencies_.clock.get_time(), count_available_bytes()}},
      timer_(dependencies_.clock, kReportInterval, [this] { handle_tick(); }) {}

proto::PoolSpace SpaceReporter::describe_space() const {
  proto::PoolSpace space;
  space.set_usable_capacity_bytes(dependencies_.account.get_capacity_bytes());
  space.set_reserved_bytes(dependencies_.account.get_reserved_bytes());
  space.set_saved_bytes(dependencies_.store.get_saved_bytes());
  space.set_headroom_bytes(dependencies_.account.get_headroom_bytes());
  space.set_is_headroom_low(dependencies_.account.is_headroom_low());
  space.set_is_full(is_full_ || has_become_full());
  if (const auto days = space.is_full() ? 0.0 : estimate_days_until_full())
    space.set_days_until_full(*days);
  space.set_snapshot_bytes(snapshot_bytes_);
  space.set_deleted_bytes(count_deleted_bytes());
  return space;
}

std::optional<uint64_t> SpaceReporter::find_exclusive_bytes(VolumeId volume_id) const {
  if (!exclusive_block_counts_) return std::nullopt;
  const auto entry = exclusive_block_counts_->find(volume_id);
  return entry == exclusive_block_counts_->end() ? 0 : entry->second * kBlockSize;
}

void SpaceReporter::handle_tick() {
  update_full_state();
  update_headroom_state();
  const TimePoint now = dependencies_.clock.get_time();
  if (now - samples_.back().time >= kGrowthSampleInterval) {
    samples_.push_back({now, count_available_bytes()});
    if (now - samples_.front().time > kGrowthWindow) samples_.pop_front();
  }
  const uint64_t checkpoint_offset = dependencies_.state.get_ring().get_tail().offset;
  if (!measurement_task_.is_running() && now >= next_measurement_time_ &&
      measured_checkpoint_offset_ != checkpoint_offset) {
    measured_checkpoint_offset_ = checkpoint_offset;
    measurement_task_ = measure_exclusive_space();
  }
}

bool SpaceReporter::has_become_full() const {
  return dependencies_.account.get_refused_write_count() != seen_refusal_count_ ||
         (dependencies_.account.get_free_bytes() == 0 &&
          dependencies_.account.count_purgeable_bytes() == 0);
}

uint64_t SpaceReporter::count_deleted_bytes() const {
  uint64_t deleted_bytes = 0;
  for (const VolumeId id :
       dependencies_.state.get_catalog().get_protection_index().get_deleted_ids()) {
    deleted_bytes += dependencies_.store.get_family_size(id).estimate_stored_bytes(
        std::max(find_exclusive_bytes(id).value_or(0),
                 dependencies_.store.get_volume_private_bytes(id, std::nullopt)));
  }
  return deleted_bytes;
}

uint64_t SpaceReporter::count_available_bytes() const {
  return dependencies_.account.get_free_bytes() + count_deleted_bytes();
}

void SpaceReporter::update_full_state() {
  const SpaceAccount& account = dependencies_.account;
  const uint64_t free_bytes = count_available_bytes();
  const uint64_t capacity_bytes = account.get_capacity_bytes();
  const bool is_full_now = has_become_full();
  seen_refusal_count_ = account.get_refused_write_count();
  if (is_full_now && !std::exchange(is_full_, true)) {
    dependencies_.logger.log_error(
        "the pool is full and refuses writes that need additional space: of {} bytes, {} are used "
        "and {} are reserved; trim or delete volumes, or see 'pairstore snapshot list'{}",
        capacity_bytes, dependencies_.store.get_used_bytes(), account.get_reserved_bytes(),
        account.describe_capacity_limit());
  } else if (is_full_ && !is_full_now && free_bytes >= capacity_bytes / kRecoveryDivisor) {
    is_full_ = false;
    dependencies_.logger.log_info("the pool is no longer full: {} of {} bytes are free", free_bytes,
                                  capacity_bytes);
  }
}

void SpaceReporter::update_headroom_state() {
  const SpaceAccount& account = dependencies_.account;
  if (account.is_headroom_low() && !std::exchange(has_reported_headroom_, true)) {
    dependencies_.logger.log_error(
        "overwrites that compress worse than the data they replace have left {} bytes of headroom, "
        "and compressed volumes get ENOSPC when that ends; free space, or add disks",
        account.get_headroom_bytes());
  }
  has_reported_headroom_ &= is_full_;
}

// Extrapolates the change of the free space since the oldest sample.
std::optional<double> SpaceReporter::estimate_days_until_full() const {
  const Sample& oldest = samples_.front();
  const uint64_t free_bytes = count_available_bytes();
  if (free_bytes >= oldest.free_bytes) return std::nullopt;
  const std::chrono::duration<double, std::chrono::days::period> elapsed =
      dependencies_.clock.get_time() - oldest.time;
  return elapsed.count() * static_cast<double>(free_bytes) /
         static_cast<double>(oldest.free_bytes - free_bytes);
}

Task<> SpaceReporter::measure_exclusive_space() {
  const TimePoint start_time = dependencies_.clock.get_time();
  absl::flat_hash_map<VolumeId, uint64_t> block_counts;
  uint64_t snapshot_bytes = 0;
  std::optional<uint64_t> position = 0;
  while (position) {
    const auto task = dependencies_.store.count_exclusive_blocks(*position);
    const ExclusiveBlockCounts part = co_await task;
    for (const auto& [volume_id, count] : part.block_counts) {
      block_counts[volume_id] += count;
      const Volume* volume = dependencies_.state.get_catalog().find_by_id(volume_id);
      if (volume != nullptr && is_snapshot_name(volume->name())) {
        snapshot_bytes += dependencies_.store.get_family_size(volume_id).estimate_stored_bytes(
            count * kBlockSize);
      }
    }
    position = part.next_position;
  }
  exclusive_block_counts_ = std::move(block_counts);
  snapshot_bytes_ = snapshot_bytes;
  const TimePoint now = dependencies_.clock.get_time();
  next_measurement_time_ =
      now +
      std::min<Duration>((now - start_time) * kIdleTimePerMeasurementTime, std::chrono::hours(1));
}

}  // namespace pairstore
