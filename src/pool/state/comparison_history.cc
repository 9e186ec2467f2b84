#include "pool/state/comparison_history.h"

#include <algorithm>

namespace pairstore {

void ComparisonHistory::load(const proto::PoolMetadata& metadata) {
  *this = {};
  for (const proto::AppliedComparison& comparison : metadata.applied_comparisons()) {
    add_comparison(comparison, /*keeps_superseded=*/true);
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
  return entry != comparisons_.end() && entry->second.length() == comparison.length()
             ? &entry->second
             : nullptr;
}

const proto::AppliedComparison* ComparisonHistory::find_by_volume(VolumeId volume_id) const {
  for (auto entry = comparisons_.lower_bound({volume_id, 0, 0, 0});
       entry != comparisons_.end() && entry->second.volume_id() == volume_id; ++entry) {
    if (!entry->second.is_superseded()) return &entry->second;
  }
  return nullptr;
}

void ComparisonHistory::add_comparison(const proto::AppliedComparison& comparison,
                                       bool keeps_superseded) {
  if (!comparison.is_observed()) return;  // Release 6cec25df has tracked an ordinary write.
  const Key key = get_key(comparison);
  Key first_key = key;
  Key last_key = key;
  if (!keeps_superseded) {
    std::get<3>(first_key) = 0;
    std::get<3>(last_key) = UINT64_MAX;
  }
  if (const auto former = comparisons_.lower_bound(first_key);
      former != comparisons_.end() && former->first <= last_key) {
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
  const Key first_key{header.volume_id, offset - std::min(offset, max_length_), 0, 0};
  const Key end_key{header.volume_id, offset + header.length, 0, 0};
  for (auto entry = comparisons_.lower_bound(first_key);
       entry != comparisons_.end() && entry->first < end_key; ++entry) {
    const proto::AppliedComparison& comparison = entry->second;
    if (comparison.offset() + comparison.length() > offset) comparisons.push_back(&comparison);
  }
  return comparisons;
}

bool ComparisonHistory::record_write(CredentialId credential_id, const RecordHeader& header,
                                     bool keeps_superseded) {
  bool has_changed = false;
  for (const proto::AppliedComparison* comparison : list_overlapping(header)) {
    const SessionRequestId id = get_request_id(*comparison);
    if (id == SessionRequestId{header.client_id, header.sequence_number}) continue;
    has_changed = true;
    proto::AppliedComparison& entry = comparisons_.at(get_key(*comparison));
    if (comparison->credential_id() != credential_id) {
      entry.set_is_overwritten(true);
    } else if (comparison->offset() < header.volume_offset) {
      if (keeps_superseded) entry.set_is_overwritten(true);
    } else if (keeps_superseded) {
      entry.set_is_overwritten(true);
      entry.set_is_superseded(true);
    } else {
      remove_request(id);
    }
  }
  return has_changed;
}

void ComparisonHistory::replace_credential(CredentialId former_id, CredentialId new_id) {
  std::vector<proto::AppliedComparison> entries;
  for (const auto& [key, comparison] : comparisons_) {
    if (comparison.credential_id() == former_id) entries.push_back(comparison);
  }
  for (proto::AppliedComparison& comparison : entries) {
    comparison.set_credential_id(new_id);
    add_comparison(comparison, /*keeps_superseded=*/true);  // Replaces the request's entry.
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
