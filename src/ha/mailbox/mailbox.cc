#include "ha/mailbox/mailbox.h"

#include <algorithm>

#include "base/test_hooks.h"
#include "ha/recovery/missing_commit.h"
#include "ha/recovery/served_history.h"
#include "protocol/volume_identity.h"

namespace pairstore {
namespace {

// An ownership check waits this long for the reply to the previous one, which batches them.
constexpr Duration kMaxCheckDelay = std::chrono::milliseconds(1);
constexpr size_t kMaxPendingCheckCount = 32;  // Per shelf.

proto::Reservation assign_next_epoch(proto::Reservation reservation, const NodeContext& node) {
  reservation.set_epoch(
      std::max(get_next_epoch(node.shelves), get_last_epoch_of_missing_history(node) + 1));
  return reservation;
}

// An earlier release would ignore id_offset, or be a mirror without the data shelves.
FeatureLevel get_initial_feature_level(const PoolLocator& pool) {
  if (pool.get_pair().has_devices()) return get_required_level(Feature::kUnequalDisks);
  return get_required_level(pool.get_shelf_count() > kQuorumShelfCount ? Feature::kDataShelves
                                                                       : Feature::kIdOffset);
}

bool is_same_shelf_session(const std::optional<proto::ShelfState>& first,
                           const std::optional<proto::ShelfState>& second) {
  return first && second && first->session_token() == second->session_token();
}

ShelfStates list_reserved_states(const ShelfReservation& reservation) {
  ShelfStates states;
  for (size_t index = 0; index < kQuorumShelfCount; ++index) {
    states[index] = reservation.get_shelf_state(index);
  }
  return states;
}

// No voter's record may be overwritten if it is the only evidence of a commit.
Status check_shelf_receipts(const NodeContext& node, const proto::MailboxRecord& record,
                            const ShelfStates& states) {
  return update_missing_commit(node, record, list_shelf_receipts(states));
}

// True if the elected record lacks the commit of another shelf or of journal, and the shelf that
// could outvote it has not answered.
bool is_deciding_shelf_absent(const MailboxQuorum& quorum, const ShelfStates& states,
                              const JournalRegion& journal) {
  return std::ranges::any_of(states, [](const auto& state) { return !state; }) &&
         (count_shelves_of_other_history(quorum.record, states) > 0 ||
          is_of_other_history(quorum.record, journal.get_receipt(ReceiptSlot::kLastCommit)));
}

// If two shelves hold different histories, a higher epoch does not show which one was served last.
// The record then needs a second voter of its history, or a controller that has served it.
Status check_elected_history(const MailboxQuorum& quorum, const ShelfStates& states,
                             const NodeContext& node) {
  const CommitReceipt& last_commit = node.replica.journal.get_receipt(ReceiptSlot::kLastCommit);
  if (last_commit.lsn != 0 && last_commit.epoch >= make_shelf_receipt(0, quorum.record).epoch &&
      !is_commit_missing(quorum.record, last_commit)) {
    return {};
  }
  for (size_t index = 0; index < kQuorumShelfCount; ++index) {
    const auto& state = states[index];
    if (state && quorum.voters[index] && quorum.voters.count() == kShelfMajority &&
        is_of_other_history(quorum.record, make_shelf_receipt(index, *state))) {
      return make_error(ErrorCode::kUnavailable,
                        "no shelf majority: {} holds another history than the other voting shelf; "
                        "start the third shelf, or restore its files",
                        node.shelves[index]->get_name());
    }
  }
  return {};
}

}  // namespace

uint64_t get_majority_value(std::array<uint64_t, kQuorumShelfCount> values) {
  std::ranges::sort(values, std::greater());
  return values[kShelfMajority - 1];
}

Mailbox::Mailbox(const NodeContext& node, proto::Reservation reservation, Callbacks callbacks)
    : node_(node),
      runtime_(node.runtime),
      pool_(node.pool),
      journal_(node.replica.journal),
      callbacks_(std::move(callbacks)),
      condition_(runtime_),
      reservation_(node.shelves, assign_next_epoch(std::move(reservation), node),
                   {.on_shelf_change = [this](size_t index) { handle_shelf_change(index); },
                    .on_conflict = [this](const Error& error) { callbacks_.on_failure(error); },
                    .on_session_held = [this](size_t index) { handle_held_session(index); }}),
      revert_detector_(node, reservation_, record_,
                       {.can_vote = std::bind_front(&Mailbox::can_vote, this),
                        .on_revert = [this](const Error& error) { callbacks_.on_failure(error); }}),
      heartbeat_timer_(runtime_, pool_.get_settings().detection.heartbeat_interval,
                       [this] { send_heartbeat(); }),
      check_timer_(runtime_.create_timer([this] { send_overlapping_checks(); })) {}

Task<Status> Mailbox::adopt_record(Epoch observed_epoch, bool accept_data_loss) {
  const Settings::Detection& settings = pool_.get_settings().detection;
  ShelfStates states;
  Result<MailboxQuorum> quorum;
  const auto has_quorum = [&] {
    states = list_reserved_states(reservation_);
    quorum =
        find_mailbox_quorum(pool_, states, journal_.get_shelf_versions(), journal_.get_pool_uuid());
    return quorum.has_value();
  };
  co_await condition_.wait_until(has_quorum, settings.shelf_timeout);
  // The record that the caller has read may be on the slowest shelf only.
  co_await condition_.wait_until(
      [&] { return !has_quorum() || quorum->record.epoch() >= observed_epoch; },
      settings.heartbeat_interval);
  // A newer record that arrives after the adoption ends the takeover, so every attempt would fail
  // if only the slowest shelf held it.
  co_await condition_.wait_until(
      [&] { return !has_quorum() || !is_newer_record_pending(quorum->record); },
      settings.shelf_timeout);
  co_await condition_.wait_until(
      [&] { return !has_quorum() || !is_deciding_shelf_absent(*quorum, states, journal_); },
      settings.shelf_timeout);
  if (!quorum) co_return forward_error(quorum);
  const Status status = co_await confirm_reservations(quorum->voters);
  if (!status) {
    record_probe("mailbox.reservation_lost_before_adoption");
    co_return status;
  }

  if (Status created = node_.check_pool_created(quorum->record); !created) co_return created;

  accepts_data_loss_ = accept_data_loss;
  const Status complete = check_shelf_receipts(node_, quorum->record, states);
  if (!complete && !accept_data_loss) co_return complete;
  if (Status elected = check_elected_history(*quorum, states, node_); !elected) co_return elected;

  record_ = std::move(quorum->record);
  if (record_.epoch() == 0) {
    record_.set_id_offset(node_.creation_id_offset.value_or(0));
    record_.set_feature_level(get_initial_feature_level(pool_));
  }
  adopted_version_ = get_record_version(record_);
  adopted_commit_ = make_shelf_receipt(0, record_);
  if (record_.pool_uuid().empty()) record_.set_pool_uuid(runtime_.generate_uuid().to_bytes());
  if (record_.cluster_uuid().empty()) record_.set_cluster_uuid(pool_.cluster->uuid.to_bytes());
  if (record_.target_uuid().empty()) {
    // A recreated pool repeats NSIDs and LUNs, so the hosts of its predecessor must not reconnect.
    record_.set_target_uuid(derive_legacy_uuid(pool_, record_.id_offset()).to_bytes());
  }
  record_.mutable_log_disk_ids()->Resize(kQuorumShelfCount, 0);
  for (size_t index = 0; index < kQuorumShelfCount; ++index) {
    if (record_.epoch() == 0) record_log_disk_id(index);
    if (const auto& state = reservation_.get_shelf_state(index)) {
      const proto::MailboxRecord record = decode_mailbox_record(*state);
      if (is_of_other_history(record, adopted_commit_)) continue;
      update_known_versions(journal_.get_shelf_versions(), index, record);
    }
  }
  journal_.save_header();
  for (size_t index = 0; index < kQuorumShelfCount; ++index) {
    if (quorum->voters[index] &&
        is_same_shelf_session(states[index], reservation_.get_shelf_state(index))) {
      reservation_.grant_vote(index);
    }
    handle_shelf_change(index);
  }
  co_return co_await revert_detector_.verify_replica(quorum->voters, accept_data_loss);
}

// True if a connected shelf that is known to hold a newer record has not been reserved yet.
bool Mailbox::is_newer_record_pending(const proto::MailboxRecord& record) const {
  if (is_mutation_enabled("newer-record-wait")) return false;
  for (size_t index = 0; index < kQuorumShelfCount; ++index) {
    if (reservation_.is_reserve_pending(index) &&
        journal_.get_shelf_versions()[index] > get_record_version(record)) {
      return true;
    }
  }
  return false;
}

// The reserve replies arrived at different times, and the first shelf may since have lost its disks
// and been repaired by the former owner. Two reservations that held at one instant prevent that: a
// repair needs both other shelves.
Task<Status> Mailbox::confirm_reservations(std::bitset<kQuorumShelfCount> voters) {
  struct Counters {
    size_t reply_count = 0;
    size_t confirmation_count = 0;
  };
  const auto counters = std::make_shared<Counters>();
  for (size_t index = 0; index < kQuorumShelfCount; ++index) {
    if (!voters[index]) continue;
    reservation_.send_request(index, {.opcode = ShelfOpcode::kCheckReservation}, {},
                              [this, counters](const Result<ByteSpan>& reply) {
                                ++counters->reply_count;
                                if (reply) ++counters->confirmation_count;
                                condition_.notify_all();
                              });
  }
  co_await condition_.wait_until([&] {
    return counters->confirmation_count >= kShelfMajority ||
           counters->reply_count == voters.count();
  });
  if (counters->confirmation_count >= kShelfMajority) co_return Status();
  co_return make_error(ErrorCode::kUnavailable, "a shelf failed while the pool was being reserved");
}

void Mailbox::update_record(absl::FunctionRef<void(proto::MailboxRecord&)> change) {
  change(record_);
  record_.set_epoch(reservation_.get_epoch());
  record_.set_version(record_.version() + 1);
  for (size_t index = 0; index < kQuorumShelfCount; ++index) {
    auto& repair = repairs_[index];
    if (repair && can_record_repair(index)) {
      repair->record_version = record_.version();
      record_log_disk_id(index);
      if (!reservation_.is_voting(index)) revoke_earlier_voters(index);
    }
  }
  *record_.mutable_shelf_versions() = encode_shelf_versions(journal_.get_shelf_versions());
  set_shelf_identities(node_.shelves, record_);
  record_.SerializeToString(&encoded_record_);
  writes_.latest = record_.version();
  send_broadcast(writes_);
}

// A boundary of this epoch was appended after recovery had found the journal's true end. Without a
// voting majority, only the shelves' original files can restore one, so those must stay valid.
bool Mailbox::can_record_repair(size_t shelf_index) const {
  const auto& repair = repairs_[shelf_index];
  return repair && !repair->record_version &&
         record_.checkpoint().epoch() == reservation_.get_epoch() &&
         record_.checkpoint().offset() > repair->journal_offset &&
         reservation_.has_voting_majority();
}

// The shelf may be a new machine, while a controller with an older cluster file still reaches the
// previous one. The new shelf votes only once both other shelves store this record, so every later
// majority learns from one of them that the previous machine is outdated (spec/voter_change.pml).
void Mailbox::revoke_earlier_voters(size_t shelf_index) {
  RecordVersion& known_version = journal_.get_shelf_versions()[shelf_index];
  known_version = std::max(known_version, get_record_version(record_));
}

void Mailbox::replace_record(proto::MailboxRecord record) {
  record.set_version(record_.version());
  *record.mutable_log_disk_ids() = record_.log_disk_ids();
  update_record([&record](proto::MailboxRecord& current) { current = std::move(record); });
}

Task<> Mailbox::wait_until_durable() {
  const uint64_t version = writes_.latest;
  co_await condition_.wait_until([&] { return writes_.confirmed >= version; });
}

Task<> Mailbox::wait_until_majority_answers() {
  while (true) {
    const Status status = co_await confirm_reservations(std::bitset<kQuorumShelfCount>().set());
    if (status) co_return;
    co_await condition_.wait(pool_.get_settings().detection.heartbeat_interval);
  }
}

bool Mailbox::is_shelf_complete(size_t shelf_index) const {
  return reservation_.is_voting(shelf_index) && !is_repairing(shelf_index) &&
         reservation_.get_log_disk_id(shelf_index) != 0 &&
         writes_.acknowledged[shelf_index] >= std::max<uint64_t>(repair_versions_[shelf_index], 1);
}

void Mailbox::start_check(uint64_t check_id) {
  checks_.latest = check_id;
  send_broadcast(checks_);
  if (get_majority_value(checks_.sent) < check_id && !check_timer_->is_pending()) {
    check_timer_->start(kMaxCheckDelay);
  }
}

// Otherwise a read would wait for up to two round trips of a slow network.
void Mailbox::send_overlapping_checks() {
  for (size_t index = 0; index < kQuorumShelfCount; ++index) {
    if (checks_.sent[index] < checks_.latest) {
      send_broadcast_request(checks_, index, kMaxPendingCheckCount);
    }
  }
}

// A data shelf has no record that would show a later epoch, or a later state of this controller.
// If a voting majority still accepts this epoch after the shelf has been reserved, neither has used
// it.
Task<> Mailbox::admit_data_shelf(size_t shelf_index) {
  while (reservation_.get_held_state(shelf_index)) {
    std::bitset<kQuorumShelfCount> voters;
    for (size_t index = 0; index < kQuorumShelfCount; ++index)
      voters[index] = reservation_.is_voting(index);
    if (voters.count() < kShelfMajority) {
      co_await condition_.wait();
      continue;
    }
    const Status status = co_await confirm_reservations(voters);
    if (!status) {
      co_await sleep_for(runtime_, pool_.get_settings().detection.heartbeat_interval);
    } else if (reservation_.get_held_state(shelf_index)) {
      reservation_.admit_session(shelf_index);
    }
  }
}

void Mailbox::handle_held_session(size_t shelf_index) {
  if (shelf_index >= kQuorumShelfCount) {
    data_shelf_admissions_[shelf_index] = admit_data_shelf(shelf_index);
  } else if (adopted_version_) {
    revert_detector_.verify_session(shelf_index);
  } else {
    reservation_.admit_session(shelf_index);
  }
}

void Mailbox::handle_shelf_change(size_t shelf_index) {
  condition_.notify_all();
  if (!adopted_version_) return;
  if (shelf_index >= kQuorumShelfCount) {
    callbacks_.on_shelf_change(shelf_index);
    return;
  }
  repairs_[shelf_index].reset();
  const auto& state = reservation_.get_shelf_state(shelf_index);
  if (state && !reservation_.is_voting(shelf_index)) {
    if (const Status status = evaluate_reserved_shelf(shelf_index, *state); !status) {
      callbacks_.on_failure(status.error());
      return;
    }
  }
  const uint64_t log_disk_id = reservation_.get_log_disk_id(shelf_index);
  const bool has_new_log_disk =
      log_disk_id != 0 && !is_log_disk_valid(record_, shelf_index, log_disk_id);
  if (state && (!reservation_.is_voting(shelf_index) || has_new_log_disk)) {
    record_probe("mailbox.repair_started");
    const JournalPosition& head = journal_.get_ring().get_head();
    repairs_[shelf_index] = {.journal_offset =
                                 head.epoch == reservation_.get_epoch() ? head.offset : 0};
  }
  send_broadcast(writes_);
  send_broadcast(checks_);
  callbacks_.on_shelf_change(shelf_index);
}

Status Mailbox::evaluate_reserved_shelf(size_t shelf_index, const proto::ShelfState& state) {
  const proto::MailboxRecord record = decode_mailbox_record(state);
  const RecordVersion held_version = get_record_version(record);
  // A shelf of the adopting majority may have lost its reservation since, in which case this record
  // could have reached a majority unseen.
  if (writes_.confirmed == 0 && held_version > adopted_version_ &&
      held_version.epoch != reservation_.get_epoch() &&
      !is_of_other_history(record, adopted_commit_)) {
    record_probe("mailbox.late_newer_record");
    // The next attempt waits for this shelf.
    update_known_versions(journal_.get_shelf_versions(), shelf_index, record);
    return make_error(ErrorCode::kReservationConflict,
                      "a slower shelf holds a newer mailbox record");
  }
  if (!accepts_data_loss_ || record_.takeover_epoch() == reservation_.get_epoch()) {
    Status complete =
        update_missing_commit(node_, record_, {make_shelf_receipt(shelf_index, state)});
    if (!complete) return complete;
  }
  if (can_vote(shelf_index, state)) reservation_.grant_vote(shelf_index);
  return {};
}

bool Mailbox::can_vote(size_t shelf_index, const proto::ShelfState& state) const {
  const RecordVersion held_version = get_record_version(decode_mailbox_record(state));
  return held_version.version != 0 && held_version >= journal_.get_shelf_versions()[shelf_index];
}

void Mailbox::record_log_disk_id(size_t shelf_index) {
  record_.set_log_disk_ids(static_cast<int>(shelf_index),
                           reservation_.get_log_disk_id(shelf_index));
}

void Mailbox::send_broadcast(Broadcast& broadcast) {
  for (size_t index = 0; index < kQuorumShelfCount; ++index) {
    if (broadcast.acknowledged[index] < broadcast.latest) send_broadcast_request(broadcast, index);
  }
}

void Mailbox::send_broadcast_request(Broadcast& broadcast, size_t shelf_index,
                                     size_t max_pending_count) {
  if (broadcast.pending_counts[shelf_index] >= max_pending_count ||
      !reservation_.is_voting(shelf_index)) {
    return;
  }
  ++broadcast.pending_counts[shelf_index];
  broadcast.sent[shelf_index] = broadcast.latest;
  const bool is_write = &broadcast == &writes_;
  const std::array payload{is_write ? view_as_bytes(encoded_record_) : ByteSpan()};
  if (is_write) revert_detector_.record_mailbox_write(payload[0]);
  reservation_.send_request(
      shelf_index,
      {.opcode = is_write ? ShelfOpcode::kWriteMailbox : ShelfOpcode::kCheckReservation}, payload,
      [this, &broadcast, shelf_index, number = broadcast.latest](const Result<ByteSpan>& reply) {
        --broadcast.pending_counts[shelf_index];
        if (reply) {
          handle_acknowledgement(broadcast, shelf_index, number);
        } else {
          reservation_.fail_shelf(shelf_index, reply.error());
        }
        send_broadcast(broadcast);
      });
}

void Mailbox::handle_acknowledgement(Broadcast& broadcast, size_t shelf_index, uint64_t number) {
  broadcast.acknowledged[shelf_index] = std::max(broadcast.acknowledged[shelf_index], number);
  const uint64_t previous =
      std::exchange(broadcast.confirmed, get_majority_value(broadcast.acknowledged));
  if (&broadcast == &writes_) {
    revert_detector_.record_confirmation(broadcast.confirmed);
    journal_.get_shelf_versions()[shelf_index] = {.epoch = reservation_.get_epoch(),
                                                  .version = number};
    journal_.save_header();
    if (previous == 0 && broadcast.confirmed != 0) {
      // The pool's UUID has a majority, so it can no longer change.
      journal_.record_ownership(Uuid::from_bytes(record_.pool_uuid()).value_or(Uuid()));
      reservation_.assign_memberships();
    }
    grant_votes_to_repaired_shelves();
    condition_.notify_all();
  } else if (broadcast.confirmed != previous) {
    callbacks_.on_check_confirmed();
  }
}

void Mailbox::grant_votes_to_repaired_shelves() {
  for (size_t index = 0; index < kQuorumShelfCount; ++index) {
    const auto& repair = repairs_[index];
    if (!repair || !repair->record_version || writes_.confirmed < repair->record_version) continue;
    record_probe("mailbox.repair_finished");
    repair_versions_[index] = repair->record_version.value_or(0);
    reservation_.grant_vote(index);
    handle_shelf_change(index);
  }
}

// A shelf announces a change of its disks by revoking the session token. One that does not vote
// gets no heartbeat that would show this, and its repair may be waiting for those disks.
void Mailbox::check_nonvoting_sessions() {
  for (size_t index = 0; index < reservation_.get_shelf_count(); ++index) {
    const bool is_nonvoting = index < kQuorumShelfCount
                                  ? is_repairing(index)
                                  : reservation_.get_shelf_state(index).has_value();
    if (!is_nonvoting || is_session_check_pending_[index]) continue;
    is_session_check_pending_.set(index);
    reservation_.send_request(index, {.opcode = ShelfOpcode::kCheckSession}, {},
                              [this, index](const Result<ByteSpan>& /*reply*/) {
                                is_session_check_pending_.reset(index);
                              });
  }
}

void Mailbox::send_heartbeat() {
  // No shelf votes before the adoption, which can wait for the slowest one.
  for (size_t index = 0; index < kQuorumShelfCount && !adopted_version_; ++index) {
    reservation_.send_request(index, {.opcode = ShelfOpcode::kCheckReservation}, {},
                              [](const Result<ByteSpan>& /*reply*/) {});
  }
  check_nonvoting_sessions();
  // The majority may have returned after the repair's checkpoint.
  for (size_t index = 0; index < kQuorumShelfCount; ++index) {
    if (can_record_repair(index)) update_record([](proto::MailboxRecord& /*record*/) {});
  }
  for (size_t index = 0; index < kQuorumShelfCount; ++index) send_broadcast_request(checks_, index);
}

}  // namespace pairstore
