#pragma once

#include <vector>

#include "runtime/condition.h"
#include "runtime/file_system.h"
#include "shelf/server/completion_history.h"
#include "shelf/server/fenced_disk_file.h"

namespace pairstore {

// A device may reorder operations. But a sync can also hang forever while reads complete.
inline constexpr int kStallTimeoutsPerOperation = 4;

// Adds to a DiskFile what fencing needs: it tracks outstanding I/O, and makes failures sticky, so
// that no sync succeeds after a failed write or sync until clear_write_failure(). Both include
// the I/O of the data threads.
class MonitoredDiskFile final : public DiskFile {
 public:
  MonitoredDiskFile(Clock& clock, std::unique_ptr<DiskFile> file, CompletionHistory& history,
                    Duration stall_timeout)
      : clock_(clock),
        history_(history),
        stall_timeout_(stall_timeout),
        idle_condition_(clock),
        file_(std::move(file)) {}

  [[nodiscard]] uint64_t get_size() const override { return file_->get_size(); }
  void read(uint64_t offset, size_t length, Callback<Result<ByteSpan>> on_complete) override;
  void write(uint64_t offset, ByteSpan data, Durability durability,
             Callback<Status> on_complete) override;
  void sync(Callback<Status> on_complete) override;
  void allocate_space() override { file_->allocate_space(); }
  Status extend(uint64_t size_bytes, DiskAllocation allocation) override {
    return file_->extend(size_bytes, allocation);
  }
  Status truncate(uint64_t size_bytes) override { return file_->truncate(size_bytes); }
  [[nodiscard]] Status check_intact() const override { return file_->check_intact(); }

  // Lets the threads execute the session's I/O. Requires that they have none outstanding.
  Status admit_session(SessionKey session, std::span<DataThreadFiles* const> threads,
                       size_t disk_index);
  void revoke_session();

  void clear_write_failure();
  [[nodiscard]] bool is_idle() const { return !get_progress().oldest_start_time; }
  // Requires that no session is admitted.
  Task<bool> wait_until_idle();
  // Returns how long I/O has been outstanding without progress, if that exceeds stall_timeout. The
  // completion of an earlier operation on any disk of the shelf counts as progress. That of a
  // later one on this disk counts only for a few times stall_timeout.
  [[nodiscard]] std::optional<Duration> get_stall_time() const;

 private:
  [[nodiscard]] DiskProgress get_progress() const;
  // Returns the argument of record_completion().
  TimePoint record_start();
  void record_completion(TimePoint start_time);
  void start_sync();
  void collect_write_failures();

  Clock& clock_;
  CompletionHistory& history_;
  Duration stall_timeout_;
  Condition idle_condition_;
  std::unique_ptr<DiskFile> file_;
  OutstandingOperations operations_;
  std::vector<std::unique_ptr<FencedDiskFile>> thread_files_;
  uint64_t thread_file_size_ = 0;
  Status write_status_;
  bool is_sync_running_ = false;
  std::vector<Callback<Status>> next_sync_callbacks_;
};

}  // namespace pairstore
