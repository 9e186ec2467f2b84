#pragma once

#include <cstdint>

namespace pairstore {

// A multiplicative hash for direct-mapped tables. Unlike absl::Hash it is the same in every
// process, so that a simulator seed replays. Its low bits are suitable as an index.
constexpr uint32_t mix_bits(uint64_t value) {
  constexpr uint64_t kGoldenRatio = 0x9E3779B97F4A7C15;
  const uint64_t product = value * kGoldenRatio;
  return static_cast<uint32_t>(((product ^ (product >> 32U)) * kGoldenRatio) >> 32U);
}

}  // namespace pairstore
