#pragma once

#include <cstdint>

namespace pairstore {

enum class AttachMode : uint8_t {
  // Takes the volume's writer claim, or fails with kReservationConflict if another host holds it. A
  // snapshot, or a volume that is mapped read-only, is attached read-only.
  kDefault,
  // Takes no claim. Writes fail with kReadOnly.
  kReadOnly,
  // Takes the claim even if it is held. No write of the earlier holder is applied afterwards.
  // Fails on a volume with a persistent reservation.
  kForced,
};

}  // namespace pairstore
