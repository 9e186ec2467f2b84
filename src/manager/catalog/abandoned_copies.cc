#include "manager/catalog/abandoned_copies.h"

#include <absl/strings/str_split.h>

namespace pairstore {

AbandonedCopy AbandonedCopy::decode(const StoredValue& stored) {
  const std::pair<std::string, std::string> names = absl::StrSplit(stored.value, ' ');
  return {.lost_pool_name = names.first, .kept_pool_name = names.second};
}

Locations omit_abandoned_copies(Locations locations, const StoredValues& abandoned_copies,
                                const std::set<std::string>& queried_pools) {
  for (const auto& [name, stored] : abandoned_copies) {
    const AbandonedCopy copy = AbandonedCopy::decode(stored);
    const auto location = locations.find(name);
    if (location == locations.end() || !location->second.contains(copy.lost_pool_name)) continue;
    std::set<std::string>& pool_names = location->second;
    if (pool_names.size() == 1 && !queried_pools.contains(copy.kept_pool_name)) {
      pool_names.insert(copy.kept_pool_name);
    }
    if (pool_names.size() > 1) pool_names.erase(copy.lost_pool_name);
  }
  return locations;
}

Status forget_abandoned_copies(KeyValueStore& store, const StoredValues& abandoned_copies,
                               const Locations& locations, const Locations& moving_names,
                               const std::set<std::string>& queried_pools) {
  for (const auto& [name, stored] : abandoned_copies) {
    const auto location = locations.find(name);
    if ((location != locations.end() && location->second.size() > 1) ||
        moving_names.contains(name) ||
        !queried_pools.contains(AbandonedCopy::decode(stored).lost_pool_name)) {
      continue;
    }
    const std::string key = kAbandonedCopyPrefix + name;
    const Result<bool> is_committed = store.commit_transaction(
        {.expected_revisions = {{key, stored.revision}}, .writes = {{key, std::nullopt}}});
    if (!is_committed) return forward_error(is_committed);
  }
  return {};
}

}  // namespace pairstore
