#pragma once

#include "ha/mailbox/mailbox.h"
#include "ha/mirror/backlog_limiter.h"
#include "ha/mirror/disk_log_writer.h"
#include "ha/mirror/local_log_monitor.h"
#include "ha/mirror/mirror_sender.h"
#include "ha/node_context.h"
#include "pool/replication.h"

namespace pairstore {

// Decides when the owner's records are committed, and moves the pool between the mirror states.
class Replicator final : public Replication {
 public:
  struct Callbacks {
    // The committed position or the confirmed check ID may have advanced.
    Callback<> on_progress;
    Callback<> request_checkpoint;
    Callback<> on_journal_space;
    // Returns the current value for MailboxRecord.required_shelf_mask.
    std::move_only_function<uint32_t()> get_required_shelf_mask;
  };

  // Starts in the state of the mailbox's record, which must have a majority.
  Replicator(const NodeContext& node, Mailbox& mailbox, Callbacks callbacks);
  Replicator(const Replicator&) = delete;
  Replicator& operator=(const Replicator&) = delete;
  ~Replicator() override { node_.local_log.stop(); }

  void request_commit() override;
  void flush_large_batch() override;
  [[nodiscard]] const JournalPosition& get_committed_position() const override {
    return node_.replica.committed;
  }
  [[nodiscard]] FeatureLevel get_pool_feature_level() const override { return feature_level_; }
  void record_host_read() override;
  uint64_t request_ownership_check() override;
  [[nodiscard]] uint64_t get_confirmed_check_id() const override;
  Task<> commit_checkpoint(JournalPosition position, std::string store_root) override;

  // True if in_sync has a majority and the mirror is working.
  [[nodiscard]] bool is_in_sync() const { return is_in_sync_durable_ && is_mirror_working(); }
  // Returns why the mirror is not in sync, or an empty string if it is.
  [[nodiscard]] std::string get_mirror_obstacle() const;
  // Returns why an in_sync pool does not use the local logs that journal.log selects, or an empty
  // string.
  [[nodiscard]] std::string get_local_log_obstacle() const;
  [[nodiscard]] bool is_disk_log_failing() const { return disk_log_.is_failing(); }
  [[nodiscard]] bool has_log_write_error(size_t shelf_index) const {
    return disk_log_.has_write_error(shelf_index);
  }
  // True if only the mirror keeps the records up to offset from being committed.
  [[nodiscard]] bool is_waiting_for_mirror(uint64_t offset) const;
  // Treats the mirror connection as failed, if there is one.
  void drop_mirror(std::string_view reason);
  void handle_partner_change();
  void handle_shelf_change(size_t shelf_index);

 private:
  Task<> log_inherited_records();
  Task<> record_absent_log_disks();
  Task<> run_mirror_states();
  Task<> resynchronize_mirror();
  Task<> switch_to_local_logs();
  Task<> mark_mirror_stale();
  void apply_feature_level();
  [[nodiscard]] Status check_partner_feature_level(const proto::PeerStatus& partner) const;
  // Returns why the disk log is to replace a reachable mirror, or an empty string.
  [[nodiscard]] std::string describe_bypass() const;
  void drop_mirror_below_partner_level();
  void connect_mirror(bool is_continuation);
  [[nodiscard]] bool is_mirror_working() const { return mirror_ && !mirror_->get_failure(); }
  void handle_mirror_change();
  [[nodiscard]] bool is_local_log_configured() const;
  // Both local logs hold every live record before this offset. Requires a mirror.
  [[nodiscard]] uint64_t get_local_log_offset() const;
  void monitor_local_logs();

  [[nodiscard]] bool can_mirror_confirm_ownership() const;
  void flush_records();
  void send_records();
  [[nodiscard]] const JournalPosition& get_flushed_position() const;
  void select_threads();
  [[nodiscard]] uint64_t get_commit_limit() const;
  void advance_commit();
  void handle_tick();
  // Also brings the record's committed position and required shelves up to date.
  void update_record(absl::FunctionRef<void(proto::MailboxRecord&)> change);

  const NodeContext& node_;
  JournalRing& ring_;
  Mailbox& mailbox_;
  Callbacks callbacks_;
  FeatureLevel feature_level_;
  JournalPosition inherited_position_;  // Earlier owners have acknowledged no later record.
  DiskLogWriter disk_log_;
  std::optional<BacklogLimiter> backlog_limiter_;  // With journal.sync.
  std::unique_ptr<MirrorSender> mirror_;
  std::string last_mirror_failure_;
  bool is_in_sync_durable_ = false;
  // Some records that this epoch has adopted are not in the disk log yet.
  bool has_unlogged_records_ = false;
  // Until the mailbox says that they are, nothing is committed.
  bool is_commit_blocked_ = false;
  // True whenever a shelf majority could show in_sync.
  bool is_mirror_required_ = false;
  // True whenever a shelf majority could show that the local logs have every commit.
  bool are_local_logs_required_ = false;
  LocalLogMonitor local_log_monitor_;
  // While the partner catches up: the committed offset when it accepted the connection.
  std::optional<uint64_t> catch_up_base_offset_;
  bool is_checkpoint_waiting_ = false;
  std::deque<JournalPosition> flushed_positions_;  // After the committed position.
  uint64_t started_check_id_ = 0;
  uint64_t mirror_check_id_ = 0;  // The last check that the mirror may confirm.
  bool is_check_requested_ = false;
  bool is_parity_awaited_ = false;
  std::unique_ptr<Timer> flush_timer_;
  PeriodicTimer tick_timer_;
  Condition condition_;
  Condition shelf_condition_;
  Task<> inherited_records_task_;
  Task<> absent_log_disks_task_;
  Task<> task_;
  LifetimeGuard lifetime_;
};

}  // namespace pairstore
