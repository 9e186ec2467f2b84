// The writer claims that `attach` takes, in temporary sessions, before its gateway starts.
#pragma once

#include <set>

#include "host/client/cluster_client.h"
#include "host/gateway/gateway_identity.h"
#include "host/gateway/socket_record.h"
#include "host/nbd/sibling_watch.h"

namespace pairstore {

struct ClaimRequest {
  const ClusterConfig& cluster;
  GatewayIdentity gateway;
  AttachMode mode = AttachMode::kDefault;
  bool allows_duplicate_writes = false;
  VolumeLocator locate_volume = nullptr;
  // Set for a device that has cached data: the volume must be unchanged and still be claimed.
  std::optional<proto::VolumeIdentity> resumed_identity;
  // Of the socket's earlier gateways. A volume that differs from it fails with kDataLoss.
  SocketRecord earlier_record;
  bool has_live_predecessor = false;  // See is_gateway_announced().
};

struct ClaimedVolume {
  VolumeDescription volume;
  ExportState state;                         // As of a time after the claim.
  std::optional<proto::GatewayStart> start;  // For the gateway's own session.
  // The claim continues that of an earlier writer, which a failed attach must not release.
  bool is_inherited = false;
  std::shared_ptr<nbd::ConnectionOrder> connection_order = nullptr;  // For the gateway's workers.
};

struct ClaimResult {
  std::vector<ClaimedVolume> volumes;  // After an error, those that need release_volumes().
  Status status;
};

// The claims stay with the gateway.
ClaimResult claim_volumes(const ClaimRequest& request, const std::set<std::string>& names);
// Releases the claims that are not inherited, and that no running gateway uses.
void release_volumes(const ClaimRequest& request, std::span<const ClaimedVolume> volumes);

}  // namespace pairstore
