// The stored state of a segment array that belongs to no segment. See docs/formats/stripes.md.
#pragma once

#include "store/stripes/geometry.h"
#include "store/stripes/scrubber.h"

namespace pairstore::stripes {

struct ArrayState {
  Geometry geometry;
  ScrubRecord scrub;
  std::vector<StoredDisk> disks;  // By disk index.

  [[nodiscard]] ShelfMask select_shelves(ShelfRole role) const;
  // Returns the shelves that may hold data.
  [[nodiscard]] ShelfMask get_used_shelves() const {
    return select_shelves(ShelfRole::kActive) | select_shelves(ShelfRole::kDraining);
  }
};

// Fails if the cluster file of pool lacks a shelf that may hold data.
Status check_shelves_listed(const ArrayState& state, const PoolLocator& pool);

// Uses the format of feature level 4 until the pool has had a data shelf, or has unequal disks.
std::string encode_array_state(const ArrayState& state);
// Reads every format version.
Result<ArrayState> decode_array_state(std::string_view encoded);
// Returns the state in a store's root, or an empty one if the root is empty or malformed.
ArrayState extract_array_state(std::string_view store_root);

}  // namespace pairstore::stripes
