#pragma once

#include "base/task.h"
#include "ha/mailbox/data_shelves.h"
#include "ha/mailbox/mailbox_quorum.h"
#include "runtime/condition.h"
#include "shelf/client/shelf_client.h"

namespace pairstore {

// Reads a pool's mailbox without reserving it, and follows the owner's mailbox heartbeat. It must
// be destroyed together with the shelf clients.
class MailboxReader {
 public:
  // The pool UUID of journal, unless that is null, is checked against the shelves, or set if it is
  // nil. known_versions is then the journal's.
  MailboxReader(Clock& clock, const PoolLocator& pool, ShelfClients& shelves,
                ShelfVersions& known_versions, JournalRegion* journal = nullptr);

  // Returns a record at least as new as any that had a majority when the call began. It may lack a
  // majority itself, so acting on it is safe only where acting on an older one would be.
  Task<Result<proto::MailboxRecord>> read_record();

  // True once a read has shown that the journal belongs to the pool on the shelves.
  [[nodiscard]] bool is_journal_identified() const { return is_journal_identified_; }
  // True if the reads show no heartbeat on a shelf majority for longer than timeout.
  [[nodiscard]] bool is_owner_silent(Duration timeout) const;
  // True if, between two reads, the owner in record has sent a heartbeat to a shelf majority.
  [[nodiscard]] bool has_seen_heartbeat(const proto::MailboxRecord& record) const;
  // The last reply of the shelf, or nullopt if the last request failed or the shelf is refused.
  [[nodiscard]] const std::optional<proto::ShelfState>& get_shelf_state(size_t shelf_index) const {
    return shelf_index < kQuorumShelfCount ? views_[shelf_index].state
                                           : data_shelves_.get_state(shelf_index);
  }

 private:
  struct ShelfView {
    std::optional<proto::ShelfState> state;
    proto::MailboxRecord record;  // Decoded from state.
    size_t pending_count = 0;
    // The shelf received no heartbeat between these times, however late its replies were.
    TimePoint heartbeat_reply_time;   // Of the first reply with the current heartbeat count.
    TimePoint last_request_time;      // Of the last request that has completed.
    bool has_seen_heartbeat = false;  // Under the reservation in state.
  };

  struct ReadRound {
    ShelfStates states;
    size_t pending_count = 0;
  };

  // The returned round receives the replies as they arrive.
  std::shared_ptr<ReadRound> send_inspect_requests();
  [[nodiscard]] proto::MailboxRecord find_newest_record(proto::MailboxRecord newest) const;
  [[nodiscard]] JournalOrigin identify_journal(const ShelfStates& states) const;
  void assign_missing_journal_pool_uuid(const ShelfStates& states);
  [[nodiscard]] bool is_history_disputed(const proto::MailboxRecord& record) const;
  void handle_reply(size_t shelf_index, std::optional<proto::ShelfState> state);
  void update_view(size_t shelf_index, std::optional<proto::ShelfState> state);
  [[nodiscard]] Uuid get_journal_pool_uuid() const {
    return journal_ != nullptr ? journal_->get_pool_uuid() : Uuid();
  }

  Clock& clock_;
  PoolLocator pool_;
  ShelfClients& shelves_;
  ShelfVersions& known_versions_;
  JournalRegion* journal_;
  bool is_journal_identified_ = false;
  ShelfStates replies_;  // Including those of refused shelves.
  std::array<ShelfView, kQuorumShelfCount> views_;
  DataShelfInspector data_shelves_;
  Condition reply_condition_;
};

}  // namespace pairstore
