#include "store/map/partial_blocks.h"

namespace pairstore {

const PartialBlock* PartialBlockTable::find_block(TreeKey key) const {
  const auto found = blocks.find(key);
  return found == blocks.end() ? nullptr : &found->second;
}

bool PartialBlockTable::has_blocks_in(KeyRange keys) const {
  return blocks.lower_bound(keys.begin) != blocks.lower_bound(keys.end);
}

OwnedBlocksList PartialBlockTable::list_reserved_slots(ChunkId chunk) const {
  const KeyRange keys = chunk.get_key_range();
  OwnedBlocksList reserved;
  for (auto entry = blocks.lower_bound(keys.begin);
       entry != blocks.end() && entry->first < keys.end; ++entry) {
    if (!entry->second.has_stored_base()) continue;
    reserved.push_back({kNoLayer, entry->second.base_slot, get_block_bit(entry->first.index)});
  }
  for (auto key = retained_keys.lower_bound(keys.begin);
       key != retained_keys.end() && *key < keys.end; ++key) {
    reserved.push_back({kNoLayer, get_location_slot(*key), get_block_bit(key->index)});
  }
  return reserved;
}

void PartialBlockTable::resolve_bases(ChunkId chunk, const ChunkOwnership& ownership) {
  if (!has_blocks_in(chunk.get_key_range())) return;
  for (const OwnedBlocks& version : ownership.get_all_versions()) {
    for_each_bit(version.mask, [&](uint32_t bit_index) {
      auto entry = blocks.find(chunk.get_location_key(version.slot, bit_index));
      while (entry != blocks.end() && entry->second.has_stored_base()) {
        entry = blocks.find(chunk.get_location_key(entry->second.base_slot, bit_index));
      }
      if (entry == blocks.end() || entry->second.base_slot != kUnresolvedSlot) return;
      PartialBlock& block = entry->second;
      if (block.base_birth_limit <= ownership.get_min_birth()) return;
      block.base_slot =
          ownership.get_view(version.layer_id, block.base_birth_limit).get_slot(bit_index);
      block.base_birth_limit = ownership.get_min_birth();
    });
  }
}

std::vector<TreeKey> PartialBlockTable::release_unused_bases() {
  if (retained_keys.empty()) return {};
  absl::btree_set<TreeKey> used_keys;
  for (const auto& [owned_key, owned_block] : blocks) {
    if (retained_keys.contains(owned_key)) continue;
    for (const PartialBlock* block = &owned_block; block != nullptr && block->has_stored_base();) {
      const TreeKey base_key = replace_location_slot(owned_key, block->base_slot);
      block = used_keys.insert(base_key).second ? find_block(base_key) : nullptr;
    }
  }
  std::vector<TreeKey> released_keys;
  std::ranges::set_difference(retained_keys, used_keys, std::back_inserter(released_keys));
  for (const TreeKey key : released_keys) {
    retained_keys.erase(key);
    blocks.erase(key);
  }
  return released_keys;
}

void PartialBlockTable::erase_range(KeyRange keys) {
  blocks.erase(blocks.lower_bound(keys.begin), blocks.lower_bound(keys.end));
  retained_keys.erase(retained_keys.lower_bound(keys.begin), retained_keys.lower_bound(keys.end));
}

}  // namespace pairstore
