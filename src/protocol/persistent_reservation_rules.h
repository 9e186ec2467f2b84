// What the pool, the front ends and the manager all know of a persistent reservation.
#pragma once

#include <absl/strings/ascii.h>

#include "protocol/host_protocol.h"
#include "protocol/persistent_reservation.pb.h"
#include "protocol/writer_identity.h"

namespace pairstore {

// Of an encoded proto::PersistentReservation. A move carries it in one command.
inline constexpr size_t kMaxPersistentReservationSize = 12 * kKiB;
// Up to this count, registrations have the larger limit, which allows for the longest host names.
inline constexpr int kGuaranteedRegistrationCount = 100;
inline constexpr size_t kMaxGuaranteedReservationSize = 31 * kKiB / 2;
static_assert(kMaxGuaranteedReservationSize < kMaxCommandSize);

// Tells apart the initiators of one host. A stock host's request has it in HostRequest::flags.
using InitiatorId = uint32_t;
inline constexpr InitiatorId kNativeInitiatorId = 0;  // It is never registered.
inline constexpr InitiatorId kNvmeInitiatorId = 2;

inline InitiatorId derive_initiator_id(std::string_view iqn) {
  return (static_cast<InitiatorId>(derive_writer_id(iqn)) & kTimestampMask) | 4U;
}

// What a change means to a registrant other than its sender.
struct PersistentReservationEvent {
  // NVMe's values.
  enum class Kind : uint8_t {
    kRegistrationPreempted = 1,
    kReservationReleased = 2,
    kReservationPreempted = 3,
  };

  VolumeId volume_id;
  proto::Registrant registrant;
  Kind kind;
  bool aborts_commands = false;
  // No earlier write of the registrant's initiator may apply, on any of its paths.
  bool aborts_writes = false;
};

inline bool is_held_by_all_registrants(proto::PersistentReservation::Type type) {
  return type >= proto::PersistentReservation::WRITE_EXCLUSIVE_ALL_REGISTRANTS;
}

inline bool admits_all_registrants(proto::PersistentReservation::Type type) {
  return type >= proto::PersistentReservation::WRITE_EXCLUSIVE_REGISTRANTS_ONLY;
}

inline bool restricts_reads(proto::PersistentReservation::Type type) {
  return type != proto::PersistentReservation::NONE && type % 2 == 0;
}

// Returns a name such as "write_exclusive", or "none".
inline std::string format_reservation_type(proto::PersistentReservation::Type type) {
  return absl::AsciiStrToLower(proto::PersistentReservation::Type_Name(type));
}

}  // namespace pairstore
