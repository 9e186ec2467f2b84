// The values of the location tree, and the tags of their data blocks. docs/formats/store.md has
// their layout.
#pragma once

#include "store/map/fragment.h"

namespace pairstore {

struct Location {
  BlockPointer pointer;         // Of a whole block, or see is_fragment().
  SectorMask lost_sectors = 0;  // Reads of them fail, whatever the data block holds there.
};

namespace location_internal {

inline constexpr unsigned kFlagShift = 63;
inline constexpr unsigned kMaskShift = 55;
inline constexpr unsigned kWidthShift = 50;
inline constexpr unsigned kTagMaskShift = 8;

}  // namespace location_internal

// If it is false, entry.get_pointer() is the location.
inline bool has_lost_sectors(const TreeEntry& entry) {
  return (entry.value >> location_internal::kFlagShift) != 0;
}

inline Location decode_location(const TreeEntry& entry) {
  namespace layout = location_internal;
  if (!has_lost_sectors(entry)) return {entry.get_pointer()};
  const auto width = static_cast<unsigned>(
      get_low_bits(entry.value >> layout::kWidthShift, layout::kMaskShift - layout::kWidthShift));
  const SegmentId segment_id = get_low_bits(entry.value, layout::kWidthShift) >> width;
  return {{make_block_address(segment_id, get_low_bits(entry.value, width)), entry.checksum},
          static_cast<SectorMask>(entry.value >> layout::kMaskShift)};
}

// The tag repeats lost_sectors, because garbage collection moves a block without reading its entry.
inline BlockTag make_data_tag(TreeKey key, SectorMask lost_sectors = 0) {
  BlockTag tag = make_block_tag(BlockKind::kData, key);
  tag[0] |= uint32_t{lost_sectors} << location_internal::kTagMaskShift;
  return tag;
}

// The mask takes the bits that the offset does not need: small segments have small offsets, and
// large ones have small IDs.
inline TreeEntry make_location_entry(const TaggedBlock& block) {
  namespace layout = location_internal;
  TreeEntry entry = make_pointer_entry(get_tag_key(block.tag), block.pointer);
  const uint64_t lost_sectors = block.tag[0] >> layout::kTagMaskShift;
  if (lost_sectors == 0) return entry;
  const uint32_t offset = get_segment_offset(entry.value);
  const uint64_t width = std::bit_width(offset);
  const uint64_t address = (get_segment_id(entry.value) << width) | offset;
  PAIRSTORE_CHECK(address >> layout::kWidthShift == 0);
  entry.value = (uint64_t{1} << layout::kFlagShift) | (lost_sectors << layout::kMaskShift) |
                (width << layout::kWidthShift) | address;
  return entry;
}

}  // namespace pairstore
