#include "journal/damage_table.h"

#include "base/test_hooks.h"

namespace pairstore {

void DamageTable::reset(Callback<> on_damage) {
  entries_.clear();
  on_damage_ = std::move(on_damage);
}

void DamageTable::report_damage(const ChecksummedRange& range, RepairCallback on_repair) {
  const auto [entry, is_new] = entries_.try_emplace(range.offset, Entry{.range = range});
  if (on_repair) entry->second.callbacks.push_back(std::move(on_repair));
  if (!is_new) return;
  record_probe("journal.damage_found");
  if (on_damage_) on_damage_();
}

void DamageTable::resolve_damage(uint64_t offset, const Result<ByteSpan>& result) {
  const auto entry = entries_.extract(offset);
  if (!entry) return;
  for (RepairCallback& callback : entry.mapped().callbacks) callback(result);
}

std::vector<ChecksummedRange> DamageTable::list_nearby_ranges(uint64_t begin_offset,
                                                              uint64_t max_distance,
                                                              uint64_t lap_size) const {
  std::vector<ChecksummedRange> ranges;
  auto entry = entries_.lower_bound(begin_offset);
  if (entry == entries_.end()) return ranges;
  const uint64_t end_offset =
      std::min(entry->first + max_distance, align_up(entry->first + 1, lap_size));
  for (; entry != entries_.end() && entry->first < end_offset; ++entry) {
    ranges.push_back(entry->second.range);
  }
  return ranges;
}

}  // namespace pairstore
