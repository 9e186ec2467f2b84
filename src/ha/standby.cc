#include "ha/standby.h"

#include "base/test_hooks.h"
#include "ha/journal_recovery.h"
#include "ha/journal_resize.h"
#include "ha/ownership_record.h"
#include "ha/recovery/absent_partner.h"
#include "ha/recovery/local_log_recovery.h"
#include "ha/recovery/missing_commit.h"
#include "journal/position_encoding.h"
#include "journal/region_backup.h"

namespace pairstore {
namespace {

// A failure that only an operator or a returning shelf can clear is retried after this many
// detection.peer_timeout periods.
constexpr int kPersistentFailureRetryPeriods = 3;
// An owner with a degraded network gives its partner this many to take the pool, also between two
// attempts and without heartbeats.
constexpr int kDegradedOwnerDeferralPeriods = 3;
// Each takeover from an impaired owner pauses the hosts, so repeated failures space them out.
constexpr int kBypassBackoffPeriods = 10;
constexpr int kMaxBypassBackoffFactor = 64;
constexpr int kBackoffsPerHeartbeat = 4;
constexpr int kConfirmationsPerHeartbeat = 5;
constexpr int kMaxBackoffFactor = 256;
constexpr int kMaxStoreTimeoutFactor = 32;
// A running partner needs one heartbeat to find its connection broken, and one to replace it.
constexpr int kFirstHeartbeatTimeoutIntervals = 3;

Status make_starting_error() {
  return make_error(ErrorCode::kUnavailable, "the controller is starting");
}

// A journal of release 0.1.0 does not name its controller, but the record may show whose it is.
Result<proto::MailboxRecord> check_journal_controller(const NodeContext& node,
                                                      proto::MailboxRecord record) {
  const JournalRegion& journal = node.replica.journal;
  const uint64_t partner_journal_id = get_other_journal_id(record, node.get_name());
  if (journal.has_controller_name() || journal.get_journal_id() != partner_journal_id) {
    return record;
  }
  return make_error(ErrorCode::kFailedPrecondition,
                    "{} has the journal of another controller, {}; check the directories in the "
                    "cluster file, or move the file away to start with an empty journal",
                    node.get_name(), node.get_partner_name());
}

Status check_journal_usable(const NodeContext& node) {
  const std::string& failure = node.health.get_journal_failure();
  if (failure.empty()) return {};
  return make_error(ErrorCode::kIoError, "the journal of {} has failed", node.get_name());
}

}  // namespace

Standby::Standby(const NodeContext& node, Callback<> on_change)
    : node_(node),
      on_change_(std::move(on_change)),
      reader_(node.runtime, node.pool, node.shelves, node.replica.journal.get_shelf_versions(),
              &node.replica.journal),
      mailbox_status_(make_starting_error()),
      readiness_(make_starting_error()),
      start_time_(node.runtime.get_time()),
      next_attempt_time_(node.runtime.get_time()),
      next_bypass_time_(node.runtime.get_time()),
      hang_backoff_(node.get_settings().detection.peer_timeout),
      takeover_deferral_(node.get_settings().detection) {}

void Standby::add_mirror_connection(std::unique_ptr<Connection> connection) {
  waiting_receiver_ =
      std::make_unique<MirrorReceiver>(node_, std::move(connection), [this] { on_change_(); });
}

void Standby::add_secondary_mirror_connection(std::unique_ptr<Connection> connection) {
  if (receiver_) receiver_->add_secondary_connection(std::move(connection));
}

Task<> Standby::poll_mailbox() {
  if (const Status usable = check_journal_usable(node_); !usable && receiver_) {
    receiver_->refuse(usable.error());
    receiver_.reset();
  }
  std::unique_ptr<MirrorReceiver> receiver;
  if (waiting_receiver_ && waiting_receiver_->is_ready_to_accept())
    receiver.swap(waiting_receiver_);

  const CommitReceipts receipts = list_remote_receipts(node_, get_shelf_states());
  Result<proto::MailboxRecord> record = co_await read_record();
  if (record) record = check_journal_controller(node_, std::move(*record));
  undecided_seal_epoch_.reset();
  if (record) record = check_resize(std::move(*record));
  if (record && !reader_.is_journal_identified()) {
    if (!backup_status_) backup_status_ = co_await back_up_unidentified_journal(*record);
    if (!*backup_status_) record = forward_error(*backup_status_);
  }
  if (!record) {
    readiness_ = mailbox_status_ = forward_error(record);
    if (receiver) receiver->refuse(record.error());
    co_return;
  }
  co_await restore_journal(*record);
  const bool has_skipped_merge = has_missing_commit(node_);
  const Status complete = update_missing_commit(node_, *record, receipts);
  if (has_skipped_merge && complete) merged_partner_incarnation_ = 0;
  if (receiver && !complete) receiver->refuse(complete.error());
  if (receiver && complete) accept_mirror(std::move(receiver), *record);
  takeover_deferral_.record_partner_attempt(find_partner_attempt(*record),
                                            node_.runtime.get_time());
  if (is_partner_serving(record->epoch())) {
    takeover_deferral_.reset_timeouts();
    has_served_last_ = false;
  }
  // The record becomes visible to the partner only together with its evaluation.
  Status readiness = co_await evaluate_readiness(*record);
  readiness_ = std::move(readiness);
  partner_wait_ = evaluate_partner_wait(*record);
  mailbox_status_ = {};
  if (record->epoch() != record_.epoch()) deferral_deadline_.reset();
  record_ = std::move(*record);
}

Task<Result<proto::MailboxRecord>> Standby::read_record() {
  const Uuid& pool_uuid = node_.replica.journal.get_pool_uuid();
  while (true) {
    const Uuid previous_uuid = pool_uuid;
    merge_partner_shelf_versions();
    Result<proto::MailboxRecord> record = co_await reader_.read_record();
    // The merge needs the pool's UUID, which an empty journal gets from a read.
    if (pool_uuid == previous_uuid) co_return record;
  }
}

Result<proto::MailboxRecord> Standby::check_resize(proto::MailboxRecord record) {
  const Status status = check_journal_capacity(node_, record);
  if (status) return record;
  if (record.journal_capacity_bytes() != node_.journal_resize.capacity_bytes) {
    return forward_error(status);
  }
  if (const Status disposable = check_journal_disposable(node_.replica.journal, record);
      !disposable) {
    return forward_error(disposable);
  }
  if (is_capacity_decided(record, get_shelf_states())) {
    node_.journal_resize.on_sealed();
  } else if (reader_.is_owner_silent(node_.get_settings().detection.peer_timeout)) {
    undecided_seal_epoch_ = record.epoch();
  }
  return forward_error(status);
}

// A journal of release 0.1.0 that no record lists is outdated, or holds another installation's
// writes. A resync or a takeover is about to overwrite it.
Task<Status> Standby::back_up_unidentified_journal(const proto::MailboxRecord& record) {
  // The disk log starts at the last record that a stale mirror is known to have received.
  std::vector positions{decode_position(record.disk_log_start()),
                        decode_position(record.checkpoint()), decode_position(record.committed())};
  const bool may_be_foreign = co_await may_hold_foreign_records(
      node_.runtime, node_.replica.get_ring(), std::move(positions));
  if (!may_be_foreign) co_return Status();
  const Result<std::string> path = co_await back_up_region(
      node_.runtime, node_.pool, node_.controller_index, node_.replica.journal);
  if (!path) co_return forward_error(path);
  node_.logger.log_warning(
      "copied an unidentified journal of release 0.1.0 to {}; delete that file unless the journal "
      "came from another installation",
      *path);
  co_return Status();
}

// Precedes every use of the ring: a takeover, a resync, and a read by the partner.
Task<> Standby::restore_journal(const proto::MailboxRecord& record) {
  const JournalPosition checkpoint = decode_position(record.checkpoint());
  const auto key = std::tuple(checkpoint, record.epoch(), is_in_sync(record));
  if (!has_local_logs(record) || node_.replica.is_indexed || restored_record_key_ == key ||
      (receiver_ && !receiver_->is_closed())) {
    co_return;
  }
  receiver_.reset();  // It may still be loading a checkpoint.
  co_await scan_journal(node_.runtime, node_.replica.get_ring(), checkpoint);
  scanned_checkpoint_ = checkpoint;
  const bool is_restored = co_await restore_from_local_log(node_, record);
  if (is_restored) restored_record_key_ = key;
}

void Standby::merge_partner_shelf_versions() {
  JournalRegion& journal = node_.replica.journal;
  const auto& partner = node_.partner.get_recent_status();
  merged_partner_incarnation_ = partner ? partner->incarnation() : 0;
  // The versions of another history would leave the served one without a majority.
  if (!partner || has_missing_commit(node_) || journal.get_pool_uuid().is_nil() ||
      partner->pool_uuid() != journal.get_pool_uuid().to_bytes()) {
    return;
  }
  journal.get_shelf_versions() =
      merge_shelf_versions(journal.get_shelf_versions(), partner->shelf_versions());
}

bool Standby::lacks_partner_shelf_versions() const {
  if (const auto& partner = node_.partner.get_recent_status()) {
    return partner->incarnation() != merged_partner_incarnation_;
  }
  const Duration timeout =
      kFirstHeartbeatTimeoutIntervals * node_.get_settings().detection.heartbeat_interval;
  return record_.epoch() != 0 && node_.partner.get_heartbeat_count() == 0 &&
         !node_.partner.get_alert() && node_.runtime.get_time() < start_time_ + timeout;
}

std::optional<TakeoverRequest> Standby::decide_takeover() {
  const TimePoint now = node_.runtime.get_time();
  if (undecided_seal_epoch_ && now >= next_attempt_time_) {
    return TakeoverRequest{.observed_epoch = *undecided_seal_epoch_,
                           .resize_step = TakeoverRequest::ResizeStep::kConfirm};
  }
  const bool has_hang_started = hang_backoff_.record_owner_state(is_owner_hung(), now);
  if (hang_backoff_.should_wait(now) && !is_mutation_enabled("hang-backoff")) {
    record_probe("standby.waits_for_hung_owner");
    if (has_hang_started) {
      node_.logger.log_warning(
          "delays the takeover by {} s, because the pool's owners hang repeatedly",
          to_seconds(hang_backoff_.get_delay()));
    }
    return std::nullopt;
  }
  if (now < next_attempt_time_ || !node_.check_pool_created(record_) || !partner_wait_ ||
      lacks_partner_shelf_versions() || should_wait_for_partner_attempt()) {
    return std::nullopt;
  }
  std::optional<TakeoverRequest> request = decide_takeover_of_slow_owner();
  if (!request) request = decide_takeover_of_unserved_pool();
  if (request) takeover_deferral_.record_own_attempt();
  return request;
}

bool Standby::try_start_repeated_attempt() {
  if (node_.runtime.get_time() < next_attempt_time_ || should_wait_for_partner_attempt()) {
    return false;
  }
  takeover_deferral_.record_own_attempt();
  return true;
}

bool Standby::should_wait_for_partner_attempt() const {
  if (!takeover_deferral_.should_wait(/*has_failed=*/takeover_error_.has_value()) ||
      is_mutation_enabled("takeover-deferral")) {
    return false;
  }
  record_probe("standby.waits_for_partner_takeover");
  return true;
}

std::optional<TakeoverRequest> Standby::decide_takeover_of_unserved_pool() {
  const bool is_retry = takeover_error_ && mailbox_status_ &&
                        check_takeover_allowed(node_, record_, {}) && check_shelves(record_);
  if (!readiness_ && !is_retry) return std::nullopt;
  auto reason =
      record_.current_owner() == node_.get_name() ? decide_as_owner() : find_reason_as_partner();
  if (!reason) return std::nullopt;
  return TakeoverRequest{.reason = std::move(*reason),
                         .observed_epoch = record_.epoch(),
                         .may_omit_absent_nodes = may_omit_absent_nodes_,
                         .detection_time = get_detection_time()};
}

Duration Standby::get_poll_delay() const {
  Duration interval = node_.get_settings().detection.heartbeat_interval;
  if (const auto silence = node_.partner.get_node_silence();
      silence && *silence < 2 * node_.partner.get_peer_timeout()) {
    interval /= kConfirmationsPerHeartbeat;
  }
  const Duration backoff = next_attempt_time_ - node_.runtime.get_time();
  return backoff > Duration::zero() ? std::min(backoff, interval) : interval;
}

Duration Standby::get_store_timeout() const {
  return store_timeout_factor_ * node_.get_settings().detection.shelf_timeout;
}

void Standby::stop_mirroring() {
  receiver_.reset();
  waiting_receiver_.reset();
}

void Standby::resume(const std::optional<proto::MailboxRecord>& record, const Error& cause) {
  const Settings::Detection& detection = node_.get_settings().detection;
  scanned_checkpoint_.reset();
  restored_record_key_.reset();
  deferral_deadline_.reset();
  takeover_error_.reset();
  if (record) {
    record_ = *record;
    readiness_ = {};
    may_omit_absent_nodes_ = false;
    has_served_last_ = true;
    store_timeout_factor_ = 1;
    bypass_backoff_factor_ = 0;
    next_bypass_time_ = node_.runtime.get_time();
    takeover_deferral_.reset_timeouts();
    hang_backoff_.handle_epoch_end(cause.code == ErrorCode::kReservationConflict);
  }

  // Two takeovers keep preempting each other until one delay exceeds the duration of a takeover.
  const bool was_preempted = !record && cause.code == ErrorCode::kReservationConflict;
  if (!record && bypass_reason_) {
    next_bypass_time_ = node_.runtime.get_time() +
                        bypass_backoff_factor_ * kBypassBackoffPeriods * detection.peer_timeout;
    bypass_backoff_factor_ = std::clamp(2 * bypass_backoff_factor_, 1, kMaxBypassBackoffFactor);
  }
  if (!was_preempted) bypass_reason_.reset();
  backoff_factor_ = was_preempted ? std::min(2 * backoff_factor_, kMaxBackoffFactor) : 1;
  const Duration max_delay = backoff_factor_ * detection.heartbeat_interval / kBackoffsPerHeartbeat;
  Duration delay{node_.runtime.generate_random() % static_cast<uint64_t>(max_delay.count())};
  if (!cause.is_retryable() && cause.code != ErrorCode::kReservationConflict) {
    takeover_error_ = cause;
    // The remaining disks may only be slow.
    store_timeout_factor_ = std::min(2 * store_timeout_factor_, kMaxStoreTimeoutFactor);
    readiness_ = std::unexpected(cause);
    delay += kPersistentFailureRetryPeriods * detection.peer_timeout;
  }
  if ((record || was_preempted) && node_.health.has_degraded_network()) {
    delay += kDegradedOwnerDeferralPeriods * detection.peer_timeout;
  }
  next_attempt_time_ = node_.runtime.get_time() + delay;
}

std::string Standby::describe_obstacle() const {
  if (const Status& status = get_takeover_status(); !status) return status.error().message;
  const bool needs_logged_records = !has_current_journal_id(node_, record_) && record_.epoch() != 0;
  std::bitset<kQuorumShelfCount> usable_shelves;
  for (size_t index = 0; index < kQuorumShelfCount; ++index) {
    const std::optional<proto::ShelfState>& state = reader_.get_shelf_state(index);
    if (!state || state->disks_size() <= kLogDiskIndex) continue;
    const proto::DiskInfo& disk = state->disks(kLogDiskIndex);
    if (disk.failure().empty() &&
        (!needs_logged_records || is_log_disk_valid(record_, index, disk.disk_id()))) {
      usable_shelves.set(index);
    }
  }
  const std::bitset<kQuorumShelfCount> excluded_shelves(record_.excluded_log_shelf_mask());
  const size_t required_count =
      needs_logged_records ? std::max(kShelfMajority, (usable_shelves | ~excluded_shelves).count())
                           : kShelfMajority;
  if (usable_shelves.count() >= required_count) return "";
  return fmt::format(
      "{} reaches {} usable log disks, but needs {}; start the shelves, and replace "
      "their failed log disks",
      node_.get_name(), usable_shelves.count(), required_count);
}

std::optional<std::string_view> Standby::find_partner_failure() const {
  if (const auto alert = node_.partner.get_alert()) return alert;
  if (node_.partner.find_standby_status(record_.epoch()) != nullptr)
    return "it has released the pool";
  const auto& status = node_.partner.get_status();
  if (is_mailbox_silent() && (!status || status->role() != proto::PeerStatus::ROLE_SERVING)) {
    return "its heartbeats have stopped";
  }
  return std::nullopt;
}

void Standby::accept_mirror(std::unique_ptr<MirrorReceiver> receiver,
                            const proto::MailboxRecord& record) {
  if (receiver->is_closed()) return;
  Status status = check_journal_usable(node_);
  if (status) status = receiver->check_start(record);
  if (status) {
    receiver_.reset();
    scanned_checkpoint_.reset();
    // A resync replaces the journal's ID, but none of its committed records.
    if (!is_mutation_enabled("retained-journal-id")) {
      node_.replica.journal.set_retained_journal_id(find_fallback_journal_id(node_, record));
    }
    status = receiver->accept(record);
  }
  if (status) {
    receiver_ = std::move(receiver);
    may_omit_absent_nodes_ = false;
    has_served_last_ = false;
    takeover_error_.reset();
    // During a false alert the next takeover would start at once, and be preempted again.
    if (node_.partner.get_alert()) return;
    backoff_factor_ = 1;
    next_attempt_time_ = node_.runtime.get_time();
  } else {
    receiver->refuse(status.error());
  }
}

ShelfStates Standby::get_shelf_states() const {
  ShelfStates states;
  for (size_t index = 0; index < kQuorumShelfCount; ++index) {
    states[index] = reader_.get_shelf_state(index);
  }
  return states;
}

Status Standby::evaluate_partner_wait(const proto::MailboxRecord& record) const {
  if (may_omit_absent_nodes_ || has_missing_commit(node_)) return {};
  const std::optional<proto::PeerStatus>& partner = node_.partner.get_recent_status();
  const bool is_merged = partner && partner->incarnation() == merged_partner_incarnation_;
  const Status status =
      check_partner_not_needed(node_, record, get_shelf_states(), is_merged ? &*partner : nullptr);
  const bool is_starting =
      node_.runtime.get_time() < start_time_ + node_.get_settings().detection.peer_timeout;
  return !status && is_starting ? make_starting_error() : status;
}

Status Standby::check_shelves(const proto::MailboxRecord& record) const {
  return check_data_reachable(node_, record,
                              std::bind_front(&MailboxReader::get_shelf_state, &reader_));
}

Task<Status> Standby::evaluate_readiness(const proto::MailboxRecord& record) {
  if (Status status = node_.check_pool_created(record); !status) co_return status;
  if (Status status = check_takeover_allowed(node_, record, {}); !status) co_return status;
  if (Status status = check_shelves(record); !status) co_return status;
  if (takeover_error_) co_return std::unexpected(*takeover_error_);
  if (!is_in_sync(record) || node_.replica.is_indexed || !has_current_journal_id(node_, record)) {
    co_return Status();
  }

  const JournalPosition checkpoint = decode_position(record.checkpoint());
  if (scanned_checkpoint_ != checkpoint) {
    co_await scan_journal(node_.runtime, node_.replica.get_ring(), checkpoint);
    scanned_checkpoint_ = checkpoint;
  }
  const Status intact = co_await repair_scanned_journal(node_, record);
  if (record.is_disk_log_complete()) co_return Status();
  if (!intact) co_return intact;
  const Status complete = check_journal_complete(node_, record);
  co_return complete ? check_mirrored_records(node_, record) : complete;
}

std::optional<std::string> Standby::decide_as_owner() {
  const TimePoint now = node_.runtime.get_time();
  if (record_.mirror_state() == proto::MIRROR_STATE_IN_SYNC && !node_.partner.get_alert()) {
    if (!deferral_deadline_) deferral_deadline_ = now + node_.get_settings().detection.peer_timeout;
    const proto::PeerStatus* partner = node_.partner.find_standby_status(record_.epoch());
    if ((partner == nullptr || !is_preferred_over(*partner)) && now < deferral_deadline_) {
      record_probe("standby.owner_defers_to_partner");
      return std::nullopt;
    }
  }
  return "the mailbox names this controller";
}

std::optional<std::string> Standby::find_reason_as_partner() const {
  const auto failure = find_partner_failure();
  if (!failure || record_.epoch() == 0) return std::nullopt;
  if (const proto::PeerStatus* owner = node_.partner.find_standby_status(record_.epoch())) {
    const bool is_in_sync = record_.mirror_state() == proto::MIRROR_STATE_IN_SYNC;
    if (is_in_sync ? !is_preferred_over(*owner) : owner->can_take_pool()) return std::nullopt;
  }
  return fmt::format("from {}: {}", node_.get_partner_name(), *failure);
}

// A handover would need several round trips on the owner's network, and a mirror that is in sync.
std::optional<TakeoverRequest> Standby::decide_takeover_of_slow_owner() {
  const std::optional<std::string> preempted_reason = std::exchange(bypass_reason_, std::nullopt);
  const bool is_allowed = check_takeover_allowed(node_, record_, {.from_disk_log = true}) &&
                          (readiness_ || !is_in_sync(record_));
  if (!is_allowed || !mailbox_status_ || takeover_error_ || !check_shelves(record_)) {
    return std::nullopt;
  }
  if (preempted_reason && is_owner_fenced_by_this_controller()) {
    // The owner's last mailbox write, which had reached only one shelf, has ended the attempt.
    bypass_reason_ = preempted_reason;
  } else if (!find_partner_failure() && node_.runtime.get_time() >= next_bypass_time_) {
    // takeover.on_stale_mirror applies to a failed owner.
    bypass_reason_ = node_.health.take_takeover_reason(record_.epoch());
  }
  if (!bypass_reason_) return std::nullopt;
  record_probe("standby.takes_over_slow_owner");
  return TakeoverRequest{
      .reason = fmt::format("from {}: {}", node_.get_partner_name(), *bypass_reason_),
      .observed_epoch = record_.epoch(),
      .from_disk_log = true};
}

bool Standby::is_owner_fenced_by_this_controller() const {
  size_t reserved_count = 0;
  for (size_t index = 0; index < kQuorumShelfCount; ++index) {
    const std::optional<proto::ShelfState>& state = reader_.get_shelf_state(index);
    if (state && state->reservation().holder() == node_.get_name()) ++reserved_count;
  }
  return reserved_count >= kShelfMajority;
}

std::optional<TakeoverDeferral::PartnerAttempt> Standby::find_partner_attempt(
    const proto::MailboxRecord& record) const {
  TakeoverDeferral::PartnerAttempt attempt;
  for (size_t index = 0; index < kQuorumShelfCount; ++index) {
    const std::optional<proto::ShelfState>& state = reader_.get_shelf_state(index);
    if (state) attempt.epoch = std::max(attempt.epoch, state->reservation().epoch());
  }
  std::optional<uint64_t> incarnation;
  for (size_t index = 0; index < kQuorumShelfCount; ++index) {
    const std::optional<proto::ShelfState>& state = reader_.get_shelf_state(index);
    if (state && state->reservation().epoch() == attempt.epoch &&
        state->reservation().holder() == node_.get_partner_name()) {
      attempt.heartbeat_counts[index] = state->heartbeat_count();
      incarnation = state->reservation().holder_incarnation();
    }
  }
  if (!incarnation || node_.partner.get_alert()) return std::nullopt;
  if (const auto& status = node_.partner.get_status()) {
    attempt.is_announced = status->role() == proto::PeerStatus::ROLE_TAKING_POOL;
    const bool has_ended =
        status->incarnation() != incarnation || status->ended_epoch() >= attempt.epoch;
    // A late mailbox write of this controller ends an attempt that the partner repeats at once.
    // That attempt may have written a record that names the partner, which is then no handover.
    if (has_ended && status->incarnation() == incarnation && status->can_take_pool() &&
        (has_served_last_ || record.current_owner() == node_.get_name()) &&
        node_.health.has_degraded_network()) {
      attempt.is_announced = true;
    }
    if (has_ended && !attempt.is_announced) return std::nullopt;
  }
  // Step 4 of a takeover can write the former owner's record under the new epoch.
  const bool is_recorded_owner =
      record.epoch() == attempt.epoch && record.current_owner() == node_.get_partner_name();
  if (is_recorded_owner && !attempt.is_announced) return std::nullopt;
  return attempt;
}

bool Standby::is_partner_serving(Epoch epoch) const {
  const auto& status = node_.partner.get_status();
  return status && status->role() == proto::PeerStatus::ROLE_SERVING &&
         status->record_epoch() == epoch;
}

// If the partner is silent on both networks, the shelves only confirm it. The reads can have seen
// the last heartbeat up to one heartbeat_interval late.
bool Standby::is_mailbox_silent() const {
  const PartnerMonitor& partner = node_.partner;
  Duration timeout = node_.health.is_partner_losing_packets() ? partner.get_stream_timeout()
                                                              : partner.get_running_owner_timeout();
  // Only this journal could expose a reverted owner, which in earlier releases waits no longer.
  if (is_in_sync(record_) && !record_.is_disk_log_complete()) {
    timeout = std::min(timeout, std::max(partner.get_stream_timeout(), kMaxAdaptiveTimeout));
  }
  if (const auto silence = partner.get_node_silence()) {
    timeout = std::clamp(*silence / 2, node_.get_settings().detection.heartbeat_interval, timeout);
  }
  return reader_.is_owner_silent(timeout);
}

bool Standby::is_owner_hung() const {
  return record_.current_owner() != node_.get_name() && node_.partner.is_loop_hang_reported();
}

Duration Standby::get_detection_time() const {
  if (record_.current_owner() == node_.get_name()) return {};
  // Without an alert or a handover, the mailbox heartbeats have just timed out.
  return node_.partner.get_failure_age(record_.epoch()).value_or(node_.partner.get_peer_timeout());
}

bool Standby::is_preferred_over(const proto::PeerStatus& partner) const {
  if (!partner.can_take_pool()) return true;
  // A journal that has stayed in a running process cannot have been rolled back. Between two such
  // journals the owner is handing over. Between two restarted ones it keeps the pool on a tie.
  const auto get_rank = [](bool is_indexed, const JournalPosition& head, bool is_owner) {
    return std::tuple(is_indexed, is_indexed ? JournalPosition() : head, is_indexed != is_owner);
  };
  const bool is_owner = record_.current_owner() == node_.get_name();
  return get_rank(node_.replica.is_indexed, node_.replica.get_ring().get_head(), is_owner) >
         get_rank(partner.is_journal_indexed(), decode_position(partner.journal_head()), !is_owner);
}

}  // namespace pairstore
