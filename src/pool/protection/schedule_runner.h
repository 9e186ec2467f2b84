#pragma once

#include "base/logger.h"
#include "base/task.h"
#include "pool/requests/admission_result.h"
#include "pool/state/pool_state.h"
#include "runtime/clock.h"

namespace pairstore {

// Takes and deletes the snapshots of a pool's schedules, on its owner. One record takes a period's
// snapshots and stores that period, so no takeover can repeat or split a run.
class ScheduleRunner {
 public:
  // Returns kAdmitted if it has journaled the command and that has succeeded.
  using Execute = std::function<Result<AdmissionResult>(FlowId, proto::JournalCommand)>;

  ScheduleRunner(Clock& clock, const PoolState& state, Execute execute, Logger logger);

  // Call after a command that may have added a schedule to the pool.
  void handle_schedule_change();
  void describe_schedules(proto::ProtectionStatus& status) const;

 private:
  // What this owner knows of a schedule.
  struct Progress {
    std::optional<TimePoint> overdue_time;  // Set while a run is due.
    std::string obstacle;                   // Why the due run has not happened.
    TimePoint retry_time = TimePoint::min();
    bool needs_pruning = true;
  };
  struct ScheduledSnapshot {
    uint64_t run_number;
    VolumeId id;
    int64_t unix_seconds;
  };
  using SnapshotsByVolume = std::vector<std::vector<ScheduledSnapshot>>;  // The newest is first.

  Task<> run_schedules();
  Task<> serve_schedule(std::string name);
  Task<Result<AdmissionResult>> take_snapshots(proto::SnapshotSchedule schedule,
                                               int64_t period_start);
  Task<Result<AdmissionResult>> prune_snapshots(proto::SnapshotSchedule schedule);
  Task<SnapshotsByVolume> list_snapshots(std::string schedule_name);
  // Has the highest last_period_start, keep_count and lock_seconds of its volumes.
  [[nodiscard]] std::optional<proto::SnapshotSchedule> read_schedule(const std::string& name) const;
  // True if the snapshot is locked, or mapped to a host, which may be copying it.
  [[nodiscard]] bool is_retained(const Volume& snapshot) const;
  // Lets the event loop run once the work since the last time has reached a limit.
  Task<> charge_work(size_t entry_count);
  [[nodiscard]] int64_t get_unix_seconds() const;

  Clock& clock_;
  const VolumeCatalog& catalog_;
  const AccessControl& access_;
  Execute execute_;
  Logger logger_;
  std::map<std::string, Progress> progress_;  // By schedule name.
  int64_t next_pass_unix_seconds_ = INT64_MIN;
  size_t work_count_ = 0;
  uint64_t missed_run_count_ = 0;
  Task<> task_;
};

}  // namespace pairstore
