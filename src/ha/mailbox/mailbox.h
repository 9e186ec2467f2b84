#pragma once

#include <absl/functional/function_ref.h>

#include "ha/mailbox/mailbox_quorum.h"
#include "ha/mailbox/revert_detector.h"
#include "runtime/condition.h"
#include "shelf/client/shelf_reservation.h"

namespace pairstore {

// Returns the highest value that a majority of the shelves has reached.
uint64_t get_majority_value(std::array<uint64_t, kQuorumShelfCount> values);

// A pool's mailbox as held under one epoch: the proposer of single-register Paxos. It also sends
// the mailbox heartbeat, and returns repaired shelves to the vote.
class Mailbox {
 public:
  struct Callbacks {
    // The shelf's reservation or its right to vote has changed.
    Callback<size_t /*shelf_index*/> on_shelf_change;
    Callback<> on_check_confirmed;
    // The epoch is over.
    Callback<const Error&> on_failure;
  };

  // Chooses an epoch higher than any that the shelf clients have seen, and sends nothing.
  Mailbox(const NodeContext& node, proto::Reservation reservation, Callbacks callbacks);

  // Ends the prepare phase that reserve_shelves() has started: waits for a reserved majority and
  // adopts its newest record.
  Task<Status> adopt_record(Epoch observed_epoch, bool accept_data_loss);

  // The last record adopted or written, which may not have a majority yet.
  [[nodiscard]] const proto::MailboxRecord& get_record() const { return record_; }
  // The accept phase: changes the record and starts to write it.
  void update_record(absl::FunctionRef<void(proto::MailboxRecord&)> change);
  // Writes record, with the version and the shelves' identities of the current one.
  void replace_record(proto::MailboxRecord record);
  // Waits until the record, as of this call, or a later one has a majority.
  Task<> wait_until_durable();
  [[nodiscard]] bool is_durable(uint64_t version) const { return writes_.confirmed >= version; }
  [[nodiscard]] bool is_on_every_shelf(uint64_t version) const {
    return std::ranges::min(writes_.acknowledged) >= version;
  }
  // Resumes once two shelves have answered a request that was sent after this call.
  Task<> wait_until_majority_answers();

  // Starts an ownership check on the shelves. check_id must not decrease.
  void start_check(uint64_t check_id);
  [[nodiscard]] uint64_t get_confirmed_check_id() const { return checks_.confirmed; }

  // True if the shelf or its log disk has lost writes, and waits for a checkpoint.
  [[nodiscard]] bool is_repairing(size_t shelf_index) const {
    return shelf_index < kQuorumShelfCount && repairs_[shelf_index].has_value();
  }
  // True if the shelf could be one of only two: it votes, has stored a record since its last
  // repair, and has a working log disk.
  [[nodiscard]] bool is_shelf_complete(size_t shelf_index) const;
  [[nodiscard]] ShelfReservation& get_reservation() { return reservation_; }

 private:
  // Spreads an increasing number to the voting shelves, with one request outstanding at each,
  // besides those of send_overlapping_checks().
  struct Broadcast {
    uint64_t latest = 0;
    uint64_t confirmed = 0;
    std::array<uint64_t, kQuorumShelfCount> acknowledged{};
    std::array<uint64_t, kQuorumShelfCount> sent{};
    std::array<size_t, kQuorumShelfCount> pending_counts{};
  };

  [[nodiscard]] bool is_newer_record_pending(const proto::MailboxRecord& record) const;
  Task<Status> confirm_reservations(std::bitset<kQuorumShelfCount> voters);
  void handle_held_session(size_t shelf_index);
  Task<> admit_data_shelf(size_t shelf_index);
  void handle_shelf_change(size_t shelf_index);
  [[nodiscard]] bool can_vote(size_t shelf_index, const proto::ShelfState& state) const;
  Status evaluate_reserved_shelf(size_t shelf_index, const proto::ShelfState& state);
  [[nodiscard]] bool can_record_repair(size_t shelf_index) const;
  void revoke_earlier_voters(size_t shelf_index);
  void record_log_disk_id(size_t shelf_index);
  void send_broadcast(Broadcast& broadcast);
  void send_overlapping_checks();
  void send_broadcast_request(Broadcast& broadcast, size_t shelf_index,
                              size_t max_pending_count = 1);
  void handle_acknowledgement(Broadcast& broadcast, size_t shelf_index, uint64_t number);
  void grant_votes_to_repaired_shelves();
  void send_heartbeat();
  void check_nonvoting_sessions();

  const NodeContext& node_;
  Runtime& runtime_;
  PoolLocator pool_;
  JournalRegion& journal_;
  Callbacks callbacks_;
  proto::MailboxRecord record_;
  std::string encoded_record_;
  std::optional<RecordVersion> adopted_version_;
  CommitReceipt adopted_commit_;
  bool accepts_data_loss_ = false;
  Broadcast writes_;  // Of record versions.
  Broadcast checks_;

  // A shelf or log disk that has lost writes counts again once a checkpoint past journal_offset has
  // a majority.
  struct Repair {
    uint64_t journal_offset;
    std::optional<uint64_t> record_version;  // The first record with such a checkpoint.
  };
  std::array<std::optional<Repair>, kQuorumShelfCount> repairs_;
  std::array<uint64_t, kQuorumShelfCount>
      repair_versions_{};  // Of each shelf's last finished repair.
  std::bitset<kMaxShelfCount> is_session_check_pending_;

  Condition condition_;
  ShelfReservation reservation_;
  RevertDetector revert_detector_;
  PeriodicTimer heartbeat_timer_;
  std::unique_ptr<Timer> check_timer_;
  std::array<Task<>, kMaxShelfCount> data_shelf_admissions_;
};

}  // namespace pairstore
