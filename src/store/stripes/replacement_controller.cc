#include "store/stripes/replacement_controller.h"

#include "base/test_hooks.h"

namespace pairstore::stripes {
namespace {

constexpr Duration kReplacementRetryInterval = std::chrono::milliseconds(500);

}  // namespace

ReplacementController::ReplacementController(StoreEnvironment& environment, DiskTable& disks,
                                             const SegmentTable& table, Callback<> on_invalidation)
    : environment_(environment),
      disks_(disks),
      table_(table),
      on_invalidation_(std::move(on_invalidation)),
      retry_timer_(environment.runtime.create_timer([this] {
        reinstalled_disks_.reset();
        is_awaiting_probes_ = false;
        start_safe_rebuilds();
      })) {}

bool ReplacementController::is_required(size_t disk_index) const {
  return table_.depends_on_disk(disk_index, disks_.select_disks(&Disk::is_intact));
}

// Data that is written next must survive if the originals return in place of all the candidates.
bool ReplacementController::can_rebuild_together(const DiskMask& candidates) const {
  if (table_.get_segments().empty()) return true;  // The pool is new.
  return disks_.count_columns(candidates) <= table_.get_geometry().columns_per_shelf &&
         disks_.has_write_quorum(disks_.select_disks(&Disk::is_intact));
}

bool ReplacementController::can_replace(size_t disk_index) const {
  const DiskMask candidates = select_candidates().set(disk_index);
  return !table_.depends_on_disk(disk_index, disks_.select_disks(&Disk::is_intact) & ~candidates) &&
         can_rebuild_together(candidates) &&
         disks_.has_write_quorum(disks_.select_disks(&Disk::is_intact).reset(disk_index));
}

DiskMask ReplacementController::select_candidates() const {
  return disks_.select_disks([](const Disk& disk) {
    // A draining disk gets no new extents, so its size is no reason to give up its contents.
    return (disk.is_draining() ? disk.is_original_missing() : disk.needs_rebuild()) &&
           (disk.is_replaced ? disk.state.is_available : disk.is_in_service());
  });
}

void ReplacementController::handle_restore() {
  is_awaiting_probes_ = !table_.get_segments().empty() && select_candidates().any();
  start_safe_rebuilds();
}

void ReplacementController::start_safe_rebuilds() {
  const DiskMask candidates = select_candidates();
  if (candidates.none()) return;
  if (!retry_timer_->is_pending()) retry_timer_->start(kReplacementRetryInterval);
  // Without degraded data the candidates hold no rows, so no probe can make them required.
  if (is_awaiting_probes_ && table_.get_degraded_bytes() > 0) return;
  // The decision comes first, because an invalidated disk counts as intact.
  DiskMask safe_disks = can_rebuild_together(candidates) ? candidates : DiskMask();
  // A candidate that is only too small is intact, but is no source once it has been chosen.
  DiskMask source_disks = disks_.select_disks(&Disk::is_intact);
  for (size_t index = 0; index < disks_.get_disk_count(); ++index) {
    if (safe_disks[index] && table_.depends_on_disk(index, source_disks)) safe_disks.reset(index);
    if (safe_disks[index]) source_disks.reset(index);
  }
  if (is_mutation_enabled("original-disk-wait")) safe_disks = candidates;
  if (safe_disks != candidates) record_probe("stripes.original_disk_awaited");

  const uint32_t previous_generation = disks_.get_generation();
  for (size_t index = 0; index < disks_.get_disk_count(); ++index) {
    if (!safe_disks[index]) continue;
    if (disks_.get_disk(index).is_replaced) {
      disks_.invalidate_disk(index);
    } else if (!reinstalled_disks_[index]) {
      // A new disk ID makes every owner, now or later, rebuild the disk.
      record_probe("stripes.disk_reinstalled");
      reinstalled_disks_.set(index);
      environment_.disks.reinstall_disk(disks_.get_disk(index).address,
                                        disks_.get_required_size(index));
    }
  }
  if (disks_.get_generation() != previous_generation) on_invalidation_();
}

Status ReplacementController::accept_replacement(size_t disk_index, bool accepts_data_loss) {
  const Disk& disk = disks_.get_disk(disk_index);
  if (!disk.state.is_available || !disk.is_replaced) {
    environment_
        .request_checkpoint();  // It stores a replacement that was safe without an operator.
    return {};
  }
  if (is_required(disk_index)) {
    if (!accepts_data_loss) return make_required_disk_error(disks_.get_disk_name(disk_index));
    environment_.logger.make_event_logger("loss").log_warning(
        "an operator has given up the data that depends on the original of disk {}",
        disks_.get_disk_name(disk_index));
  }
  disks_.invalidate_disk(disk_index);
  on_invalidation_();
  environment_.request_checkpoint();
  return {};
}

}  // namespace pairstore::stripes
