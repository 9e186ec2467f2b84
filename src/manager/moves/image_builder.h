#pragma once

#include <map>

#include "manager/moves/move_context.h"

namespace pairstore {

using ImageMap = std::map<VolumeId, proto::MoveImage>;  // By item ID.

// The first part of a round: gives the destination an image of every item as of the round's start.
// Each image starts as a clone of an earlier one, so only their differences are copied and stored.
// In a round without temporary snapshots, the volumes' images are left to copy_live_volumes().
// Fails with kNotFound if an item is deleted meanwhile, or the source has forgotten the round.
Task<Result<ImageMap>> build_images(MoveContext& context);

// Returns the temporary snapshots that the next round can use as a base or continue to copy.
std::vector<VolumeId> select_retained_snapshots(const ImageMap& images);

Task<Result<ImageMap>> list_images(MoveEndpoint& destination, VolumeId item_id = 0);

bool is_image_complete(const proto::MoveImage& image);
// Creates or updates the image in the destination, and sets its volume_id.
Task<Status> put_image(MoveContext& context, proto::MoveImage& image);
// Compares the image's item with its base, from offset to the result's next_position.
Task<Result<proto::MoveQueryResult>> find_changes(MoveContext& context,
                                                  const proto::MoveImage& image, uint64_t offset);
ChangeSet collect_changes(const proto::MoveQueryResult& result);

}  // namespace pairstore
