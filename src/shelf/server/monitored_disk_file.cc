#include "shelf/server/monitored_disk_file.h"

#include "base/test_hooks.h"

namespace pairstore {

void MonitoredDiskFile::read(uint64_t offset, size_t length,
                             Callback<Result<ByteSpan>> on_complete) {
  record_start();
  file_->read(offset, length,
              [this, on_complete = std::move(on_complete)](Result<ByteSpan> data) mutable {
                record_completion();
                on_complete(std::move(data));
              });
}

void MonitoredDiskFile::write(uint64_t offset, ByteSpan data, Durability durability,
                              Callback<Status> on_complete) {
  record_start();
  file_->write(offset, data, durability,
               [this, on_complete = std::move(on_complete)](Status status) mutable {
                 record_completion();
                 if (!status) write_status_ = status;
                 on_complete(std::move(status));
               });
}

// Syncs run one at a time. The kernel reports a failure to only one of two concurrent syncs, and
// the other could complete first.
void MonitoredDiskFile::sync(Callback<Status> on_complete) {
  next_sync_callbacks_.push_back(std::move(on_complete));
  if (!is_sync_running_) start_sync();
}

void MonitoredDiskFile::start_sync() {
  is_sync_running_ = true;
  record_start();
  file_->sync([this, callbacks = std::exchange(next_sync_callbacks_, {})](Status status) mutable {
    is_sync_running_ = false;
    record_completion();
    if (!status) {
      write_status_ = status;
    } else if (!write_status_) {
      record_probe("shelf.sync_after_failure");
      status = write_status_;
    }
    if (!next_sync_callbacks_.empty()) start_sync();
    for (auto& callback : callbacks) callback(status);
  });
}

Task<bool> MonitoredDiskFile::wait_until_idle() {
  if (outstanding_count_ > 0) record_probe("shelf.reserve_waited_for_io");
  return idle_condition_.wait_until([this] { return outstanding_count_ == 0; });
}

Duration MonitoredDiskFile::get_stall_time() const {
  return outstanding_count_ == 0 ? Duration::zero() : clock_.get_time() - last_progress_time_;
}

void MonitoredDiskFile::record_start() {
  if (outstanding_count_++ == 0) last_progress_time_ = clock_.get_time();
}

void MonitoredDiskFile::record_completion() {
  last_progress_time_ = clock_.get_time();
  if (--outstanding_count_ == 0) idle_condition_.notify_all();
}

}  // namespace pairstore
