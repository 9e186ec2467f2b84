#include "ha/mirror/replicator.h"

#include "base/test_hooks.h"
#include "ha/ownership_record.h"
#include "ha/recovery/missing_commit.h"
#include "ha/recovery/served_history.h"
#include "journal/position_encoding.h"

namespace pairstore {
namespace {

constexpr uint64_t kCatchUpAllowanceBytes = kMiB;
constexpr uint64_t kMaxParityPrefixDivisor = 4;
// A log thread starts on a batch of this size while the loop appends the next.
constexpr uint64_t kMinEarlyBatchSize = 128 * kKiB;

void report_committed_requests(const NodeContext& node, Lsn previous_lsn, Lsn last_lsn) {
  for (Lsn lsn = previous_lsn + 1; lsn <= last_lsn; ++lsn) {
    const std::optional<JournalRecord> record = node.replica.get_ring().read_record(lsn);
    if (!record) continue;
    report_committed_request({.pool_name = node.pool.get_pool().name,
                              .client_id = record->header.client_id,
                              .sequence_number = record->header.sequence_number,
                              .epoch = record->header.epoch,
                              .lsn = record->header.lsn});
  }
}

// Returns a position that no record acknowledged in an earlier epoch exceeds. A journal that the
// fallback names took part in each of those commits, so it knows a lower one than the record does,
// and damage to a later record is no gap.
JournalPosition get_inherited_position(const JournalRegion& journal,
                                       const proto::MailboxRecord& record) {
  const JournalPosition committed = decode_position(record.committed());
  const JournalPosition acknowledged = journal.get_acknowledged_position();
  const bool is_exact = acknowledged.lsn != 0 && std::ranges::count(record.fallback().journal_ids(),
                                                                    journal.get_journal_id()) > 0;
  return is_exact ? std::min(acknowledged, committed) : committed;
}

FeatureLevel get_common_feature_level(const proto::PeerStatus& partner) {
  return std::min(get_feature_level(partner), kSupportedFeatureLevel);
}

}  // namespace

Replicator::Replicator(const NodeContext& node, Mailbox& mailbox, Callbacks callbacks)
    : node_(node),
      ring_(node.replica.get_ring()),
      mailbox_(mailbox),
      callbacks_(std::move(callbacks)),
      feature_level_(get_feature_level(mailbox.get_record())),
      inherited_position_(get_inherited_position(node.replica.journal, mailbox.get_record())),
      disk_log_(node, mailbox.get_reservation(),
                [this] {
                  if (has_unlogged_records_) condition_.notify_all();
                  advance_commit();
                  request_commit();
                }),
      local_log_monitor_(node, mailbox),
      flush_timer_(node.runtime.create_timer([this] { flush_records(); })),
      tick_timer_(node.runtime, node.get_settings().detection.heartbeat_interval,
                  [this] { handle_tick(); }),
      condition_(node.runtime),
      shelf_condition_(node.runtime) {
  const proto::MailboxRecord& record = mailbox_.get_record();
  apply_feature_level();
  disk_log_.set_excluded_shelves(record.excluded_log_shelf_mask());
  is_in_sync_durable_ = is_mirror_required_ = record.mirror_state() == proto::MIRROR_STATE_IN_SYNC;
  are_local_logs_required_ = is_in_sync_durable_ && has_local_logs(record);
  if (is_in_sync_durable_) connect_mirror(/*is_continuation=*/true);
  if (!is_in_sync_durable_ || record.is_disk_log_complete()) {
    disk_log_.start(node_.replica.committed.offset);
    inherited_records_task_ = log_inherited_records();
  }
  if (node_.get_settings().journal.sync) {
    backlog_limiter_.emplace(
        node_, mailbox_.get_reservation(), disk_log_,
        BacklogLimiter::Callbacks{.request_checkpoint = [this] { callbacks_.request_checkpoint(); },
                                  .on_journal_space = [this] { callbacks_.on_journal_space(); },
                                  .is_mirror_in_sync = [this] { return is_in_sync(); }});
  }
  flush_timer_->start(Duration::zero());
  absent_log_disks_task_ = record_absent_log_disks();
  task_ = run_mirror_states();
}

void Replicator::request_commit() {
  if (!flush_timer_->is_pending()) flush_timer_->start(Duration::zero());
}

void Replicator::flush_large_batch() {
  if (ring_.get_head().offset - get_flushed_position().offset >= kMinEarlyBatchSize &&
      node_.log_threads.is_active()) {
    send_records();
  }
}

void Replicator::record_host_read() { node_.partner.record_pool_activity(); }

uint64_t Replicator::request_ownership_check() {
  is_check_requested_ = true;
  request_commit();
  return started_check_id_ + 1;
}

uint64_t Replicator::get_confirmed_check_id() const {
  return std::max(mailbox_.get_confirmed_check_id(),
                  mirror_ ? mirror_->get_confirmed_check_id() : 0);
}

Task<> Replicator::commit_checkpoint(JournalPosition position, std::string store_root) {
  update_record([&](proto::MailboxRecord& record) {
    *record.mutable_checkpoint() = encode_position(position);
    record.set_store_root(std::move(store_root));
  });
  co_await mailbox_.wait_until_durable();
  // A partner that is catching up still needs these records.
  is_checkpoint_waiting_ = true;
  co_await condition_.wait_until([&] {
    return !is_mirror_working() || mirror_->get_acknowledged_offset() >= position.offset;
  });
  is_checkpoint_waiting_ = false;
}

std::string Replicator::get_mirror_obstacle() const {
  if (is_in_sync()) return "";
  const std::optional<proto::PeerStatus>& partner = node_.partner.get_status();
  if (!partner || node_.partner.get_alert()) {
    return fmt::format("{} or the pair link is down", node_.get_partner_name());
  }
  if (const Status status = check_partner_feature_level(*partner); !status) {
    return status.error().message;
  }
  if (std::string bypass = describe_bypass(); !bypass.empty()) return bypass;
  if (!mirror_ && node_.health.is_resync_deferred()) {
    return fmt::format("the speed of {} is being probed", node_.get_partner_name());
  }
  if (!partner->has_mailbox()) {
    return fmt::format("{} cannot read the mailbox", node_.get_partner_name());
  }
  return last_mirror_failure_.empty() ? "a resync is running"
                                      : "a resync is running after: " + last_mirror_failure_;
}

Status Replicator::check_partner_feature_level(const proto::PeerStatus& partner) const {
  const FeatureLevel required_level = get_required_mirror_level(feature_level_);
  if (get_feature_level(partner) >= required_level) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "{0} runs an older release, which supports feature level {1}, but the mirror "
                    "needs level {2}; upgrade and restart {0}",
                    node_.get_partner_name(), get_feature_level(partner), required_level);
}

