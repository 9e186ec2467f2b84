#include "store/log/map_encoding.h"

namespace pairstore {
namespace {

// Version 1 did not record its highest slot, and could not handle a chunk with this many versions.
constexpr Slot kVersion1SlotLimit = 32'768;

struct DetachedRecord {
  KeyRange range;
  BlockAddress address;
  uint32_t checksum;
  uint16_t level;
  uint16_t reserved;
  uint64_t serial;
};
static_assert(FixedLayout<DetachedRecord> && sizeof(DetachedRecord) == 48);

struct PartialBlockRecord {
  TreeKey key;
  PartialBlock block;
};
static_assert(FixedLayout<PartialBlockRecord> && sizeof(PartialBlockRecord) == 20);

struct SuspectRecord {
  FamilyId family_id;
  uint32_t chunk_index;
  BlockMask mask;
};
static_assert(FixedLayout<SuspectRecord> && sizeof(SuspectRecord) == 16);

template <FixedLayout Record>
void append_record(const Record& record, std::string& records) {
  records.append(view_as_text(view_struct_bytes(record)));
}

template <FixedLayout Record>
std::vector<Record> split_records(std::string_view records) {
  std::vector<Record> list;
  ByteSpan input = view_as_bytes(records);
  while (const std::optional<Record> record = consume_struct<Record>(input))
    list.push_back(*record);
  return list;
}

void encode_tree(const TreeState& tree, proto::StoreManifest::Tree& message) {
  message.set_address(tree.root.pointer.address);
  message.set_checksum(tree.root.pointer.checksum);
  message.set_level(tree.root.level);
  message.set_detach_count(tree.detach_count);
  message.set_stamp(tree.stamp);
  for (const auto& [range, root, serial] : tree.get_detached()) {
    append_record(DetachedRecord{range, root.pointer.address, root.pointer.checksum,
                                 static_cast<uint16_t>(root.level), 0, serial},
                  *message.mutable_detached_records());
  }
}

TreeState decode_tree(const proto::StoreManifest::Tree& message) {
  TreeState tree{{{message.address(), message.checksum()}, message.level()},
                 message.detach_count()};
  DetachedSubtrees subtrees;
  for (const DetachedRecord& record : split_records<DetachedRecord>(message.detached_records())) {
    subtrees.push_back({record.range,
                        {{record.address, record.checksum}, record.level},
                        static_cast<uint32_t>(record.serial)});
  }
  tree.set_detached(std::move(subtrees));
  tree.stamp = message.stamp();
  return tree;
}

}  // namespace

void encode_block_map(const BlockMapState& map, proto::StoreManifest& manifest) {
  encode_tree(map.ownership_tree, *manifest.mutable_ownership_tree());
  encode_tree(map.location_tree, *manifest.mutable_location_tree());
  encode_tree(map.dead_block_tree, *manifest.mutable_dead_block_tree());
  manifest.set_used_blocks(map.used_blocks);
  manifest.set_saved_bytes(map.saved_bytes);
  manifest.set_next_family_id(map.next_family_id);
  for (const auto& [family_id, purge] : map.purges) {
    proto::StoreManifest::Purge& encoded = *manifest.add_purges();
    encoded.set_family_id(family_id);
    encoded.set_next_chunk(purge.next_chunk);
    encoded.set_counts_blocks(purge.counts_blocks);
  }
  for (const auto& [key, block] : map.partial_blocks.blocks) {
    append_record(PartialBlockRecord{key, block}, *manifest.mutable_partial_block_records());
  }
  for (const TreeKey key : map.partial_blocks.retained_keys) {
    append_record(key, *manifest.mutable_retained_keys());
  }
  manifest.set_slot_limit(map.slot_limit);
  manifest.set_detached_slot_limit(map.detached_slot_limit);
}

BlockMapState decode_block_map(const proto::StoreManifest& manifest) {
  BlockMapState map{decode_tree(manifest.ownership_tree()), decode_tree(manifest.location_tree()),
                    decode_tree(manifest.dead_block_tree()), manifest.used_blocks(),
                    manifest.next_family_id()};
  for (const proto::StoreManifest::Purge& encoded : manifest.purges()) {
    map.purges[encoded.family_id()] = {encoded.next_chunk(), encoded.counts_blocks()};
  }
  for (const auto& record : split_records<PartialBlockRecord>(manifest.partial_block_records())) {
    map.partial_blocks.blocks.emplace(record.key, record.block);
  }
  for (const TreeKey key : split_records<TreeKey>(manifest.retained_keys())) {
    map.partial_blocks.retained_keys.insert(key);
  }
  map.saved_bytes = manifest.saved_bytes();
  map.slot_limit = manifest.slot_limit();
  map.detached_slot_limit = manifest.detached_slot_limit();
  return map;
}

void encode_suspects(const DamageSuspects& suspects, proto::StoreManifest::Suspects& message) {
  for (const auto& [key, mask] : suspects.blocks) {
    append_record(SuspectRecord{key.high, key.low, mask}, *message.mutable_block_records());
  }
  for (const auto& [begin, end] : suspects.addresses.get_intervals()) {
    message.add_address_bounds(begin);
    message.add_address_bounds(end);
  }
  message.set_needs_map_scan(suspects.needs_map_scan);
  message.set_has_overflowed(suspects.has_overflowed);
}

DamageSuspects decode_suspects(const proto::StoreManifest::Suspects& message) {
  DamageSuspects suspects{.needs_map_scan = message.needs_map_scan(),
                          .has_overflowed = message.has_overflowed()};
  for (const SuspectRecord& record : split_records<SuspectRecord>(message.block_records())) {
    suspects.blocks[ChunkId{record.family_id, record.chunk_index}.get_key()] = record.mask;
  }
  const auto& bounds = message.address_bounds();
  for (int index = 0; index + 1 < bounds.size(); index += 2) {
    suspects.addresses.add_interval(bounds[index], bounds[index + 1]);
  }
  return suspects;
}

void upgrade_manifest(proto::StoreManifest& manifest) {
  manifest.set_slot_limit(kVersion1SlotLimit);
  // Only the location tree knows the blocks that version 1 has replaced with kDestroyedBlock.
  manifest.mutable_suspects()->set_needs_map_scan(true);
  for (proto::StoreManifest::Family& family : *manifest.mutable_families()) {
    if (family.layers_size() == 1 && !family.has_sweep()) {
      family.set_used_blocks(family.layers(0).mapped_blocks());
      family.mutable_layers(0)->set_data_blocks(family.used_blocks());
    }
  }
}

}  // namespace pairstore
