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
// Returns the disks of a store's root, by disk index. Returns none if the root is malformed.
std::vector<DiskRecord> decode_disk_records(std::string_view store_root);

}  // namespace pairstore::stripes