std::string Replicator::get_local_log_obstacle() const {
  if (!node_.uses_local_logs(mailbox_.get_record()) || !is_in_sync() || !disk_log_.is_running()) {
    return "";
  }
  if (is_local_log_configured()) return local_log_monitor_.get_obstacle();
  return fmt::format("the pool is at feature level {}; upgrade both of its controllers",
                     feature_level_);
}

std::string Replicator::describe_bypass() const {
  std::string reason = node_.health.describe_mirror_failure();
  if (reason.empty() && !disk_log_.is_failing()) reason = node_.health.describe_slow_mirror();
  return reason.empty() ? reason : "the disk log replaces it, because " + reason;
}

bool Replicator::is_waiting_for_mirror(uint64_t offset) const {
  return is_mirror_working() && mirror_->get_acknowledged_offset() < offset &&
         get_committed_position().offset < offset &&
         (!disk_log_.is_running() || disk_log_.get_durable_offset() >= offset);
}

void Replicator::drop_mirror(std::string_view reason) {
  if (mirror_) mirror_->fail({.code = ErrorCode::kUnavailable, .message = std::string(reason)});
}

// Only a resync raises the feature level, and it may have used the last heartbeat of a process that
// an upgrade has replaced since.
void Replicator::drop_mirror_below_partner_level() {
  const std::optional<proto::PeerStatus>& partner = node_.partner.get_status();
  if (partner && get_common_feature_level(*partner) > feature_level_) {
    drop_mirror("it has been upgraded, and a further resync raises the feature level");
  }
}

void Replicator::handle_partner_change() {
  drop_mirror_below_partner_level();
  if (const auto alert = node_.partner.get_alert()) drop_mirror(*alert);
  if (mirror_ && node_.partner.is_link_silent()) {
    mirror_->fail(
        {.code = ErrorCode::kTimeout, .message = "no heartbeat within detection.peer_timeout"});
  }
  condition_.notify_all();
}

