#include "pool/access/persistent_reservation_table.h"

#include <algorithm>

namespace pairstore {

const proto::PersistentReservation& PersistentReservationTable::get_reservation(
    VolumeId volume_id) const {
  const auto entry = reservations_.find(volume_id);
  return entry == reservations_.end() ? proto::PersistentReservation::default_instance()
                                      : entry->second;
}

bool PersistentReservationTable::admits_initiator(VolumeId volume_id, const proto::HostRecord* host,
                                                  InitiatorId initiator_id, bool is_write) const {
  const proto::PersistentReservation& reservation = get_reservation(volume_id);
  const auto type = reservation.type();
  if (type == proto::PersistentReservation::NONE) return true;
  // Moves and backups read with the cluster secret.
  if (!is_write && (host == nullptr || !restricts_reads(type))) return true;
  const auto grants_access = [&](const proto::PersistentReservation::Registration& registration) {
    const proto::Registrant& registrant = registration.registrant();
    return registrant.initiator_id() == initiator_id && registrant.host_name() == host->name() &&
           registrant.host_registration_id() == host->registration_id() &&
           (registration.is_holder() || admits_all_registrants(type));
  };
  return host != nullptr && initiator_id != kNativeInitiatorId &&
         std::ranges::any_of(reservation.registrations(), grants_access);
}

std::vector<PersistentReservationEvent> PersistentReservationTable::list_events(
    uint64_t first_number) const {
  const auto count = std::min<uint64_t>(event_count_ - first_number, events_.size());
  return {events_.end() - static_cast<ptrdiff_t>(count), events_.end()};
}

void PersistentReservationTable::apply_change(VolumeId volume_id,
                                              PersistentReservationChange change) {
  if (change.reservation.change_count() == 0) return;
  reservations_[volume_id] = std::move(change.reservation);
  for (PersistentReservationEvent& event : change.events) {
    event.aborts_writes = must_abort_writes(event);
  }
  event_count_ += change.events.size();
  std::ranges::move(change.events, std::back_inserter(events_));
  while (events_.size() > kMaxEventCount) events_.pop_front();
}

bool PersistentReservationTable::must_abort_writes(const PersistentReservationEvent& event) const {
  if (event.kind != PersistentReservationEvent::Kind::kRegistrationPreempted) return false;
  proto::HostRecord host;
  host.set_name(event.registrant.host_name());
  host.set_registration_id(event.registrant.host_registration_id());
  const InitiatorId initiator_id = event.registrant.initiator_id();
  // An initiator that preempts its own key moves the reservation between its paths.
  const bool is_registered = std::ranges::any_of(
      get_reservation(event.volume_id).registrations(), [&](const auto& registration) {
        return registration.registrant().host_name() == host.name() &&
               registration.registrant().initiator_id() == initiator_id;
      });
  return (event.aborts_commands && !is_registered) ||
         !admits_initiator(event.volume_id, &host, initiator_id, /*is_write=*/true);
}

}  // namespace pairstore
