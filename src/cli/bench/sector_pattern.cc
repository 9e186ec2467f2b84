#include "cli/bench/sector_pattern.h"

#include "base/types.h"
#include "cli/bench/fast_random.h"

namespace pairstore {
namespace {

constexpr uint64_t kPatternVersion = 1;
constexpr size_t kWordsPerSector = kSectorSize / sizeof(uint64_t);
constexpr size_t kHeaderWordCount = 4;

uint64_t hash_label(const SectorLabel& label) {
  uint64_t hash = kPatternVersion;
  for (const uint64_t field : {label.volume_key, label.sector, label.value}) {
    hash = FastRandom(hash ^ field).generate_word();
  }
  return hash;
}

void store_word(MutableByteSpan data, size_t index, uint64_t word) {
  std::memcpy(&data[index * sizeof(word)], &word, sizeof(word));
}

uint64_t load_word(ByteSpan data, size_t index) {
  uint64_t word = 0;
  std::memcpy(&word, &data[index * sizeof(word)], sizeof(word));
  return word;
}

void fill_compressible_sector(const SectorLabel& label, uint32_t redundancy, MutableByteSpan data) {
  constexpr uint64_t kConstantWord = 0x6f74732072696170;
  const uint64_t seed = hash_label(label) ^ redundancy;
  FastRandom stream(seed);
  store_word(data, 0, seed);
  store_word(data, 1, stream.generate_word() ^ label.volume_key);
  store_word(data, 2, stream.generate_word() ^ label.sector);
  store_word(data, 3, stream.generate_word() ^ label.value);
  for (size_t index = kHeaderWordCount; index < kWordsPerSector; ++index) {
    store_word(data, index, kConstantWord);
  }
  const uint32_t field_count = kMaxRedundancy - redundancy;
  for (uint32_t field = 0; field < field_count; ++field) {
    store_word(data, kHeaderWordCount + (field * kMaxRedundancy / field_count),
               kConstantWord ^ (stream.generate_word() >> 32U));
  }
}

bool is_compressible_sector(const SectorLabel& label, uint64_t redundancy, ByteSpan data) {
  if (redundancy > kMaxRedundancy) return false;
  std::array<std::byte, kSectorSize> expected;
  fill_compressible_sector(label, redundancy, expected);
  return std::memcmp(data.data(), expected.data(), kSectorSize) == 0;
}

}  // namespace

void fill_sectors(SectorLabel first_label, MutableByteSpan data, uint32_t redundancy) {
  for (; redundancy != 0 && !data.empty(); ++first_label.sector) {
    fill_compressible_sector(first_label, redundancy, data);
    data = data.subspan(kSectorSize);
  }
  for (SectorLabel label = first_label; !data.empty(); ++label.sector) {
    const uint64_t seed = hash_label(label);
    FastRandom stream(seed);
    store_word(data, 0, seed);
    store_word(data, 1, stream.generate_word() ^ label.volume_key);
    store_word(data, 2, stream.generate_word() ^ label.sector);
    store_word(data, 3, stream.generate_word() ^ label.value);
#pragma GCC unroll 6
    for (size_t index = kHeaderWordCount; index < kWordsPerSector; ++index) {
      store_word(data, index, stream.generate_word());
    }
    data = data.subspan(kSectorSize);
  }
}

std::optional<SectorLabel> decode_sector(ByteSpan sector_data) {
  const uint64_t seed = load_word(sector_data, 0);
  FastRandom stream(seed);
  const SectorLabel label{.volume_key = stream.generate_word() ^ load_word(sector_data, 1),
                          .sector = stream.generate_word() ^ load_word(sector_data, 2),
                          .value = stream.generate_word() ^ load_word(sector_data, 3)};
  if (const uint64_t redundancy = seed ^ hash_label(label); redundancy != 0) {
    return is_compressible_sector(label, redundancy, sector_data) ? std::optional(label)
                                                                  : std::nullopt;
  }
  uint64_t difference = 0;
#pragma GCC unroll 6
  for (size_t index = kHeaderWordCount; index < kWordsPerSector; ++index) {
    difference |= stream.generate_word() ^ load_word(sector_data, index);
  }
  return difference == 0 ? std::optional(label) : std::nullopt;
}

}  // namespace pairstore
