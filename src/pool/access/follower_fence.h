// The clients that follow a moved volume are unknown to its new pool until they arrive, so their
// writer can be detached without them. They are fenced when the claim first changes writer there.
#pragma once

#include "pool/access/volume_claim.h"

namespace pairstore {

// In fenced_client_ids from the import until fence_followers(). No client has this ID, and
// merge_expired_clients() never drops it.
inline constexpr ClientId kPendingFollowersId = UINT64_MAX;

// Call before next replaces claim.last_writer. Does nothing without kPendingFollowersId.
inline void fence_followers(VolumeClaim& claim, const WriterIdentity& next) {
  // A follower can state a more precise identity than it had in its former pool.
  if (claim.last_writer.contains(next) || claim.fenced_client_ids.erase(kPendingFollowersId) == 0) {
    return;
  }
  const auto [entry, is_new] = claim.fences.try_emplace(claim.last_writer);
  proto::VolumeAccess::Fence& fence = entry->second;
  if (is_new) fence.set_is_lifted(true);
  // Every last_client_id but 0 refuses followers. The lowest spares the clients that attached here.
  fence.set_last_client_id(std::max<ClientId>(fence.last_client_id(), 1));
}

}  // namespace pairstore
