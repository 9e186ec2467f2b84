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

// The applied compare-and-write requests of stock hosts, until their replies have reached the
// hosts. A host that misses a reply repeats the command, which would then fail its comparison with
// its own write. See RetryGuard.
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
  // Returns the volume's entry with the lowest offset that is not superseded, or null.
  [[nodiscard]] const proto::AppliedComparison* find_by_volume(VolumeId volume_id) const;
  [[nodiscard]] bool has_request(const SessionRequestId& id) const {
    return keys_by_request_.contains(id);
  }

  // With keeps_superseded, from feature level 6, an entry outlasts its host's later writes of the
  // range, because those can come from another process than the one that will retry.
  void add_comparison(const proto::AppliedComparison& comparison, bool keeps_superseded);
  // Returns true if it has changed an entry.
  bool record_write(CredentialId credential_id, const RecordHeader& header, bool keeps_superseded);
  // For the rotation of a host's credential.
  void replace_credential(CredentialId former_id, CredentialId new_id);
  void remove_request(const SessionRequestId& id);
  void remove_comparisons(absl::FunctionRef<bool(const proto::AppliedComparison&)> is_obsolete);

 private:
  using Key = std::tuple<VolumeId, uint64_t /*offset*/, CredentialId, uint64_t /*digest*/>;

  static Key get_key(const proto::AppliedComparison& comparison) {
    return {comparison.volume_id(), comparison.offset(), comparison.credential_id(),
            comparison.digest()};
  }

  [[nodiscard]] std::vector<const proto::AppliedComparison*> list_overlapping(
      const RecordHeader& header) const;

  std::map<Key, proto::AppliedComparison> comparisons_;
  absl::btree_map<SessionRequestId, Key> keys_by_request_;
  absl::btree_map<CredentialId, size_t> counts_by_host_;
  uint64_t max_length_ = 0;  // No entry's range is longer.
};

}  // namespace pairstore
