// Decides which images a round keeps, and from which image each new one starts.
#pragma once

#include "manager/moves/images.h"

namespace pairstore {

// Keeps the existing images that are still usable. The new ones have no volume_id. A volume always
// gets a new image, which the delayed writes of an earlier round cannot reach.
ImageMap plan_images(const RoundItems& round, const ImageMap& existing_images);

// Returns the snapshots that the next round can use as a base or continue to copy, in ascending
// order. Without includes_pinned, it returns only those that were temporary in this round.
std::vector<VolumeId> select_retained_snapshots(const ImageMap& images, bool includes_pinned);

// Returns 0 unless image is that of a reserved volume.
uint64_t get_reserved_size(const proto::MoveImage& image);

// Returns the space that the reserved volumes need beyond the copy. copy_sizes is by item ID.
uint64_t count_promised_bytes(const ImageMap& images,
                              const std::map<VolumeId, uint64_t>& copy_sizes);

}  // namespace pairstore
