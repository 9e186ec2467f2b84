#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

namespace pairstore::simulation {

// The values that the first sector of one volume has had at one site.
class ValueTimeline {
 public:
  struct Observation {
    int64_t unix_milliseconds = 0;
    std::optional<uint64_t> value;  // Absent while hosts cannot read the volume.
    bool is_source = false;         // Or demoted. Both take recovery points.
    bool is_demoted = false;
  };

  void add_observation(const Observation& observation) { observations_.push_back(observation); }

  // True if the volume was a source just before or just after unix_milliseconds.
  [[nodiscard]] bool was_source(int64_t unix_milliseconds) const {
    return std::ranges::any_of(select_adjacent(unix_milliseconds), &Observation::is_source);
  }
  // The same for a demoted volume.
  [[nodiscard]] bool was_demoted(int64_t unix_milliseconds) const {
    return std::ranges::any_of(select_adjacent(unix_milliseconds), &Observation::is_demoted);
  }
  // True if the volume had value at unix_milliseconds or later.
  [[nodiscard]] bool has_value_since(uint64_t value, int64_t unix_milliseconds) const {
    return std::ranges::any_of(select_since(unix_milliseconds),
                               [value](const Observation& entry) { return entry.value == value; });
  }

 private:
  // Starts with the last observation before unix_milliseconds.
  [[nodiscard]] std::span<const Observation> select_since(int64_t unix_milliseconds) const {
    const auto next = std::ranges::lower_bound(observations_, unix_milliseconds, {},
                                               &Observation::unix_milliseconds);
    return {next == observations_.begin() ? next : std::prev(next), observations_.end()};
  }
  [[nodiscard]] std::span<const Observation> select_adjacent(int64_t unix_milliseconds) const {
    const auto observations = select_since(unix_milliseconds);
    return observations.first(std::min<size_t>(2, observations.size()));
  }

  std::vector<Observation> observations_;
};

}  // namespace pairstore::simulation
