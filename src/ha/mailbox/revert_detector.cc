#include "ha/mailbox/revert_detector.h"

#include <algorithm>

#include "base/crc32c.h"
#include "base/test_hooks.h"
#include "ha/mailbox/mailbox_quorum.h"
#include "ha/ownership_record.h"
#include "ha/recovery/journal_confirmation.h"
#include "ha/recovery/log_tail.h"
#include "journal/position_encoding.h"
#include "shelf/shelf_identity.h"

namespace pairstore {
namespace {

// When its timeout expires, a running partner connects again or fences this controller. The wait
// covers the longest timeout that a partner with "auto" applies to it, and then those steps.
Duration get_partner_wait(const Settings::Detection& detection) {
  if (detection.is_peer_timeout_adaptive) return kMaxAdaptiveTimeout + kDefaultPeerTimeout;
  return 2 * std::max(detection.peer_timeout, kDefaultPeerTimeout);
}

bool is_disk_log_required(const proto::MailboxRecord& record) {
  return !is_in_sync(record) || record.is_disk_log_complete();
}

// Damage to a header changes its CRC or its other fields. Another record differs in both.
bool is_other_record(RecordHeader first, const RecordHeader& second) {
  return std::exchange(first.crc, second.crc) != second.crc &&
         !std::ranges::equal(view_struct_bytes(first), view_struct_bytes(second));
}

}  // namespace

RevertDetector::RevertDetector(const NodeContext& node, ShelfReservation& reservation,
                               const proto::MailboxRecord& record, Callbacks callbacks)
    : node_(node),
      reservation_(reservation),
      record_(record),
      callbacks_(std::move(callbacks)),
      admission_timer_(node.runtime.create_timer([this] { admit_verified_sessions(); })) {}

Task<Status> RevertDetector::verify_replica(std::bitset<kQuorumShelfCount> voters,
                                            bool accept_data_loss) {
  Replica& replica = node_.replica;
  if (!replica.is_indexed || !is_disk_log_required(record_) ||
      is_mutation_enabled("reverted-replica-check")) {
    co_return Status();
  }
  for (size_t index = 0; index < kQuorumShelfCount; ++index) {
    // This connection has outlasted the replica's last change, and a revert would have broken it.
    if (voters[index] && node_.shelves[index]->get_connection_time() <= replica.commit_time) {
      co_return Status();
    }
  }
  record_probe("revert.replica_checked");
  const JournalPosition committed = decode_position(record_.committed());
  bool is_outdated = is_unknown_position(committed);
  std::bitset<kQuorumShelfCount> checked_shelves;
  for (size_t index = 0; index < kQuorumShelfCount && !is_outdated; ++index) {
    // The third shelf answers a moment after the majority.
    if (reservation_.is_voting(index)) voters.set(index);
    if (!voters[index]) continue;
    // A failed takeover raises epoch alone. An older release leaves takeover_epoch too low, which
    // at worst makes a mirror scan its journal.
    const Result<bool> has_unknown_record = co_await has_unknown_log_record(
        index, std::max(replica.committed, committed), record_.takeover_epoch());
    is_outdated = has_unknown_record.value_or(false);
    checked_shelves[index] = has_unknown_record &&
                             is_log_disk_valid(record_, index, reservation_.get_log_disk_id(index));
    if (!reservation_.get_shelf_state(index)) {
      co_return make_error(ErrorCode::kUnavailable, "{} failed while its log disk was being read",
                           node_.shelves[index]->get_name());
    }
  }
  if (!is_outdated && !covers_every_commit(record_, checked_shelves)) {
    const bool is_confirmed = co_await confirm_journal_without_log(node_, reservation_, record_);
    if (is_confirmed) co_return Status();
    Error error = make_unreadable_logs_error(node_, record_);
    if (has_late_shelf(voters)) error.code = ErrorCode::kUnavailable;
    if (!accept_data_loss) co_return std::unexpected(error);
    replica.is_indexed = false;  // Recovery then reads what it can, and reports the loss.
  }
  if (!is_outdated) co_return Status();
  if (record_.owner_journal_id() == replica.journal.get_journal_id()) {
    co_return std::unexpected(mark_replica_outdated("the shelves"));
  }
  // A mirror appends no records of its own, so recovery only has to extend its chain.
  replica.is_indexed = false;
  co_return Status();
}

bool RevertDetector::has_late_shelf(std::bitset<kQuorumShelfCount> checked_voters) const {
  for (size_t index = 0; index < kQuorumShelfCount; ++index) {
    if (reservation_.is_reserve_pending(index)) return true;
    if (reservation_.is_voting(index) && !checked_voters[index]) return true;
  }
  return false;
}

void RevertDetector::record_mailbox_write(ByteSpan encoded_record) {
  sent_record_crcs_[record_.version()] = compute_crc32c(encoded_record);
  if (!is_disk_log_required(record_)) last_unlogged_version_ = record_.version();
}

void RevertDetector::record_confirmation(uint64_t version) {
  confirmed_version_ = version;
  sent_record_crcs_.erase(sent_record_crcs_.begin(), sent_record_crcs_.upper_bound(version));
}

void RevertDetector::verify_session(size_t shelf_index) {
  if (node_.replica.is_outdated) return;
  const bool is_enabled = !is_mutation_enabled("reverted-owner-check");
  if (is_enabled && is_unknown_record(reservation_.get_held_state(shelf_index).value())) {
    callbacks_.on_revert(mark_replica_outdated(node_.shelves[shelf_index]->get_name()));
    return;
  }
  // The epoch can change nothing until its first record has a majority, which that check prevents.
  if (confirmed_version_ == 0 || !is_enabled) {
    reservation_.admit_session(shelf_index);
    return;
  }
  has_answered_.reset();
  is_log_checked_.reset(shelf_index);
  partner_heartbeat_count_ = node_.partner.get_heartbeat_count();
  for (size_t index = 0; index < kQuorumShelfCount; ++index) {
    connection_checks_[index] = check_connections(index);
  }
  log_checks_[shelf_index] = check_log_disk(shelf_index);
}

bool RevertDetector::is_unknown_position(const JournalPosition& position) const {
  const JournalRing& ring = node_.replica.get_ring();
  return position.lsn >= ring.get_tail().lsn && !ring.contains(position);
}

// The version alone does not tell, because a reverted owner issues the lost versions again.
bool RevertDetector::is_unknown_record(const proto::ShelfState& state) const {
  const proto::MailboxRecord held = decode_mailbox_record(state);
  if (held.epoch() != reservation_.get_epoch() || held.version() <= confirmed_version_) {
    return false;
  }
  const auto sent = sent_record_crcs_.find(held.version());
  return sent == sent_record_crcs_.end() ||
         sent->second != compute_crc32c(view_as_bytes(state.mailbox_record()));
}

Task<Result<bool>> RevertDetector::has_unknown_log_record(size_t shelf_index, JournalPosition start,
                                                          Epoch min_epoch) {
  const JournalRing& ring = node_.replica.get_ring();
  const uint64_t end_offset = align_down(ring.get_head().offset, kBlockSize) + kBlockSize;
  JournalPosition position = start;
  // The ring changes during a read, but frees position only after a later commit.
  while (position.offset < end_offset && ring.contains(position)) {
    const uint64_t read_offset = align_down(position.offset, kBlockSize);
    const size_t length = std::min<size_t>(
        ring.get_contiguous_bytes(read_offset, end_offset).size(), kMaxDiskTransferSize);
    Completion<Result<ByteSpan>> completion;
    reservation_.send_verification_request(shelf_index,
                                           {.offset = read_offset % ring.get_capacity(),
                                            .length = static_cast<uint32_t>(length),
                                            .disk_index = kLogDiskIndex,
                                            .opcode = ShelfOpcode::kRead},
                                           completion.make_callback());
    const Result<ByteSpan> blocks = co_await completion;
    if (!blocks) co_return forward_error(blocks);
    if (blocks->size() != length) {
      co_return make_error(ErrorCode::kProtocolError, "a read returned {} bytes, expected {}",
                           blocks->size(), length);
    }
    while (position.offset < read_offset + length && ring.contains(position)) {
      ByteSpan bytes = blocks->subspan(position.offset - read_offset);
      const RecordHeader logged = consume_struct<RecordHeader>(bytes).value_or(RecordHeader());
      const bool is_successor = logged.lsn == position.lsn + 1 &&
                                logged.previous_crc == position.crc && logged.epoch >= min_epoch &&
                                logged.epoch <= record_.epoch();
      if (position.lsn == ring.get_head().lsn) co_return is_successor;
      const std::optional<JournalRecord> known = ring.read_record(position.lsn + 1);
      if (!known) co_return false;
      if (is_successor && is_other_record(logged, known->header)) co_return true;
      position = known->end;
    }
  }
  co_return false;
}

// The mailbox's committed position lags by up to detection.heartbeat_interval.
Task<> RevertDetector::check_log_disk(size_t shelf_index) {
  while (reservation_.get_held_state(shelf_index)) {
    const JournalPosition start =
        std::max(node_.replica.committed, decode_position(record_.committed()));
    const Result<bool> has_unknown_record =
        co_await has_unknown_log_record(shelf_index, start, record_.epoch());
    if (has_unknown_record.value_or(false)) {
      callbacks_.on_revert(mark_replica_outdated(node_.shelves[shelf_index]->get_name()));
      co_return;
    }
    is_log_checked_.set(shelf_index);
    is_log_unreadable_[shelf_index] = !has_unknown_record;
    admission_timer_->start(Duration::zero());
    if (has_unknown_record) co_return;
    co_await sleep_for(node_.runtime, node_.get_settings().detection.heartbeat_interval);
  }
}

// Mailbox writes and log writes use separate connections, of which a revert may break only one.
Task<> RevertDetector::check_connections(size_t shelf_index) {
  for (const uint16_t disk_index : std::array{kMailboxDiskIndex, kLogDiskIndex}) {
    Completion<Result<ByteSpan>> completion;
    reservation_.send_verification_request(
        shelf_index, {.disk_index = disk_index, .opcode = ShelfOpcode::kKeepalive},
        completion.make_callback());
    const Result<ByteSpan> reply = co_await completion;
    if (!reply) co_return;
  }
  has_answered_.set(shelf_index);
  admission_timer_->start(Duration::zero());
}

bool RevertDetector::has_surviving_session() const {
  for (size_t index = 0; index < kQuorumShelfCount; ++index) {
    if (has_answered_[index] && reservation_.is_voting(index)) return true;
  }
  return false;
}

bool RevertDetector::is_session_verified(size_t shelf_index) const {
  return has_answered_[shelf_index] &&
         (reservation_.get_held_state(shelf_index) ? is_log_checked_[shelf_index]
                                                   : !!reservation_.get_shelf_state(shelf_index));
}

bool RevertDetector::has_verified_majority() {
  std::bitset<kQuorumShelfCount> verified;
  std::bitset<kQuorumShelfCount> voters;
  for (size_t index = 0; index < kQuorumShelfCount; ++index) {
    const auto& held = reservation_.get_held_state(index);
    verified[index] = is_session_verified(index);
    voters[index] = held ? callbacks_.can_vote(index, *held) : reservation_.is_voting(index);
  }
  return (verified & voters).count() >= kShelfMajority || verified.all();
}

// Two log disks that are absent, unreadable or replaced can hold the only copies of a record that
// this controller has forgotten. A reverted owner's excluded_log_shelf_mask proves nothing.
bool RevertDetector::is_log_disk_awaited() {
  if (!is_disk_log_required(record_) || has_surviving_session()) return false;
  size_t checked_count = 0;
  for (size_t index = 0; index < kQuorumShelfCount; ++index) {
    const auto& held = reservation_.get_held_state(index);
    if (held && is_session_verified(index) && !is_log_unreadable_[index] &&
        callbacks_.can_vote(index, *held) &&
        is_log_disk_valid(record_, index, get_working_log_disk_id(*held))) {
      ++checked_count;
    }
  }
  return checked_count < kShelfMajority;
}

// Without the disk log, only the partner has the commits since the last mailbox write.
bool RevertDetector::is_partner_awaited() const {
  if (last_unlogged_version_ < confirmed_version_ || has_surviving_session()) return false;
  return node_.partner.get_heartbeat_count() == partner_heartbeat_count_ ||
         node_.partner.find_standby_status(reservation_.get_epoch()) == nullptr;
}

void RevertDetector::admit_verified_sessions() {
  if (node_.replica.is_outdated) return;
  if (const auto& partner = node_.partner.get_recent_status()) {
    const JournalPosition head = decode_position(partner->journal_head());
    if (head.epoch == reservation_.get_epoch() && is_unknown_position(head)) {
      callbacks_.on_revert(mark_replica_outdated(node_.get_partner_name()));
      return;
    }
  }
  const Settings::Detection& detection = node_.get_settings().detection;
  const TimePoint now = node_.runtime.get_time();
  bool is_verified = has_verified_majority();
  if (is_verified && is_log_disk_awaited()) {
    // A takeover then continues the wait, which status shows and an operator can end.
    if (!log_disk_deadline_) log_disk_deadline_ = now + detection.shelf_timeout;
    if (now >= log_disk_deadline_) {
      callbacks_.on_revert(make_unreadable_logs_error(node_, record_));
      return;
    }
    is_verified = false;
  } else {
    log_disk_deadline_.reset();
  }
  if (is_verified && is_partner_awaited()) {
    if (!partner_deadline_) partner_deadline_ = now + get_partner_wait(detection);
    if (now >= partner_deadline_) {
      // A takeover then continues the wait, as after a restart.
      node_.replica.is_unverified = true;
      callbacks_.on_revert({.code = ErrorCode::kUnavailable,
                            .message = fmt::format("every shelf session of {} has ended, and {} "
                                                   "does not answer to rule out a revert",
                                                   node_.get_name(), node_.get_partner_name())});
      return;
    }
    is_verified = false;
  }
  if (is_verified) partner_deadline_.reset();
  for (size_t index = 0; index < kQuorumShelfCount; ++index) {
    if (!reservation_.get_held_state(index)) continue;
    if (is_verified) {
      reservation_.admit_session(index);
    } else {
      admission_timer_->start(detection.heartbeat_interval);
    }
  }
}

Error RevertDetector::mark_replica_outdated(std::string_view node_name) {
  record_probe("revert.detected");
  node_.replica.is_outdated = true;
  return {.code = ErrorCode::kUnavailable,
          .message = fmt::format("{} was reverted to an earlier state: it lacks its own records of "
                                 "epoch {} on {}, and recovers as after a power loss",
                                 node_.get_name(), record_.epoch(), node_name)};
}

}  // namespace pairstore
