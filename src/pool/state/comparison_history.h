#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include "config/principal.h"
#include "journal/record.h"
#include "protocol/pool_state.pb.h"

namespace pairstore {

// The recent compare-and-writes of stock hosts that have been applied. A host that misses the reply
// repeats the command in another session, where it fails its comparison with its own write.
class ComparisonHistory {
 public:
  // The depth of a queue or session. Beyond it, the host's oldest entry is dropped.
  static constexpr size_t kMaxCountPerHost = 128;

  void load(const proto::PoolMetadata& metadata);
  void save(proto::PoolMetadata& metadata) const;

  [[nodiscard]] bool is_empty() const { return comparisons_.empty(); }
  // Returns the entry that has the host, volume, offset and digest of comparison, or null.
  [[nodiscard]] const proto::AppliedComparison* find_equal(
      const proto::AppliedComparison& comparison) const;

  void add_comparison(const proto::AppliedComparison& comparison);
  // A host that writes a range again has stopped retrying its earlier commands for it.
  // Returns true if it has removed an entry.
  bool record_write(CredentialId credential_id, const RecordHeader& header);
  void remove_comparisons(absl::FunctionRef<bool(const proto::AppliedComparison&)> is_obsolete);

 private:
  using Key = std::tuple<CredentialId, VolumeId, uint64_t /*offset*/>;

  static Key get_key(const proto::AppliedComparison& comparison) {
    return {comparison.credential_id(), comparison.volume_id(), comparison.offset()};
  }

  absl::btree_map<Key, proto::AppliedComparison> comparisons_;
};

}  // namespace pairstore
