#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "pool/access/persistent_reservation_change.h"

namespace pairstore {

// The persistent reservations of a pool's volumes, and their recent events.
class PersistentReservationTable {
 public:
  // A front end that lags further behind loses events.
  static constexpr size_t kMaxEventCount = 4096;

  // Returns an empty one for a volume that has never had a registration.
  [[nodiscard]] const proto::PersistentReservation& get_reservation(VolumeId volume_id) const;
  // True if the reservation lets the initiator read or write. host is null for the administrator.
  [[nodiscard]] bool admits_initiator(VolumeId volume_id, const proto::HostRecord* host,
                                      InitiatorId initiator_id, bool is_write) const;

  // Events are not stored, and their numbers are local to this process.
  [[nodiscard]] uint64_t get_event_count() const { return event_count_; }
  [[nodiscard]] std::vector<PersistentReservationEvent> list_events(uint64_t first_number) const;

  // Drops a reservation that has never changed.
  void apply_change(VolumeId volume_id, PersistentReservationChange change);
  void remove_volume(VolumeId volume_id) { reservations_.erase(volume_id); }
  void remove_all_volumes() { reservations_.clear(); }

 private:
  // Requires that the event's change has been applied.
  [[nodiscard]] bool must_abort_writes(const PersistentReservationEvent& event) const;

  absl::flat_hash_map<VolumeId, proto::PersistentReservation> reservations_;
  std::deque<PersistentReservationEvent> events_;
  uint64_t event_count_ = 0;
};

}  // namespace pairstore