void Replicator::handle_shelf_change(size_t shelf_index) {
  disk_log_.handle_shelf_change(shelf_index);
  shelf_condition_.notify_all();
}

// Lets a recovery that finds a torn tail proceed without a log disk that was absent before.
Task<> Replicator::record_absent_log_disks() {
  const proto::MailboxRecord& record = mailbox_.get_record();
  const Duration interval = node_.get_settings().detection.heartbeat_interval;
  co_await sleep_for(node_.runtime, interval);  // The third shelf answers after the majority.
  while (true) {
    const std::bitset<kQuorumShelfCount> recorded(record.excluded_log_shelf_mask());
    const std::bitset<kQuorumShelfCount> absent =
        disk_log_.find_absent_shelves(record.committed().offset());
    if (absent == recorded || !supports_feature(feature_level_, Feature::kLogGroups)) {
      co_await shelf_condition_.wait(interval);
      continue;
    }
    // A shelf stays excluded for as long as a mailbox majority could show that it is.
    record_probe("disk_log.exclusion_changed");
    disk_log_.set_excluded_shelves(recorded | absent);
    update_record([&](proto::MailboxRecord& changed) {
      changed.set_excluded_log_shelf_mask(absent.to_ulong());
    });
    co_await mailbox_.wait_until_durable();
    disk_log_.set_excluded_shelves(absent);
  }
}

Task<> Replicator::log_inherited_records() {
  const proto::MailboxRecord& record = mailbox_.get_record();
  const uint64_t end_offset = record.committed().offset();
  // An owner that relies on its local log starts the disk log after the checkpoint.
  const bool completes_log = node_.get_settings().journal.sync && !record.is_disk_log_complete() &&
                             get_committed_position() == decode_position(record.checkpoint());
  has_unlogged_records_ = true;
  is_commit_blocked_ = record.fallback().blocks_commits() || completes_log;
  co_await condition_.wait_until([&] { return disk_log_.get_durable_offset() >= end_offset; });
  if (is_commit_blocked_) {
    record_probe("disk_log.inherited_records_logged");
    update_record([&](proto::MailboxRecord& changed) {
      changed.clear_fallback();
      if (completes_log) release_local_logs(/*is_complete=*/true, changed);
    });
    co_await mailbox_.wait_until_durable();
    is_commit_blocked_ = false;
    advance_commit();
  }
  has_unlogged_records_ = false;
  condition_.notify_all();
}

Task<> Replicator::run_mirror_states() {
  while (true) {
    if (!mirror_) co_await resynchronize_mirror();
    if (is_local_log_configured() && !are_local_logs_required_) co_await switch_to_local_logs();
    co_await condition_.wait_until([this] { return !is_mirror_working(); });
    co_await mark_mirror_stale();
    co_await sleep_for(node_.runtime, node_.get_settings().detection.heartbeat_interval);
  }
}

void Replicator::apply_feature_level() {
  disk_log_.set_feature_level(feature_level_);
  ring_.set_sector_checksum(select_sector_checksum(feature_level_));
}

// Returns early if the mirror fails.
Task<> Replicator::resynchronize_mirror() {
  co_await condition_.wait_until([this] {
    const auto* partner = node_.partner.find_standby_status(mailbox_.get_record().epoch());
    return partner != nullptr && partner->has_mailbox() && check_partner_feature_level(*partner) &&
           describe_bypass().empty() && !node_.health.is_resync_deferred();
  });
  record_probe("resync.started");
  update_record([this](proto::MailboxRecord& record) {
    record.set_mirror_state(proto::MIRROR_STATE_RESYNCING);
    record.set_partner_journal_id(generate_journal_id(node_.runtime));
    record.set_feature_level(get_common_feature_level(*node_.partner.get_status()));
  });
  co_await mailbox_.wait_until_durable();
  feature_level_ = get_feature_level(mailbox_.get_record());
  apply_feature_level();

  connect_mirror(/*is_continuation=*/false);
  drop_mirror_below_partner_level();
  co_await condition_.wait_until([this] { return !is_mirror_working() || mirror_->is_accepted(); });
  catch_up_base_offset_ = get_committed_position().offset;
  co_await condition_.wait_until([this] {
    return !is_mirror_working() ||
           mirror_->get_acknowledged_offset() >= get_committed_position().offset;
  });
  catch_up_base_offset_.reset();
  if (!is_mirror_working()) co_return;

  // After a restart, records that an earlier epoch acknowledged can still await their commit here.
  record_probe("resync.caught_up");
  is_mirror_required_ = true;
  const bool is_sync_enabled = node_.get_settings().journal.sync;
  co_await condition_.wait_until([&] {
    return !is_mirror_working() ||
           (mirror_->get_acknowledged_offset() >= mailbox_.get_record().committed().offset() &&
            (!is_sync_enabled ||
             (!has_unlogged_records_ && mailbox_.get_record().is_disk_log_complete())));
  });
  if (!is_mirror_working()) co_return;
  update_record([](proto::MailboxRecord& record) {
    record.set_mirror_state(proto::MIRROR_STATE_IN_SYNC);
    record.clear_fallback();
    release_local_logs(record.is_disk_log_complete(), record);
  });
  co_await mailbox_.wait_until_durable();
  if (!is_mirror_working()) co_return;

  record_probe("resync.finished");
  last_mirror_failure_.clear();
  node_.logger.make_event_logger("mirror").log_info("the mirror on {} is in sync",
                                                    node_.get_partner_name());
  is_in_sync_durable_ = true;
  inherited_records_task_ = {};
  has_unlogged_records_ = is_commit_blocked_ = false;
  if (!is_sync_enabled) disk_log_.stop();
  advance_commit();
}

