#pragma once

#include <deque>
#include <set>
#include <span>

#include "config/cluster_config.h"
#include "runtime/connection_sample.h"

namespace pairstore {

// Measures what a controller's network has recently carried, for all pools and threads together.
class TrafficMeter {
 public:
  enum class Scope : uint8_t { kMainNetwork, kPairLink, kBoth };
  enum class Direction : uint8_t { kSend, kReceive };

  explicit TrafficMeter(const PairConfig& pair);

  // Call every kPathSampleInterval. probe_bytes is the part of samples that is no load.
  void add_samples(std::span<const TrafficSample> samples, const TrafficSample& probe_bytes = {});

  // Returns the most bytes that one direction has carried in any second of the last three.
  [[nodiscard]] uint64_t get_peak_bytes_per_second(Scope scope) const;
  // The same for one direction, but 0 if it has carried twice as much in a second of the last
  // minute. It then has spare capacity, or has lost some.
  [[nodiscard]] uint64_t get_sustained_bytes_per_second(Scope scope, Direction direction) const;

 private:
  using Totals = std::array<std::array<uint64_t, 2>, 3>;  // Bytes, by Scope and Direction.

  [[nodiscard]] uint64_t find_peak_rate(Scope scope, Direction direction,
                                        size_t sample_count) const;

  std::set<Address> link_addresses_;
  std::deque<Totals> history_;  // The oldest first.
};

}  // namespace pairstore
