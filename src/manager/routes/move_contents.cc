#include "manager/routes/move_contents.h"

#include "config/topology.h"
#include "manager/routes/protection_queries.h"
#include "protocol/protection_rules.h"

namespace pairstore {
namespace {

constexpr Duration kSiblingPoolTimeout = std::chrono::seconds(2);

}  // namespace

Result<proto::QueryResult> query_movable_contents(Manager& manager, const PoolLocator& pool,
                                                  Duration timeout) {
  auto contents = manager.pools.query_pool(pool, {}, timeout);
  if (!contents) return contents;
  const std::string selector(kDeletedVolumeSelector);
  auto deleted = manager.pools.query_pool(pool, selector, timeout);
  if (!deleted) return deleted;
  if (deleted->volumes().empty()) return contents;
  // A move finds its source by these names, which must therefore differ within the pair.
  std::map<std::string, size_t> uuid_counts;
  const auto pools = find_pair_pools(*pool.cluster, pool.get_pair().name);
  if (!pools) return forward_error(pools);
  for (const auto& listing :
       manager.pools.query_pools(*pools, selector, std::min(timeout, kSiblingPoolTimeout))) {
    if (!listing) continue;
    for (const proto::VolumeInfo& info : listing->volumes()) ++uuid_counts[info.identity().uuid()];
  }
  for (proto::VolumeInfo& info : *deleted->mutable_volumes()) {
    const std::string& uuid = info.identity().uuid();
    info.mutable_protection()->mutable_deletion()->mutable_item()->set_name(info.name());
    info.set_name(
        make_transit_name(uuid_counts[uuid] > 1 ? get_deletion_id(info).to_bytes() : uuid));
    info.clear_limits();
    *contents->add_volumes() = std::move(info);
  }
  return contents;
}

uint64_t estimate_moved_bytes(const proto::VolumeInfo& volume) {
  if (is_snapshot_name(volume.name()))
    return volume.exclusive_bytes() - volume.saved_exclusive_bytes();
  return volume.limits().is_reserved() ? volume.size_bytes()
                                       : volume.used_bytes() - volume.saved_bytes();
}

}  // namespace pairstore
