#include "frontend/scsi/target_port.h"

#include "frontend/scsi/nexus.h"
#include "pool/access/host_table.h"

namespace pairstore::scsi {
namespace {

constexpr Duration kTransitionPollInterval = std::chrono::milliseconds(2);

}  // namespace

TargetPort::TargetPort(Options options)
    : options_(std::move(options)),
      poll_timer_(options_.clock.create_timer([this] { update_access_state(); })) {}

// A host that finds both ports in standby fails its I/O. So a former owner stays in transition
// until it has heard that its partner serves.
void TargetPort::update_access_state() {
  const bool is_serving = options_.pool.is_serving();
  const TimePoint now = options_.clock.get_time();
  if (is_serving || options_.pool.is_partner_serving()) {
    transition_start_time_.reset();
  } else if (!transition_start_time_) {
    transition_start_time_ = now;
  }
  const Duration transition_time =
      transition_start_time_ ? now - *transition_start_time_ : Duration::max();
  AccessState state = is_serving ? AccessState::kOptimized : AccessState::kStandby;
  if (transition_time < kMaxTransitionTime) state = AccessState::kTransitioning;
  const bool is_holding = transition_time < kMaxHoldTime ||
                          (state == AccessState::kStandby && options_.pool.has_stalled_recently());
  if (is_holding && !nexuses_.empty()) poll_timer_->start(kTransitionPollInterval);
  if (state == state_ && is_holding == is_holding_commands_) return;

  // A host has seen the transition only if the port has stopped holding its commands.
  const bool was_visible = state_ == AccessState::kTransitioning && !is_holding_commands_;
  const bool needs_attention = state != AccessState::kTransitioning &&
                               (std::exchange(last_stable_state_, state) != state || was_visible);
  const bool has_stopped_serving = state_ == AccessState::kOptimized && !is_serving;
  state_ = state;
  is_holding_commands_ = is_holding;
  for (Nexus* nexus : nexuses_) {
    if (!is_serving) reset_reserved_units(*nexus);
    if (has_stopped_serving) nexus->start_probes();
    if (needs_attention) nexus->add_unit_attention(SenseCode::kAccessStateChanged);
    nexus->schedule_tasks();
  }
}

// An initiator assumes that its RESERVE(6) lasts until it is told of a reset.
void TargetPort::reset_reserved_units(Nexus& nexus) {
  std::erase_if(holders_, [&nexus](const auto& entry) {
    if (entry.second != &nexus) return false;
    const VolumeIds volume_ids{entry.first};
    nexus.add_unit_attention(SenseCode::kLogicalUnitWasReset, &volume_ids);
    return true;
  });
}

bool TargetPort::has_effective_holder(VolumeId volume_id) const {
  const auto holder = holders_.find(volume_id);
  return holder != holders_.end() && holder->second->has_write_access(volume_id);
}

void TargetPort::clear_task_sets(const TaskSetRequest& request, const Nexus& sender,
                                 const AbortToken& token) {
  // The target of a host consists of the volumes that are mapped to it.
  VolumeIds volume_ids;
  for (const auto& [lun, unit] : sender.get_units()) {
    if (request.volume_id == 0 || request.volume_id == unit.volume_id) {
      volume_ids.insert(unit.volume_id);
    }
  }
  VolumeIds writable_ids = volume_ids;
  std::erase_if(writable_ids, [&sender](VolumeId id) {
    return !sender.has_write_access(id) || !sender.may_write(id);
  });
  for (Nexus* nexus : nexuses_) {
    const bool is_same_host = nexus->initiator_.credential_id == request.credential_id;
    const VolumeIds& affected_ids = is_same_host ? volume_ids : writable_ids;
    nexus->abort_task_sets(affected_ids, token);
    if (request.is_reset == 0) continue;
    std::erase_if(holders_, [&](const auto& entry) {
      return entry.second == nexus && affected_ids.contains(entry.first);
    });
    nexus->add_unit_attention(SenseCode::kLogicalUnitWasReset, &affected_ids);
  }
}

void TargetPort::handle_persistent_reservation_event(const PersistentReservationEvent& event) {
  using enum PersistentReservationEvent::Kind;
  SenseCode code = SenseCode::kRegistrationsPreempted;
  if (event.kind == kReservationReleased) code = SenseCode::kReservationsReleased;
  if (event.kind == kReservationPreempted) code = SenseCode::kReservationsPreempted;
  if (event.aborts_writes) abort_initiator_writes(event);
  const proto::Registrant& registrant = event.registrant;
  for (Nexus* nexus : nexuses_) {
    const bool is_registrant =
        registrant.has_moved()
            ? nexus->initiator_.initiator_id == registrant.initiator_id()
            : registrant.target_port_id() == get_id() &&
                  nexus->get_initiator_port_name() == registrant.initiator_port_name();
    if (!is_registrant) continue;
    const VolumeIds volume_ids{event.volume_id};
    nexus->add_unit_attention(code, &volume_ids);
    if (!event.aborts_commands) continue;
    nexus->abort_task_sets(volume_ids, Nexus::create_abort_token());
  }
}

// The pool applies the same rule to the writes that have reached it.
void TargetPort::abort_initiator_writes(const PersistentReservationEvent& event) {
  const HostTable* hosts = options_.pool.find_hosts();
  const proto::HostRecord* host =
      hosts == nullptr ? nullptr : hosts->find_by_name(event.registrant.host_name());
  for (Nexus* nexus : nexuses_) {
    if (host != nullptr && nexus->initiator_.credential_id == host->credential_id() &&
        nexus->initiator_.initiator_id == event.registrant.initiator_id()) {
      nexus->abort_writes(event.volume_id);
    }
  }
}

bool TargetPort::is_reserved_by_other(VolumeId volume_id, const Nexus& nexus) const {
  const auto holder = holders_.find(volume_id);
  return holder != holders_.end() && holder->second != &nexus && has_effective_holder(volume_id);
}

void TargetPort::handle_aborted_task_end() {
  for (Nexus* nexus : nexuses_) {
    if (!nexus->abort_callbacks_.empty()) nexus->schedule_tasks();
  }
}

}  // namespace pairstore::scsi
