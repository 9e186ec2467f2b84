// The copies of volumes that `move cancel --accept-data-loss` has given up. Their pools may return.
#pragma once

#include <set>

#include "manager/catalog/key_value_store.h"

namespace pairstore {

inline constexpr const char* kAbandonedCopyPrefix = "abandoned/";

// By volume name: the names of the pools that hold the volume or one of its snapshots.
using Locations = std::map<std::string, std::set<std::string>>;

// The value of a key with kAbandonedCopyPrefix.
struct AbandonedCopy {
  std::string lost_pool_name;
  std::string kept_pool_name;

  static AbandonedCopy decode(const StoredValue& stored);
  [[nodiscard]] std::string encode() const { return lost_pool_name + " " + kept_pool_name; }
};

// Omits each abandoned copy from locations, the contents of queried_pools, unless it is known to be
// the only one. If the pool of the kept copy has not been queried, it counts as holding that.
Locations omit_abandoned_copies(Locations locations, const StoredValues& abandoned_copies,
                                const std::set<std::string>& queried_pools);

// Deletes the keys of the names that no longer have two copies. Requires that queried_pools has
// every member pool.
Status forget_abandoned_copies(KeyValueStore& store, const StoredValues& abandoned_copies,
                               const Locations& locations, const Locations& moving_names,
                               const std::set<std::string>& queried_pools);

}  // namespace pairstore
