#include "shelf/server/log_disk_tracker.h"

#include "base/logger.h"
#include "base/test_hooks.h"

namespace pairstore {

void LogDiskTracker::set_disks(ShelfDisk& mailbox_disk, ShelfDisk& log_disk, Duration interval) {
  mailbox_disk_ = &mailbox_disk;
  log_disk_ = &log_disk;
  interval_ = interval;
}

void LogDiskTracker::record_write() {
  has_unmarked_writes_ = true;
  if (!task_.is_running()) task_ = write_markers();
}

Task<> LogDiskTracker::write_markers() {
  const ShelfDisk::LabelChange set_marker = [this](proto::DiskLabel& label) {
    *label.mutable_log_marker() = marker_;
  };
  while (std::exchange(has_unmarked_writes_, false)) {
    co_await sleep_for(clock_, interval_);
    if (!log_disk_->get_status() || !mailbox_disk_->get_status() || is_rolled_back()) continue;
    const Result<uint64_t> generation = co_await log_disk_->write_marker();
    if (!generation) continue;
    marker_.set_disk_id(log_disk_->get_label().disk_id());
    marker_.set_write_generation(*generation);
    std::ignore = co_await mailbox_disk_->write_marker(set_marker);
  }
}

bool LogDiskTracker::is_rolled_back() const {
  const proto::DiskLabel& label = log_disk_->get_label();
  const auto is_ahead_of_label = [&label](const proto::LogMarker& marker) {
    return marker.disk_id() == label.disk_id() &&
           marker.write_generation() > label.write_generation();
  };
  return !is_mutation_enabled("log-disk-generation") &&
         (is_ahead_of_label(marker_) || is_ahead_of_label(mailbox_disk_->get_label().log_marker()));
}

Task<> LogDiskTracker::invalidate_if_rolled_back() {
  if (!is_rolled_back()) co_return;
  record_probe("shelf.log_disk_rolled_back");
  const ShelfDiskConfig& config = log_disk_->get_config();
  Logger(config.shelf_name).log_warning("{} was rolled back; it gets a new ID", config.path);
  co_await log_disk_->assign_new_id();
}

}  // namespace pairstore
