// The writer claims that `attach` takes, in temporary sessions, before its gateway starts.
#pragma once

#include <set>

#include "host/client/cluster_client.h"
#include "host/gateway/gateway_identity.h"
#include "host/gateway/writer_state.h"

namespace pairstore {

struct ClaimRequest {
  const ClusterConfig& cluster;
  GatewayIdentity gateway;
  AttachMode mode = AttachMode::kDefault;
  VolumeLocator locate_volume = nullptr;
  // Set for a device that has cached data: the volume must be unchanged and still be claimed.
  std::optional<proto::VolumeIdentity> resumed_identity;
};

struct ClaimResult {
  std::vector<VolumeDescription> volumes;  // Those that precede the first error.
  Status status;
};

// The claims stay with the gateway.
ClaimResult claim_volumes(const ClaimRequest& request, const std::set<std::string>& names);
// Returns the state as of the call, so that it includes the effect of an earlier claim.
Result<WriterState> query_writer_state(const ClaimRequest& request, const std::string& name);
// Releases the claims that no running gateway uses.
void release_volumes(const ClaimRequest& request, std::span<const VolumeDescription> volumes);

}  // namespace pairstore
