#pragma once

#include <absl/container/btree_map.h>

#include <optional>
#include <vector>

#include "base/types.h"

namespace pairstore {

using LayerId = uint16_t;  // Unique in a family. Reused once no ownership entry has it.
inline constexpr LayerId kNoLayer = 0;

// Half-open.
struct BlockInterval {
  uint64_t begin = 0;
  uint64_t end = 0;
};

// A half-open range of indexes in VolumeFamily::get_volume_layers().
struct VolumeInterval {
  uint32_t begin = 0;
  uint32_t end = 0;

  bool operator==(const VolumeInterval&) const = default;
  [[nodiscard]] bool contains(uint32_t index) const { return begin <= index && index < end; }
};

// The blocks that one volume wrote or zeroed between two copies. They hide those of its ancestors.
struct Layer {
  LayerId parent_id = kNoLayer;
  VolumeId volume_id = 0;      // Of the volume that writes to this layer, which is then childless.
  uint64_t mapped_blocks = 0;  // Data blocks that this volume reads, including inherited ones.
  uint64_t entry_count = 0;    // In the ownership tree.
  // Sorted ranges in which the layer inherits nothing. A sweep turns them into ownership entries.
  std::vector<BlockInterval> zeroed_ranges;
  bool predates_sweep = false;  // The current sweep covers all of zeroed_ranges.

  // The remaining members are derived from the tree of layers.
  uint32_t depth = 0;
  VolumeInterval readers;  // The volumes of this layer and of its descendants.
  // The deepest layer with the same readers. Entries move there when their chunk is next updated.
  LayerId merge_target_id = kNoLayer;
};

// A pass over all of a family's ownership entries that frees the blocks that no volume reads.
struct Sweep {
  uint64_t next_chunk = 0;
  bool must_repeat = false;  // Blocks before next_chunk may have lost their last reader.
};

// The volumes that are copies of one another, directly or not, as a forest of layers.
class VolumeFamily {
 public:
  using LayerMap = absl::btree_map<LayerId, Layer>;

  explicit VolumeFamily(VolumeId first_volume_id);
  VolumeFamily(LayerMap layers, std::optional<Sweep> sweep);

  [[nodiscard]] const LayerMap& get_layers() const { return layers_; }
  [[nodiscard]] const Layer& get_layer(LayerId layer_id) const { return layers_.at(layer_id); }
  [[nodiscard]] LayerId get_volume_layer_id(VolumeId volume_id) const {
    return layer_ids_by_volume_.at(volume_id);
  }
  // In depth-first order.
  [[nodiscard]] const std::vector<LayerId>& get_volume_layers() const { return volume_layers_; }
  // Returns the layers that have zeroed_ranges.
  [[nodiscard]] const std::vector<LayerId>& get_zeroing_layers() const { return zeroing_layers_; }
  [[nodiscard]] const std::optional<Sweep>& get_sweep() const { return sweep_; }

  // source_id is in the family. target_id is not.
  void copy_volume(VolumeId target_id, VolumeId source_id);
  void delete_volume(VolumeId volume_id);
  // Zeroes sorted ranges without touching the ownership tree, and starts a sweep.
  void defer_zeroing(VolumeId volume_id, std::vector<BlockInterval> ranges);

  void add_entry_count(LayerId layer_id, int64_t difference);
  void add_mapped_blocks(LayerId layer_id, int64_t difference);
  void advance_sweep(uint64_t next_chunk) { sweep_->next_chunk = next_chunk; }
  void finish_sweep();

 private:
  // The new layer has the same contents as its parent.
  LayerId add_layer(LayerId parent_id, VolumeId volume_id);
  void start_sweep();
  void remove_unused_layers();
  void update_derived_state();

  LayerMap layers_;
  std::optional<Sweep> sweep_;
  absl::btree_map<VolumeId, LayerId> layer_ids_by_volume_;
  std::vector<LayerId> volume_layers_;
  std::vector<LayerId> zeroing_layers_;
};

}  // namespace pairstore
