#include "store/log/family_encoding.h"

namespace pairstore {
namespace {

using FamilyMessage = proto::StoreManifest::Family;

constexpr int kValuesPerPackedLayer = 7;
constexpr Duration kRecordListingCost(100);

enum class FamilyRecordKind : uint32_t {  // NOLINT(performance-enum-size)
  kFamily = 1,                            // A FamilyMessage without layers.
  kLayerPage = 2,                         // A FamilyMessage with only layers.
  kIndexPage = 3,                         // An array of FamilyIndex::Entry.
};

struct FamilyRecordHeader {
  FamilyRecordKind kind;
  FamilyId family_id;  // 0 in an index page.
  uint32_t page_index;
  uint32_t payload_size;
};
static_assert(FixedLayout<FamilyRecordHeader> && sizeof(FamilyRecordHeader) == 16);
static_assert(FixedLayout<FamilyIndex::Entry> && sizeof(FamilyIndex::Entry) == 8);

SharedBytes make_family_record(FamilyRecordHeader header, ByteSpan payload) {
  header.payload_size = payload.size();
  return SharedBytes(concatenate_bytes(std::array{view_struct_bytes(header), payload}));
}

SharedBytes make_family_record(FamilyRecordHeader header, const FamilyMessage& message) {
  return make_family_record(header, view_as_bytes(message.SerializeAsString()));
}

void encode_layer(LayerId layer_id, const Layer& layer, FamilyMessage& message) {
  proto::StoreManifest::Layer& encoded = *message.add_layers();
  encoded.set_layer_id(layer_id);
  encoded.set_parent_id(layer.parent_id);
  encoded.set_volume_id(layer.volume_id);
  encoded.set_mapped_blocks(layer.mapped_blocks);
  encoded.set_entry_count(layer.entry_count);
  encoded.set_predates_sweep(layer.predates_sweep);
  encoded.set_birth(layer.birth);
  encoded.set_data_blocks(layer.data_blocks);
  encoded.set_stamp(layer.stamp);
  for (const BlockInterval& range : layer.zeroed_ranges) {
    encoded.add_zeroed_range_bounds(range.begin);
    encoded.add_zeroed_range_bounds(range.end);
  }
}

FamilyMessage encode_layer_page(const LayerTable& layers, size_t page_index) {
  FamilyMessage message;
  for (const LayerId layer_id : layers.list_page_ids(page_index)) {
    const Layer& layer = layers.get_layer(layer_id);
    if (!layer.zeroed_ranges.empty()) {
      encode_layer(layer_id, layer, message);
      continue;
    }
    const std::array<uint64_t, kValuesPerPackedLayer> values{
        layer_id,          layer.parent_id, layer.volume_id,  layer.mapped_blocks,
        layer.entry_count, layer.birth,     layer.data_blocks};
    message.mutable_packed_layers()->Add(values.begin(), values.end());
    message.add_packed_stamps(layer.stamp);
  }
  if (std::ranges::all_of(message.packed_stamps(), std::logical_not()))
    message.clear_packed_stamps();
  return message;
}

void decode_layers(const FamilyMessage& message, LayerTable& layers) {
  for (const proto::StoreManifest::Layer& encoded : message.layers()) {
    Layer layer{.parent_id = static_cast<LayerId>(encoded.parent_id()),
                .volume_id = encoded.volume_id(),
                .mapped_blocks = encoded.mapped_blocks(),
                .entry_count = encoded.entry_count(),
                .predates_sweep = encoded.predates_sweep(),
                .birth = encoded.birth(),
                .data_blocks = encoded.data_blocks(),
                .stamp = encoded.stamp()};
    const auto& bounds = encoded.zeroed_range_bounds();
    for (int index = 0; index + 1 < bounds.size(); index += 2) {
      layer.zeroed_ranges.push_back({bounds[index], bounds[index + 1]});
    }
    layers.insert_layer(encoded.layer_id(), std::move(layer));
  }
  auto stamp = message.packed_stamps().begin();
  for (std::span values(message.packed_layers().data(), message.packed_layers_size());
       values.size() >= kValuesPerPackedLayer; values = values.subspan(kValuesPerPackedLayer)) {
    layers.insert_layer(values[0],
                        {.parent_id = static_cast<LayerId>(values[1]),
                         .volume_id = static_cast<VolumeId>(values[2]),
                         .mapped_blocks = values[3],
                         .entry_count = values[4],
                         .birth = static_cast<uint32_t>(values[5]),
                         .data_blocks = values[6],
                         .stamp = stamp == message.packed_stamps().end() ? 0 : *stamp++});
  }
}

FamilyMessage encode_family_attributes(const VolumeFamily& family) {
  FamilyMessage message;
  if (const auto used_blocks = family.get_used_blocks()) message.set_used_blocks(*used_blocks);
  if (const auto located_bytes = family.get_located_bytes()) {
    message.set_located_bytes(*located_bytes);
  }
  message.set_needs_recount(family.needs_recount());
  if (const std::optional<Sweep>& sweep = family.get_sweep()) {
    message.mutable_sweep()->set_next_chunk(sweep->next_chunk);
    message.mutable_sweep()->set_must_repeat(sweep->must_repeat);
  }
  return message;
}

VolumeFamily make_family(const FamilyMessage& attributes, LayerTable layers) {
  std::optional<Sweep> sweep;
  if (attributes.has_sweep()) {
    sweep = {attributes.sweep().next_chunk(), attributes.sweep().must_repeat()};
  }
  std::optional<uint64_t> used_blocks;
  if (attributes.has_used_blocks()) used_blocks = attributes.used_blocks();
  VolumeFamily family(std::move(layers), sweep, used_blocks, attributes.needs_recount());
  if (attributes.has_located_bytes()) family.set_located_bytes(attributes.located_bytes());
  return family;
}

FamilyHandle::Records encode_family_records(FamilyId family_id, const VolumeFamily& family) {
  FamilyHandle::Records records{
      make_family_record({FamilyRecordKind::kFamily, family_id}, encode_family_attributes(family))};
  const LayerTable& layers = family.get_layers();
  for (uint32_t index = 0; index < layers.get_pages().size(); ++index) {
    const LayerTable::Page& page = layers.get_pages()[index];
    if (page.get_contents().id_mask == 0) continue;
    if (page.get_record().empty()) {
      page.get_record() = make_family_record({FamilyRecordKind::kLayerPage, family_id, index},
                                             encode_layer_page(layers, index));
    }
    records.push_back(page.get_record());
  }
  return records;
}

VolumeFamily decode_family_records(const FamilyHandle::Records& records) {
  FamilyMessage attributes;
  FamilyMessage page;
  LayerTable layers;
  for (const SharedBytes& record : records) {
    ByteSpan payload = record.get_bytes();
    const auto header = consume_struct<FamilyRecordHeader>(payload);
    PAIRSTORE_CHECK(header);
    const bool is_page = header->kind == FamilyRecordKind::kLayerPage;
    FamilyMessage& message = is_page ? page : attributes;
    PAIRSTORE_CHECK(message.ParseFromArray(payload.data(), static_cast<int>(payload.size())));
    if (!is_page) continue;
    decode_layers(page, layers);
    layers.get_pages().at(header->page_index).get_record() = record;
  }
  return make_family(attributes, std::move(layers));
}

}  // namespace

Task<std::vector<SharedBytes>> list_family_records(const BlockMapState& map, TimeSlicer& slicer) {
  std::vector<SharedBytes> records;
  for (const auto& entry : map.families) {
    FamilyHandle::Records& family_records = entry.second.get_records();
    if (family_records.empty()) {
      family_records = encode_family_records(entry.first, *entry.second);
      co_await slicer.reserve_time(kRecordListingCost * entry.second->get_layers().size());
    }
    records.insert(records.end(), family_records.begin(), family_records.end());
  }
  for (const auto& [page_index, page] : map.family_ids.get_pages()) {
    if (page.get_record().empty()) {
      page.get_record() = make_family_record({FamilyRecordKind::kIndexPage, 0, page_index},
                                             std::as_bytes(std::span(page.get_contents())));
    }
    records.push_back(page.get_record());
  }
  co_return records;
}

Status load_family_records(const SharedBytes& records, BlockMapState& map) {
  if (records.empty()) return {};
  absl::btree_map<FamilyId, std::pair<FamilyHandle::Records, FamilyMessage>> families;
  FamilyIndex::PageMap index_pages;
  for (size_t offset = 0; offset < records.size();) {
    ByteSpan payload = records.get_bytes().subspan(offset);
    const auto header = consume_struct<FamilyRecordHeader>(payload);
    const auto make_malformed_error = [offset] {
      return make_error(ErrorCode::kCorruption, "the family record at offset {} is malformed",
                        offset);
    };
    if (!header || header->payload_size > payload.size()) return make_malformed_error();
    payload = payload.first(header->payload_size);
    SharedBytes record = records.make_slice(offset, sizeof(*header) + payload.size());
    offset += record.size();
    if (header->kind == FamilyRecordKind::kIndexPage) {
      if (payload.size() % sizeof(FamilyIndex::Entry) != 0) return make_malformed_error();
      FamilyIndex::Page& page = index_pages[header->page_index];
      page.get_mutable_contents().resize(payload.size() / sizeof(FamilyIndex::Entry));
      copy_into(std::as_writable_bytes(std::span(page.get_mutable_contents())), payload);
      page.get_record() = std::move(record);
      continue;
    }
    auto& [family_records, attributes] = families[header->family_id];
    family_records.push_back(std::move(record));
    if (header->kind == FamilyRecordKind::kLayerPage) continue;
    if (header->kind != FamilyRecordKind::kFamily ||
        !attributes.ParseFromArray(payload.data(), static_cast<int>(payload.size()))) {
      return make_malformed_error();
    }
  }
  map.family_ids = FamilyIndex(std::move(index_pages));
  for (auto& [family_id, family] : families) {
    map.families.emplace(family_id, FamilyHandle(std::move(family.first), decode_family_records,
                                                 family.second.has_sweep()));
  }
  return {};
}

void encode_inline_families(const BlockMapState& map, proto::StoreManifest& manifest) {
  for (const auto& [family_id, family] : map.families) {
    FamilyMessage& message = *manifest.add_families() = encode_family_attributes(*family);
    message.set_family_id(family_id);
    for (const LayerId layer_id : family->get_layers().list_ids()) {
      encode_layer(layer_id, family->get_layer(layer_id), message);
    }
  }
}

void decode_inline_families(const proto::StoreManifest& manifest, BlockMapState& map) {
  for (const FamilyMessage& message : manifest.families()) {
    LayerTable layers;
    decode_layers(message, layers);
    auto family = std::make_shared<const VolumeFamily>(make_family(message, std::move(layers)));
    for (const LayerId layer_id : family->get_volume_layers()) {
      map.family_ids.insert_volume(family->get_layer(layer_id).volume_id, message.family_id());
    }
    map.families.emplace(message.family_id(), std::move(family));
  }
}

}  // namespace pairstore
