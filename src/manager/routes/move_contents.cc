#include "manager/routes/move_contents.h"

#include "protocol/protection_rules.h"

namespace pairstore {

Result<proto::QueryResult> query_movable_contents(Manager& manager, const PoolLocator& pool,
                                                  Duration timeout) {
  auto contents = manager.pools.query_pool(pool, {}, timeout);
  auto deleted = contents
                     ? manager.pools.query_pool(pool, std::string(kDeletedVolumeSelector), timeout)
                     : forward_error(contents);
  if (!deleted) return deleted;
  for (proto::VolumeInfo& info : *deleted->mutable_volumes()) {
    info.mutable_protection()->mutable_deletion()->mutable_item()->set_name(info.name());
    info.set_name(make_transit_name(info.identity().uuid()));
    info.clear_limits();
    *contents->add_volumes() = std::move(info);
  }
  return contents;
}

uint64_t estimate_moved_bytes(const proto::VolumeInfo& volume) {
  if (is_snapshot_name(volume.name())) return volume.exclusive_bytes();
  return volume.limits().is_reserved() ? volume.size_bytes() : volume.used_bytes();
}

}  // namespace pairstore
