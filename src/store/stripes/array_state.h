// The stored state of a segment array that belongs to no segment. See docs/formats/stripes.md.
#pragma once

#include "store/stripes/geometry.h"
#include "store/stripes/scrubber.h"

namespace pairstore::stripes {

struct ArrayState {
  Geometry geometry;
  ScrubRecord scrub;
  std::vector<DiskRecord> disks;  // By disk index.
};

std::string encode_array_state(const ArrayState& state);
// Reads every format version.
Result<ArrayState> decode_array_state(std::string_view encoded);
// Returns the state in a store's root, or an empty one if the root is empty or malformed.
ArrayState extract_array_state(std::string_view store_root);

}  // namespace pairstore::stripes
