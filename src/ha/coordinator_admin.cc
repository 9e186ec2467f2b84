// The Coordinator's operator requests.
#include <absl/cleanup/cleanup.h>

#include "ha/coordinator.h"
#include "protocol/disk_health.h"

namespace pairstore {
namespace {

// How many detection.peer_timeout periods an operator's request waits for a change of owner.
constexpr int kRequestTimeoutPeriods = 12;
// Of a random MailboxRecord.id_offset. The minimum exceeds the IDs of pools that started at 1, and
// the maximum leaves half of all IDs.
constexpr uint32_t kMinIdOffset = 1U << 28U;
constexpr uint32_t kMaxIdOffset = 1U << 31U;

proto::PoolStatus::ShelfState get_shelf_state(const ShelfReservation& reservation,
                                              size_t shelf_index) {
  if (!reservation.get_shelf_state(shelf_index)) return proto::PoolStatus::SHELF_STATE_DOWN;
  return reservation.is_voting(shelf_index) || shelf_index >= kQuorumShelfCount
             ? proto::PoolStatus::SHELF_STATE_UP
             : proto::PoolStatus::SHELF_STATE_REPAIRING;
}

void add_shelf_state(proto::PoolStatus& status, const stripes::ShelfMask& used_shelves,
                     proto::PoolStatus::ShelfState state) {
  const size_t shelf_index = status.shelves_size();
  const bool is_used = shelf_index < kQuorumShelfCount || used_shelves[shelf_index];
  status.add_shelves(is_used ? state : proto::PoolStatus::SHELF_STATE_UNUSED);
}

void add_shelf_processes(const ShelfReservation& reservation, proto::PoolStatus& status) {
  for (size_t index = 0; index < reservation.get_shelf_count(); ++index) {
    const auto& state = reservation.get_shelf_state(index);
    *status.add_shelf_processes() = state ? state->process() : proto::ProcessStatus();
  }
}

bool is_shelf_complete(Ownership& ownership, size_t shelf_index) {
  Mailbox& mailbox = ownership.get_mailbox();
  if (shelf_index >= kQuorumShelfCount) {
    return mailbox.get_reservation().get_shelf_state(shelf_index).has_value();
  }
  return mailbox.is_shelf_complete(shelf_index) &&
         !ownership.get_replicator().has_log_write_error(shelf_index);
}

proto::PoolStatus::ShelfContact get_shelf_contact(const ShelfClient& shelf, Duration timeout) {
  constexpr int kRecentContactPeriods = 5;
  const Duration silence = shelf.get_silence_duration().value_or(Duration::max());
  // An idle connection has a keepalive after half of the timeout.
  if (silence < timeout * 3 / 4) return proto::PoolStatus::SHELF_CONTACT_ANSWERING;
  return silence < kRecentContactPeriods * timeout ? proto::PoolStatus::SHELF_CONTACT_RECENT
                                                   : proto::PoolStatus::SHELF_CONTACT_NONE;
}

std::string get_message(const Status& status) { return status ? "" : status.error().message; }

proto::BackupStatus describe_backups(const PoolServer& server) {
  const MoveQueryHandler::BackupCounters& counters = server.get_backup_counters();
  proto::BackupStatus status;
  status.set_comparison_count(counters.comparison_count);
  status.set_failed_comparison_count(counters.failed_comparison_count);
  status.set_changed_bytes(counters.changed_bytes);
  return status;
}

constexpr int kMaxListedFenceCount = 16;

void add_fences(const std::set<FencedWriter>& fences, proto::PoolStatus& status) {
  status.set_fence_count(fences.size());
  for (const FencedWriter& fence : fences) {
    if (status.fences_size() == kMaxListedFenceCount) break;
    proto::PoolStatus::Fence& entry = *status.add_fences();
    entry.set_volume_name(fence.volume_name);
    entry.set_writer_name(fence.writer_name);
  }
}

}  // namespace

proto::PoolStatus Coordinator::get_status() const {
  proto::PoolStatus status;
  if (get_record().epoch() != 0) {
    *status.mutable_record() = get_record();
    status.mutable_record()->clear_store_root();
  }
  // The disk log pads the last checkpoint's boundary, and no checkpoint frees that padding.
  const auto& generations = replica_.state.get_generations();
  const bool has_only_padding =
      replica_.is_indexed && generations.size() == 1 && !generations.front().has_records;
  status.set_journal_used_bytes(has_only_padding ? 0 : replica_.get_ring().get_used_bytes());
  status.set_journal_size_bytes(replica_.get_ring().get_capacity());
  DamageTable& damage = replica_.get_ring().get_damage_table();
  status.set_journal_damaged_range_count(damage.get_range_count());
  status.set_journal_repaired_range_count(damage.get_counters().repaired_range_count);
  status.set_journal_lost_range_count(damage.get_counters().lost_range_count);
  status.set_is_link_up(partner_.get_status() && !partner_.get_alert());
  *status.mutable_health() = health_.describe_health();
  status.set_is_partner_watchdog_up(partner_.is_watchdog_up());
  *status.mutable_partner_watchdog() = partner_.get_watchdog_process();
  status.set_peer_timeout_ns(partner_.get_peer_timeout().count());
  status.set_session_count(node_.replica.state.get_sessions().get_session_count());
  for (const auto& shelf : shelves_) {
    status.add_shelf_problems(shelf->get_problem());
    status.add_shelf_contacts(
        get_shelf_contact(*shelf, node_.get_settings().detection.shelf_timeout));
  }
  const stripes::ShelfMask used_shelves = get_used_shelves(node_.pool, get_record());
  if (!is_serving()) {
    status.set_is_awaiting_creation(standby_.get_mailbox_status() && get_record().epoch() == 0);
    status.set_takeover_obstacle(standby_.describe_obstacle());
    if (const Status& readiness = standby_.get_takeover_status(); !readiness) {
      status.set_takeover_obstacle_code(std::to_underlying(readiness.error().code));
    }
    for (size_t index = 0; index < shelves_.size(); ++index) {
      add_shelf_state(status, used_shelves,
                      standby_.get_reader().get_shelf_state(index)
                          ? proto::PoolStatus::SHELF_STATE_UP
                          : proto::PoolStatus::SHELF_STATE_DOWN);
    }
    return status;
  }

  status.set_is_serving(true);
  add_shelf_processes(ownership_->get_mailbox().get_reservation(), status);
  status.set_mirror_obstacle(ownership_->get_replicator().get_mirror_obstacle());
  status.set_local_log_obstacle(ownership_->get_replicator().get_local_log_obstacle());
  // An operator relies on in_sync, so it is shown only once it has a majority.
  if (get_record().mirror_state() == proto::MIRROR_STATE_IN_SYNC && !ownership_->is_in_sync()) {
    status.mutable_record()->set_mirror_state(proto::MIRROR_STATE_RESYNCING);
  }
  const Status vetoes = handover_policy_.check_vetoes(*ownership_);
  status.set_handover_veto(
      get_message(vetoes ? handover_policy_.check_timing(*ownership_) : vetoes));
  status.set_duplicate_request_count(ownership_->get_server().get_duplicate_count());
  const StoreUsage usage = ownership_->get_store().get_usage();
  status.set_used_bytes(usage.used_bytes);
  status.set_provisioned_sector_count(
      node_.replica.state.get_catalog().count_provisioned_sectors());
  *status.mutable_space() = ownership_->get_server().describe_space();
  *status.mutable_protection() = ownership_->get_server().describe_protection();
  *status.mutable_backups() = describe_backups(ownership_->get_server());
  for (const std::string& name : ownership_->get_server().list_yielding_volumes()) {
    status.add_yielding_volume_names(name);
  }
  add_fences(list_fenced_writers(node_.replica.state), status);
  proto::PoolStatus::WrittenBytes& written_bytes = *status.mutable_written_bytes();
  written_bytes.set_journal_padding(replica_.get_ring().get_padding_bytes());
  written_bytes.set_host_data(usage.appended_bytes.host_data);
  written_bytes.set_relocated_data(usage.appended_bytes.relocated_data);
  written_bytes.set_metadata(usage.appended_bytes.metadata);
  status.set_checkpoint_obstacle(ownership_->get_checkpoint_obstacle());
  if (const auto disks = get_disk_manager()) {
    *status.mutable_redundancy() = (*disks)->get_redundancy_status();
  }
  const Replicator& replicator = ownership_->get_replicator();
  status.set_degraded_bytes(
      add_pending_repairs(*status.mutable_redundancy(), usage.degraded_bytes, usage.used_bytes,
                          std::bind_front(is_shelf_complete, std::ref(*ownership_))));
  for (size_t index = 0; index < shelves_.size(); ++index) {
    add_shelf_state(status, used_shelves,
                    get_shelf_state(ownership_->get_mailbox().get_reservation(), index));
    if (index < kQuorumShelfCount && replicator.has_log_write_error(index) &&
        shelves_[index]->get_problem().empty()) {
      status.set_shelf_problems(
          static_cast<int>(index),
          fmt::format("writes to the log disk of {} fail; replace it", node_.pool.get_pool().name));
    }
  }
  return status;
}

Result<DiskManager*> Coordinator::get_disk_manager() const {
  if (!is_serving()) {
    return make_error(ErrorCode::kNotOwner, "{} does not serve the pool", node_.get_name());
  }
  return &ownership_->get_store().get_disk_manager();
}

Task<Status> Coordinator::hand_over(const proto::AdminRequest::HandOver& options) {
  if (!is_serving()) {
    co_return make_error(ErrorCode::kNotOwner, "{} does not serve the pool", node_.get_name());
  }
  const Epoch epoch = ownership_->get_epoch();
  is_handover_requested_ = true;
  ignores_host_paths_ = options.ignores_host_paths();
  handover_veto_ = {};
  notify_change();

  const auto is_partner_serving = [&] {
    const auto& partner = partner_.get_status();
    return partner && partner->role() == proto::PeerStatus::ROLE_SERVING &&
           partner->record_epoch() > epoch;
  };
  co_await condition_.wait_until(
      [&] { return is_partner_serving() || (is_serving() && !is_handover_requested_); },
      kRequestTimeoutPeriods * node_.get_settings().detection.peer_timeout);
  if (is_partner_serving()) co_return Status();
  if (!handover_veto_) co_return handover_veto_;
  co_return make_error(ErrorCode::kTimeout, "{} did not take the pool", node_.get_partner_name());
}

Task<Result<TakeoverResult>> Coordinator::take_over(const proto::AdminRequest::TakeOver& options) {
  if (is_serving() && options.accept_data_loss()) co_return co_await discard_damaged_ranges();
  if (is_serving()) co_return TakeoverResult();
  if (const auto running = operator_takeover_.lock(); running && !running->result) {
    co_return make_error(ErrorCode::kUnavailable, "another takeover request is in progress");
  }
  const auto takeover = std::make_shared<OperatorTakeover>();
  takeover->request = {
      .reason = "requested by an operator",
      .from_disk_log = options.from_disk_log(),
      .accept_data_loss = options.accept_data_loss(),
      .may_omit_absent_nodes = options.from_disk_log() && !options.accept_data_loss()};
  operator_takeover_ = takeover;
  // A repeated automatic attempt can take seconds to find the same gap again.
  if (ownership_ && options.accept_data_loss() && standby_.has_found_gap()) {
    ownership_->end_epoch({.code = ErrorCode::kUnavailable,
                           .message = "an operator's takeover replaces this attempt"});
  }
  notify_change();
  co_await condition_.wait_until(
      [&] { return takeover->result.has_value(); },
      kRequestTimeoutPeriods * node_.get_settings().detection.peer_timeout);
  if (!takeover->result) {
    takeover->result = make_error(ErrorCode::kTimeout, "{} could not take the pool in time. {}",
                                  node_.get_name(), get_message(standby_.get_mailbox_status()));
  }
  co_return takeover->result.value_or(TakeoverResult());
}

Task<Status> Coordinator::create_pool(const proto::AdminRequest::CreatePool& options) {
  if (!node_.is_home_owner()) {
    co_return make_error(ErrorCode::kNotOwner, "only the home owner, {}, creates the pool",
                         node_.get_partner_name());
  }
  if (creation_id_offset_) {
    co_return make_error(ErrorCode::kUnavailable, "another request is creating the pool");
  }
  const uint64_t offset = node_.runtime.generate_random() % (kMaxIdOffset - kMinIdOffset);
  creation_id_offset_ = options.is_new_cluster() ? 0 : kMinIdOffset + offset;
  const absl::Cleanup end_request = [this] { creation_id_offset_.reset(); };
  notify_change();
  co_await condition_.wait_until(
      [this] { return get_record().epoch() != 0; },
      kRequestTimeoutPeriods * node_.get_settings().detection.peer_timeout);
  if (get_record().epoch() != 0) co_return Status();
  co_return make_error(ErrorCode::kTimeout, "{} could not create the pool in time. {}",
                       node_.get_name(), get_message(standby_.get_readiness()));
}

Task<Result<TakeoverResult>> Coordinator::discard_damaged_ranges() {
  DamageTable& damage = replica_.get_ring().get_damage_table();
  if (damage.get_range_count() == 0) co_return TakeoverResult();
  const uint64_t previous_lost_count = damage.get_counters().lost_range_count;
  ownership_->abandon_unreachable_copies();
  const Settings::Detection& detection = node_.get_settings().detection;
  const TimePoint deadline =
      node_.runtime.get_time() + (kRequestTimeoutPeriods * detection.peer_timeout);
  while (damage.get_range_count() > 0) {
    if (node_.runtime.get_time() >= deadline) {
      co_return make_error(ErrorCode::kTimeout, "{} damaged journal ranges still await a repair",
                           damage.get_range_count());
    }
    co_await sleep_for(node_.runtime, detection.heartbeat_interval);
  }
  TakeoverResult result;
  result.data_loss = fmt::format(
      "discarded {} damaged journal ranges; their sectors fail with EIO until they are overwritten",
      damage.get_counters().lost_range_count - previous_lost_count);
  if (is_serving()) co_return result;
  co_return make_error(
      ErrorCode::kUnavailable,
      "a damaged record was not known to be committed, so {} takes the pool again; "
      "see `pairstore status`",
      node_.get_name());
}

void Coordinator::drop_mirror() {
  if (!is_serving()) return;
  partner_.discard_status();  // No resync starts until the partner sends another heartbeat.
  ownership_->drop_mirror("an operator is taking it over");
}

Task<Status> Coordinator::disable_automatic_giveback() {
  if (!is_serving()) {
    co_return make_error(ErrorCode::kNotOwner, "{} does not serve the pool", node_.get_name());
  }
  ownership_->get_mailbox().update_record(
      [](proto::MailboxRecord& record) { record.set_is_giveback_manual(true); });
  co_return co_await confirm_record(/*needs_every_shelf=*/false);
}

Task<Status> Coordinator::test_alert() {
  const uint64_t previous_count = partner_.get_test_alert_count();
  partner_.request_test_alert();
  const bool has_arrived = co_await condition_.wait_until(
      [&] { return partner_.get_test_alert_count() > previous_count; },
      node_.get_settings().detection.peer_timeout);
  if (has_arrived) co_return Status();
  co_return make_error(ErrorCode::kFailedPrecondition,
                       "no test alert from the watchdog of {} reached {}; check that the watchdog "
                       "is running",
                       node_.get_partner_name(), node_.get_name());
}

}  // namespace pairstore
