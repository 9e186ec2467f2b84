#pragma once

#include "client/cluster_client.h"

namespace pairstore {

// Finds a volume or snapshot in listing.
Result<VolumeDescription> find_listed_volume(const VolumeListing& listing, const std::string& name);

// Returns the pool for a new volume, or the reason why volume_name cannot be created.
Result<PoolLocator> choose_pool(const ClusterConfig& cluster, const VolumeListing& listing,
                                const std::string& volume_name, const VolumePlacement& placement);

std::unexpected<Error> make_duplicate_name_error(const VolumeDescription& volume);

}  // namespace pairstore
