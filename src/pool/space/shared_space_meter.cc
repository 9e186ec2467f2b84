#include "pool/space/shared_space_meter.h"

#include <algorithm>

#include "base/test_hooks.h"

namespace pairstore {
namespace {

// Passes take at most 2% of the store thread's time, or 10% while requests are being refused.
constexpr int kPassPauseFactor = 49;
constexpr int kUrgentPassPauseFactor = 9;
constexpr Duration kMinPassPause = std::chrono::seconds(1);
constexpr Duration kMaxPassPause = std::chrono::hours(1);
constexpr Duration kMinUrgentPassPause = std::chrono::milliseconds(100);
constexpr Duration kMaxMeasurementWait = std::chrono::seconds(5);

}  // namespace

SharedSpaceMeter::SharedSpaceMeter(Clock& clock, Store& store, Callback<> on_measurement)
    : clock_(clock),
      store_(store),
      on_measurement_(std::move(on_measurement)),
      condition_(clock),
      task_(run_passes()) {}

void SharedSpaceMeter::set_volumes(absl::btree_set<VolumeId> volume_ids) {
  has_new_volume_ |= !std::ranges::includes(volume_ids_, volume_ids);
  volume_ids_ = std::move(volume_ids);
  absl::erase_if(shared_bytes_,
                 [this](const auto& entry) { return !volume_ids_.contains(entry.first); });
  if (current_volume_id_ && !volume_ids_.contains(*current_volume_id_)) current_volume_id_.reset();
  if (has_work()) condition_.notify_all();
}

void SharedSpaceMeter::handle_checkpoint() { is_stale_ = true; }

std::optional<uint64_t> SharedSpaceMeter::find_shared_bytes(VolumeId volume_id) const {
  const auto entry = shared_bytes_.find(volume_id);
  if (entry == shared_bytes_.end()) return std::nullopt;
  return entry->second;
}

bool SharedSpaceMeter::request_urgent_measurement() {
  if (!has_work() && !is_measuring_) return false;
  const TimePoint now = clock_.get_time();
  if (!urgent_request_time_ && (has_new_volume_ || now >= next_urgent_time_)) {
    urgent_request_time_ = now;
    condition_.notify_all();
  }
  return urgent_request_time_ && now - *urgent_request_time_ < kMaxMeasurementWait;
}

Task<> SharedSpaceMeter::run_passes() {
  while (true) {
    while (!has_work()) {
      urgent_request_time_.reset();
      co_await condition_.wait();
    }
    record_probe("space.sharing_measured");
    const TimePoint start_time = clock_.get_time();
    const bool is_urgent = urgent_request_time_.has_value();
    is_stale_ = false;
    has_new_volume_ = false;
    is_measuring_ = true;
    const std::vector<VolumeId> volume_ids(volume_ids_.begin(), volume_ids_.end());
    for (const VolumeId volume_id : volume_ids) co_await measure_volume(volume_id);
    is_measuring_ = false;

    const Duration duration = clock_.get_time() - start_time;
    if (is_urgent) {
      urgent_request_time_.reset();
      next_urgent_time_ =
          clock_.get_time() + std::max(kMinUrgentPassPause, kUrgentPassPauseFactor * duration);
    }
    on_measurement_();
    const Duration pause = std::clamp(kPassPauseFactor * duration, kMinPassPause, kMaxPassPause);
    co_await condition_.wait_until([this] { return urgent_request_time_.has_value(); }, pause);
  }
}

Task<> SharedSpaceMeter::measure_volume(VolumeId volume_id) {
  if (!volume_ids_.contains(volume_id)) co_return;
  current_volume_id_ = volume_id;
  uint64_t block_count = 0;
  for (std::optional<uint64_t> first_block = 0; first_block;) {
    const auto task = store_.count_shared_blocks(volume_id, *first_block);
    const std::optional<SharedBlockCount> part = co_await task;
    if (!part || !current_volume_id_) co_return;
    block_count += part->block_count;
    first_block = part->next_block;
  }
  shared_bytes_[volume_id] = block_count * kBlockSize;
}

}  // namespace pairstore
