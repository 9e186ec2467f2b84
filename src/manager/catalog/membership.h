// Which pairs of the cluster file belong to the service.
#pragma once

#include "manager/admin/member_pairs.h"
#include "manager/catalog/key_value_store.h"

namespace pairstore {

enum class PairState : uint8_t {
  kUnused,    // Only in the cluster file: not yet added, or removed.
  kIndexing,  // The catalog may lack some of its volumes, so no name is known to be free.
  kActive,
  kDraining,  // Gets no new volumes.
};

std::string_view format_pair_state(PairState state);

struct Membership {
  // Without a stored value, as in a new or emptied store, every pair of config is kIndexing.
  static Membership decode(const ClusterConfig& config, const StoredValue& stored);
  [[nodiscard]] std::string encode() const;

  [[nodiscard]] PairState get_state(const std::string& pair_name) const;
  [[nodiscard]] bool is_indexed() const;
  // Fails if the cluster file lacks a pair that is not kUnused.
  [[nodiscard]] Status check_pairs_are_configured() const;
  [[nodiscard]] bool is_member_pool(const std::string& pool_name) const;
  // Returns the pools of the pairs in the given state, or in any state but kUnused.
  [[nodiscard]] std::vector<PoolLocator> list_member_pools(
      std::optional<PairState> state = std::nullopt) const;

  const ClusterConfig* config = nullptr;
  std::map<std::string, PairState> states;  // By pair name.
  Revision revision = 0;
};

}  // namespace pairstore
