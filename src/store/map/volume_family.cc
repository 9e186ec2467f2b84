#include "store/map/volume_family.h"

#include <algorithm>
#include <functional>
#include <limits>
#include <ranges>
#include <utility>

#include "base/error.h"

namespace pairstore {
namespace {

bool is_empty_layer(const Layer& layer) {
  return layer.entry_count == 0 && layer.zeroed_ranges.empty();
}

bool is_unused(const Layer& layer) { return layer.volume_id == 0 && is_empty_layer(layer); }

// The layers with the same readers form a chain, and so far merge into its last one. That would
// move all of a volume's entries whenever its oldest snapshot is deleted, so the chain's largest
// layer becomes the target. No entry may move above a zeroed range, or into an older layer, whose
// entries can be detached.
void merge_into_largest_layer(const LayerTable& layers, LayerId last_id,
                              std::span<LayerPosition> positions) {
  const auto is_in_chain = [&](LayerId layer_id) {
    return layer_id != kNoLayer && positions[layer_id].merge_target_id == last_id;
  };
  LayerId target_id = last_id;
  for (LayerId layer_id = last_id; is_in_chain(layer_id);) {
    const Layer& layer = layers.get_layer(layer_id);
    if (!layer.zeroed_ranges.empty() || layer.birth != positions[last_id].birth) break;
    if (layer.entry_count > layers.get_layer(target_id).entry_count) target_id = layer_id;
    layer_id = layer.parent_id;
  }
  for (LayerId layer_id = last_id; is_in_chain(layer_id);
       layer_id = layers.get_layer(layer_id).parent_id) {
    positions[layer_id].merge_target_id = target_id;
  }
}

// Returns the layers in depth-first pre-order. Chains can be too deep for recursion.
std::vector<LayerId> list_depth_first(const LayerTable& layers) {
  if (layers.empty()) return {};
  const std::vector<LayerId> layer_ids = layers.list_ids();
  const size_t id_limit = layer_ids.back() + 1;
  std::vector<LayerId> first_children(id_limit, kNoLayer);
  std::vector<LayerId> next_siblings(id_limit, kNoLayer);
  for (const LayerId layer_id : layer_ids) {
    const LayerId parent_id = layers.get_layer(layer_id).parent_id;
    next_siblings[layer_id] = std::exchange(first_children.at(parent_id), layer_id);
  }
  std::vector<LayerId> order;
  std::vector<LayerId> stack{first_children[kNoLayer]};
  while (!stack.empty()) {
    const LayerId layer_id = stack.back();
    stack.pop_back();
    if (layer_id == kNoLayer) continue;
    order.push_back(layer_id);
    stack.push_back(next_siblings[layer_id]);
    stack.push_back(first_children[layer_id]);
  }
  return order;
}

}  // namespace

VolumeFamily::VolumeFamily(VolumeId first_volume_id, uint32_t birth) : birth_(birth) {
  add_layer(kNoLayer, first_volume_id);
  update_derived_state();
}

VolumeFamily::VolumeFamily(LayerTable layers, std::optional<Sweep> sweep,
                           std::optional<uint64_t> used_blocks, bool needs_recount)
    : layers_(std::move(layers)),
      sweep_(sweep),
      used_blocks_(used_blocks),
      needs_recount_(needs_recount) {
  update_derived_state();
}

LayerId VolumeFamily::renew_volume_layer(VolumeId volume_id, uint32_t min_birth) {
  const LayerId parent_id = get_volume_layer_id(volume_id);
  if (get_position(parent_id).birth >= min_birth) return parent_id;
  layers_.get_mutable_layer(parent_id).volume_id = 0;
  const LayerId layer_id = add_layer(parent_id, volume_id);
  update_derived_state();
  return layer_id;
}

void VolumeFamily::copy_volume(VolumeId target_id, VolumeId source_id) {
  const LayerId shared_id = get_volume_layer_id(source_id);
  layers_.get_mutable_layer(shared_id).volume_id = 0;
  const LayerId source_layer_id = add_layer(shared_id, source_id);
  const LayerId target_layer_id = add_layer(shared_id, target_id);
  if (is_unused(get_layer(shared_id))) {
    const LayerId parent_id = get_layer(shared_id).parent_id;
    // The removal of shared_id would leave its ancestors without a merge target.
    if (parent_id == kNoLayer || get_position(parent_id).merge_target_id == shared_id) {
      update_derived_state();
      return;
    }
    layers_.get_mutable_layer(source_layer_id).parent_id = parent_id;
    layers_.get_mutable_layer(target_layer_id).parent_id = parent_id;
    layers_.erase_layer(shared_id);
    min_free_layer_id_ = std::min(min_free_layer_id_, shared_id);
  }
  insert_derived_layers(shared_id, target_layer_id, source_layer_id);
}

void VolumeFamily::delete_volumes(std::span<const VolumeId> volume_ids) {
  // has_identical_sibling() needs the derived state, which the first deletion outdates.
  if (volume_ids.size() > 1 || !has_identical_sibling(get_volume_layer_id(volume_ids.front()))) {
    start_sweep();
  }
  for (const VolumeId volume_id : volume_ids) {
    layers_.get_mutable_layer(get_volume_layer_id(volume_id)).volume_id = 0;
  }
  update_derived_state();
}

bool VolumeFamily::has_empty_neighbour(LayerId layer_id) const {
  const size_t index = get_position(layer_id).readers.begin;
  const auto is_empty_sibling = [&](size_t other_index) {
    if (other_index >= get_volume_layers().size()) return false;
    const Layer& other = get_layer(get_volume_layers()[other_index]);
    return other.parent_id == get_layer(layer_id).parent_id && is_empty_layer(other);
  };
  return is_empty_sibling(index - 1) || is_empty_sibling(index + 1);
}

bool VolumeFamily::has_identical_sibling(LayerId layer_id) const {
  const LayerId parent_id = get_layer(layer_id).parent_id;
  if (parent_id == kNoLayer || !is_empty_layer(get_layer(layer_id))) return false;
  const VolumeInterval readers = get_position(parent_id).readers;
  const auto reader_ids =
      std::span(get_volume_layers()).subspan(readers.begin, readers.end - readers.begin);
  // With only one other reader, the parent merges with that reader's layer.
  return reader_ids.size() > 2 && std::ranges::any_of(reader_ids, [&](LayerId reader_id) {
           const Layer& reader = get_layer(reader_id);
           return reader_id != layer_id && reader.parent_id == parent_id && is_empty_layer(reader);
         });
}

void VolumeFamily::defer_zeroing(IntervalsByVolume ranges) {
  for (auto& [volume_id, intervals] : ranges) {
    const LayerId parent_id = get_volume_layer_id(volume_id);
    layers_.get_mutable_layer(parent_id).volume_id = 0;
    const LayerId layer_id = add_layer(parent_id, volume_id);
    layers_.get_mutable_layer(layer_id).zeroed_ranges = std::move(intervals);
  }
  start_sweep();
  update_derived_state();
}

void VolumeFamily::add_entry_count(LayerId layer_id, int64_t difference) {
  layers_.get_mutable_layer(layer_id).entry_count += difference;
}

void VolumeFamily::add_data_blocks(LayerId layer_id, int64_t difference) {
  uint64_t& count = layers_.get_mutable_layer(layer_id).data_blocks;
  count = std::max<int64_t>(static_cast<int64_t>(count) + difference, 0);
}

void VolumeFamily::add_mapped_blocks(LayerId layer_id, int64_t difference) {
  layers_.get_mutable_layer(layer_id).mapped_blocks += difference;
}

void VolumeFamily::add_used_blocks(int64_t difference) {
  if (used_blocks_) *used_blocks_ += difference;
}

void VolumeFamily::finish_recount(std::span<const int64_t> block_counts) {
  for (size_t index = 0; index < get_volume_layers().size(); ++index) {
    layers_.get_mutable_layer(get_volume_layers()[index]).mapped_blocks = block_counts[index];
  }
  needs_recount_ = false;
}

LayerId VolumeFamily::add_layer(LayerId parent_id, VolumeId volume_id) {
  while (layers_.contains(min_free_layer_id_)) ++min_free_layer_id_;
  const LayerId layer_id = min_free_layer_id_;
  PAIRSTORE_CHECK(layer_id < std::numeric_limits<LayerId>::max());
  const uint64_t mapped_blocks = parent_id == kNoLayer ? 0 : get_layer(parent_id).mapped_blocks;
  layers_.insert_layer(layer_id, Layer{.parent_id = parent_id,
                                       .volume_id = volume_id,
                                       .mapped_blocks = mapped_blocks,
                                       .birth = birth_,
                                       .stamp = stamp_});
  return layer_id;
}

void VolumeFamily::start_sweep() {
  if (sweep_ && sweep_->next_chunk > 0) {
    sweep_->must_repeat = true;
    return;
  }
  sweep_ = Sweep();
  for (const LayerId layer_id : layers_.list_ids()) {
    if (get_layer(layer_id).zeroed_ranges.empty()) continue;
    layers_.get_mutable_layer(layer_id).predates_sweep = true;
  }
}

void VolumeFamily::restart_sweep() {
  sweep_.reset();
  start_sweep();
}

void VolumeFamily::finish_sweep(absl::FunctionRef<bool(BlockInterval)> was_skipped) {
  for (const LayerId layer_id : get_zeroing_layers()) {
    if (!get_layer(layer_id).predates_sweep) continue;
    Layer& layer = layers_.get_mutable_layer(layer_id);
    layer.predates_sweep = false;
    std::erase_if(layer.zeroed_ranges, std::not_fn(was_skipped));
  }
  if (std::exchange(sweep_, std::nullopt)->must_repeat) start_sweep();
  update_derived_state();
}

void VolumeFamily::remove_unused_layers() {
  std::vector<LayerId> unused_ids = layers_.list_ids();
  std::erase_if(unused_ids, [this](LayerId layer_id) { return !is_unused(get_layer(layer_id)); });
  if (unused_ids.empty()) return;
  for (const LayerId layer_id : list_depth_first(layers_)) {
    const LayerId parent_id = get_layer(layer_id).parent_id;
    if (parent_id == kNoLayer || !is_unused(get_layer(parent_id))) continue;
    const LayerId grandparent_id = get_layer(parent_id).parent_id;
    layers_.get_mutable_layer(layer_id).parent_id = grandparent_id;
  }
  for (const LayerId layer_id : unused_ids) layers_.erase_layer(layer_id);
  min_free_layer_id_ = std::min(min_free_layer_id_, unused_ids.front());
}

void VolumeFamily::insert_derived_layers(LayerId replaced_id, LayerId target_layer_id,
                                         LayerId source_layer_id) {
  if (derived_.use_count() > 1) derived_ = std::make_shared<DerivedState>(*derived_);
  auto& [positions, layer_ids_by_volume, volume_layers, zeroing_layers] = *derived_;
  const LayerPosition replaced = positions[replaced_id];
  const uint16_t kept_count = layers_.contains(replaced_id) ? 1 : 0;
  const uint16_t added_count = 1 + kept_count;
  for (LayerPosition& position : positions) {
    position.order += position.order > replaced.order ? added_count : 0;
    position.order_end += position.order_end > replaced.order ? added_count : 0;
    position.readers.begin += position.readers.begin > replaced.readers.begin ? 1 : 0;
    position.readers.end += position.readers.end > replaced.readers.begin ? 1 : 0;
  }
  positions.resize(
      std::max<size_t>(positions.size(), std::max(target_layer_id, source_layer_id) + 1));
  uint16_t order = replaced.order + kept_count;
  uint32_t volume_index = replaced.readers.begin;
  volume_layers.insert(volume_layers.begin() + volume_index, kNoLayer);
  for (const LayerId layer_id : {target_layer_id, source_layer_id}) {
    positions[layer_id] = {
        .order = order,
        .order_end = static_cast<uint16_t>(order + 1),
        .ancestor_count = static_cast<uint16_t>(replaced.ancestor_count + kept_count),
        .merge_target_id = layer_id,
        .readers = {volume_index, volume_index + 1},
        .birth = birth_,
        .root_birth = replaced.root_birth};
    ++order;
    volume_layers[volume_index++] = layer_id;
    layer_ids_by_volume[get_layer(layer_id).volume_id] = layer_id;
  }
  if (kept_count > 0) merge_into_largest_layer(layers_, replaced_id, positions);
}

void VolumeFamily::update_derived_state() {
  remove_unused_layers();
  const auto derived = std::make_shared<DerivedState>();
  derived_ = derived;
  auto& [positions, layer_ids_by_volume, volume_layers, zeroing_layers] = *derived;
  const std::vector<LayerId> order = list_depth_first(layers_);
  positions.resize(order.empty() ? 0 : std::ranges::max(order) + 1);
  layer_ids_by_volume.reserve((order.size() + 1) / 2);
  uint16_t next_order = 0;
  for (const LayerId layer_id : order) {
    const Layer& layer = get_layer(layer_id);
    LayerPosition& position = positions[layer_id];
    position.order = next_order++;
    position.order_end = next_order;
    position.ancestor_count =
        layer.parent_id == kNoLayer ? 0 : positions[layer.parent_id].ancestor_count + 1;
    position.merge_target_id = layer_id;
    position.birth = layer.birth;
    position.root_birth =
        layer.parent_id == kNoLayer ? layer.birth : positions[layer.parent_id].root_birth;
    position.readers.begin = volume_layers.size();
    if (layer.volume_id != 0) {
      volume_layers.push_back(layer_id);
      layer_ids_by_volume.emplace(layer.volume_id, layer_id);
    }
    position.readers.end = volume_layers.size();
    if (!layer.zeroed_ranges.empty()) zeroing_layers.push_back(layer_id);
  }
  // In reverse order, a parent's last child comes first and makes the parent's readers final.
  for (const LayerId layer_id : std::views::reverse(order)) {
    const LayerId parent_id = get_layer(layer_id).parent_id;
    if (parent_id == kNoLayer) continue;
    const LayerPosition& position = positions[layer_id];
    LayerPosition& parent = positions[parent_id];
    parent.order_end = std::max(parent.order_end, position.order_end);
    parent.readers.end = std::max(parent.readers.end, position.readers.end);
    if (parent.readers == position.readers) parent.merge_target_id = position.merge_target_id;
  }
  // In pre-order, a chain's last layer follows the others. A volume writes to its own layer.
  for (const LayerId layer_id : order) {
    if (positions[layer_id].merge_target_id != layer_id || get_layer(layer_id).volume_id != 0)
      continue;
    merge_into_largest_layer(layers_, layer_id, positions);
  }
}

}  // namespace pairstore
