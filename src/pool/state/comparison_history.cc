#include "pool/state/comparison_history.h"

#include <algorithm>

namespace pairstore {

void ComparisonHistory::load(const proto::PoolMetadata& metadata) {
  *this = {};
  for (const proto::AppliedComparison& comparison : metadata.applied_comparisons()) {
    add_comparison(comparison);
  }
}

void ComparisonHistory::save(proto::PoolMetadata& metadata) const {
  for (const auto& [key, comparison] : comparisons_) {
    *metadata.add_applied_comparisons() = comparison;
  }
}

const proto::AppliedComparison* ComparisonHistory::find_equal(
    const proto::AppliedComparison& comparison) const {
  const auto entry = comparisons_.find(get_key(comparison));
  return entry != comparisons_.end() && entry->second.digest() == comparison.digest() &&
                 entry->second.length() == comparison.length()
             ? &entry->second
             : nullptr;
}

void ComparisonHistory::add_comparison(const proto::AppliedComparison& comparison) {
  const Key key = get_key(comparison);
  if (const auto former = comparisons_.find(key); former != comparisons_.end()) {
    remove_request(get_request_id(former->second));
  }
  remove_request(get_request_id(comparison));
  comparisons_[key] = comparison;
  keys_by_request_[get_request_id(comparison)] = key;
  max_length_ = std::max<uint64_t>(max_length_, comparison.length());
  if (++counts_by_host_[comparison.credential_id()] <= kMaxCountPerHost) return;
  const auto oldest = std::ranges::find_if(keys_by_request_, [&](const auto& entry) {
    return std::get<2>(entry.second) == comparison.credential_id();
  });
  remove_request(SessionRequestId(oldest->first));
}

std::vector<const proto::AppliedComparison*> ComparisonHistory::list_overlapping(
    const VolumeRange& range) const {
  std::vector<const proto::AppliedComparison*> comparisons;
  const Key first_key{range.volume_id, range.offset - std::min(range.offset, max_length_), 0};
  const Key end_key{range.volume_id, range.offset + range.length, 0};
  for (auto entry = comparisons_.lower_bound(first_key);
       entry != comparisons_.end() && entry->first < end_key; ++entry) {
    const proto::AppliedComparison& comparison = entry->second;
    if (comparison.offset() + comparison.length() > range.offset)
      comparisons.push_back(&comparison);
  }
  return comparisons;
}

bool ComparisonHistory::record_write(CredentialId credential_id, const RecordHeader& header) {
  const VolumeRange range{header.volume_id, header.volume_offset, header.length};
  bool has_changed = false;
  for (const proto::AppliedComparison* comparison : list_overlapping(range)) {
    const SessionRequestId id = get_request_id(*comparison);
    if (id == SessionRequestId{header.client_id, header.sequence_number}) continue;
    has_changed = true;
    if (comparison->credential_id() == credential_id) {
      if (comparison->offset() >= range.offset) remove_request(id);
    } else if (!comparison->is_observed() && range.contains(*comparison)) {
      remove_request(id);  // Nobody will ever see its first application.
    } else if (!comparison->is_zero() || header.type != RecordType::kZero) {
      comparisons_.at(get_key(*comparison)).set_is_overwritten(true);
    }
  }
  return has_changed;
}

void ComparisonHistory::record_observation(const proto::ObservedRange& range) {
  if (range.volume_id() == 0) {
    for (auto& [key, comparison] : comparisons_) comparison.set_is_observed(true);
    return;
  }
  for (const proto::AppliedComparison* comparison :
       list_overlapping({range.volume_id(), range.offset(), range.length()})) {
    comparisons_.at(get_key(*comparison)).set_is_observed(true);
  }
}

void ComparisonHistory::remove_request(const SessionRequestId& id) {
  const auto entry = keys_by_request_.extract(id);
  if (entry.empty()) return;
  const auto count = counts_by_host_.find(std::get<2>(entry.mapped()));
  if (--count->second == 0) counts_by_host_.erase(count);
  comparisons_.erase(entry.mapped());
  if (comparisons_.empty()) max_length_ = 0;
}

void ComparisonHistory::remove_comparisons(
    absl::FunctionRef<bool(const proto::AppliedComparison&)> is_obsolete) {
  for (auto entry = comparisons_.begin(); entry != comparisons_.end();) {
    const proto::AppliedComparison& comparison = (entry++)->second;
    if (is_obsolete(comparison)) remove_request(get_request_id(comparison));
  }
}

}  // namespace pairstore
