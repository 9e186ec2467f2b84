#pragma once

#include "pool/moves/export_tracker.h"
#include "pool/protection/pool_clock.h"
#include "pool/protection/schedule_runner.h"
#include "pool/replicas/replication_monitor.h"
#include "pool/space/space_account.h"

namespace pairstore {

// The owner's part of protection, and the only one that reads a clock. It gives each command its
// time, journals the ends of locks and retentions, and runs the schedules.
class ProtectionService {
 public:
  struct Dependencies {
    Clock& clock;
    const Settings::Protection& settings;
    const PoolState& state;
    JournalWriter& writer;
    SpaceAccount& space;
    VolumePurger& purger;
    ExportTracker& exports;
    std::function<bool()> is_paused;  // No record may then be appended.
    Logger logger;
  };

  explicit ProtectionService(Dependencies dependencies);

  // For a client's command, before it is journaled. These rules are not applied at a replay,
  // because they depend on settings, or because earlier releases have journaled such commands.
  [[nodiscard]] Status check_command(const proto::Command& command) const;
  // See VolumePurger::try_purge_for_entries(). The journal's space must be checked again
  // afterwards.
  bool try_purge_for_entries(const proto::Command& command) {
    return pool_.purger.try_purge_for_entries(command);
  }
  // Sets the fields that the owner supplies, from feature level 5.
  void stamp_command(proto::JournalCommand& command) const;
  // For a client's command that has succeeded.
  void record_command(const proto::Command& command);

  [[nodiscard]] proto::ProtectionStatus describe_protection() const;
  ReplicationMonitor& get_replications() { return replications_; }

 private:
  [[nodiscard]] Status check_lock_duration(uint64_t lock_seconds) const;
  Result<AdmissionResult> try_execute_command(FlowId flow_id, proto::JournalCommand command);
  void watch_deadlines();
  void handle_tick();

  Dependencies pool_;
  const VolumeCatalog& catalog_;
  PoolClock clock_;
  ScheduleRunner schedules_;
  ReplicationMonitor replications_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace pairstore
