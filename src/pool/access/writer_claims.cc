#include "pool/access/writer_claims.h"

#include "base/test_hooks.h"

namespace pairstore {

void WriterClaims::load_volume(VolumeId volume_id, const proto::VolumeAccess& access) {
  Claim& claim = claims_[volume_id];
  claim = {.is_shared = access.is_shared(), .host_name = access.writer_host_name()};
  for (const auto& fence : access.fences()) claim.fences[fence.host_name()] = fence;
  for (const ClientId client_id : access.writer_client_ids()) {
    add_writer(volume_id, {.host_name = access.writer_host_name(), .client_id = client_id});
  }
}

void WriterClaims::save_volume(VolumeId volume_id, proto::VolumeAccess& access) const {
  const Claim& claim = get_claim(volume_id);
  access.set_is_shared(claim.is_shared);
  access.set_writer_host_name(claim.host_name);
  for (const ClientId client_id : claim.client_ids) access.add_writer_client_ids(client_id);
  for (const auto& [host_name, fence] : claim.fences) *access.add_fences() = fence;
}

void WriterClaims::remove_volume(VolumeId volume_id) {
  release_claim(volume_id);
  claims_.erase(volume_id);
}

Status WriterClaims::check_write(const Volume& volume, const WriterSession& writer) const {
  const Claim& claim = get_claim(volume.id());
  if (Status status = claim.check_fence(volume, writer, /*is_attaching=*/false); !status) {
    return status;
  }
  return claim.check_holder(volume, writer);
}

void WriterClaims::add_writer(VolumeId volume_id, const WriterSession& writer) {
  Claim& claim = claims_[volume_id];
  if (claim.is_shared) return;
  claim.host_name = writer.host_name;
  claim.client_ids.insert(writer.client_id);
  volumes_by_client_.emplace(writer.client_id, volume_id);
}

bool WriterClaims::is_new_writer(VolumeId volume_id, ClientId client_id) const {
  const Claim& claim = get_claim(volume_id);
  return !claim.is_shared && !claim.client_ids.contains(client_id);
}

Status WriterClaims::attach_writer(const Volume& volume, const WriterSession& writer,
                                   bool is_forced, ClientId last_client_id) {
  const Claim& claim = get_claim(volume.id());
  Status status = claim.check_fence(volume, writer, /*is_attaching=*/true);
  if (status) status = is_forced ? check_exclusive(volume) : claim.check_holder(volume, writer);
  if (!status) return status;
  if (is_forced) fence_holder(volume.id(), last_client_id, writer.first_client_id);
  assign_claim(volume.id(), writer.host_name, last_client_id);
  add_writer(volume.id(), writer);
  return {};
}

void WriterClaims::assign_claim(VolumeId volume_id, std::string_view host_name,
                                ClientId last_client_id) {
  if (get_holder(volume_id) != host_name) {
    fence_holder(volume_id, last_client_id, /*exempt_client_id=*/0);
  }
  Claim& claim = claims_[volume_id];
  if (!claim.is_shared) claim.host_name = host_name;
  if (const auto fence = claim.fences.find(host_name); fence != claim.fences.end()) {
    fence->second.set_is_lifted(true);
  }
}

void WriterClaims::release_claim(VolumeId volume_id) {
  Claim& claim = claims_[volume_id];
  for (const ClientId client_id : claim.client_ids) {
    volumes_by_client_.erase({client_id, volume_id});
  }
  claim.client_ids.clear();
  claim.host_name.clear();
}

void WriterClaims::fence_clients(VolumeId volume_id, const std::string& host_name,
                                 ClientId last_client_id) {
  const auto [entry, is_new] = claims_[volume_id].fences.try_emplace(host_name);
  proto::VolumeAccess::Fence& fence = entry->second;
  fence.set_host_name(host_name);
  fence.set_last_client_id(last_client_id);
  fence.clear_exempt_client_id();
  if (is_new) fence.set_is_lifted(true);
  if (get_holder(volume_id) == host_name) release_claim(volume_id);
}

void WriterClaims::remove_host(const std::string& host_name) {
  for (auto& [volume_id, claim] : claims_) {
    claim.fences.erase(host_name);
    if (claim.host_name == host_name) release_claim(volume_id);
  }
}

std::vector<VolumeId> WriterClaims::list_session_volumes(ClientId client_id) const {
  std::vector<VolumeId> volume_ids;
  for (auto entry = volumes_by_client_.lower_bound({client_id, 0});
       entry != volumes_by_client_.end() && entry->first == client_id; ++entry) {
    volume_ids.push_back(entry->second);
  }
  return volume_ids;
}

void WriterClaims::remove_session(ClientId client_id, bool keeps_claims) {
  for (const VolumeId volume_id : list_session_volumes(client_id)) {
    volumes_by_client_.erase({client_id, volume_id});
    Claim& claim = claims_[volume_id];
    claim.client_ids.erase(client_id);
    if (claim.client_ids.empty() && !keeps_claims) claim.host_name.clear();
  }
}

void WriterClaims::set_shared(VolumeId volume_id, bool is_shared) {
  if (is_shared) release_claim(volume_id);
  claims_[volume_id].is_shared = is_shared;
}

Status WriterClaims::check_exclusive(const Volume& volume) const {
  if (!get_claim(volume.id()).is_shared) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "volume '{}' is shared, so it has no single writer to fence; use 'pairstore "
                    "volume unmap' to stop a host",
                    volume.name());
}

const WriterClaims::Claim& WriterClaims::get_claim(VolumeId volume_id) const {
  static const Claim free_claim;
  const auto entry = claims_.find(volume_id);
  return entry == claims_.end() ? free_claim : entry->second;
}

void WriterClaims::fence_holder(VolumeId volume_id, ClientId last_client_id,
                                ClientId exempt_client_id) {
  Claim& claim = claims_[volume_id];
  if (claim.host_name.empty()) return;
  record_probe("access.host_fenced");
  proto::VolumeAccess::Fence& fence = claim.fences[claim.host_name];
  fence.set_host_name(claim.host_name);
  fence.set_last_client_id(last_client_id);
  fence.set_exempt_client_id(exempt_client_id);
  fence.set_is_lifted(false);
  release_claim(volume_id);
}

Status WriterClaims::Claim::check_fence(const Volume& volume, const WriterSession& writer,
                                        bool is_attaching) const {
  const auto entry = fences.find(writer.host_name);
  if (entry == fences.end()) return {};
  const proto::VolumeAccess::Fence& fence = entry->second;
  if (!is_fenced_client(fence, writer) && (is_attaching || fence.is_lifted())) return {};
  record_probe("access.fenced_request");
  return make_error(ErrorCode::kReservationConflict,
                    "host '{}' has been fenced from volume '{}'; discard its cached data and "
                    "attach again from a new process",
                    writer.host_name, volume.name());
}

Status WriterClaims::Claim::check_holder(const Volume& volume, const WriterSession& writer) const {
  if (host_name.empty() || host_name == writer.host_name) return {};
  return make_error(ErrorCode::kReservationConflict,
                    "volume '{}' is attached for writing by host '{}'; detach it there, or fence "
                    "that host with 'pairstore attach --force'",
                    volume.name(), host_name);
}

}  // namespace pairstore
