#pragma once

#include <absl/container/btree_map.h>

#include <algorithm>
#include <cstdint>

namespace pairstore {

// A set of integers, stored as maximal half-open intervals.
class IntervalSet {
 public:
  using IntervalMap = absl::btree_map<uint64_t /*begin*/, uint64_t /*end*/>;

  [[nodiscard]] const IntervalMap& get_intervals() const { return intervals_; }
  [[nodiscard]] bool is_empty() const { return intervals_.empty(); }
  [[nodiscard]] bool contains(uint64_t value) const {
    const auto next = intervals_.upper_bound(value);
    return next != intervals_.begin() && value < std::prev(next)->second;
  }

  void add_interval(uint64_t begin, uint64_t end) {
    if (begin >= end) return;
    auto next = intervals_.upper_bound(end);
    while (next != intervals_.begin() && std::prev(next)->second >= begin) {
      --next;
      begin = std::min(begin, next->first);
      end = std::max(end, next->second);
      next = intervals_.erase(next);
    }
    intervals_.emplace_hint(next, begin, end);
  }

  void remove_interval(uint64_t begin, uint64_t end) {
    if (begin >= end || intervals_.empty()) return;
    // Afterwards, exactly one interval covers the removed one.
    add_interval(begin, end);
    const auto covering = std::prev(intervals_.upper_bound(begin));
    const uint64_t covering_end = std::exchange(covering->second, begin);
    if (covering->first == begin) intervals_.erase(covering);
    if (end < covering_end) intervals_.emplace(end, covering_end);
  }

  void add_set(const IntervalSet& other) {
    for (const auto& [begin, end] : other.intervals_) add_interval(begin, end);
  }

 private:
  IntervalMap intervals_;
};

}  // namespace pairstore
