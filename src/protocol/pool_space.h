#pragma once

#include "protocol/space.pb.h"

namespace pairstore {

// Returns the capacity that admission uses, or configured_bytes if the controller reports none.
inline uint64_t get_usable_capacity_bytes(const proto::PoolSpace& space,
                                          uint64_t configured_bytes) {
  return space.usable_capacity_bytes() != 0 ? space.usable_capacity_bytes() : configured_bytes;
}

}  // namespace pairstore
