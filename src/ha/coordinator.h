#pragma once

#include "ha/handover_policy.h"
#include "ha/mirror/journal_read_service.h"
#include "ha/standby.h"
#include "protocol/admin.pb.h"
#include "protocol/feature_level.h"

namespace pairstore {

// Alternates one controller between standing by for a pool and owning it. One coroutine makes all
// changes of role, so no two of them overlap.
class Coordinator {
 public:
  struct Options {
    Runtime& runtime;
    Network& link_network;
    PoolLocator pool;
    size_t controller_index;
    uint64_t incarnation;
    MasterKeys master_keys;
    JournalRegion& journal;
    StoreWorker& store_worker;
    HostFrontEnd& hosts;
    EventSink& events;
    std::shared_ptr<SharedSpeedState> speed;
    std::shared_ptr<std::atomic<size_t>> running_probe_count;
    PendingJournalResize journal_resize;
  };

  explicit Coordinator(const Options& options);
  Coordinator(const Coordinator&) = delete;
  Coordinator& operator=(const Coordinator&) = delete;
  ~Coordinator() = default;

  // Call before control returns to the event loop.
  Status start_log_threads(size_t thread_count);

  [[nodiscard]] PartnerMonitor& get_partner() { return partner_; }
  // The newest record that this controller has read or written.
  // The newest that this controller has seen. Its epoch is 0 if there is none.
  [[nodiscard]] const proto::MailboxRecord& get_record() const;
  // False unless this controller serves the pool.
  [[nodiscard]] bool has_shelf_majority() const {
    return is_serving() && ownership_->get_mailbox().get_reservation().has_voting_majority();
  }
  void add_mirror_connection(std::unique_ptr<Connection> connection);
  void add_secondary_mirror_connection(std::unique_ptr<Connection> connection);
  [[nodiscard]] JournalReadService& get_journal_reads() { return journal_reads_; }
  // Call directly before the destruction, at an orderly stop.
  void record_final_commit();

  // Operator requests. See admin.proto.
  [[nodiscard]] proto::PoolStatus get_status() const;
  Task<Status> hand_over(const proto::AdminRequest::HandOver& options);
  Task<Result<TakeoverResult>> take_over(const proto::AdminRequest::TakeOver& options);
  Task<Status> create_pool(const proto::AdminRequest::CreatePool& options);
  void drop_mirror();
  Task<Status> disable_automatic_giveback();
  Task<Status> test_alert();
  Task<Status> record_revocations(const proto::AdminRequest::RecordRevocations& request);
  Task<Status> rewrap_key(const proto::AdminRequest::RewrapKey& request);
  Task<Status> resize_journal(const proto::AdminRequest::ResizeJournal& request);
  [[nodiscard]] MasterKeys& get_master_keys() { return node_.master_keys; }
  // The result is valid until control returns to the event loop.
  [[nodiscard]] Result<DiskManager*> get_disk_manager() const;
  // Requires that get_disk_manager() succeeds.
  [[nodiscard]] Store& get_store() const { return ownership_->get_store(); }
  // Returns null unless this controller serves the pool.
  [[nodiscard]] std::shared_ptr<const LossReport> get_loss_report() const {
    return is_serving() ? ownership_->get_store().get_loss_report() : nullptr;
  }
  [[nodiscard]] const VolumeCatalog& get_catalog() const { return replica_.state.get_catalog(); }
  [[nodiscard]] const AccessControl& get_access() const { return replica_.state.get_access(); }

 private:
  struct OperatorTakeover {
    TakeoverRequest request;
    std::optional<Result<TakeoverResult>> result;
    bool was_attempted = false;
  };

  Task<> run_roles();
  // Gives up the damaged journal ranges that have no reachable copy. Requires is_serving().
  Task<Result<TakeoverResult>> discard_damaged_ranges();
  // Waits until the current mailbox record has a majority, or with needs_every_shelf, all three
  // shelves. Requires is_serving().
  Task<Status> confirm_record(bool needs_every_shelf);
  [[nodiscard]] Status check_feature_enabled(Feature feature) const;
  [[nodiscard]] Status check_journal_resize(uint64_t capacity_bytes) const;
  Task<TakeoverRequest> stand_by();
  std::optional<TakeoverRequest> decide_operator_takeover();
  Task<> own_pool(const TakeoverRequest& request);
  // Cancelled when the epoch ends.
  Task<> take_and_serve_pool(const TakeoverRequest& request);
  Task<> serve_until_handover();
  void update_commit_time();
  void discard_outdated_replica(const proto::MailboxRecord& record);

  [[nodiscard]] bool is_serving() const { return ownership_ && ownership_->is_serving(); }
  [[nodiscard]] proto::PeerStatus get_peer_status() const;
  void notify_change();

  Logger logger_;
  Replica replica_;
  LogThreads log_threads_;
  std::unique_ptr<LogThreadShelves> log_thread_shelves_;
  LocalLog local_log_;
  JournalReadService journal_reads_{replica_.get_ring()};
  ShelfClients shelves_;
  PartnerMonitor partner_;
  HealthMonitor health_;
  std::optional<uint32_t> creation_id_offset_;
  NodeContext node_;
  HostFrontEnd& hosts_;
  Standby standby_;
  HandoverPolicy handover_policy_;
  Condition condition_;
  bool has_unhandled_change_ = false;
  std::weak_ptr<OperatorTakeover> operator_takeover_;
  // Follows the current epoch directly, so that the partner does not take the pool.
  std::optional<TakeoverRequest> sealing_takeover_;
  // Set by hand_over(), and reset with handover_veto_ set if the owner refuses.
  bool is_handover_requested_ = false;
  bool ignores_host_paths_ = false;  // Of the requested handover.
  Status handover_veto_;
  // The last epoch that an operator has ended on the home owner.
  std::optional<Epoch> planned_takeover_epoch_;
  Epoch ended_epoch_ = 0;
  // As of the last call of update_commit_time().
  JournalPosition observed_commit_;
  TimePoint observation_time_;
  PeriodicTimer commit_timer_;
  std::unique_ptr<Ownership> ownership_;
  Task<> task_;
};

}  // namespace pairstore
