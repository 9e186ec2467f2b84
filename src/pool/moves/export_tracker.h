#pragma once

#include <set>

#include "pool/moves/export_table.h"
#include "pool/moves/write_restriction.h"
#include "pool/requests/reply_queue.h"
#include "pool/state/comparison_history.h"
#include "runtime/clock.h"

namespace pairstore {

// The part of each export that exists only in the owner's memory: the log of the writes and
// snapshot changes since the round started, and the restriction of writes. It admits a commit only
// if the mover has read the whole log, so a takeover, which loses the log, costs one more round.
class ExportTracker {
 public:
  ExportTracker(Clock& clock, const ExportTable& exports, const ComparisonHistory& comparisons)
      : clock_(clock), exports_(exports), comparisons_(comparisons) {}

  // Returns nullopt unless the request is a write that its volume's move delays now. A command or a
  // query can end the delay early.
  [[nodiscard]] std::optional<TimePoint> find_end_of_write_delay(const HostRequest& request) const;
  // For a kWrite or kZero that is being journaled.
  void record_write(const HostRequest& request);
  // For commands, before they are journaled and after they have succeeded.
  [[nodiscard]] Status check_command(const proto::Command& command) const;
  void record_command(const proto::Command& command, ClientId client_id);

  // True if this owner has journaled the round's start, and the round is the export's last.
  [[nodiscard]] bool has_started_round(uint64_t move_id, uint64_t round) const;
  void register_copier(uint64_t move_id, ClientId client_id);
  // True if the request comes from the mover or copier of a move, which volumes' limits exempt.
  [[nodiscard]] bool is_from_mover(const HostRequest& request) const;
  // For list_items, read_write_log, report_progress and comparison_hold_milliseconds. Requires the
  // export's current round.
  Result<proto::MoveQueryResult> answer_query(const proto::MoveQuery& query);
  // Sets the members of move that are not stored.
  void add_progress(proto::MoveExport& move) const;

 private:
  struct LogEntry {
    enum class Kind : uint8_t { kWrite, kZero, kSnapshotChange, kSnapshotDeletion };

    uint64_t offset = 0;  // For kSnapshotDeletion, the index into Round::deleted_names.
    uint32_t length = 0;
    VolumeId volume_id = 0;
    Kind kind = Kind::kWrite;
  };

  struct Round {
    ClientId mover_client_id = 0;
    bool logs_snapshots = false;
    bool is_live = false;
    // The mover removes what its destination cannot store. An earlier one would pass it on.
    bool exports_fourth_level_fields = false;
    bool carries_protection = false;
    // The state at the start. A change of one of the volumes ends the round.
    std::vector<proto::MoveItem> volumes;
    std::vector<proto::MoveItem> temporary_snapshots;
    VolumeId last_volume_id = 0;
    // Those that the mover has seen with mappings or fences, which a change of a host can alter.
    std::set<VolumeId> mapped_snapshot_ids;
    proto::MoveQueryResult::LogState log_state = proto::MoveQueryResult::INVALIDATED;
    uint64_t log_position = 0;  // Of the first element of log.
    std::deque<LogEntry> log;
    std::vector<std::string> deleted_names;
  };

  struct TrackedExport {
    WriteRestriction restriction;
    Round round;
    proto::MoveProgress progress;
    TimePoint report_time;
    uint64_t started_round = 0;
    ClientId copier_client_id = 0;
  };

  // Also records the mover's activity.
  TrackedExport& get_tracked_export(uint64_t move_id);
  [[nodiscard]] TrackedExport* find_by_volume(VolumeId volume_id) const;
  void start_round(const proto::MoveCommand& command, ClientId mover_client_id);
  void end_round(TrackedExport& tracked);
  void record_snapshot_changes(const proto::Command& command);
  // Logs the current state of the snapshot, if that is the name of a snapshot of a moving volume.
  void record_snapshot(const std::string& name);
  void log_snapshot_entry(TrackedExport& tracked, const LogEntry& entry);
  static void append_entry(Round& round, const LogEntry& entry);
  [[nodiscard]] std::vector<proto::MoveItem> describe_volumes(uint64_t move_id) const;
  [[nodiscard]] bool has_unchanged_volumes(uint64_t move_id, const Round& round) const;
  // For a commit_export.
  [[nodiscard]] bool can_stock_hosts_switch(const proto::MoveCommand& command) const;
  [[nodiscard]] Status check_no_comparisons(const Round& round) const;
  proto::MoveItem describe_item(Round& round, const Volume& volume) const;
  void list_items(const proto::MoveQuery& query, Round& round,
                  proto::MoveQueryResult& result) const;
  Result<proto::MoveQueryResult> read_write_log(Round& round, uint64_t position) const;

  Clock& clock_;
  const ExportTable& exports_;
  const ComparisonHistory& comparisons_;
  std::map<uint64_t, TrackedExport> tracked_exports_;  // By move ID.
  absl::flat_hash_map<VolumeId, TrackedExport*> exports_by_volume_;
  std::map<std::string, TrackedExport*> exports_by_name_;
};

}  // namespace pairstore
