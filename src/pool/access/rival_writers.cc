// The members of WriterClaims that give an unshared volume one writer without request IDs.
#include "pool/access/writer_claims.h"
#include "protocol/writer_errors.h"

namespace pairstore {

bool WriterClaims::is_rival(const VolumeClaim::WriterMap::value_type& holder,
                            const WriterSession& writer) const {
  return has_single_writers_ && are_rival_writers(holder.first, writer.identity) &&
         VolumeClaim::match_holder(get_rules(), holder, writer) == WriterMatch::kSameBoot;
}

bool WriterClaims::has_departed(const VolumeClaim::WriterMap::value_type& holder) const {
  return holder.first.is_stock() && holder.second.client_ids.empty() &&
         !may_reconnect_(holder.first.host_name);
}

std::vector<WriterIdentity> WriterClaims::list_rivals(VolumeId volume_id,
                                                      const WriterSession& writer) const {
  std::vector<WriterIdentity> rivals;
  const VolumeClaim& claim = get_claim(volume_id);
  if (!claim.is_held) return rivals;
  for (const auto& holder : claim.writers) {
    if (is_rival(holder, writer) && !has_departed(holder)) rivals.push_back(holder.first);
  }
  return rivals;
}

Status WriterClaims::check_rivals(const Volume& volume, const WriterSession& writer,
                                  bool is_gateway_start) const {
  if (!is_gateway_start && has_writer(volume.id(), writer.identity)) return {};
  const std::vector<WriterIdentity> rivals = list_rivals(volume.id(), writer);
  return rivals.empty() ? Status() : make_rival_error(volume.name(), rivals.front());
}

void WriterClaims::remove_departed_rivals(VolumeId volume_id, const WriterSession& writer) {
  std::vector<WriterIdentity> initiators;
  for (const auto& holder : get_claim(volume_id).writers) {
    if (is_rival(holder, writer) && has_departed(holder)) initiators.push_back(holder.first);
  }
  for (const WriterIdentity& initiator : initiators) remove_writer(volume_id, initiator);
}

void WriterClaims::fence_rival(VolumeId volume_id, const WriterIdentity& rival,
                               const WriterSession& successor) {
  if (rival.is_gateway() || rival.is_stock()) {
    fence_scope(volume_id, rival.get_gateway_scope(), successor.first_client_id);
    return;
  }
  // The scope of the library processes contains the gateways of their boot.
  VolumeClaim::WriterMap& writers = get_mutable_claim(volume_id).writers;
  auto successor_entry = writers.extract(successor.identity);
  fence_clients(volume_id, rival, successor.first_client_id);
  // From feature level 6, the fence also spares the sessions of the successor's other threads.
  if (catalog_.is_strict() && !successor_entry.empty()) {
    proto::VolumeAccess::Fence& fence = get_mutable_claim(volume_id).fences.at(rival);
    for (const ClientId client_id : successor_entry.mapped().client_ids) {
      fence.add_unaffected_client_ids(sessions_.get_owner(client_id).first_client_id);
    }
    for (const ClientId client_id : successor_entry.mapped().expired_client_ids) {
      fence.add_unaffected_client_ids(client_id);
    }
  }
  writers.insert(std::move(successor_entry));
}

void WriterClaims::record_gateway_start(VolumeId volume_id, const WriterSession& gateway,
                                        const proto::GatewayStart& start) {
  VolumeClaim& claim = get_mutable_claim(volume_id);
  VolumeClaim::Writer& entry = claim.writers.at(gateway.identity);
  entry.allows_duplicate_writes = start.allows_duplicate_writes();
  // Gateways in different mount namespaces can have one socket path, and so one identity.
  if (start.is_new_socket() && claim.is_held) ++claim.writer_change_count;
  if (!start.fences_predecessor()) return;
  // A delayed start of a dead gateway must not fence its successor.
  const auto [fence, is_new] = claim.fences.try_emplace(gateway.identity);
  if (is_new) fence->second.set_is_lifted(true);
  fence->second.set_last_client_id(
      std::max(fence->second.last_client_id(), gateway.first_client_id - 1));
  absl::erase_if(entry.client_ids, [&](ClientId client_id) {
    if (sessions_.get_owner(client_id).first_client_id >= gateway.first_client_id) return false;
    volumes_by_client_.erase({client_id, volume_id});
    return true;
  });
}

}  // namespace pairstore
