#pragma once

#include "pool/access/overlap_expiry.h"
#include "pool/fence_reporter.h"
#include "pool/moves/move_queries.h"
#include "pool/requests/scheduler.h"

namespace pairstore {

// Serves a pool's host requests for the duration of one epoch. A write goes from
// handle_request() through the Scheduler to the WritePath, which journals it. The ReplyQueue
// acknowledges it from handle_replication_progress().
class PoolServer {
 public:
  struct Dependencies {
    Clock& clock;
    PoolLocator pool;
    Epoch epoch;
    proto::PoolLifetime lifetime;  // Takes effect in a new, upgraded or rolled-back pool.
    std::optional<PoolKey> key;
    PoolState& state;
    std::optional<Duration>& checkpoint_duration;  // See Checkpointer::Dependencies.
    Store& store;
    Replication& replication;
    ReplySink& reply_sink;
    Logger logger;
    Duration shelf_unix_time{};  // See OverlapExpiry::Dependencies.
  };

  explicit PoolServer(Dependencies dependencies);

  // Returns an error if the frame violates the protocol, whatever the pool's state.
  static Status validate_request(const HostRequest& request, ByteSpan payload);

  // Requires a valid request. A borrowed payload need not outlive the call. Returns true if the
  // request waits for its volume's limit, and its reply will have is_exempt_from_flow_control.
  bool handle_request(const RequestContext& context, RequestPayload payload);
  // For each thread's WritePreparer. Returns the same object until the parameters change.
  const std::shared_ptr<const WriteParameters>& get_write_parameters() {
    return write_path_.get_write_parameters();
  }
  // Drops the connection's requests that still wait for admission. Each is answered with kCancelled
  // after the call has returned, and is not charged to its volume's limit.
  void cancel_requests(uint64_t connection_id) {
    retries_.record_cancellation(connection_id);
    scheduler_.cancel_requests(connection_id);
  }
  // The committed position or the confirmed check ID has advanced.
  void handle_replication_progress();

  // See HostSessions.
  void update_stock_logins(CredentialId credential_id, const std::string& instance_name,
                           uint32_t login_mask, uint32_t logout_mask) {
    sessions_.update_stock_logins(credential_id, instance_name, login_mask, logout_mask);
  }
  [[nodiscard]] bool try_record_delivery(const proto::DeliveredReplies& replies) {
    retries_.handle_delivery();
    return sessions_.try_record_delivery(replies);
  }
  void record_abandonment(std::span<const SessionRequestId> ids) {
    retries_.record_abandonment(ids);
  }

  // See PersistentReservationHandler.
  void set_unit_reservation_query(std::function<bool(VolumeId)> is_unit_reserved) {
    persistent_reservations_.set_unit_reservation_query(std::move(is_unit_reserved));
  }

  void set_move_path_query(MovePathQuery query) { move_queries_.set_path_query(std::move(query)); }
  void set_copy_job_executor(CopyJobExecutor executor) {
    move_queries_.set_copy_job_executor(std::move(executor));
  }

  void request_checkpoint() { checkpointer_.request_checkpoint(); }
  // JournalRing::get_usable_bytes() has grown without a checkpoint.
  void handle_journal_space() { scheduler_.schedule_retry(); }
  [[nodiscard]] Duration get_checkpoint_running_time() const {
    return checkpointer_.get_running_time();
  }
  [[nodiscard]] bool is_pacing_writes() const { return scheduler_.is_pacing_writes(); }
  void set_writes_paused(bool is_paused);
  [[nodiscard]] uint64_t get_duplicate_count() const { return write_path_.get_duplicate_count(); }
  [[nodiscard]] proto::PoolSpace describe_space() const { return space_reporter_.describe_space(); }
  [[nodiscard]] proto::ProtectionStatus describe_protection() const {
    return protection_.describe_protection();
  }
  [[nodiscard]] const MoveQueryHandler::BackupCounters& get_backup_counters() const {
    return move_queries_.get_backup_counters();
  }
  [[nodiscard]] uint64_t get_volume_used_bytes(VolumeId volume_id) const {
    return read_path_.get_volume_used_bytes(volume_id);
  }
  // Returns the names of the volumes whose limits have recently yielded to a stock host.
  [[nodiscard]] std::vector<std::string> list_yielding_volumes() const;

 private:
  // Appends the record that needs_lifetime_record_ stands for, if the ring has space for it.
  void try_begin_lifetime();

  const PoolState& state_;
  bool needs_lifetime_record_ = false;  // No request is executed meanwhile.
  BlockCipher cipher_;
  ReplyQueue replies_;
  JournalWriter writer_;
  Checkpointer checkpointer_;
  VolumePurger purger_;
  SpaceAccount space_;
  SpaceReporter space_reporter_;
  FenceReporter fence_reporter_;
  HostSessions sessions_;
  WriterArbiter arbiter_;
  ExportTracker exports_;
  ProtectionService protection_;
  OverlapExpiry overlaps_;
  MoveQueryHandler move_queries_;
  ComparisonTable comparisons_;
  PersistentReservationHandler persistent_reservations_;
  RetryGuard retries_;
  ReadPath read_path_;
  WritePath write_path_;
  Scheduler scheduler_;
};

}  // namespace pairstore
