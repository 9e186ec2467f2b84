#pragma once

#include <absl/container/btree_map.h>

#include "protocol/move.pb.h"

namespace pairstore {

// Disjoint byte ranges.
class RangeSet {
 public:
  void add_range(uint64_t begin, uint64_t end);
  void remove_range(uint64_t begin, uint64_t end);
  void add_set(const RangeSet& other);
  // See VolumeChanges for the encoding.
  void add_ranges(const google::protobuf::RepeatedField<uint64_t>& offsets_and_lengths);
  // Removes and returns the first max_length bytes.
  RangeSet take_prefix(uint64_t max_length);

  [[nodiscard]] const auto& get_end_offsets() const { return end_offsets_; }
  [[nodiscard]] uint64_t get_total_length() const { return total_length_; }

 private:
  absl::btree_map<uint64_t, uint64_t> end_offsets_;  // By begin offset.
  uint64_t total_length_ = 0;
};

// What makes a volume of the destination equal to one of the source.
struct ChangeSet {
  void add_changes(const proto::VolumeChanges& changes) {
    zeroed_ranges.add_ranges(changes.zeroed_ranges());
    written_ranges.add_ranges(changes.written_ranges());
  }

  // For changes that have happened after those in the set. Keeps the two sets disjoint.
  void append_changes(const proto::VolumeChanges& changes);

  RangeSet zeroed_ranges;
  RangeSet written_ranges;
  bool is_disjoint = false;  // Otherwise the zeroes must complete before the writes start.
};

// Returns the changes of all volumes in a result of find_changes.
ChangeSet collect_changes(const proto::MoveQueryResult& result);

}  // namespace pairstore
