#include "shelf/server/fenced_disk_file.h"

namespace pairstore {

Result<std::unique_ptr<FencedDiskFile>> FencedDiskFile::create(DataThreadFiles& thread,
                                                               size_t disk_index,
                                                               const DiskFile& file,
                                                               std::function<void()> on_idle) {
  std::unique_ptr<FencedDiskFile> fenced(
      new FencedDiskFile(thread, disk_index, std::move(on_idle)));
  Status status;
  thread.loop.run_on_worker([&] {
    auto duplicate = thread.loop.get_runtime().duplicate_disk_file(file);
    if (!duplicate) {
      status = forward_error(duplicate);
      return;
    }
    fenced->file_ = std::move(*duplicate);
    thread.files[disk_index] = fenced.get();
  });
  if (!status) return forward_error(status);
  return fenced;
}

FencedDiskFile::~FencedDiskFile() {
  thread_.loop.run_on_worker([this] {
    thread_.files[disk_index_] = nullptr;
    file_.reset();
  });
}

void FencedDiskFile::set_session(std::optional<SessionKey> session) {
  const std::lock_guard lock(mutex_);
  session_ = session;
}

DiskProgress FencedDiskFile::get_progress() const {
  const std::lock_guard lock(mutex_);
  return operations_.get_progress();
}

Status FencedDiskFile::get_write_status() const {
  const std::lock_guard lock(mutex_);
  return write_status_;
}

void FencedDiskFile::clear_write_failure() {
  const std::lock_guard lock(mutex_);
  write_status_ = {};
}

bool FencedDiskFile::try_start_operation(SessionKey session, TimePoint now, Duration max_age) {
  const std::lock_guard lock(mutex_);
  if (session_ != session ||
      now - operations_.get_progress().oldest_start_time.value_or(now) > max_age) {
    return false;
  }
  operations_.record_start(now);
  return true;
}

void FencedDiskFile::finish_operation(TimePoint start_time, TimePoint now,
                                      const Status& write_status) {
  {
    const std::lock_guard lock(mutex_);
    operations_.record_completion(start_time, now);
    if (write_status_) write_status_ = write_status;
    if (session_ || !operations_.is_empty()) return;
  }
  thread_.loop.post_to_parent([this, lifetime = lifetime_.make_observer()] {
    if (!lifetime.expired()) on_idle_();
  });
}

}  // namespace pairstore
