#pragma once

#include "manager/catalog/catalog.h"

namespace pairstore {

// Not 0. See Command.request_digest.
uint64_t make_request_digest(const std::string& request_key);

// The pools that keep the digest of a request whose only record would otherwise be in the store.
class DigestReplicas {
 public:
  DigestReplicas(Catalog& catalog, PoolGateway& pools, const std::string& request_id)
      : catalog_(catalog), pools_(pools), request_id_(request_id) {}

  // Selects the pools, and tells whether one has the digest. Returns false if no pool answers,
  // because a revocation must then be stored for their return.
  Result<bool> find_digest(Duration timeout);
  // Stores the digest in those of the selected pools that answer.
  void store_digest();

 private:
  Catalog& catalog_;
  PoolGateway& pools_;
  const std::string& request_id_;
  std::vector<PoolLocator> selected_pools_;
};

}  // namespace pairstore
