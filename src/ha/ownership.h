#pragma once

#include "ha/mailbox/data_shelves.h"
#include "ha/mirror/journal_repairer.h"
#include "ha/mirror/replicator.h"
#include "ha/recovery/missing_commit.h"
#include "pool/pool_server.h"
#include "store/worker/store_proxy.h"

namespace pairstore {

// Returns nullopt if the pool is not encrypted.
Result<std::optional<PoolKey>> get_pool_key(const NodeContext& node,
                                            const proto::MailboxRecord& record);

// Everything that a controller holds under one epoch of a pool. Destroying it stops all of the
// epoch's activity, and leaves the replica consistent.
class Ownership {
 public:
  // Sends nothing to the shelves. on_end is called when the Ownership is to be destroyed.
  Ownership(const NodeContext& node, Callback<> on_end);
  Ownership(const Ownership&) = delete;
  Ownership& operator=(const Ownership&) = delete;
  ~Ownership();

  [[nodiscard]] ShelfStates get_shelf_states();
  // Returns the receipts of the reserved shelves and of the partner, or none once the partner has
  // seen a later epoch, whose commits this one's record cannot list.
  [[nodiscard]] CommitReceipts list_current_receipts();
  // Evaluates predicate whenever a shelf changes, for at most detection.shelf_timeout.
  Task<> wait_for_shelves(std::function<bool()> predicate);
  // The store waits for unavailable disks without a limit. Returns the result of task, or cancels
  // it and fails if it takes longer than timeout while a disk is unavailable.
  Task<Status> limit_wait_for_disks(Task<Status> task, Duration timeout);

  // Requires that the mailbox's record has a majority under this epoch.
  Task<Status> open_store();
  // Requires an open store and an indexed replica. has_loaded_pool is false if the replica was
  // indexed before this takeover.
  void start_serving(ReplySink& reply_sink, bool has_loaded_pool);

  // Returns false if the mirror is lost or timeout passes first. Requires that writes are paused.
  Task<bool> wait_until_journal_committed(Duration timeout);
  void handle_partner_change();
  void drop_mirror(std::string_view reason);
  // Requires is_serving().
  void abandon_unreachable_copies() { repairer_->abandon_unreachable_copies(); }
  // Only the first cause counts.
  void end_epoch(const Error& cause);

  [[nodiscard]] const std::optional<Error>& get_end_cause() const { return end_cause_; }
  [[nodiscard]] bool is_serving() const { return server_ != nullptr; }
  [[nodiscard]] bool is_in_sync() const { return replicator_ && replicator_->is_in_sync(); }
  // Returns why checkpoints fail, or an empty string. Requires is_serving().
  [[nodiscard]] std::string get_checkpoint_obstacle() const;
  [[nodiscard]] Epoch get_epoch() { return mailbox_.get_reservation().get_epoch(); }
  [[nodiscard]] const Replicator& get_replicator() const { return *replicator_; }
  [[nodiscard]] Mailbox& get_mailbox() { return mailbox_; }
  [[nodiscard]] Store& get_store() const { return *store_; }
  [[nodiscard]] PoolServer& get_server() const { return *server_; }

 private:
  [[nodiscard]] bool is_superseded();
  void handle_shelf_change(size_t shelf_index);
  void handle_replication_progress();
  [[nodiscard]] std::vector<std::string> list_unavailable_shelves();
  void request_checkpoint();
  Task<> commit_store_root(std::string root);

  const NodeContext& node_;
  Callback<> on_end_;
  std::optional<Error> end_cause_;
  bool is_commit_awaited_ = false;
  Condition condition_;
  Mailbox mailbox_;
  std::unique_ptr<StoreProxy> store_;
  std::unique_ptr<Replicator> replicator_;
  std::unique_ptr<PoolServer> server_;
  std::optional<JournalRepairer> repairer_;
  std::optional<PeriodicTimer> spare_space_timer_;
};

}  // namespace pairstore
