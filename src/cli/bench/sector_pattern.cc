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

}  // namespace

void fill_sectors(SectorLabel first_label, MutableByteSpan data) {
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
  if (seed != hash_label(label)) return std::nullopt;
  uint64_t difference = 0;
#pragma GCC unroll 6
  for (size_t index = kHeaderWordCount; index < kWordsPerSector; ++index) {
    difference |= stream.generate_word() ^ load_word(sector_data, index);
  }
  return difference == 0 ? std::optional(label) : std::nullopt;
}

}  // namespace pairstore
