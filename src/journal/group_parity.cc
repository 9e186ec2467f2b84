#include "journal/group_parity.h"

#include <algorithm>
#include <cstring>
#include <vector>

#include "base/sector_checksum.h"

namespace pairstore {
namespace {

using SectorWords = std::array<uint64_t, kSectorSize / sizeof(uint64_t)>;

// The 2^12 combinations match a wrong digest with a probability of 2^-52.
constexpr size_t kMaxDifferingSectorCount = 12;

struct LaneSum {
  SectorWords parity{};
  uint64_t digest = 0;
};

// A copy of the whole operand would double the time, and GCC does not vectorize a loop over bytes
// that may alias words.
void xor_sector_into(SectorWords& words, ByteSpan sector) {
  using Vector = uint64_t __attribute__((vector_size(16)));
#pragma GCC unroll 32
  for (size_t offset = 0; offset < kSectorSize; offset += sizeof(Vector)) {
    uint64_t* destination = &words[offset / sizeof(uint64_t)];
    Vector sum;
    Vector operand;
    std::memcpy(&sum, destination, sizeof(sum));
    std::memcpy(&operand, &sector[offset], sizeof(operand));
    sum ^= operand;
    std::memcpy(destination, &sum, sizeof(sum));
  }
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

// Returns the digest term of sector after the part of bytes that overlaps it has replaced its own.
uint64_t compute_patched_term(ByteSpan sector, uint64_t sector_offset, uint64_t offset,
                              ByteSpan bytes) {
  const uint64_t begin_offset = std::max(sector_offset, offset);
  const uint64_t end_offset = std::min(sector_offset + kSectorSize, offset + bytes.size());
  if (begin_offset >= end_offset) return compute_digest_term(sector, sector_offset);
  Bytes patched = copy_bytes(sector);
  copy_into(std::span(patched).subspan(begin_offset - sector_offset),
            bytes.subspan(begin_offset - offset, end_offset - begin_offset));
  return compute_digest_term(patched, sector_offset);
}

// True if first_digest, plus any subset of differences, can be expected_digest.
bool can_reach_digest(uint64_t first_digest, const std::vector<uint64_t>& differences,
                      uint64_t expected_digest) {
  if (differences.size() > kMaxDifferingSectorCount) return true;
  std::vector digests{first_digest};
  for (const uint64_t difference : differences) {
    for (size_t index = digests.size(); index > 0; --index) {
      digests.push_back(digests[index - 1] + difference);
    }
  }
  return std::ranges::count(digests, expected_digest) > 0;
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
  // One sequential pass, which the hardware prefetches, serves all lanes.
  std::array<SectorWords, ParityDescriptor::kMaxLaneCount> parities{};
  size_t lane_index = 0;
  size_t memory_offset = descriptor.begin_offset % ring_memory.size();
  for (uint64_t offset = descriptor.begin_offset; offset < descriptor.get_parity_offset();
       offset += kSectorSize) {
    const ByteSpan sector = ring_memory.subspan(memory_offset, kSectorSize);
    descriptor.lane_digests[lane_index] += compute_digest_term(sector, offset);
    xor_sector_into(parities[lane_index], sector);
    if (++lane_index == descriptor.lane_count) lane_index = 0;
    memory_offset += kSectorSize;
    if (memory_offset == ring_memory.size()) memory_offset = 0;
  }
  for (size_t index = 0; index < descriptor.lane_count; ++index) {
    copy_into(get_sector(descriptor.get_parity_offset() + (index * kSectorSize)),
              view_struct_bytes(parities[index]));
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

bool do_digests_reject_bytes(const ParityDescriptor& descriptor, uint64_t offset, ByteSpan bytes,
                             SectorFinder find_first_sector, SectorFinder find_second_sector) {
  for (size_t index = 0; index < descriptor.lane_count; ++index) {
    uint64_t first_digest = 0;
    std::vector<uint64_t> differences;
    bool is_readable = true;
    bool has_bytes = false;
    for (uint64_t start = descriptor.begin_offset + (index * kSectorSize);
         start < descriptor.get_parity_offset(); start += descriptor.lane_count * kSectorSize) {
      const std::optional<ByteSpan> second = find_second_sector(start);
      const std::optional<ByteSpan> first =
          find_first_sector(start).or_else([&] { return second; });
      is_readable = first.has_value();
      if (!first) break;
      has_bytes = has_bytes || (start + kSectorSize > offset && start < offset + bytes.size());
      const uint64_t term = compute_patched_term(*first, start, offset, bytes);
      const uint64_t other_term =
          compute_patched_term(second.value_or(*first), start, offset, bytes);
      first_digest += term;
      if (other_term != term) differences.push_back(other_term - term);
    }
    if (is_readable && has_bytes &&
        !can_reach_digest(first_digest, differences, descriptor.lane_digests[index])) {
      return true;
    }
  }
  return false;
}

}  // namespace pairstore