// Returns early if the mirror fails.
Task<> Replicator::switch_to_local_logs() {
  co_await condition_.wait_until([this] {
    return !is_mirror_working() ||
           (!has_unlogged_records_ && local_log_monitor_.get_obstacle().empty());
  });
  if (!is_mirror_working()) co_return;
  record_probe("local_log.required");
  are_local_logs_required_ = true;
  const uint64_t committed_offset =
      std::max(get_committed_position().offset, mailbox_.get_record().committed().offset());
  co_await condition_.wait_until([&] {
    return !is_mirror_working() ||
           (get_local_log_offset() >= committed_offset && mirror_->get_local_log().log_id != 0 &&
            node_.local_log.get_id() != 0);
  });
  if (!is_mirror_working()) co_return;
  update_record([this](proto::MailboxRecord& record) {
    record.set_is_disk_log_complete(false);
    record.add_local_log_ids(node_.local_log.get_id());
    record.add_local_log_ids(mirror_->get_local_log().log_id);
  });
  record_probe("local_log.named");
  co_await mailbox_.wait_until_durable();
  if (!is_mirror_working()) co_return;
  record_probe("local_log.replaced_disk_log");
  disk_log_.stop();
  advance_commit();
}

Task<> Replicator::mark_mirror_stale() {
  record_probe("mirror.lost");
  is_in_sync_durable_ = false;
  const Error failure = mirror_->get_failure().value_or(Error());
  // A resync that keeps failing for one reason is reported once.
  if (std::exchange(last_mirror_failure_, failure.message) != failure.message) {
    node_.logger.make_event_logger("mirror").log_warning("lost the mirror on {}: {}",
                                                         node_.get_partner_name(), failure.message);
  }
  // If this controller can send but not receive, writing stale would only prevent the takeover.
  if (failure.code == ErrorCode::kTimeout) co_await mailbox_.wait_until_majority_answers();
  const bool was_logging = disk_log_.is_running();
  if (!was_logging) disk_log_.start(get_committed_position().offset);
  if (!is_mutation_enabled("stale-mailbox-write")) {
    update_record([&](proto::MailboxRecord& record) {
      if (pairstore::is_in_sync(record) && has_local_logs(record)) {
        *record.mutable_local_log_end() = encode_position(get_committed_position());
      }
      record.set_mirror_state(proto::MIRROR_STATE_STALE);
      if (was_logging) return;
      *record.mutable_disk_log_start() = encode_position(get_committed_position());
      record.clear_earlier_disk_log_starts();
    });
  }
  mailbox_.start_check(started_check_id_);
  request_commit();
  co_await mailbox_.wait_until_durable();

  record_probe("mirror.stale_is_durable");
  is_mirror_required_ = are_local_logs_required_ = false;
  node_.local_log.stop();
  local_log_monitor_.discard_samples();
  mirror_.reset();
  advance_commit();
  callbacks_.request_checkpoint();
}

