#include "copier/range_set.h"

namespace pairstore {

void RangeSet::add_ranges(const google::protobuf::RepeatedField<uint64_t>& offsets_and_lengths) {
  for (int index = 0; index + 1 < offsets_and_lengths.size(); index += 2) {
    const uint64_t offset = offsets_and_lengths[index];
    add_range(offset, offset + offsets_and_lengths[index + 1]);
  }
}

void RangeSet::add_set(const RangeSet& other) {
  for (const auto& [begin, end] : other.end_offsets_) add_range(begin, end);
}

RangeSet RangeSet::take_prefix(uint64_t max_length) {
  RangeSet prefix;
  while (!end_offsets_.empty() && prefix.total_length_ < max_length) {
    const auto [begin, end] = *end_offsets_.begin();
    const uint64_t split_offset = std::min(end, begin + max_length - prefix.total_length_);
    end_offsets_.erase(end_offsets_.begin());
    if (split_offset < end) end_offsets_.emplace(split_offset, end);
    prefix.add_range(begin, split_offset);
  }
  total_length_ -= prefix.total_length_;
  return prefix;
}

void RangeSet::add_range(uint64_t begin, uint64_t end) {
  auto range = end_offsets_.upper_bound(begin);
  if (range != end_offsets_.begin() && std::prev(range)->second >= begin) --range;
  for (; range != end_offsets_.end() && range->first <= end; range = end_offsets_.erase(range)) {
    total_length_ -= range->second - range->first;
    begin = std::min(begin, range->first);
    end = std::max(end, range->second);
  }
  end_offsets_.emplace_hint(range, begin, end);
  total_length_ += end - begin;
}

void RangeSet::remove_range(uint64_t begin, uint64_t end) {
  auto range = end_offsets_.upper_bound(begin);
  if (range != end_offsets_.begin() && std::prev(range)->second > begin) --range;
  uint64_t removed_begin = begin;
  uint64_t removed_end = end;
  for (; range != end_offsets_.end() && range->first < end; range = end_offsets_.erase(range)) {
    total_length_ -= range->second - range->first;
    removed_begin = std::min(removed_begin, range->first);
    removed_end = std::max(removed_end, range->second);
  }
  if (removed_begin < begin) add_range(removed_begin, begin);
  if (end < removed_end) add_range(end, removed_end);
}

void ChangeSet::append_changes(const proto::VolumeChanges& changes) {
  const auto move_ranges = [](const auto& list, RangeSet& former, RangeSet& latter) {
    for (int index = 0; index + 1 < list.size(); index += 2) {
      former.remove_range(list[index], list[index] + list[index + 1]);
    }
    latter.add_ranges(list);
  };
  move_ranges(changes.zeroed_ranges(), written_ranges, zeroed_ranges);
  move_ranges(changes.written_ranges(), zeroed_ranges, written_ranges);
}

ChangeSet collect_changes(const proto::MoveQueryResult& result) {
  ChangeSet changes{.is_disjoint = true};
  for (const proto::VolumeChanges& entry : result.changes()) changes.add_changes(entry);
  return changes;
}

}  // namespace pairstore
