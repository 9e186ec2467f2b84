// A fragment is a compressed data block. Fragments are packed into cells, and one can continue in
// the next cell of its column. docs/formats/store.md has the layouts.
#pragma once

#include "base/bit_mixing.h"
#include "store/segments/segment_log.h"
#include "store/tree/tree_page.h"

namespace pairstore {

// A fragment consists of whole granules. A cell's last 4 bytes give it its predetermined checksum.
inline constexpr size_t kGranuleSize = 66;
inline constexpr size_t kCellPayloadSize = kGranulesPerCell * kGranuleSize;
static_assert(kCellPayloadSize + sizeof(uint32_t) == kBlockSize);
// A block that needs more is stored as it is.
inline constexpr uint32_t kMaxFragmentGranules = 52;
inline constexpr size_t kMaxFragmentSize = kMaxFragmentGranules * kGranuleSize;

enum class CompressionAlgorithm : uint8_t { kLz4 = 1 };

// The start of a fragment. Only what follows it is encrypted, so moving it needs no key.
struct FragmentHeader {
  TreeKey key;              // In the location tree.
  uint32_t block_checksum;  // Of the uncompressed block, as the journal held it.
  VolumeId lineage_id;
  CompressionAlgorithm algorithm;
  SectorMask zero_sectors;  // They were stored as zeros, and not as encrypted data.
  uint16_t reserved;
};
static_assert(FixedLayout<FragmentHeader> && sizeof(FragmentHeader) == 24);

inline TreeKey get_fragment_key(ByteSpan fragment) {
  return consume_struct<FragmentHeader>(fragment).value().key;
}

inline void set_fragment_key(std::byte* fragment, TreeKey key) {
  std::memcpy(&fragment[offsetof(FragmentHeader, key)], &key, sizeof(key));
}

struct Fragment {
  BlockAddress cell_address;
  // It determines the cell's checksum. That of the next cell of the column is one higher, so one
  // location entry can verify both.
  uint32_t cell_seed;
  uint32_t first_granule;
  uint32_t granule_count;

  [[nodiscard]] size_t get_size() const { return granule_count * kGranuleSize; }
  [[nodiscard]] bool continues_in_next_cell() const {
    return first_granule + granule_count > kGranulesPerCell;
  }
};

namespace fragment_internal {

inline constexpr unsigned kFlagShift = 62;
inline constexpr unsigned kFirstGranuleShift = 56;
inline constexpr unsigned kWidthShift = 52;
inline constexpr unsigned kMinWidth = kSegmentOffsetBits - 15;
inline constexpr unsigned kGranuleBits = 6;
inline constexpr unsigned kSeedBits = 32 - kGranuleBits;

}  // namespace fragment_internal

constexpr uint64_t get_low_bits(uint64_t value, unsigned bit_count) {
  return value & ((uint64_t{1} << bit_count) - 1);
}

// The checksums of a seed and of the seeds after it are unrelated.
constexpr uint32_t get_cell_checksum(uint32_t cell_seed) {
  return mix_bits(~get_low_bits(cell_seed, fragment_internal::kSeedBits));
}

// True for a result of encode_fragment(), whose members are neither an address nor a checksum.
constexpr bool is_fragment(BlockPointer pointer) {
  return pointer.address >> fragment_internal::kFlagShift == 1;
}

// The other fields take the bits that the offset does not need: small segments have small offsets,
// and large ones have small IDs.
inline BlockPointer encode_fragment(const Fragment& fragment) {
  namespace layout = fragment_internal;
  const uint32_t offset = get_segment_offset(fragment.cell_address);
  const uint64_t width = std::max<uint64_t>(std::bit_width(offset), layout::kMinWidth);
  const uint64_t address = (get_segment_id(fragment.cell_address) << width) | offset;
  PAIRSTORE_CHECK(address >> layout::kWidthShift == 0);
  return {(uint64_t{1} << layout::kFlagShift) |
              (uint64_t{fragment.first_granule} << layout::kFirstGranuleShift) |
              ((width - layout::kMinWidth) << layout::kWidthShift) | address,
          (fragment.cell_seed << layout::kGranuleBits) | fragment.granule_count};
}

inline Fragment decode_fragment(BlockPointer pointer) {
  namespace layout = fragment_internal;
  const unsigned width =
      layout::kMinWidth + get_low_bits(pointer.address >> layout::kWidthShift,
                                       layout::kFirstGranuleShift - layout::kWidthShift);
  const SegmentId segment_id = get_low_bits(pointer.address, layout::kWidthShift) >> width;
  return {make_block_address(segment_id, get_low_bits(pointer.address, width)),
          pointer.checksum >> layout::kGranuleBits,
          static_cast<uint32_t>(
              get_low_bits(pointer.address >> layout::kFirstGranuleShift, layout::kGranuleBits)),
          static_cast<uint32_t>(get_low_bits(pointer.checksum, layout::kGranuleBits))};
}

// Returns the address of a whole block, or that of a fragment's first cell.
inline BlockAddress get_cell_address(BlockPointer pointer) {
  return is_fragment(pointer) ? decode_fragment(pointer).cell_address : pointer.address;
}

// Returns what a data block counts against the pool's capacity.
inline uint64_t get_stored_size(BlockPointer pointer) {
  return is_fragment(pointer) ? decode_fragment(pointer).get_size() : kBlockSize;
}

// The fragments that start in a cell. They are contiguous.
struct CellDirectory {
  uint32_t cell_seed = 0;
  uint64_t start_mask = 0;  // Bit i is set if a fragment starts at granule i.
  uint32_t last_granule_count = 0;

  [[nodiscard]] BlockTag make_tag() const {
    return {std::to_underlying(BlockKind::kPackedData) | (last_granule_count << CHAR_BIT),
            cell_seed, static_cast<uint32_t>(start_mask), static_cast<uint32_t>(start_mask >> 32U)};
  }
};

// Replaces each packed cell among the blocks of a stripe with the fragments that start in it. Their
// keys are in the cells, so their tags have only the kind, kPackedData.
inline std::vector<TaggedBlock> list_stored_blocks(std::span<const TaggedBlock> cells) {
  std::vector<TaggedBlock> blocks;
  blocks.reserve(cells.size());
  for (const auto& [pointer, tag] : cells) {
    if (get_tag_kind(tag) != BlockKind::kPackedData) {
      blocks.push_back({pointer, tag});
      continue;
    }
    for (uint64_t starts = (uint64_t{tag[3]} << 32U) | tag[2]; starts != 0;) {
      const uint32_t first_granule = std::countr_zero(starts);
      starts &= starts - 1;
      const uint32_t granule_count =
          starts == 0 ? tag[0] >> CHAR_BIT : std::countr_zero(starts) - first_granule;
      blocks.push_back({encode_fragment({pointer.address, tag[1], first_granule, granule_count}),
                        make_block_tag(BlockKind::kPackedData)});
    }
  }
  return blocks;
}

}  // namespace pairstore
