#include "client/placement.h"

#include <algorithm>

#include "config/topology.h"
#include "protocol/volume_rules.h"

namespace pairstore {
namespace {

// Returns the home pools of controller_name, or every pool if it is empty.
Result<std::vector<PoolLocator>> list_candidate_pools(const ClusterConfig& cluster,
                                                      const std::string& controller_name) {
  std::vector<PoolLocator> pools = list_pools(cluster);
  std::erase_if(pools, [&](const PoolLocator& pool) {
    const auto& home_owner = pool.get_pair().controllers[pool.get_pool().home_owner_index];
    return !controller_name.empty() && home_owner.name != controller_name;
  });
  if (!pools.empty()) return pools;
  return make_error(ErrorCode::kNotFound,
                    "controller '{}' does not exist or is the home owner of no pool; 'pairstore "
                    "status' lists the controllers",
                    controller_name);
}

// Returns false if candidates does not contain pool.
bool restrict_candidates(std::vector<PoolLocator>& candidates, const PoolLocator& pool) {
  std::erase_if(candidates, [&](const PoolLocator& candidate) {
    return candidate.get_pool().name != pool.get_pool().name;
  });
  return !candidates.empty();
}

Status check_name_is_unused(const VolumeListing& listing, const std::string& volume_name) {
  if (const auto volume = find_listed_volume(listing, volume_name)) {
    return make_duplicate_name_error(*volume);
  }
  if (listing.pool_errors.empty()) return {};
  const Error& error = listing.pool_errors.front();
  return make_error(error.code, "cannot check that the volume name '{}' is unused: {}", volume_name,
                    error.message);
}

PoolLocator find_least_provisioned_pool(const std::vector<PoolLocator>& candidates,
                                        const VolumeListing& listing) {
  std::map<std::string, uint64_t> sector_counts;
  for (const VolumeDescription& volume : listing.volumes) {
    sector_counts[volume.pool.get_pool().name] += volume.size_bytes / kSectorSize;
  }
  return std::ranges::min(
      candidates, {}, [&](const PoolLocator& pool) { return sector_counts[pool.get_pool().name]; });
}

}  // namespace

Result<VolumeDescription> find_listed_volume(const VolumeListing& listing,
                                             const std::string& name) {
  const auto& entries = is_snapshot_name(name) ? listing.snapshots : listing.volumes;
  const auto entry = std::ranges::find(entries, name, &VolumeDescription::name);
  if (entry != entries.end()) return *entry;
  return make_error(ErrorCode::kNotFound,
                    "{0} '{1}' does not exist; 'pairstore {0} list' shows the {0}s",
                    get_volume_kind(name), name);
}

Result<PoolLocator> choose_pool(const ClusterConfig& cluster, const VolumeListing& listing,
                                const std::string& volume_name, const VolumePlacement& placement) {
  auto candidates = list_candidate_pools(cluster, placement.controller_name);
  if (!candidates) return forward_error(candidates);
  if (const Status status = check_name_is_unused(listing, volume_name); !status) {
    return forward_error(status);
  }
  if (!placement.beside_volume_name.empty()) {
    const auto beside = find_listed_volume(listing, placement.beside_volume_name);
    if (!beside) return forward_error(beside);
    if (!restrict_candidates(*candidates, beside->pool)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the home owner of '{}' is not {}; omit --controller", beside->name,
                        placement.controller_name);
    }
  }
  // Otherwise two pools could have snapshots with the same name.
  for (const VolumeDescription& snapshot : listing.snapshots) {
    if (split_snapshot_name(snapshot.name).first == volume_name &&
        !restrict_candidates(*candidates, snapshot.pool)) {
      return make_error(ErrorCode::kAlreadyExists,
                        "snapshot '{}' of a deleted volume is in pool {}; use that pool or another "
                        "name, or delete the snapshot",
                        snapshot.name, snapshot.pool.get_pool().name);
    }
  }
  return find_least_provisioned_pool(*candidates, listing);
}

std::unexpected<Error> make_duplicate_name_error(const VolumeDescription& volume) {
  return make_error(ErrorCode::kAlreadyExists,
                    "volume '{}' already exists in pool {}; choose another name", volume.name,
                    volume.pool.get_pool().name);
}

}  // namespace pairstore
