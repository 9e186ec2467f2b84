#pragma once

#include "manager/catalog/catalog.h"

namespace pairstore {

// For a first attempt, so that an offline pool delays a request only briefly.
inline constexpr Duration kDigestTimeout = std::chrono::seconds(1);

// Not 0. See Command.request_digest.
uint64_t make_request_digest(const std::string& request_key);
// Each result has is_request_applied if its pool has the digest of request_key.
std::vector<Result<proto::QueryResult>> query_request_digest(PoolGateway& gateway,
                                                             const std::vector<PoolLocator>& pools,
                                                             const std::string& request_key,
                                                             Duration timeout);
// Lets a pool restore a key of one of its most recent requests.
proto::ManagerRecord make_request_record(const std::string& key, const std::string& value);
// Refuses a request of which only a digest remains.
std::unexpected<Error> make_lost_response_error();

// The pools that keep the digest of a request whose only record would otherwise be in the store.
class DigestReplicas {
 public:
  DigestReplicas(Catalog& catalog, PoolGateway& pools, const std::string& request_id)
      : catalog_(catalog), pools_(pools), request_id_(request_id) {}

  // Selects the pools, and tells whether one has the digest. Returns false if no pool answers,
  // because a revocation must then be stored for their return.
  Result<bool> find_digest(Duration timeout);
  // Stores the digest, and record if it has a name, in those of the selected pools that answer.
  // Returns true if one has, or if only pools that store no digests have answered find_digest().
  bool store_digest(const proto::ManagerRecord& record = {});

 private:
  Catalog& catalog_;
  PoolGateway& pools_;
  const std::string& request_id_;
  std::vector<PoolLocator> selected_pools_;
  bool has_answer_ = false;
};

}  // namespace pairstore
