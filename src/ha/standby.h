#pragma once

#include "ha/hang_backoff.h"
#include "ha/mailbox/mailbox_reader.h"
#include "ha/mirror/mirror_receiver.h"
#include "ha/takeover.h"
#include "ha/takeover_deferral.h"

namespace pairstore {

// The role of a controller that does not hold the pool: it follows the mailbox, mirrors the owner,
// and decides when to take the pool.
class Standby {
 public:
  // on_change is called when poll_mailbox() has work to do.
  Standby(const NodeContext& node, Callback<> on_change);

  void add_mirror_connection(std::unique_ptr<Connection> connection);
  void add_secondary_mirror_connection(std::unique_ptr<Connection> connection);
  // Reads the mailbox, accepts a waiting mirror connection, and evaluates the local journal.
  Task<> poll_mailbox();

  // Returns a request if the last poll shows that this controller should take the pool now.
  [[nodiscard]] std::optional<TakeoverRequest> decide_takeover();

  // For a further attempt of an operator's takeover. Returns false while an automatic one would
  // wait for its retry delay or for the partner's attempt.
  [[nodiscard]] bool try_start_repeated_attempt();

  // The time until the next poll is due, if nothing changes.
  [[nodiscard]] Duration get_poll_delay() const;

  // How long the next takeover waits for the store while a disk is unavailable.
  [[nodiscard]] Duration get_store_timeout() const;

  // Holds until this controller serves or mirrors the pool, so that it covers repeated attempts.
  void stop_waiting_for_absent_nodes() { may_omit_absent_nodes_ = true; }
  // Step 2 of a takeover.
  void stop_mirroring();
  // An epoch of this controller has ended. record is the last one that it wrote, if it served.
  void resume(const std::optional<proto::MailboxRecord>& record, const Error& cause);

  // The newest record seen. Its epoch is 0 before the first.
  [[nodiscard]] const proto::MailboxRecord& get_record() const { return record_; }
  // Fails if the last poll found no shelf majority.
  [[nodiscard]] const Status& get_mailbox_status() const { return mailbox_status_; }
  // Fails with the reason why this controller could not take the pool without an operator.
  [[nodiscard]] const Status& get_readiness() const { return readiness_; }
  // Fails while a takeover must wait for the partner. That is no part of the readiness, which
  // decides between the two once both run.
  [[nodiscard]] const Status& get_partner_wait() const { return partner_wait_; }
  // Returns the readiness, or the wait for the partner if nothing else prevents the next attempt.
  [[nodiscard]] const Status& get_takeover_status() const {
    return !partner_wait_ && (readiness_ || takeover_error_) ? partner_wait_ : readiness_;
  }
  // Returns the error of get_takeover_status(), or else why this controller could commit no write
  // after a takeover. Empty if there is neither.
  [[nodiscard]] std::string describe_obstacle() const;
  // True if the last attempt to take the pool has failed with kDataLoss.
  [[nodiscard]] bool has_found_gap() const {
    return takeover_error_ && takeover_error_->code == ErrorCode::kDataLoss;
  }
  // Describes the evidence that the partner does not serve the pool, if there is any.
  [[nodiscard]] std::optional<std::string_view> find_partner_failure() const;
  [[nodiscard]] const MailboxReader& get_reader() const { return reader_; }

 private:
  // Reads the record from the shelves that neither controller knows to be rolled back.
  Task<Result<proto::MailboxRecord>> read_record();
  // Returns record if it is for a ring of this size. Otherwise advances a pending resize, and
  // fails.
  Result<proto::MailboxRecord> check_resize(proto::MailboxRecord record);
  Task<Status> back_up_unidentified_journal(const proto::MailboxRecord& record);
  Task<> restore_journal(const proto::MailboxRecord& record);
  void merge_partner_shelf_versions();
  // True while the partner may know of a rollback of the shelves that record_ is from.
  [[nodiscard]] bool lacks_partner_shelf_versions() const;
  void accept_mirror(std::unique_ptr<MirrorReceiver> receiver, const proto::MailboxRecord& record);
  [[nodiscard]] ShelfStates get_shelf_states() const;
  [[nodiscard]] Status evaluate_partner_wait(const proto::MailboxRecord& record) const;
  [[nodiscard]] Status check_shelves(const proto::MailboxRecord& record) const;
  Task<Status> evaluate_readiness(const proto::MailboxRecord& record);
  [[nodiscard]] bool should_wait_for_partner_attempt() const;
  [[nodiscard]] std::optional<std::string> decide_as_owner();
  [[nodiscard]] std::optional<std::string> find_reason_as_partner() const;
  [[nodiscard]] std::optional<TakeoverRequest> decide_takeover_of_slow_owner();
  [[nodiscard]] std::optional<TakeoverRequest> decide_takeover_of_unserved_pool();
  // Returns the partner's unfinished takeover, if the newest reservation may belong to one.
  [[nodiscard]] std::optional<TakeoverDeferral::PartnerAttempt> find_partner_attempt(
      const proto::MailboxRecord& record) const;
  [[nodiscard]] bool is_partner_serving(Epoch epoch) const;
  [[nodiscard]] bool is_owner_fenced_by_this_controller() const;
  [[nodiscard]] bool is_mailbox_silent() const;
  [[nodiscard]] bool is_owner_hung() const;
  [[nodiscard]] Duration get_detection_time() const;
  // Of two running controllers, neither of which serves an in_sync pool, true for the one to take
  // it.
  [[nodiscard]] bool is_preferred_over(const proto::PeerStatus& partner) const;

  const NodeContext& node_;
  Callback<> on_change_;
  MailboxReader reader_;
  std::unique_ptr<MirrorReceiver> waiting_receiver_;
  std::unique_ptr<MirrorReceiver> receiver_;
  proto::MailboxRecord record_;
  Status mailbox_status_;
  Status readiness_;
  Status partner_wait_;
  std::optional<Status> backup_status_;  // Of back_up_unidentified_journal().
  // Of a record with the pending journal size, whose writer has failed before it had a majority.
  std::optional<Epoch> undecided_seal_epoch_;
  bool may_omit_absent_nodes_ = false;
  // True from the end of an epoch of this controller until the partner is known to serve.
  bool has_served_last_ = false;
  std::optional<JournalPosition> scanned_checkpoint_;
  // Of the last record for which the journal was restored from the local log.
  std::optional<std::tuple<JournalPosition, Epoch, bool /*is_in_sync*/>> restored_record_key_;
  // Why the last attempt to take the pool failed, if repeating it is unlikely to help.
  std::optional<Error> takeover_error_;
  // Of the takeover from an impaired owner that is running, or has just been preempted.
  std::optional<std::string> bypass_reason_;
  int store_timeout_factor_ = 1;
  int backoff_factor_ = 1;
  int bypass_backoff_factor_ = 0;
  // Of the heartbeat whose shelf versions the last read has used, or 0.
  uint64_t merged_partner_incarnation_ = 0;
  TimePoint start_time_;
  TimePoint next_attempt_time_;
  TimePoint next_bypass_time_;
  HangBackoff hang_backoff_;
  TakeoverDeferral takeover_deferral_;
  // Until then, an owner that does not serve leaves an in_sync pool to its partner.
  std::optional<TimePoint> deferral_deadline_;
};

}  // namespace pairstore
