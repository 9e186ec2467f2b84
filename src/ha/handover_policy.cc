#include "ha/handover_policy.h"

#include "base/test_hooks.h"
#include "pool/checkpoint_backlog.h"
#include "protocol/handover_rules.h"
#include "protocol/host_paths.h"

namespace pairstore {
namespace {

// A home owner that fails within this many stable periods of a giveback waits twice as long.
constexpr int kRepeatedFailurePeriods = 10;
constexpr int kMaxGivebackBackoffFactor = 64;
constexpr Duration kMaxDiscardedCheckpointTime = std::chrono::seconds(1);
// A checkpoint that has run this long may never end on this controller.
constexpr Duration kMaxAwaitedCheckpointTime = std::chrono::minutes(1);

}  // namespace

uint64_t get_reachable_disks(const std::optional<proto::ShelfState>& state) {
  if (!state) return 0;
  uint64_t mask = 0;
  uint64_t disk_bit = 1;
  for (const proto::DiskInfo& disk : state->disks()) {
    if (disk.failure().empty()) mask |= disk_bit;
    disk_bit <<= 1U;
  }
  return mask;
}

Duration HandoverPolicy::ConditionTimer::update(bool condition, const NodeContext& node) {
  const TimePoint now = node.runtime.get_time();
  const Settings& settings = node.get_settings();
  const bool has_hung = now - std::exchange(update_time_, now) >
                        settings.detection.heartbeat_interval + settings.watchdog.hang_timeout;
  if (!std::exchange(is_active_, condition) || !condition || has_hung) start_time_ = now;
  return now - start_time_;
}

void HandoverPolicy::handle_serving_start() {
  without_veto_ = without_hosts_ = without_shelves_ = without_data_shelves_ = with_stalled_host_ =
      ConditionTimer();
  if (const auto giveback_time = std::exchange(last_giveback_time_, std::nullopt)) {
    const bool is_repeated_failure =
        node_.runtime.get_time() - *giveback_time <
        kRepeatedFailurePeriods * node_.get_settings().giveback.stable_period;
    giveback_backoff_factor_ =
        is_repeated_failure ? std::min(2 * giveback_backoff_factor_, kMaxGivebackBackoffFactor) : 1;
  }
}

void HandoverPolicy::handle_handover() {
  if (!node_.is_home_owner()) last_giveback_time_ = node_.runtime.get_time();
}

Status HandoverPolicy::check_vetoes(Ownership& ownership, bool ignores_host_paths) const {
  if (Status status = check_partner(ownership); !status) return status;
  return ignores_host_paths ? Status() : check_host_paths();
}

Status HandoverPolicy::check_timing(Ownership& ownership, bool ignores_host_paths) const {
  const std::vector<std::string> names = hosts_.get_paths().list_hosts_probing_partner();
  if (ignores_host_paths || names.empty()) return check_checkpoint(ownership);
  return std::unexpected(make_probing_path_error(names, node_.get_partner_name()));
}

Status HandoverPolicy::check_checkpoint(Ownership& ownership) const {
  const Duration running_time = ownership.get_server().get_checkpoint_running_time();
  const PoolState& state = node_.replica.state;
  if (get_checkpoint_backlog(state) < get_min_paced_backlog(state.get_ring()) ||
      running_time <= kMaxDiscardedCheckpointTime || running_time >= kMaxAwaitedCheckpointTime) {
    return {};
  }
  record_probe("handover.checkpoint_veto");
  return make_error(ErrorCode::kUnavailable,
                    "{}, and the journal is over an eighth full; a handover would restart it",
                    kSlowCheckpointVeto);
}

Status HandoverPolicy::check_host_paths() const {
  const std::vector<std::string> names = hosts_.get_paths().list_hosts_without_partner();
  if (names.empty()) return {};
  record_probe("handover.host_veto");
  return std::unexpected(make_missing_path_error(names, node_.get_partner_name(),
                                                 !hosts_.get_paths().is_partner_reached()));
}

Status HandoverPolicy::check_partner(Ownership& ownership) const {
  const std::string& partner_name = node_.get_partner_name();
  if (const auto alert = node_.partner.get_alert()) {
    return make_error(ErrorCode::kUnavailable, "{} is down: {}", partner_name, *alert);
  }
  if (!node_.partner.get_status()) {
    return make_error(ErrorCode::kUnavailable, "the mirror is stale: {} or the pair link is down",
                      partner_name);
  }
  const proto::PeerStatus* partner = node_.partner.find_standby_status(ownership.get_epoch());
  if (partner != nullptr && !partner->has_mailbox()) {
    return make_error(ErrorCode::kUnavailable, "{} cannot reach a majority of the shelves",
                      partner_name);
  }
  if (partner == nullptr || !ownership.is_in_sync()) {
    return make_error(ErrorCode::kUnavailable, "the mirror on {} is not in_sync", partner_name);
  }
  const ShelfReservation& reservation = ownership.get_mailbox().get_reservation();
  size_t shelf_index = 0;
  for (const uint64_t partner_disks : partner->reachable_disks()) {
    if (shelf_index == node_.shelves.size()) break;
    if ((get_reachable_disks(reservation.get_shelf_state(shelf_index)) & ~partner_disks) != 0) {
      record_probe("handover.disk_veto");
      return make_error(ErrorCode::kUnavailable, "{} cannot reach every disk of {}", partner_name,
                        node_.shelves[shelf_index]->get_name());
    }
    ++shelf_index;
  }
  if (partner->can_take_pool()) return {};
  return make_error(ErrorCode::kUnavailable,
                    "{} cannot take the pool yet; `pairstore status` shows its obstacle",
                    partner_name);
}

std::optional<size_t> HandoverPolicy::find_unreachable_required_shelf(Ownership& ownership) const {
  const ShelfReservation& reservation = ownership.get_mailbox().get_reservation();
  // Without that majority, should_abandon_pool() applies.
  if (!reservation.has_voting_majority()) return std::nullopt;
  return find_missing_shelf(node_.pool, ownership.get_mailbox().get_record(),
                            std::bind_front(&ShelfReservation::get_shelf_state, &reservation));
}

std::optional<std::string> HandoverPolicy::find_handover_reason(Ownership& ownership) {
  const Settings& settings = node_.get_settings();
  const PathTable& paths = hosts_.get_paths();
  const bool is_partner_ready = check_partner(ownership).has_value();
  // Hosts come and go, and each has one path at first, so they do not restart the stable period.
  const Duration stable_duration =
      without_veto_.update(is_partner_ready && !node_.health.is_partner_impaired(), node_);
  const bool is_allowed = is_partner_ready && check_host_paths();
  const Duration cut_off_duration =
      without_hosts_.update(is_allowed && paths.are_all_hosts_cut_off(), node_);
  // Just after a handover, the path table can still list a host whose disconnect allowed it.
  const std::optional<std::string> stalled_host_name = paths.find_stalled_host();
  // A refresh passes through the partner's table, its heartbeat and this controller's table.
  const Duration stall_threshold =
      settings.detection.peer_timeout + 3 * settings.detection.heartbeat_interval;
  const Duration stall_duration =
      with_stalled_host_.update(is_partner_ready && stalled_host_name.has_value(), node_);
  // A partner that can take the pool reaches every required shelf.
  const std::optional<size_t> shelf_index =
      is_partner_ready ? find_unreachable_required_shelf(ownership) : std::nullopt;
  const Duration shelf_outage_duration =
      without_data_shelves_.update(shelf_index.has_value(), node_);
  if (!is_allowed) return std::nullopt;
  // The partner notices within that timeout if it has lost the shelf too.
  if (shelf_index && shelf_outage_duration > settings.detection.shelf_timeout) {
    record_probe("handover.required_shelf_cut_off");
    return fmt::format("only {} reaches {}", node_.get_partner_name(),
                       node_.shelves[*shelf_index]->get_name());
  }
  if (!node_.health.get_journal_failure().empty()) {
    record_probe("handover.journal_failed");
    return "the journal has failed";
  }
  if (cut_off_duration > settings.detection.peer_timeout) {
    record_probe("handover.hosts_cut_off");
    return "no host reaches this controller directly";
  }
  if (stalled_host_name && stall_duration > stall_threshold) {
    record_probe("handover.host_stalled");
    return fmt::format("host '{}' reaches only {}", *stalled_host_name, node_.get_partner_name());
  }
  if (!node_.is_home_owner() && settings.giveback.automatic &&
      !ownership.get_mailbox().get_record().is_giveback_manual() &&
      stable_duration > giveback_backoff_factor_ * settings.giveback.stable_period &&
      check_timing(ownership)) {
    record_probe("handover.automatic_giveback");
    return "automatic giveback";
  }
  return std::nullopt;
}

bool HandoverPolicy::should_abandon_pool(Ownership& ownership) {
  const proto::PeerStatus* partner = node_.partner.find_standby_status(ownership.get_epoch());
  const bool only_partner_has_quorum =
      !ownership.get_mailbox().get_reservation().has_voting_majority() && partner != nullptr &&
      partner->can_take_pool();
  return without_shelves_.update(only_partner_has_quorum, node_) >
         node_.partner.get_running_owner_timeout();
}

}  // namespace pairstore
