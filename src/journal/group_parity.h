// Parity sectors in the padding that ends a group of the disk log. A sector that every log disk
// lacks can be torn or damaged, and rebuilding it is correct in both cases.
// docs/formats/journal.md describes the layout.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <optional>

#include "journal/record.h"

namespace pairstore {

// The padding's header, one parity sector, and the sector with the descriptor and the trailer.
inline constexpr uint64_t kMinParityPaddingSize = sizeof(RecordHeader) + (2 * kSectorSize);

struct ParityDescriptor {
  static constexpr size_t kMaxLaneCount = kBlockSize / kSectorSize;

  // The parity sectors lie between this offset and the group's last sector.
  [[nodiscard]] uint64_t get_parity_offset() const {
    return end_offset - ((lane_count + 1) * kSectorSize);
  }

  uint64_t begin_offset;
  uint64_t end_offset;
  // Sector i after begin_offset belongs to lane i % lane_count, which has one parity sector.
  uint64_t lane_count;
  std::array<uint64_t, kMaxLaneCount> lane_digests;
};
static_assert(FixedLayout<ParityDescriptor>);

// Stores the parity of the bytes from begin_offset on in the padding record that lies between
// padding_offset and end_offset, and has at least kMinParityPaddingSize bytes.
void store_group_parity(MutableByteSpan ring_memory, uint64_t begin_offset, uint64_t padding_offset,
                        uint64_t end_offset);

// Returns nullopt unless last_sector ends a group with parity at end_offset.
std::optional<ParityDescriptor> decode_parity_descriptor(ByteSpan last_sector, uint64_t end_offset);

// Returns the sector at a journal offset, or nullopt if it is unreadable.
using SectorFinder = absl::FunctionRef<std::optional<ByteSpan>(uint64_t offset)>;

// Returns the correct bytes, by journal offset, of each sector that is its lane's only wrong one.
std::map<uint64_t, Bytes> rebuild_wrong_sectors(const ParityDescriptor& descriptor,
                                                SectorFinder find_sector);

// Returns true if the digests rule out that the group holds bytes at offset. Each of its other
// sectors may be correct in either of two copies. Returns false if too many of those differ, or one
// is unreadable in both.
bool do_digests_reject_bytes(const ParityDescriptor& descriptor, uint64_t offset, ByteSpan bytes,
                             SectorFinder find_first_sector, SectorFinder find_second_sector);

}  // namespace pairstore
