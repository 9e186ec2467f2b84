// How much host data a pool's disks hold.
#pragma once

#include "store/stripes/geometry.h"

namespace pairstore::stripes {

// The disks that new segments can use, whether or not they are available.
struct ArrayShape {
  Geometry geometry;
  size_t shelf_count = 0;
  size_t disks_per_shelf = 0;

  // True if they hold data_bytes in full-width segments, with somewhat less space for garbage than
  // a new pool gets.
  [[nodiscard]] bool can_hold_at_full_width(uint64_t data_bytes) const;
  // True if they hold data_bytes in segments of SegmentWidth::kSingleParity.
  [[nodiscard]] bool can_hold_with_parity(uint64_t data_bytes) const;
  // Returns the highest capacity for which they have the default size.
  [[nodiscard]] uint64_t get_max_capacity_bytes() const;
  // Returns the highest capacity for which can_hold_with_parity() is true.
  [[nodiscard]] uint64_t get_max_protected_capacity_bytes() const;
};

}  // namespace pairstore::stripes
