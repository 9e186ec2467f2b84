#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <span>

#include "base/error.h"
#include "pool/state/volume_pages.h"
#include "protocol/access.pb.h"
#include "protocol/host.pb.h"
#include "protocol/principal.h"

namespace pairstore {

// A pool's copy of the registered hosts. The record of a deleted host remains, so that a delayed
// older record cannot register it again.
class HostTable {
 public:
  void clear();
  // Does nothing if the table has the same or a newer version.
  Status put_host(const proto::HostRecord& host);

  // The find functions return null for an unknown or deleted host.
  [[nodiscard]] const proto::HostRecord* find_by_name(const std::string& name) const;
  [[nodiscard]] const proto::HostRecord* find_by_credential(CredentialId credential_id) const;
  // By name, including deleted hosts.
  [[nodiscard]] const std::map<std::string, proto::HostRecord>& get_records() const {
    return records_;
  }
  // Those of them that have credential aliases.
  [[nodiscard]] const std::map<std::string, const proto::HostRecord*>& get_aliased_records() const {
    return aliased_records_;
  }
  // Returns the records of one bucket, in no particular order. See host_buckets.h.
  [[nodiscard]] std::span<const std::reference_wrapper<const proto::HostRecord>> get_bucket(
      uint32_t index) const;
  // Returns the records that a query with kHostRecordSelector needs, and sets
  // result.equal_host_buckets.
  [[nodiscard]] std::vector<std::reference_wrapper<const proto::HostRecord>> select_records(
      const proto::Query& query, proto::QueryResult& result) const;
  // Fails if put_host() would enlarge the records beyond their limit. See host_space.h.
  [[nodiscard]] Status check_space(const proto::HostRecord& host, const std::string& pool_name,
                                   uint64_t capacity_bytes) const;
  // Changes whenever a record does.
  [[nodiscard]] uint64_t get_change_count() const { return change_count_; }
  // Encodes the records for a checkpoint. See VolumePages.
  SharedPageList list_pages();

 private:
  struct Bucket {
    std::vector<std::reference_wrapper<const proto::HostRecord>> records;
    uint64_t digest = 0;
  };

  std::map<std::string, proto::HostRecord> records_;
  absl::flat_hash_map<CredentialId, const proto::HostRecord*> records_by_credential_;
  std::map<uint32_t, Bucket> buckets_;  // By index. See host_buckets.h.
  std::map<std::string, const proto::HostRecord*> aliased_records_;
  // In the order of their creation. The pages take the indexes for IDs.
  std::vector<const proto::HostRecord*> records_by_index_;
  absl::flat_hash_map<std::string, uint32_t> indexes_by_name_;
  VolumePages pages_;
  uint64_t change_count_ = 0;
  uint64_t record_bytes_ = 0;  // The sum of estimate_host_record_size().
};

}  // namespace pairstore
