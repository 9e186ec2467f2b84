// A controller whose virtual machine is reverted with its memory still has a valid epoch, but lacks
// what it did after the snapshot. Every connection that it has used since is broken, so it can act
// only through new shelf sessions. See "A reverted controller" in docs/takeover.md.
#pragma once

#include <bitset>
#include <map>

#include "ha/node_context.h"
#include "runtime/condition.h"
#include "shelf/client/shelf_reservation.h"

namespace pairstore {

// Holds each new shelf session of one epoch until a shelf majority has shown that it stores nothing
// that this controller has forgotten.
class RevertDetector {
 public:
  struct Callbacks {
    // True if the shelf is not known to have lost writes.
    std::move_only_function<bool(size_t /*shelf_index*/, const proto::ShelfState&)> can_vote;
    // The epoch must end: the replica is marked as outdated, or a revert cannot be ruled out.
    Callback<const Error&> on_revert;
  };

  // record is the mailbox's current record.
  RevertDetector(const NodeContext& node, ShelfReservation& reservation,
                 const proto::MailboxRecord& record, Callbacks callbacks);

  // Checks an indexed replica against the adopted record and the log disks of voters. Fails, or
  // clears Replica::is_indexed, if they have records that it lacks. Also fails if fewer than two
  // original log disks are readable, unless accept_data_loss is set.
  Task<Status> verify_replica(std::bitset<kQuorumShelfCount> voters, bool accept_data_loss);

  // Call before the current record is sent to a shelf.
  void record_mailbox_write(ByteSpan encoded_record);
  // Call when the record of this version has a majority.
  void record_confirmation(uint64_t version);
  // Admits the shelf's held session, now or later, or reports a revert.
  void verify_session(size_t shelf_index);

 private:
  [[nodiscard]] bool has_late_shelf(std::bitset<kQuorumShelfCount> checked_voters) const;
  [[nodiscard]] bool is_unknown_position(const JournalPosition& position) const;
  [[nodiscard]] bool is_unknown_record(const proto::ShelfState& state) const;
  // True if the log disk continues the ring at or after start with another record, of an epoch from
  // min_epoch to record_.epoch(). Fails if the disk cannot be read.
  Task<Result<bool>> has_unknown_log_record(size_t shelf_index, JournalPosition start,
                                            Epoch min_epoch);
  Task<> check_log_disk(size_t shelf_index);
  Task<> check_connections(size_t shelf_index);
  [[nodiscard]] bool has_surviving_session() const;
  [[nodiscard]] bool is_session_verified(size_t shelf_index) const;
  [[nodiscard]] bool has_verified_majority();
  [[nodiscard]] bool is_log_disk_awaited();
  [[nodiscard]] bool is_partner_awaited() const;
  void admit_verified_sessions();
  Error mark_replica_outdated(std::string_view node_name);

  const NodeContext& node_;
  ShelfReservation& reservation_;
  const proto::MailboxRecord& record_;
  Callbacks callbacks_;
  uint64_t confirmed_version_ = 0;
  std::map<uint64_t, uint32_t> sent_record_crcs_;  // By version, above confirmed_version_.
  // The last version under which a write could be committed without the disk log, or 0.
  uint64_t last_unlogged_version_ = 0;
  // Both connections have answered a request that was sent after the last session started.
  std::bitset<kQuorumShelfCount> has_answered_;
  std::bitset<kQuorumShelfCount> is_log_checked_;     // In the held session.
  std::bitset<kQuorumShelfCount> is_log_unreadable_;  // In its last check.
  uint64_t partner_heartbeat_count_ = 0;              // When the last session started.
  std::optional<TimePoint> log_disk_deadline_;
  std::optional<TimePoint> partner_deadline_;
  std::array<Task<>, kQuorumShelfCount> connection_checks_;
  std::array<Task<>, kQuorumShelfCount> log_checks_;
  std::unique_ptr<Timer> admission_timer_;
};

}  // namespace pairstore
