#pragma once

#include <absl/container/inlined_vector.h>

#include "store/map/map_keys.h"

namespace pairstore {

// The blocks of a chunk that one layer holds in one slot: an entry of the ownership tree.
struct OwnedBlocks {
  LayerId layer_id;
  Slot slot;
  BlockMask mask;
};

using OwnedBlocksList = absl::InlinedVector<OwnedBlocks, 4>;

// Returns the union of the masks that have the slot.
BlockMask get_slot_mask(const OwnedBlocksList& list, Slot slot);
// Returns the number of versions that are not holes.
int64_t count_data_blocks(const OwnedBlocksList& list);

// Every version that a family stores of the blocks of one chunk. All the rules of sharing are here.
// The family's layers must not be added or removed during the object's lifetime.
class ChunkOwnership {
 public:
  ChunkOwnership(const VolumeFamily& family, EntrySpan entries);

  // Adds the holes that Layer::zeroed_ranges imply. Returns false if there are none.
  bool add_deferred_holes(uint64_t chunk_index);

  // Returns the data blocks that the volume of volume_layer_id reads.
  [[nodiscard]] OwnedBlocksList get_visible_data(LayerId volume_layer_id) const;
  [[nodiscard]] OwnedBlocksList get_all_versions() const;

  // Replaces blocks of a volume, drops the versions that no volume reads, and moves the others to
  // their layers' merge targets. Returns the slots of written_mask. With two empty masks,
  // volume_layer_id is ignored.
  OwnedBlocksList update(LayerId volume_layer_id, BlockMask zeroed_mask, BlockMask written_mask);

 private:
  struct Version : OwnedBlocks {
    const Layer* layer;
  };
  using VersionList = absl::InlinedVector<Version, 4>;

  void add_blocks(OwnedBlocks blocks);
  void remove_blocks(LayerId layer_id, BlockMask mask);
  // Calls visitor(index in versions_, mask) for the blocks that a volume reads from each version.
  template <typename Visitor>
  void visit_visible_versions(uint32_t volume_index, Visitor visitor) const;
  void drop_unread_versions();
  void move_to_merge_targets();
  OwnedBlocksList allocate_slots(LayerId layer_id, BlockMask mask);
  void drop_redundant_holes();

  const VolumeFamily& family_;
  VersionList versions_;  // By descending depth. Masks can be empty.
};

}  // namespace pairstore
