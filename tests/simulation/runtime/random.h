#pragma once

#include <initializer_list>
#include <random>

#include "base/types.h"

namespace pairstore::simulation {

// Both bounds are inclusive.
struct DurationRange {
  Duration min{};
  Duration max{};
};

// A seeded generator. It avoids the standard distributions, whose output differs between standard
// libraries, so that a seed replays everywhere.
class Random {
 public:
  explicit Random(uint64_t seed) : engine_(seed) {}

  uint64_t draw_bits() { return engine_(); }
  uint64_t draw_below(uint64_t limit) { return engine_() % limit; }
  uint64_t draw_between(uint64_t min, uint64_t max) {
    return min == max ? min : min + draw_below(max - min + 1);
  }
  bool draw_bool(double probability = 0.5) {
    return probability > 0 && static_cast<double>(engine_() >> 11U) * 0x1p-53 < probability;
  }
  Duration draw_duration(DurationRange range) {
    return Duration(draw_between(range.min.count(), range.max.count()));
  }
  template <typename T>
  T choose_value(std::initializer_list<T> values) {
    return values.begin()[draw_below(values.size())];
  }
  auto& choose_element(auto& elements) {
    return *std::next(elements.begin(), draw_below(elements.size()));
  }

 private:
  std::mt19937_64 engine_;
};

}  // namespace pairstore::simulation
