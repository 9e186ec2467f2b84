#pragma once

#include <absl/numeric/int128.h>

#include <cstdint>

namespace pairstore {

// A counter-based generator with one multiplication per word, for filling buffers at memory speed.
// Not cryptographically secure. Its output is part of the sector pattern's format.
class FastRandom {
 public:
  explicit FastRandom(uint64_t seed) : state_(seed) {}

  uint64_t generate_word() {
    state_ += 0xa0761d6478bd642f;
    const absl::uint128 product = absl::uint128{state_} * (state_ ^ 0xe7037ed1a0b428db);
    return absl::Uint128High64(product) ^ absl::Uint128Low64(product);
  }
  uint64_t generate_below(uint64_t limit) {
    return absl::Uint128High64(absl::uint128{generate_word()} * limit);
  }
  // Uniform in [0, 1).
  double generate_fraction() { return static_cast<double>(generate_word() >> 11) * 0x1p-53; }

 private:
  uint64_t state_;
};

}  // namespace pairstore
