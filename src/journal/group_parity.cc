#include "journal/group_parity.h"

#include <algorithm>
#include <cstring>

#include "base/sector_checksum.h"

namespace pairstore {
namespace {

using SectorWords = std::array<uint64_t, kSectorSize / sizeof(uint64_t)>;

struct LaneSum {
  SectorWords parity{};
  uint64_t digest = 0;
};

void xor_sector_into(SectorWords& words, ByteSpan sector) {
  SectorWords operand;
  std::memcpy(operand.data(), sector.data(), sizeof(operand));
  for (size_t index = 0; index < words.size(); ++index) words[index] ^= operand[index];
}

// A lane's digest is the sum of these terms. The odd factor tells equal sectors apart.
uint64_t compute_digest_term(ByteSpan sector, uint64_t offset) {
  return compute_sector_hash(sector) * ((2 * (offset / kSectorSize)) + 1);
}

// Returns nullopt if a sector is unreadable.
std::optional<LaneSum> compute_lane_sum(const ParityDescriptor& descriptor, size_t lane_index,
                                        SectorFinder find_sector) {
  LaneSum sum;
  for (uint64_t offset = descriptor.begin_offset + (lane_index * kSectorSize);
       offset < descriptor.get_parity_offset(); offset += descriptor.lane_count * kSectorSize) {
    const std::optional<ByteSpan> sector = find_sector(offset);
    if (!sector) return std::nullopt;
    xor_sector_into(sum.parity, *sector);
    sum.digest += compute_digest_term(*sector, offset);
  }
  return sum;
}

}  // namespace

void store_group_parity(MutableByteSpan ring_memory, uint64_t begin_offset, uint64_t padding_offset,
                        uint64_t end_offset) {
  const auto get_sector = [ring_memory](uint64_t offset) {
    return ring_memory.subspan(offset % ring_memory.size(), kSectorSize);
  };
  const uint64_t sector_count = (end_offset - padding_offset - sizeof(RecordHeader)) / kSectorSize;
  ParityDescriptor descriptor{
      .begin_offset = align_down(begin_offset, kSectorSize),
      .end_offset = end_offset,
      .lane_count = std::min<uint64_t>(sector_count - 1, ParityDescriptor::kMaxLaneCount)};
  for (size_t index = 0; index < descriptor.lane_count; ++index) {
    const LaneSum sum = compute_lane_sum(descriptor, index, get_sector).value_or(LaneSum());
    copy_into(get_sector(descriptor.get_parity_offset() + (index * kSectorSize)),
              view_struct_bytes(sum.parity));
    descriptor.lane_digests[index] = sum.digest;
  }
  copy_into(get_sector(end_offset - kSectorSize), view_struct_bytes(descriptor));
}

std::optional<ParityDescriptor> decode_parity_descriptor(ByteSpan last_sector,
                                                         uint64_t end_offset) {
  const std::optional<ParityDescriptor> descriptor = consume_struct<ParityDescriptor>(last_sector);
  if (!descriptor || descriptor->end_offset != end_offset || descriptor->lane_count == 0 ||
      descriptor->lane_count > ParityDescriptor::kMaxLaneCount ||
      descriptor->begin_offset % kSectorSize != 0 || descriptor->begin_offset >= end_offset ||
      end_offset - descriptor->begin_offset <= (descriptor->lane_count + 1) * kSectorSize) {
    return std::nullopt;
  }
  return descriptor;
}

std::map<uint64_t, Bytes> rebuild_wrong_sectors(const ParityDescriptor& descriptor,
                                                SectorFinder find_sector) {
  std::map<uint64_t, Bytes> sectors;
  for (size_t index = 0; index < descriptor.lane_count; ++index) {
    const std::optional<LaneSum> sum = compute_lane_sum(descriptor, index, find_sector);
    const auto parity = find_sector(descriptor.get_parity_offset() + (index * kSectorSize));
    if (!sum || !parity || sum->digest == descriptor.lane_digests[index]) continue;
    SectorWords syndrome = sum->parity;
    xor_sector_into(syndrome, *parity);
    for (uint64_t offset = descriptor.begin_offset + (index * kSectorSize);
         offset < descriptor.get_parity_offset(); offset += descriptor.lane_count * kSectorSize) {
      const ByteSpan stored = find_sector(offset).value_or(ByteSpan());
      SectorWords words = syndrome;
      xor_sector_into(words, stored);
      const ByteSpan candidate = view_struct_bytes(words);
      if (sum->digest - compute_digest_term(stored, offset) +
              compute_digest_term(candidate, offset) ==
          descriptor.lane_digests[index]) {
        sectors.emplace(offset, copy_bytes(candidate));
        break;
      }
    }
  }
  return sectors;
}

}  // namespace pairstore
