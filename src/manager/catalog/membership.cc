#include "manager/catalog/membership.h"

#include <algorithm>

#include "config/topology.h"
#include "protocol/api/json.h"

namespace pairstore {

std::string_view format_pair_state(PairState state) {
  return std::array{"unused", "indexing", "active", "draining"}[std::to_underlying(state)];
}

Membership Membership::decode(const ClusterConfig& config, const StoredValue& stored) {
  Membership membership{.config = &config, .revision = stored.revision};
  const Result<Json> record = parse_json_object(stored.value);
  if (!record) {
    for (const PairConfig& pair : config.pairs) membership.states[pair.name] = PairState::kIndexing;
    return membership;
  }
  for (const auto& entry : record->items()) {
    PairState& state = membership.states[entry.key()] = PairState::kIndexing;
    for (const PairState candidate : {PairState::kActive, PairState::kDraining}) {
      if (entry.value() == std::string(format_pair_state(candidate))) state = candidate;
    }
  }
  return membership;
}

std::string Membership::encode() const {
  Json record = Json::object();
  for (const auto& [name, state] : states) {
    if (state != PairState::kUnused) record[name] = format_pair_state(state);
  }
  return format_json(record);
}

PairState Membership::get_state(const std::string& pair_name) const {
  const auto entry = states.find(pair_name);
  return entry == states.end() ? PairState::kUnused : entry->second;
}

bool Membership::is_indexed() const {
  return std::ranges::none_of(
      states, [](const auto& entry) { return entry.second == PairState::kIndexing; });
}

Status Membership::check_pairs_are_configured() const {
  for (const auto& [name, state] : states) {
    if (state == PairState::kUnused || find_pair_pools(*config, name)) continue;
    return make_error(ErrorCode::kUnavailable,
                      "{0} is missing from {1}; add it, or run `pairstore pair remove {0}` if it "
                      "is lost",
                      name, config->path);
  }
  return {};
}

bool Membership::is_member_pool(const std::string& pool_name) const {
  const Result<PoolLocator> pool = find_pool(*config, pool_name);
  return pool && get_state(pool->get_pair().name) != PairState::kUnused;
}

std::vector<PoolLocator> Membership::list_member_pools(std::optional<PairState> state) const {
  std::vector<PoolLocator> pools = list_pools(*config);
  std::erase_if(pools, [&](const PoolLocator& pool) {
    const PairState actual_state = get_state(pool.get_pair().name);
    return state ? actual_state != *state : actual_state == PairState::kUnused;
  });
  return pools;
}

}  // namespace pairstore
