#include "cli/bench/sector_pattern.h"

#include <array>
#include <utility>

#include "base/types.h"
#include "cli/bench/fast_random.h"

namespace pairstore {
namespace {

constexpr size_t kWordsPerSector = kSectorSize / sizeof(uint64_t);
constexpr size_t kHeaderWordCount = 4;

// Releases up to feature level 4 write kStream, which costs a multiplication per word.
enum class PatternVersion : uint8_t { kStream = 1, kTable = 2 };

using SectorWords = std::array<uint64_t, kWordsPerSector>;

SectorWords generate_stream(uint64_t seed) {
  SectorWords words{};
  FastRandom stream(seed);
  for (uint64_t& word : std::span(words).subspan(1)) word = stream.generate_word();
  return words;
}

const SectorWords& get_table() {
  static const SectorWords table = generate_stream(0);
  return table;
}

uint64_t hash_label(PatternVersion version, const SectorLabel& label) {
  uint64_t hash = std::to_underlying(version);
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

// The pseudorandom value of word i is masks[i] + addend.
std::optional<SectorLabel> decode_words(ByteSpan data, PatternVersion version,
                                        const SectorWords& masks, uint64_t addend) {
  const auto unmask_word = [&](size_t index) {
    return load_word(data, index) ^ (masks[index] + addend);
  };
  const SectorLabel label{
      .volume_key = unmask_word(1), .sector = unmask_word(2), .value = unmask_word(3)};
  if (load_word(data, 0) != hash_label(version, label)) return std::nullopt;
  uint64_t difference = 0;
#pragma GCC unroll 6
  for (size_t index = kHeaderWordCount; index < kWordsPerSector; ++index) {
    difference |= unmask_word(index);
  }
  return difference == 0 ? std::optional(label) : std::nullopt;
}

void fill_compressible_sector(const SectorLabel& label, uint32_t redundancy, MutableByteSpan data) {
  constexpr uint64_t kConstantWord = 0x6f74732072696170;
  const uint64_t seed = hash_label(PatternVersion::kTable, label) ^ redundancy;
  store_word(data, 0, seed);
  store_word(data, 1, (get_table()[1] + seed) ^ label.volume_key);
  store_word(data, 2, (get_table()[2] + seed) ^ label.sector);
  store_word(data, 3, (get_table()[3] + seed) ^ label.value);
  for (size_t index = kHeaderWordCount; index < kWordsPerSector; ++index) {
    store_word(data, index, kConstantWord);
  }
  FastRandom stream(seed);
  const uint32_t field_count = kMaxRedundancy - redundancy;
  for (uint32_t field = 0; field < field_count; ++field) {
    store_word(data, kHeaderWordCount + (field * kMaxRedundancy / field_count),
               kConstantWord ^ (stream.generate_word() >> 32U));
  }
}

std::optional<SectorLabel> decode_compressible_sector(ByteSpan data) {
  const uint64_t seed = load_word(data, 0);
  const auto unmask_word = [&](size_t index) {
    return load_word(data, index) ^ (get_table()[index] + seed);
  };
  const SectorLabel label{
      .volume_key = unmask_word(1), .sector = unmask_word(2), .value = unmask_word(3)};
  const uint64_t redundancy = seed ^ hash_label(PatternVersion::kTable, label);
  if (redundancy == 0 || redundancy > kMaxRedundancy) return std::nullopt;
  std::array<std::byte, kSectorSize> expected{};
  fill_compressible_sector(label, redundancy, expected);
  if (std::memcmp(data.data(), expected.data(), kSectorSize) != 0) return std::nullopt;
  return label;
}

}  // namespace

void fill_sectors(SectorLabel first_label, MutableByteSpan data, uint32_t redundancy) {
  for (; redundancy != 0 && !data.empty(); ++first_label.sector) {
    fill_compressible_sector(first_label, redundancy, data);
    data = data.subspan(kSectorSize);
  }
  const SectorWords table = get_table();  // A copy cannot alias data, so the loop is vectorized.
  for (SectorLabel label = first_label; !data.empty(); ++label.sector) {
    const uint64_t seed = hash_label(PatternVersion::kTable, label);
    store_word(data, 0, seed);
    store_word(data, 1, (table[1] + seed) ^ label.volume_key);
    store_word(data, 2, (table[2] + seed) ^ label.sector);
    store_word(data, 3, (table[3] + seed) ^ label.value);
#pragma GCC unroll 6
    for (size_t index = kHeaderWordCount; index < kWordsPerSector; ++index) {
      store_word(data, index, table[index] + seed);
    }
    data = data.subspan(kSectorSize);
  }
}

std::optional<SectorLabel> decode_sector(ByteSpan sector_data) {
  const uint64_t seed = load_word(sector_data, 0);
  if (const auto label = decode_words(sector_data, PatternVersion::kTable, get_table(), seed)) {
    return label;
  }
  if (const auto label = decode_compressible_sector(sector_data)) return label;
  return decode_words(sector_data, PatternVersion::kStream, generate_stream(seed), 0);
}

}  // namespace pairstore
