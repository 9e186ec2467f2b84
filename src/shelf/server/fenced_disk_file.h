#pragma once

#include <array>
#include <mutex>

#include "base/lifetime_guard.h"
#include "config/cluster_config.h"
#include "protocol/shelf_protocol.h"
#include "runtime/runtime.h"
#include "shelf/server/outstanding_operations.h"

namespace pairstore {

class FencedDiskFile;

// Where a data thread finds its files.
struct DataThreadFiles {
  WorkerLoop& loop;
  // By disk index. Only for the thread of loop.
  std::array<FencedDiskFile*, kFirstDataDiskIndex + kMaxDataDisksPerShelf> files{};
};

struct SessionKey {
  Epoch epoch = 0;
  uint64_t token = 0;

  bool operator==(const SessionKey&) const = default;
};

// One data thread's handle of one data disk. One mutex covers both the session and the outstanding
// operations. So once set_session() has revoked a session, each of its operations is either in
// get_progress() or has ended, even if the data thread is descheduled before it reaches the kernel.
class FencedDiskFile {
 public:
  // For the pool's thread, which creates and destroys the object, and blocks for both.

  // on_idle runs on the pool's thread after the last operation of a revoked session has ended.
  static Result<std::unique_ptr<FencedDiskFile>> create(DataThreadFiles& thread, size_t disk_index,
                                                        const DiskFile& file,
                                                        std::function<void()> on_idle);
  FencedDiskFile(const FencedDiskFile&) = delete;
  FencedDiskFile& operator=(const FencedDiskFile&) = delete;
  ~FencedDiskFile();

  void set_session(std::optional<SessionKey> session);
  [[nodiscard]] DiskProgress get_progress() const;
  // The first failed write since clear_write_failure().
  [[nodiscard]] Status get_write_status() const;
  void clear_write_failure();

  // For the data thread.

  // Counts an operation as outstanding from now, unless session is not the current one, or an
  // earlier operation has been outstanding for max_age.
  [[nodiscard]] bool try_start_operation(SessionKey session, TimePoint now, Duration max_age);
  // write_status is a success for a read. Must precede the reply.
  void finish_operation(TimePoint start_time, TimePoint now, const Status& write_status);
  [[nodiscard]] DiskFile& get_file() const { return *file_; }

 private:
  FencedDiskFile(DataThreadFiles& thread, size_t disk_index, std::function<void()> on_idle)
      : thread_(thread), disk_index_(disk_index), on_idle_(std::move(on_idle)) {}

  DataThreadFiles& thread_;
  size_t disk_index_;
  std::function<void()> on_idle_;
  LifetimeGuard lifetime_;
  std::unique_ptr<DiskFile> file_;

  mutable std::mutex mutex_;  // For the members below.
  std::optional<SessionKey> session_;
  OutstandingOperations operations_;
  Status write_status_;
};

}  // namespace pairstore
