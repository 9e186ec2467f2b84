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
  if (!comparison.is_observed()) return;  // Release 6cec25df has tracked an ordinary write.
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
    const RecordHeader& header) const {
  const uint64_t offset = header.volume_offset;
  std::vector<const proto::AppliedComparison*> comparisons;
  const Key first_key{header.volume_id, offset - std::min(offset, max_length_), 0};
  const Key end_key{header.volume_id, offset + header.length, 0};
  for (auto entry = comparisons_.lower_bound(first_key);
       entry != comparisons_.end() && entry->first < end_key; ++entry) {
    const proto::AppliedComparison& comparison = entry->second;
    if (comparison.offset() + comparison.length() > offset) comparisons.push_back(&comparison);
  }
  return comparisons;
}

bool ComparisonHistory::record_write(CredentialId credential_id, const RecordHeader& header) {
  bool has_changed = false;
  for (const proto::AppliedComparison* comparison : list_overlapping(header)) {
    const SessionRequestId id = get_request_id(*comparison);
    if (id == SessionRequestId{header.client_id, header.sequence_number}) continue;
    has_changed = true;
    if (comparison->credential_id() != credential_id) {
      comparisons_.at(get_key(*comparison)).set_is_overwritten(true);
    } else if (comparison->offset() >= header.volume_offset) {
      remove_request(id);
    }
  }
  return has_changed;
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
