#include "shelf/server/monitored_disk_file.h"

#include "base/test_hooks.h"

namespace pairstore {

void MonitoredDiskFile::read(uint64_t offset, size_t length,
                             Callback<Result<ByteSpan>> on_complete) {
  file_->read(offset, length,
              [this, start_time = record_start(),
               on_complete = std::move(on_complete)](Result<ByteSpan> data) mutable {
                record_completion(start_time);
                on_complete(std::move(data));
              });
}

void MonitoredDiskFile::write(uint64_t offset, ByteSpan data, Durability durability,
                              Callback<Status> on_complete) {
  file_->write(offset, data, durability,
               [this, start_time = record_start(),
                on_complete = std::move(on_complete)](Status status) mutable {
                 record_completion(start_time);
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
  file_->sync([this, start_time = record_start(),
               callbacks = std::exchange(next_sync_callbacks_, {})](Status status) mutable {
    is_sync_running_ = false;
    record_completion(start_time);
    collect_write_failures();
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

Status MonitoredDiskFile::admit_session(SessionKey session,
                                        std::span<DataThreadFiles* const> threads,
                                        size_t disk_index) {
  if (std::exchange(thread_file_size_, get_size()) != get_size()) {
    collect_write_failures();
    thread_files_.clear();
  }
  while (thread_files_.size() < threads.size()) {
    auto file = FencedDiskFile::create(*threads[thread_files_.size()], disk_index, *file_,
                                       [this] { idle_condition_.notify_all(); });
    if (!file) return forward_error(file);
    thread_files_.push_back(std::move(*file));
  }
  for (const auto& file : thread_files_) file->set_session(session);
  return {};
}

void MonitoredDiskFile::revoke_session() {
  for (const auto& file : thread_files_) file->set_session(std::nullopt);
}

void MonitoredDiskFile::collect_write_failures() {
  for (const auto& file : thread_files_) {
    if (write_status_) write_status_ = file->get_write_status();
  }
}

void MonitoredDiskFile::clear_write_failure() {
  write_status_ = {};
  for (const auto& file : thread_files_) file->clear_write_failure();
}

DiskProgress MonitoredDiskFile::get_progress() const {
  DiskProgress progress = operations_.get_progress();
  for (const auto& file : thread_files_) progress.add_progress(file->get_progress());
  return progress;
}

Task<bool> MonitoredDiskFile::wait_until_idle() {
  if (!is_idle()) record_probe("shelf.reserve_waited_for_io");
  return idle_condition_.wait_until([this] { return is_idle(); });
}

std::optional<Duration> MonitoredDiskFile::get_stall_time() const {
  const auto [oldest_start_time, last_completion_time] = get_progress();
  if (!oldest_start_time) return std::nullopt;
  const TimePoint now = clock_.get_time();
  for (const auto& [start_time, timeout] :
       {std::pair(std::max(*oldest_start_time, last_completion_time), stall_timeout_),
        {*oldest_start_time, kStallTimeoutsPerOperation * stall_timeout_}}) {
    if (now - start_time <= timeout) continue;
    const Duration stall_time = now - history_.find_last_preceding_completion(start_time);
    if (stall_time > timeout) return stall_time;
  }
  return std::nullopt;
}

TimePoint MonitoredDiskFile::record_start() {
  const TimePoint now = clock_.get_time();
  operations_.record_start(now);
  return now;
}

void MonitoredDiskFile::record_completion(TimePoint start_time) {
  const TimePoint now = clock_.get_time();
  history_.record_completion(start_time, now, kStallTimeoutsPerOperation * stall_timeout_);
  operations_.record_completion(start_time, now);
  if (operations_.is_empty()) idle_condition_.notify_all();
}

}  // namespace pairstore