void Replicator::connect_mirror(bool is_continuation) {
  proto::MirrorStart start;
  start.set_epoch(mailbox_.get_record().epoch());
  start.set_journal_id(mailbox_.get_record().partner_journal_id());
  start.set_is_continuation(is_continuation);
  *start.mutable_start() = encode_position(is_continuation ? ring_.get_head() : ring_.get_tail());
  start.set_feature_level(feature_level_);
  start.set_requests_local_log(is_local_log_configured());
  if (is_local_log_configured()) {
    node_.local_log.start(/*is_current=*/are_local_logs_required_,
                          [this] { handle_mirror_change(); });
  }
  std::vector<SharedBytes> metadata;
  if (!is_continuation) metadata = node_.replica.state.list_checkpoint_metadata();
  mirror_ = std::make_unique<MirrorSender>(
      node_.runtime, ring_, node_.log_threads,
      std::bind_front(&PartnerMonitor::connect_to_partner, &node_.partner), start,
      std::move(metadata), [this] { handle_mirror_change(); });
}

void Replicator::handle_mirror_change() {
  if (backlog_limiter_ && mirror_)
    backlog_limiter_->record_mirrored_offset(mirror_->get_acknowledged_offset());
  const bool is_switching = are_local_logs_required_ && disk_log_.is_running();
  if (!is_in_sync() || is_checkpoint_waiting_ || is_switching) condition_.notify_all();
  advance_commit();
}

bool Replicator::is_local_log_configured() const {
  return node_.uses_local_logs(mailbox_.get_record()) &&
         supports_feature(feature_level_, Feature::kLocalLogs);
}

uint64_t Replicator::get_local_log_offset() const {
  const proto::MailboxRecord& record = mailbox_.get_record();
  const LocalLogAck& partner_log = mirror_->get_local_log();
  // After a handover, the partner may have another log than the one that the record names.
  if (has_local_logs(record) && !names_local_log(record, partner_log.log_id)) return 0;
  return std::min(node_.local_log.get_durable_offset(), partner_log.durable_offset);
}

void Replicator::monitor_local_logs() {
  if (!is_local_log_configured() || !is_in_sync() || !mirror_->is_accepted()) return;
  LocalLogAck partner_log = mirror_->get_local_log();
  if (are_local_logs_required_ && get_local_log_offset() == 0) partner_log.durable_offset = 0;
  local_log_monitor_.add_sample({.owner_log = describe_local_log(node_.local_log),
                                 .partner_log = partner_log,
                                 .mirrored_offset = mirror_->get_acknowledged_offset(),
                                 .disk_log_latency = disk_log_.get_mean_latency(),
                                 .are_logs_required = are_local_logs_required_});
  const std::string& obstacle = local_log_monitor_.get_obstacle();
  if (are_local_logs_required_ && !obstacle.empty()) {
    // Only a stale record says where the disk log starts. The resync then keeps that log.
    drop_mirror(obstacle);
  } else if (!are_local_logs_required_ && obstacle.empty()) {
    condition_.notify_all();
  }
}

// While the disk log runs, a controller with an empty journal can take the pool from it, and the
// process at the other end of the mirror connection would not notice that.
bool Replicator::can_mirror_confirm_ownership() const {
  return is_in_sync() && !disk_log_.is_running();
}

void Replicator::flush_records() {
  select_threads();
  if (std::exchange(is_check_requested_, false)) {
    ++started_check_id_;
    if (can_mirror_confirm_ownership()) {
      mirror_check_id_ = started_check_id_;
    } else {
      mailbox_.start_check(started_check_id_);
    }
  }
  send_records();
  if (is_mutation_enabled("mirror-wait")) advance_commit();
}

void Replicator::send_records() {
  node_.replica.journal.prefault_ahead_of_head();
  disk_log_.write_group();
  if (ring_.get_head() != get_flushed_position()) {
    flushed_positions_.push_back(ring_.get_head());
    node_.partner.record_pool_activity();
  }
  // Read first, so that a parity that is stored during this call is either sent or awaited.
  const bool is_parity_pending = ring_.get_stable_offset() < ring_.get_head().offset;
  if (mirror_) mirror_->send_records(mirror_check_id_, get_committed_position());
  node_.local_log.write_records(get_committed_position());
  if (!mirror_ || !is_parity_pending || std::exchange(is_parity_awaited_, true)) return;
  WorkerLoop& thread = *node_.log_threads.find_log_thread();
  thread.post_to_worker([this, &thread, lifetime = lifetime_.make_observer()] {
    thread.post_to_parent([this, lifetime] {
      if (lifetime.expired()) return;
      is_parity_awaited_ = false;
      request_commit();
    });
  });
}

