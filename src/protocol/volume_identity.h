// The identity of a volume, which a host compares because names are reused.
#pragma once

#include "base/error.h"
#include "base/types.h"
#include "base/uuid.h"
#include "config/cluster_config.h"
#include "protocol/access.pb.h"

namespace pairstore {

// Returns the NVMe namespace UUID that release 0.1.0 derived from the cluster secret, which is the
// UUID of each volume that it created. volume_id 0 gives the UUID of the pool's NVMe subsystem.
Uuid derive_legacy_uuid(const PoolLocator& pool, VolumeId volume_id);

// Returns the canonical form of identity.uuid, which is nil for a pool that runs release 0.1.0.
std::string format_volume_uuid(const proto::VolumeIdentity& identity);

// Fails with kNotFound if actual is another volume, and with kDataLoss if it has other contents.
// Succeeds if either has no UUID.
Status check_volume_identity(std::string_view volume_name, const proto::VolumeIdentity& expected,
                             const proto::VolumeIdentity& actual);

}  // namespace pairstore
