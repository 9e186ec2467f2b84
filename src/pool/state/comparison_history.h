#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <map>
#include <vector>

#include "config/principal.h"
#include "journal/record.h"
#include "protocol/host_protocol.h"
#include "protocol/pool_state.pb.h"

namespace pairstore {

struct VolumeRange {
  [[nodiscard]] bool contains(const proto::AppliedComparison& comparison) const {
    return offset <= comparison.offset() &&
           comparison.offset() + comparison.length() <= offset + length;
  }

  VolumeId volume_id;
  uint64_t offset;
  uint64_t length;
};

// The applied requests of stock hosts whose repetition would be visible, until their replies have
// reached the hosts. A host that misses a reply repeats the command. A compare-and-write then fails
// its comparison with its own write, and a write to a shared volume can undo another host's.
// That is visible only if the first application has been observed. See RetryGuard.
class ComparisonHistory {
 public:
  // The depth of eight queues or sessions. Beyond it, the host's oldest entry is dropped.
  static constexpr size_t kMaxCountPerHost = 1024;

  static SessionRequestId get_request_id(const proto::AppliedComparison& comparison) {
    return {comparison.client_id(), comparison.sequence_number()};
  }

  void load(const proto::PoolMetadata& metadata);
  void save(proto::PoolMetadata& metadata) const;

  [[nodiscard]] bool is_empty() const { return comparisons_.empty(); }
  // Returns the entry that has the host, volume, range and digest of comparison, or null.
  [[nodiscard]] const proto::AppliedComparison* find_equal(
      const proto::AppliedComparison& comparison) const;
  [[nodiscard]] bool has_request(const SessionRequestId& id) const {
    return keys_by_request_.contains(id);
  }
  [[nodiscard]] std::vector<const proto::AppliedComparison*> list_overlapping(
      const VolumeRange& range) const;

  void add_comparison(const proto::AppliedComparison& comparison);
  // A host that writes a range again has stopped retrying its earlier commands for it.
  // Returns true if it has changed an entry.
  bool record_write(CredentialId credential_id, const RecordHeader& header);
  void record_observation(const proto::ObservedRange& range);
  void remove_request(const SessionRequestId& id);
  void remove_comparisons(absl::FunctionRef<bool(const proto::AppliedComparison&)> is_obsolete);

 private:
  using Key = std::tuple<VolumeId, uint64_t /*offset*/, CredentialId>;

  static Key get_key(const proto::AppliedComparison& comparison) {
    return {comparison.volume_id(), comparison.offset(), comparison.credential_id()};
  }

  std::map<Key, proto::AppliedComparison> comparisons_;
  absl::btree_map<SessionRequestId, Key> keys_by_request_;
  absl::btree_map<CredentialId, size_t> counts_by_host_;
  uint64_t max_length_ = 0;  // No entry's range is longer.
};

}  // namespace pairstore