const JournalPosition& Replicator::get_flushed_position() const {
  return flushed_positions_.empty() ? get_committed_position() : flushed_positions_.back();
}

void Replicator::select_threads() {
  LogThreads& threads = node_.log_threads;
  const JournalPosition& committed = get_committed_position();
  threads.record_backlog(ring_.get_head().offset - committed.offset,
                         ring_.get_head().lsn - committed.lsn);
  if (mirror_) mirror_->select_threads();
}

uint64_t Replicator::get_commit_limit() const {
  if (is_commit_blocked_) return get_committed_position().offset;
  const bool is_log_required =
      disk_log_.is_running() && (!is_in_sync_durable_ || !is_mutation_enabled("disk-log-wait"));
  uint64_t limit = is_log_required ? disk_log_.get_durable_offset() : ring_.get_head().offset;
  if (are_local_logs_required_ && !is_mutation_enabled("local-log-wait")) {
    limit = std::min(limit, get_local_log_offset());
  }
  if (is_mirror_required_) {
    if (is_mutation_enabled("mirror-wait")) return limit;
    limit = std::min(limit, mirror_->get_acknowledged_offset());
  } else if (catch_up_base_offset_ && is_mirror_working()) {
    // Hosts get half of the link's rate, so the partner catches up under any load.
    const uint64_t mirrored_bytes =
        mirror_->get_acknowledged_offset() - mirror_->get_start_offset();
    limit = std::min(limit, *catch_up_base_offset_ + kCatchUpAllowanceBytes + (mirrored_bytes / 2));
  }
  return limit;
}

void Replicator::advance_commit() {
  JournalPosition& committed = node_.replica.committed;
  const Lsn previous_lsn = committed.lsn;
  const uint64_t limit = get_commit_limit();
  while (!flushed_positions_.empty() && flushed_positions_.front().offset <= limit) {
    committed = flushed_positions_.front();
    flushed_positions_.pop_front();
  }
  node_.replica.journal.set_acknowledged_position(std::max(committed, inherited_position_));
  record_commit(node_, mailbox_.get_record(), committed);
  node_.local_log.record_commit(committed);
  if (kHasTestHooks) report_committed_requests(node_, previous_lsn, committed.lsn);
  callbacks_.on_progress();
}

void Replicator::handle_tick() {
  disk_log_.retry_failed_writes();
  node_.local_log.write_records(get_committed_position());
  monitor_local_logs();
  // No generation may fill up while such a prefix takes the space, and only a boundary frees it.
  if (ring_.get_parity_prefix_size() > ring_.get_capacity() / kMaxParityPrefixDivisor) {
    callbacks_.request_checkpoint();
  }
  if (const std::string bypass = describe_bypass(); !bypass.empty()) {
    drop_mirror(bypass);
  } else if (!mirror_) {
    condition_.notify_all();
  }
  if (mirror_) {
    select_threads();
    mirror_->send_records(mirror_check_id_, get_committed_position());
    mirror_->handle_tick(node_.get_settings().detection.heartbeat_interval,
                         node_.partner.get_stream_timeout());
  }
  // The committed position in the mailbox is what exposes a journal that was rolled back.
  if (get_committed_position().offset > mailbox_.get_record().committed().offset() ||
      callbacks_.get_required_shelf_mask() != mailbox_.get_record().required_shelf_mask()) {
    update_record([](proto::MailboxRecord& /*record*/) {});
  }
}

void Replicator::update_record(absl::FunctionRef<void(proto::MailboxRecord&)> change) {
  mailbox_.update_record([&](proto::MailboxRecord& record) {
    if (get_committed_position().offset >= record.committed().offset()) {
      *record.mutable_committed() = encode_position(get_committed_position());
      record.clear_fallback();
    }
    record.set_required_shelf_mask(callbacks_.get_required_shelf_mask());
    if (mirror_ && mirror_->is_accepted()) {
      record_attendance(1 - node_.controller_index, record.takeover_epoch(), record);
    }
    change(record);
    if (has_local_logs(record) && !pairstore::is_in_sync(record) && !record.has_fallback() &&
        record.checkpoint().offset() >= record.local_log_end().offset()) {
      record_probe("local_log.released");
      release_local_logs(/*is_complete=*/node_.get_settings().journal.sync, record);
      condition_.notify_all();
    }
  });
}

}  // namespace pairstore
