#include "ha/coordinator.h"

#include <utility>

#include "base/test_hooks.h"
#include "ha/handover.h"
#include "ha/recovery/local_log_recovery.h"
#include "ha/recovery/missing_commit.h"
#include "journal/position_encoding.h"

namespace pairstore {
namespace {

constexpr uint64_t kMinFreeBytesAfterLogs = 4 * kMiB;  // For the controller's other files.

Logger make_pool_logger(const Coordinator::Options& options) {
  const std::string& name = options.pool.get_pair().controllers[options.controller_index].name;
  return Logger(name + " " + options.pool.get_pool().name, &options.events)
      .make_event_logger("ownership");
}

// True if this pool's local log leaves room for the journal regions and logs of the later pools.
bool has_space_for_logs(const Coordinator::Options& options) {
  const PairConfig& pair = options.pool.get_pair();
  const uint64_t later_pool_count = pair.pools.size() - options.pool.pool_index - 1;
  const uint64_t required_bytes = ((2 * later_pool_count) + 1) * pair.get_journal_region_size();
  return options.runtime.get_free_bytes(pair.controllers[options.controller_index].directory) >=
         required_bytes + kMinFreeBytesAfterLogs;
}

}  // namespace

Coordinator::Coordinator(const Options& options)
    : logger_(make_pool_logger(options)),
      replica_(options.journal, options.pool),
      log_threads_(options.runtime, options.journal.get_ring().get_capacity(),
                   options.pool.get_settings().threads.mode == ThreadMode::kAlways),
      local_log_(options.runtime, get_local_log_path(options.pool, options.controller_index),
                 options.journal.get_ring(), log_threads_, logger_.make_event_logger("mirror")),
      shelves_(
          connect_to_shelves(options.runtime, options.pool, logger_.make_event_logger("shelf"))),
      partner_(options.runtime, options.link_network, options.pool, 1 - options.controller_index,
               logger_.make_event_logger("alert"),
               {.get_local_status = [this] { return get_peer_status(); },
                .on_change =
                    [this] {
                      if (ownership_) ownership_->handle_partner_change();
                      notify_change();
                    }}),
      health_({.runtime = options.runtime,
               .pool = options.pool,
               .controller_index = options.controller_index,
               .journal = options.journal,
               .shelves = shelves_,
               .partner = partner_,
               .logger = logger_.make_event_logger("alert"),
               .is_owner = [this] { return ownership_ != nullptr; },
               .is_in_sync = [this] { return ownership_ && ownership_->is_in_sync(); },
               .is_waiting_for_mirror =
                   [this](uint64_t offset) {
                     return is_serving() &&
                            ownership_->get_replicator().is_waiting_for_mirror(offset);
                   },
               .are_writes_waiting =
                   [this](uint64_t offset) {
                     return is_serving() && (replica_.committed.offset < offset ||
                                             ownership_->get_server().is_pacing_writes());
                   },
               .speed = options.speed,
               .running_probe_count = options.running_probe_count}),
      node_{.runtime = options.runtime,
            .pool = options.pool,
            .controller_index = options.controller_index,
            .incarnation = options.incarnation,
            .master_keys = options.master_keys,
            .logger = logger_,
            .replica = replica_,
            .log_threads = log_threads_,
            .log_thread_shelves = log_thread_shelves_,
            .local_log = local_log_,
            .shelves = shelves_,
            .store_worker = options.store_worker,
            .partner = partner_,
            .health = health_,
            .creation_id_offset = creation_id_offset_,
            .journal_resize = options.journal_resize},
      hosts_(options.hosts),
      standby_(node_, [this] { notify_change(); }),
      handover_policy_(node_, hosts_),
      condition_(options.runtime),
      commit_timer_(options.runtime, options.pool.get_settings().detection.heartbeat_interval,
                    [this] { update_commit_time(); }),
      task_(run_roles()) {
  // Without a mailbox record, only a new journal shows that the pool may be new. It can also be
  // that of a replacement, whose pools never use the log.
  const bool may_be_new = replica_.journal.get_pool_uuid().is_nil() && has_space_for_logs(options);
  if (node_.get_settings().journal.uses_local_logs(may_be_new)) local_log_.allocate_file();
}

Status Coordinator::start_log_threads(size_t thread_count) {
  const Status status = log_threads_.start_threads(thread_count);
  if (WorkerLoop* thread = log_threads_.find_log_thread()) {
    log_thread_shelves_ = std::make_unique<LogThreadShelves>(*thread, node_.pool);
  }
  return status;
}

void Coordinator::add_mirror_connection(std::unique_ptr<Connection> connection) {
  standby_.add_mirror_connection(std::move(connection));
}

void Coordinator::add_secondary_mirror_connection(std::unique_ptr<Connection> connection) {
  standby_.add_secondary_mirror_connection(std::move(connection));
}

void Coordinator::record_final_commit() {
  // The shelves' sessions show that this owner was not reverted with its memory.
  if (!has_shelf_majority()) return;
  replica_.journal.set_receipt(ReceiptSlot::kFinalCommit,
                               {.epoch = ownership_->get_epoch(), .lsn = replica_.committed.lsn});
}

Task<> Coordinator::run_roles() {
  while (true) {
    const TakeoverRequest request = co_await stand_by();
    co_await own_pool(request);
  }
}

Task<TakeoverRequest> Coordinator::stand_by() {
  if (auto request = std::exchange(sealing_takeover_, std::nullopt)) co_return *request;
  while (true) {
    has_unhandled_change_ = false;
    co_await standby_.poll_mailbox();
    std::optional<TakeoverRequest> request = decide_operator_takeover();
    if (!request) request = standby_.decide_takeover();
    if (request) co_return *request;

    const Status& readiness = standby_.get_takeover_status();
    const bool is_offline = !readiness && (get_record().current_owner() == node_.get_name() ||
                                           standby_.find_partner_failure());
    const bool is_current = replica_.is_indexed && standby_.get_mailbox_status() &&
                            get_record().mirror_state() == proto::MIRROR_STATE_IN_SYNC;
    hosts_.set_pool_state(is_current ? &replica_.state : nullptr);
    hosts_.set_offline_reason(is_offline ? readiness.error().message : "");
    partner_.publish_status();
    co_await condition_.wait_until([this] { return has_unhandled_change_; },
                                   standby_.get_poll_delay());
  }
}

std::optional<TakeoverRequest> Coordinator::decide_operator_takeover() {
  const auto takeover = operator_takeover_.lock();
  if (!takeover || takeover->result || !standby_.get_mailbox_status()) return std::nullopt;
  takeover->request.observed_epoch = get_record().epoch();
  Status status = node_.check_pool_created(get_record());
  if (status) status = check_takeover_allowed(node_, get_record(), takeover->request);
  if (takeover->request.accept_data_loss) {
    takeover->request.has_omitted_partner = !standby_.get_partner_wait();
  } else if (status && takeover->request.may_omit_absent_nodes) {
    standby_.stop_waiting_for_absent_nodes();
  } else if (status) {
    status = standby_.get_partner_wait();
  }
  if (status) {
    // Only the first attempt preempts the partner, which may have an operator's request too.
    if (std::exchange(takeover->was_attempted, true) && !standby_.try_start_repeated_attempt()) {
      return std::nullopt;
    }
    return takeover->request;
  }
  takeover->result = forward_error(status);
  condition_.notify_all();
  return std::nullopt;
}

Task<> Coordinator::own_pool(const TakeoverRequest& request) {
  ownership_ = std::make_unique<Ownership>(node_, [this] { notify_change(); });
  partner_.publish_status();
  {
    const Task<> task = take_and_serve_pool(request);
    co_await condition_.wait_until([this] { return ownership_->get_end_cause().has_value(); });
  }

  const Error cause = ownership_->get_end_cause().value_or(Error());
  std::optional<proto::MailboxRecord> served_record;
  if (is_serving()) {
    served_record = get_record();
    hosts_.stop_serving(/*is_handover=*/cause.code == ErrorCode::kNotOwner);
    logger_.log_info("stopped serving epoch {}: {}", ownership_->get_epoch(), cause.message);
  } else {
    logger_.log_warning("could not take the pool: {}", cause.message);
  }
  if (cause.code == ErrorCode::kReservationConflict) record_probe("owner.reservation_conflict");
  const proto::MailboxRecord last_record = ownership_->get_mailbox().get_record();
  ended_epoch_ = ownership_->get_epoch();
  ownership_.reset();
  if (replica_.is_outdated || replica_.is_unverified) discard_outdated_replica(last_record);
  is_handover_requested_ = false;
  standby_.resume(served_record, cause);
  if (!sealing_takeover_) partner_.publish_status();
  condition_.notify_all();
}

Task<> Coordinator::take_and_serve_pool(const TakeoverRequest& request) {
  if (request.resize_step == TakeoverRequest::ResizeStep::kConfirm) {
    const Error cause =
        co_await confirm_sealed_record(node_, ownership_->get_mailbox(), request.observed_epoch);
    ownership_->end_epoch(cause);
    co_return;
  }
  const Result<TakeoverResult> result =
      co_await take_pool(node_, standby_, *ownership_, hosts_, request);
  const auto takeover = operator_takeover_.lock();
  if (takeover && (result || (request == takeover->request && !result.error().is_retryable()))) {
    takeover->result = result;
    condition_.notify_all();
  }
  if (!result) {
    ownership_->end_epoch(result.error());
    co_return;
  }
  partner_.publish_status();
  condition_.notify_all();
  co_await serve_until_handover();
}

Task<> Coordinator::serve_until_handover() {
  handover_policy_.handle_serving_start();
  while (!handover_policy_.should_abandon_pool(*ownership_)) {
    std::optional<std::string> reason = handover_policy_.find_handover_reason(*ownership_);
    if (is_handover_requested_) reason = "requested by an operator";
    if (reason) {
      const bool ignores_host_paths = is_handover_requested_ && ignores_host_paths_;
      // Any other veto is reported first, because it does not end by itself.
      Status status;
      if (is_handover_requested_ &&
          handover_policy_.check_vetoes(*ownership_, ignores_host_paths)) {
        status = handover_policy_.check_timing(*ownership_, ignores_host_paths);
      }
      if (status) {
        status = co_await hand_over_pool(node_, *ownership_, handover_policy_, *reason,
                                         ignores_host_paths);
      }
      if (status) {
        if (is_handover_requested_ && node_.is_home_owner()) {
          planned_takeover_epoch_ = ownership_->get_epoch();
        }
        co_return;
      }
      handover_veto_ = std::move(status);
      is_handover_requested_ = false;
      condition_.notify_all();
    }
    co_await condition_.wait(node_.get_settings().detection.heartbeat_interval);
  }
  record_probe("handover.shelves_cut_off");
  ownership_->end_epoch({.code = ErrorCode::kUnavailable,
                         .message = "only the partner reaches a majority of the shelves"});
}

void Coordinator::update_commit_time() {
  if (observed_commit_ != replica_.committed) replica_.commit_time = observation_time_;
  observed_commit_ = replica_.committed;
  observation_time_ = node_.runtime.get_time();
}

// Records that were appended after the revert have the epoch and LSNs of acknowledged ones, and
// could make this chain the newest.
void Coordinator::discard_outdated_replica(const proto::MailboxRecord& record) {
  JournalRing& ring = replica_.get_ring();
  const JournalPosition committed =
      std::max(replica_.committed, decode_position(record.committed()));
  if (replica_.is_indexed && ring.contains(committed)) {
    ring.truncate_suffix(committed);
    ring.erase_next_header();
  }
  if (replica_.is_outdated) {
    replica_.journal.revoke_journal_id(node_.runtime);
    local_log_.revoke_id();
  }
  replica_.is_indexed = replica_.is_outdated = replica_.is_unverified = false;
  hosts_.set_pool_state(nullptr);
}

const proto::MailboxRecord& Coordinator::get_record() const {
  return is_serving() ? ownership_->get_mailbox().get_record() : standby_.get_record();
}

proto::PeerStatus Coordinator::get_peer_status() const {
  proto::PeerStatus status;
  status.set_incarnation(node_.incarnation);
  status.set_record_epoch(get_record().epoch());
  status.set_ended_epoch(ended_epoch_);
  status.set_host_paths(hosts_.get_paths().get_encoded_paths());
  *status.mutable_health() = health_.describe_health();
  status.set_pool_uuid(replica_.journal.get_pool_uuid().to_bytes());
  *status.mutable_shelf_versions() = encode_shelf_versions(replica_.journal.get_shelf_versions());
  status.set_journal_id(replica_.journal.get_journal_id());
  *status.mutable_acknowledged_position() =
      encode_position(replica_.journal.get_acknowledged_position());
  add_commit_receipts(node_, get_record(), status);
  if (ownership_) {
    status.set_do_all_hosts_reach_partner(hosts_.get_paths().list_hosts_without_partner().empty());
    status.set_role(is_serving() ? proto::PeerStatus::ROLE_SERVING
                                 : proto::PeerStatus::ROLE_TAKING_POOL);
    return status;
  }
  status.set_has_mailbox(standby_.get_mailbox_status().has_value());
  status.set_can_take_pool(standby_.get_readiness().has_value());
  status.set_lacks_mirrored_records(!check_mirrored_records(node_, get_record()));
  status.set_is_journal_indexed(replica_.is_indexed);
  status.set_is_journal_committed(replica_.is_indexed &&
                                  replica_.committed == replica_.get_ring().get_head());
  status.set_is_giveback_manual(planned_takeover_epoch_ == get_record().epoch());
  *status.mutable_journal_head() = encode_position(replica_.get_ring().get_head());
  for (size_t index = 0; index < shelves_.size(); ++index) {
    status.add_reachable_disks(get_reachable_disks(standby_.get_reader().get_shelf_state(index)));
  }
  return status;
}

void Coordinator::notify_change() {
  has_unhandled_change_ = true;
  condition_.notify_all();
}

}  // namespace pairstore
