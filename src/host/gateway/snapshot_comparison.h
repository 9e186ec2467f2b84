#pragma once

#include "host/gateway/volume_claims.h"

namespace pairstore {

// For `attach --since`. Sets the comparison of each of volumes, which must be snapshots, with the
// snapshot base_name of the same volume. Fails unless their pools can answer it.
Status prepare_comparisons(const ClaimRequest& request, const std::string& base_name,
                           std::span<ClaimedVolume> volumes);

}  // namespace pairstore
