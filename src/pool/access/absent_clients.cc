// The members of WriterClaims that release the claims of crashed or replaced library clients.
#include "pool/access/writer_claims.h"

namespace pairstore {

std::string_view WriterClaims::get_instance_name(ClientId client_id) const {
  if (!sessions_.check_session(client_id)) return {};
  return sessions_.get_instance_name(client_id);
}

void WriterClaims::add_instance_digest(const WriterIdentity& identity, ClientId client_id,
                                       absl::btree_set<uint64_t>& digests) const {
  // Only a library client has a successor on another machine.
  if (has_strict_fences_ && !identity.is_stock() && !identity.is_gateway() &&
      digests.size() < kMaxAbsentInstanceCount) {
    digests.insert(derive_writer_id(get_instance_name(client_id)));
  }
}

absl::btree_set<uint64_t> WriterClaims::list_instance_digests(
    VolumeId volume_id, const WriterIdentity& identity) const {
  const VolumeClaim::Writer& writer = get_claim(volume_id).writers.at(identity);
  absl::btree_set<uint64_t> digests = writer.absent_instance_digests;
  // The digest of the empty name has no successor, and keeps the claim for an unnamed follower.
  for (const ClientId client_id : writer.client_ids)
    add_instance_digest(identity, client_id, digests);
  return digests;
}

void WriterClaims::replace_absent_instance(VolumeId volume_id, const WriterSession& successor) {
  const std::string_view instance_name = get_instance_name(successor.client_id);
  if (instance_name.empty()) return;
  const uint64_t digest = derive_writer_id(instance_name);
  for (const WriterIdentity& holder : list_writers(volume_id)) {
    if (holder.host_name != successor.identity.host_name || holder == successor.identity) continue;
    VolumeClaim::Writer& writer = get_mutable_claim(volume_id).writers.at(holder);
    if (writer.absent_instance_digests.erase(digest) > 0 &&
        writer.absent_instance_digests.empty() && writer.client_ids.empty()) {
      remove_writer(volume_id, holder);
    }
  }
}

ClientIdSet WriterClaims::list_sibling_sessions(ClientId client_id) const {
  ClientIdSet sibling_ids;
  for (const VolumeId volume_id : list_session_volumes(client_id)) {
    for (const auto& [identity, writer] : get_claim(volume_id).writers) {
      // The sessions of a writer that states no boot can be on different machines. A killed gateway
      // leaves its NBD clients, which only a restart that has begun to serve takes over.
      if (identity.boot_id == 0 || identity.is_gateway() || !writer.client_ids.contains(client_id))
        continue;
      absl::c_set_difference(writer.client_ids, writer.superseded_client_ids,
                             std::inserter(sibling_ids, sibling_ids.end()));
    }
  }
  sibling_ids.erase(client_id);
  return sibling_ids;
}

bool WriterClaims::is_session_superseded(ClientId client_id) const {
  const auto has_session = [client_id](const auto& entry) {
    return entry.second.superseded_client_ids.contains(client_id);
  };
  return absl::c_any_of(list_session_volumes(client_id), [&](VolumeId volume_id) {
    return absl::c_any_of(get_claim(volume_id).writers, has_session);
  });
}

void WriterClaims::supersede_sessions(ClientId client_id,
                                      std::span<const ClientId> silent_client_ids) {
  for (const VolumeId volume_id : list_session_volumes(client_id)) {
    for (auto& [identity, writer] : get_mutable_claim(volume_id).writers) {
      if (!writer.client_ids.contains(client_id)) continue;
      for (const ClientId silent_id : silent_client_ids) {
        if (writer.client_ids.contains(silent_id)) writer.superseded_client_ids.insert(silent_id);
      }
    }
  }
}

void WriterClaims::confirm_session(ClientId client_id) {
  if (!is_session_superseded(client_id)) return;
  for (const VolumeId volume_id : list_session_volumes(client_id)) {
    for (auto& [identity, writer] : get_mutable_claim(volume_id).writers) {
      writer.superseded_client_ids.erase(client_id);
    }
  }
}

void WriterClaims::release_superseded_claim(VolumeId volume_id) {
  if (!get_claim(volume_id).is_superseded()) return;
  VolumeClaim& claim = get_mutable_claim(volume_id);
  for (const WriterIdentity& holder : list_writers(volume_id)) {
    const ClientId last_client_id =
        std::max(*claim.writers.at(holder).client_ids.rbegin(),
                 claim.fences.contains(holder) ? claim.fences[holder].last_client_id() : 0);
    fence_clients(volume_id, holder);
    claim.fences[holder].set_last_client_id(last_client_id);  // Spares the boot's later processes.
  }
}

}  // namespace pairstore
