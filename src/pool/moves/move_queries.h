#pragma once

#include "base/task_set.h"
#include "pool/checkpointer.h"
#include "pool/moves/copy_job_table.h"
#include "pool/moves/export_tracker.h"
#include "pool/replicas/replication_monitor.h"
#include "pool/space/space_account.h"

namespace pairstore {

// Adds to paths what only the front ends know of a move: the subsystem's target_uuid, and the hosts
// that can switch to this pool.
using MovePathQuery = std::function<void(uint64_t /*move_id*/, proto::MovePaths& /*paths*/)>;

// Answers kMoveQuery requests, for the moves out of and into a pool, and for its replications.
class MoveQueryHandler {
 public:
  struct Dependencies {
    PoolLocator pool;
    PoolState& state;
    Store& store;
    Checkpointer& checkpointer;
    const SpaceAccount& space;
    ExportTracker& tracker;
    ReplicationMonitor& replications;
    ReplyQueue& replies;
    const Replication& replication;
  };

  // See proto::BackupStatus.
  struct BackupCounters {
    uint64_t comparison_count = 0;
    uint64_t failed_comparison_count = 0;
    uint64_t changed_bytes = 0;
  };

  explicit MoveQueryHandler(const Dependencies& dependencies) : dependencies_(dependencies) {}

  void handle_query(const RequestContext& context, ByteSpan payload);
  void set_copy_job_executor(CopyJobExecutor executor) {
    copy_jobs_.set_executor(std::move(executor));
  }
  void set_path_query(MovePathQuery query) { path_query_ = std::move(query); }
  [[nodiscard]] const BackupCounters& get_backup_counters() const { return backup_counters_; }

 private:
  using QueryResult = Result<proto::MoveQueryResult>;

  Task<> send_result(RequestContext context, Task<QueryResult> task);
  Task<QueryResult> answer_query(RequestContext context, ByteSpan payload);
  [[nodiscard]] proto::MoveQueryResult list_moves(uint64_t move_id) const;
  [[nodiscard]] QueryResult query_replication(CredentialId credential_id,
                                              const proto::MoveQuery& query) const;
  void add_space_and_offsets(proto::MoveQueryResult& result) const;
  void start_checkpoint_if_needed(uint64_t required_offset) const;
  [[nodiscard]] QueryResult locate_volume(ClientId client_id, VolumeId volume_id, bool is_incoming,
                                          bool is_read_only) const;
  [[nodiscard]] QueryResult list_paths(const proto::MoveQuery& query) const;
  [[nodiscard]] QueryResult list_images(const proto::MoveQuery& query) const;
  [[nodiscard]] Task<QueryResult> compare_snapshots(CredentialId credential_id,
                                                    proto::SnapshotComparison query) const;
  void count_backup_comparison(const QueryResult& result);
  [[nodiscard]] Task<QueryResult> find_changes(proto::MoveQuery::FindChanges query) const;

  [[nodiscard]] QueryResult read_change_log(const proto::MoveQuery::FindChanges& query) const;
  Task<QueryResult> execute_copy_job(proto::MoveQuery query);

  Dependencies dependencies_;
  CopyJobTable copy_jobs_;
  MovePathQuery path_query_;
  BackupCounters backup_counters_;
  TaskSet tasks_;
};

// Sets QueryResult.moving_names.
void add_moving_names(const PoolState& state, const std::string& selector,
                      proto::QueryResult& result);
// Sets it for the listing of a registered host, which must reveal only that host's volumes.
void add_mapped_moving_names(const PoolState& state, std::string_view host_name,
                             proto::QueryResult& result);
// Tells a registered host which paths the moves of the listed volumes need.
void add_move_paths(const PoolState& state, CredentialId credential_id, bool is_first_page,
                    proto::QueryResult& result);

}  // namespace pairstore
