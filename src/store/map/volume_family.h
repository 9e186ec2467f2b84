#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <optional>
#include <span>
#include <vector>

#include "store/map/layer_table.h"
#include "store/store.h"

namespace pairstore {

using IntervalsByVolume = absl::btree_map<VolumeId, std::vector<BlockInterval>>;

// A half-open range of indexes in VolumeFamily::get_volume_layers().
struct VolumeInterval {
  uint32_t begin = 0;
  uint32_t end = 0;

  bool operator==(const VolumeInterval&) const = default;
  [[nodiscard]] bool contains(uint32_t index) const { return begin <= index && index < end; }
};

// What is derived from the tree of layers about one layer.
struct LayerPosition {
  // The layer's index in depth-first pre-order, and the index after that of its last descendant.
  uint16_t order = 0;
  uint16_t order_end = 0;
  uint16_t ancestor_count = 0;
  // One of the layers with the same readers. Entries move there when their chunk is next updated.
  LayerId merge_target_id = kNoLayer;
  VolumeInterval readers;  // The volumes of this layer and of its descendants.
  uint32_t birth = 0;
  uint32_t root_birth = 0;  // Of its oldest ancestor.
};

// A pass over all of a family's ownership entries that frees the blocks that no volume reads.
struct Sweep {
  uint64_t next_chunk = 0;
  bool must_repeat = false;  // Blocks before next_chunk may have lost their last reader.
};

// The volumes that are copies of one another, directly or not, as a forest of layers.
class VolumeFamily {
 public:
  VolumeFamily(VolumeId first_volume_id, uint32_t birth);
  VolumeFamily(LayerTable layers, std::optional<Sweep> sweep, std::optional<uint64_t> used_blocks,
               bool needs_recount);

  [[nodiscard]] const LayerTable& get_layers() const { return layers_; }
  [[nodiscard]] const Layer& get_layer(LayerId layer_id) const {
    return layers_.get_layer(layer_id);
  }
  [[nodiscard]] const LayerPosition& get_position(LayerId layer_id) const {
    return derived_->positions.at(layer_id);
  }
  [[nodiscard]] LayerId get_volume_layer_id(VolumeId volume_id) const {
    return derived_->layer_ids_by_volume.at(volume_id);
  }
  // In depth-first order.
  [[nodiscard]] const std::vector<LayerId>& get_volume_layers() const {
    return derived_->volume_layers;
  }
  // Returns the layers that have zeroed_ranges.
  [[nodiscard]] const std::vector<LayerId>& get_zeroing_layers() const {
    return derived_->zeroing_layers;
  }
  [[nodiscard]] const std::optional<Sweep>& get_sweep() const { return sweep_; }
  // The data blocks in the ownership tree. Format version 1 did not record them.
  [[nodiscard]] std::optional<uint64_t> get_used_blocks() const { return used_blocks_; }
  // The stored size of the blocks of all its location entries. That includes the entries that newer
  // ones hide, because no write reads what it replaces. Only a family that has counted them from
  // its start has a value, and only such a family has fragments.
  [[nodiscard]] std::optional<uint64_t> get_located_bytes() const { return located_bytes_; }
  void set_located_bytes(uint64_t located_bytes) { located_bytes_ = located_bytes; }
  [[nodiscard]] CompressedSize get_size() const {
    const uint64_t logical_bytes = used_blocks_.value_or(0) * kBlockSize;
    return {logical_bytes, std::min(logical_bytes, located_bytes_.value_or(logical_bytes))};
  }
  // True if mapped_blocks can be too high, after changes to chunks whose entries were unreadable.
  [[nodiscard]] bool needs_recount() const { return needs_recount_; }

  // True if the next or previous volume is a sibling of this volume's layer, and has no changes.
  // Then it reads every version that the layer inherits.
  [[nodiscard]] bool has_empty_neighbour(LayerId layer_id) const;

  // Sets Layer::birth for the layers that are added from now on.
  void set_birth(uint32_t birth) { birth_ = birth; }
  // Sets their Layer::stamp.
  void set_stamp(uint32_t stamp) { stamp_ = stamp; }
  // Returns the volume's layer, after giving it a new one if it was born before min_birth.
  LayerId renew_volume_layer(VolumeId volume_id, uint32_t min_birth);
  // source_id is in the family. target_id is not.
  void copy_volume(VolumeId target_id, VolumeId source_id);
  // Takes one pass over the layers, whatever the number of volumes.
  void delete_volumes(std::span<const VolumeId> volume_ids);
  // Zeroes sorted ranges of volumes without touching the ownership tree, and starts a sweep.
  void defer_zeroing(IntervalsByVolume ranges);

  void add_entry_count(LayerId layer_id, int64_t difference);
  void add_mapped_blocks(LayerId layer_id, int64_t difference);
  void add_data_blocks(LayerId layer_id, int64_t difference);
  void add_used_blocks(int64_t difference);
  void require_recount() { needs_recount_ = true; }
  // block_counts is in the order of get_volume_layers().
  void finish_recount(std::span<const int64_t> block_counts);

  void restart_sweep();
  void advance_sweep(uint64_t next_chunk) { sweep_->next_chunk = next_chunk; }
  // Keeps the zeroed ranges for which was_skipped holds.
  void finish_sweep(absl::FunctionRef<bool(BlockInterval)> was_skipped);

 private:
  // Copies of the family share it until their tree of layers changes.
  struct DerivedState {
    std::vector<LayerPosition> positions;  // By layer ID.
    absl::flat_hash_map<VolumeId, LayerId> layer_ids_by_volume;
    std::vector<LayerId> volume_layers;
    std::vector<LayerId> zeroing_layers;
  };

  // The new layer has the same contents as its parent.
  LayerId add_layer(LayerId parent_id, VolumeId volume_id);
  // True if deleting the layer's volume would leave nothing to free or to merge.
  [[nodiscard]] bool has_identical_sibling(LayerId layer_id) const;
  void start_sweep();
  void remove_unused_layers();
  void update_derived_state();
  // Does the same after copy_volume() has added the two layers in the position of replaced_id, or
  // as its children. It only shifts the other positions, which is over ten times faster.
  void insert_derived_layers(LayerId replaced_id, LayerId target_layer_id, LayerId source_layer_id);

  LayerTable layers_;
  std::optional<Sweep> sweep_;
  std::optional<uint64_t> used_blocks_ = 0;
  std::optional<uint64_t> located_bytes_;
  bool needs_recount_ = false;
  uint32_t birth_ = 0;
  uint32_t stamp_ = 0;
  LayerId min_free_layer_id_ = 1;  // All lower IDs are in use.
  std::shared_ptr<DerivedState> derived_;
};

}  // namespace pairstore
