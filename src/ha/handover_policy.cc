#include "ha/handover_policy.h"

#include "base/test_hooks.h"

namespace pairstore {
namespace {

// A home owner that fails within this many stable periods of a giveback waits twice as long.
constexpr int kRepeatedFailurePeriods = 10;
constexpr int kMaxGivebackBackoffFactor = 64;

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

void HandoverPolicy::handle_serving_start() {
  without_veto_ = without_hosts_ = without_shelves_ = ConditionTimer();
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

Status HandoverPolicy::check_vetoes(Ownership& ownership) const {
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
  if (partner == nullptr || !partner->can_take_pool() || !ownership.is_in_sync()) {
    return make_error(ErrorCode::kUnavailable, "the mirror on {} is not in_sync", partner_name);
  }
  const ShelfReservation& reservation = ownership.get_mailbox().get_reservation();
  size_t shelf_index = 0;
  for (const uint64_t partner_disks : partner->reachable_disks()) {
    if (shelf_index == kShelfCount) break;
    if ((get_reachable_disks(reservation.get_shelf_state(shelf_index)) & ~partner_disks) != 0) {
      record_probe("handover.disk_veto");
      return make_error(ErrorCode::kUnavailable, "{} cannot reach every disk of {}", partner_name,
                        node_.shelves[shelf_index]->get_name());
    }
    ++shelf_index;
  }
  if (partner->host_count() == 0 && hosts_.get_host_count() > 0) {
    return make_error(ErrorCode::kUnavailable, "none of the attached hosts reaches {}",
                      partner_name);
  }
  return {};
}

std::optional<std::string> HandoverPolicy::find_handover_reason(Ownership& ownership) {
  const Settings& settings = node_.get_settings();
  const TimePoint now = node_.runtime.get_time();
  const auto& partner = node_.partner.get_status();
  const bool is_allowed = check_vetoes(ownership).has_value();
  const Duration stable_duration = without_veto_.update(is_allowed, now);
  const bool are_all_hosts_relayed =
      is_allowed && partner && partner->relay_count() > 0 && hosts_.get_host_count() == 0;
  if (without_hosts_.update(are_all_hosts_relayed, now) > settings.detection.peer_timeout) {
    record_probe("handover.hosts_cut_off");
    return "no host reaches this controller directly";
  }
  if (!node_.is_home_owner() && settings.giveback.automatic &&
      !ownership.get_mailbox().get_record().is_giveback_manual() &&
      stable_duration > giveback_backoff_factor_ * settings.giveback.stable_period) {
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
  return without_shelves_.update(only_partner_has_quorum, node_.runtime.get_time()) >
         node_.get_settings().detection.peer_timeout;
}

}  // namespace pairstore
