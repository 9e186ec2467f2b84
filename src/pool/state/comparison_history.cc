#include "pool/state/comparison_history.h"

#include <algorithm>

namespace pairstore {

void ComparisonHistory::load(const proto::PoolMetadata& metadata) {
  comparisons_.clear();
  for (const proto::AppliedComparison& comparison : metadata.applied_comparisons()) {
    comparisons_[get_key(comparison)] = comparison;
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
  return entry != comparisons_.end() && entry->second.digest() == comparison.digest()
             ? &entry->second
             : nullptr;
}

void ComparisonHistory::add_comparison(const proto::AppliedComparison& comparison) {
  comparisons_[get_key(comparison)] = comparison;
  const CredentialId credential_id = comparison.credential_id();
  const auto first = comparisons_.lower_bound({credential_id, 0, 0});
  const auto last = comparisons_.upper_bound({credential_id, UINT32_MAX, UINT64_MAX});
  if (std::cmp_less_equal(std::distance(first, last), kMaxCountPerHost)) return;
  const auto get_order = [](const auto& entry) {
    return std::pair(entry.second.client_id(), entry.second.sequence_number());
  };
  comparisons_.erase(std::min_element(first, last, [&](const auto& left, const auto& right) {
    return get_order(left) < get_order(right);
  }));
}

bool ComparisonHistory::record_write(CredentialId credential_id, const RecordHeader& header) {
  const size_t former_count = comparisons_.size();
  const Key end_key{credential_id, header.volume_id, header.volume_offset + header.length};
  auto entry = comparisons_.lower_bound({credential_id, header.volume_id, header.volume_offset});
  while (entry != comparisons_.end() && entry->first < end_key) {
    const bool is_own_write = entry->second.client_id() == header.client_id &&
                              entry->second.sequence_number() == header.sequence_number;
    entry = is_own_write ? std::next(entry) : comparisons_.erase(entry);
  }
  return comparisons_.size() < former_count;
}

void ComparisonHistory::remove_comparisons(
    absl::FunctionRef<bool(const proto::AppliedComparison&)> is_obsolete) {
  absl::erase_if(comparisons_, [&](const auto& entry) { return is_obsolete(entry.second); });
}

}  // namespace pairstore
