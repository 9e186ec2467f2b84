// The mover's requests for the items of a round and for their images.
#pragma once

#include <map>

#include "manager/moves/move_context.h"

namespace pairstore {

using ImageMap = std::map<VolumeId, proto::MoveImage>;  // By item ID.

struct RoundItems {
  std::vector<proto::MoveItem> items;  // In ascending order of ID.
  bool is_live = false;                // The volumes have no temporary snapshots.
};

// Fails with kNotFound if the source has ended the round.
Task<Result<RoundItems>> list_items(MoveContext& context);
Task<Result<ImageMap>> list_images(MoveEndpoint& destination);

bool is_image_complete(const proto::MoveImage& image);
// Creates or updates the image in the destination, and sets its volume_id.
Task<Status> put_image(MoveContext& context, proto::MoveImage& image);
Task<Status> put_images(MoveContext& context, std::vector<proto::MoveImage*> images);
Task<Status> delete_image(MoveContext& context, VolumeId item_id);

// Compares the image's item with its base, from offset to the result's next_position.
Task<Result<proto::MoveQueryResult>> find_changes(MoveContext& context,
                                                  const proto::MoveImage& image, uint64_t offset);

}  // namespace pairstore
