#include "pool/access/writer_claims.h"

#include "base/test_hooks.h"

namespace pairstore {

void WriterClaims::load_volume(VolumeId volume_id, const proto::VolumeAccess& access) {
  Claim& claim = claims_[volume_id];
  claim = {.is_shared = access.is_shared(),
           .is_held = !access.writer_host_name().empty(),
           .last_writer_name = access.last_writer_name(),
           .writer_change_count = access.writer_change_count()};
  for (const auto& fence : access.fences()) claim.fences[fence.host_name()] = fence;
  const auto load_writer = [&](const std::string& name, const auto& client_ids) {
    claim.writers[name].client_ids.insert(client_ids.begin(), client_ids.end());
    for (const ClientId client_id : client_ids) volumes_by_client_.emplace(client_id, volume_id);
  };
  for (const auto& writer : access.writers()) {
    load_writer(writer.name(), writer.client_ids());
    claim.writers[writer.name()].peer_address = writer.peer_address();
  }
  if (claim.is_held && claim.writers.empty()) {
    load_writer(access.writer_host_name(), access.writer_client_ids());
  }
}

void WriterClaims::save_volume(VolumeId volume_id, bool includes_client_ids,
                               proto::VolumeAccess& access) const {
  const Claim& claim = get_claim(volume_id);
  access.set_is_shared(claim.is_shared);
  if (claim.is_held) {
    access.set_writer_host_name(std::string(get_writer_host(claim.writers.begin()->first)));
  }
  for (const auto& [name, writer] : claim.writers) {
    proto::VolumeAccess::Writer& entry = *access.add_writers();
    entry.set_name(name);
    if (!includes_client_ids) continue;
    entry.mutable_client_ids()->Add(writer.client_ids.begin(), writer.client_ids.end());
    entry.set_peer_address(writer.peer_address);
  }
  for (const auto& [name, fence] : claim.fences) *access.add_fences() = fence;
  access.set_last_writer_name(claim.last_writer_name);
  access.set_writer_change_count(claim.writer_change_count);
}

void WriterClaims::remove_volume(VolumeId volume_id) {
  for (const std::string& name : list_writers(volume_id)) remove_writer(volume_id, name);
  claims_.erase(volume_id);
}

void WriterClaims::remove_all_volumes() {
  claims_.clear();
  volumes_by_client_.clear();
}

void WriterClaims::rename_administrator_writers(
    absl::FunctionRef<std::string_view(ClientId)> get_writer_name) {
  for (auto& [volume_id, claim] : claims_) {
    claim.lift_fence(kAdministratorHostName);
    const auto entry = claim.writers.find(kAdministratorHostName);
    if (entry == claim.writers.end() || entry->second.client_ids.empty()) continue;
    const auto writer = claim.writers.extract(entry);
    for (const ClientId client_id : writer.mapped().client_ids) {
      claim.writers[std::string(get_writer_name(client_id))].client_ids.insert(client_id);
    }
    claim.last_writer_name = get_writer_machine(claim.writers.rbegin()->first);
  }
}

std::vector<std::string> WriterClaims::list_writers(VolumeId volume_id) const {
  std::vector<std::string> names;
  for (const auto& [name, writer] : get_claim(volume_id).writers) names.push_back(name);
  return names;
}

std::vector<VolumeId> WriterClaims::list_session_volumes(ClientId client_id) const {
  std::vector<VolumeId> volume_ids;
  for (auto entry = volumes_by_client_.lower_bound({client_id, 0});
       entry != volumes_by_client_.end() && entry->first == client_id; ++entry) {
    volume_ids.push_back(entry->second);
  }
  return volume_ids;
}

bool WriterClaims::is_new_writer(VolumeId volume_id, ClientId client_id) const {
  const Claim& claim = get_claim(volume_id);
  return (!claim.is_shared && !claim.is_held) ||
         !volumes_by_client_.contains({client_id, volume_id});
}

Status WriterClaims::check_write(const Volume& volume, const WriterSession& writer) const {
  const Claim& claim = get_claim(volume.id());
  Status status = claim.check_fences(volume, writer, /*lifts_fence=*/false);
  if (!status || volumes_by_client_.contains({writer.client_id, volume.id()})) return status;
  status = claim.check_holder(volume, writer);
  return status ? claim.check_writer_count(volume, writer.name) : status;
}

Status WriterClaims::check_exclusive(const Volume& volume) const {
  if (!get_claim(volume.id()).is_shared) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "volume '{}' is shared, so it has no single writer to fence; use 'pairstore "
                    "volume unmap' to stop a host",
                    volume.name());
}

void WriterClaims::add_writer(VolumeId volume_id, const WriterSession& writer) {
  Claim& claim = claims_[volume_id];
  if (claim.is_shared && !catalog_.has_lifetime()) return;
  const std::string anonymous_name(kAdministratorHostName);
  if (claim.is_inherited_by(anonymous_name, writer.name)) remove_writer(volume_id, anonymous_name);
  if (!claim.is_shared && !claim.is_held) {
    // Other writers remain from the time when the volume was shared.
    for (const std::string& name : list_writers(volume_id)) {
      if (name != writer.name && !claim.can_share_with(name, writer))
        fence_writer(volume_id, name, writer.first_client_id);
    }
  }
  claim.insert_writer(writer.name);
  Writer& entry = claim.writers.find(writer.name)->second;
  entry.client_ids.insert(writer.client_id);
  if (!writer.peer_address.empty()) entry.peer_address = writer.peer_address;
  volumes_by_client_.emplace(writer.client_id, volume_id);
}

Status WriterClaims::attach_writer(const Volume& volume, const WriterSession& writer,
                                   const proto::AccessCommand::AttachVolume& command) {
  Claim& claim = claims_[volume.id()];
  const bool lifts_fence =
      command.is_forced() || !catalog_.has_lifetime() || is_mutation_enabled("host-fence");
  Status status = claim.check_fences(volume, writer, lifts_fence);
  if (status) status = claim.check_writer_count(volume, writer.name);
  if (status && command.is_forced()) status = check_exclusive(volume);
  if (!status) return status;
  if (command.is_resumption() && !claim.writers.contains(writer.name) &&
      !claim.is_inherited_by(kAdministratorHostName, writer.name)) {
    return make_error(ErrorCode::kReservationConflict,
                      "'{}' is no longer a writer of volume '{}', which may have been replaced; "
                      "discard the cached data and attach it again",
                      writer.name, volume.name());
  }
  if (command.is_forced()) {
    take_claim_by_force(volume.id(), writer);
  } else {
    for (const std::string& name : command.replaced_writer_names()) {
      replace_gateway(volume.id(), name, writer);
    }
  }
  if (status = claim.check_holder(volume, writer); !status) {
    // A gateway of release 0.1.0 states its origin only in its next session, which is checked.
    const bool may_be_holder = get_writer_host(claim.writers.begin()->first) == writer.name;
    return may_be_holder ? Status() : status;
  }
  claim.lift_fence(writer.name);
  claim.lift_fence(get_writer_machine(writer.name));
  if (claim.fences.size() > kMaxUnmergedFenceCount) claim.merge_lifted_fences(writer);
  add_writer(volume.id(), writer);
  return {};
}

void WriterClaims::assign_claim(VolumeId volume_id, const std::string& host_name) {
  for (const std::string& name : list_writers(volume_id)) {
    if (name != host_name) fence_writer(volume_id, name);
  }
  if (host_name.empty()) return;
  claims_[volume_id].insert_writer(host_name);
  claims_[volume_id].lift_fence(host_name);
}

void WriterClaims::fence_clients(VolumeId volume_id, const std::string& writer_name,
                                 ClientId exempt_client_id) {
  const auto [entry, is_new] = claims_[volume_id].fences.try_emplace(writer_name);
  proto::VolumeAccess::Fence& fence = entry->second;
  fence.set_host_name(writer_name);
  fence.set_last_client_id(sessions_.get_last_client_id());
  fence.set_exempt_client_id(exempt_client_id);
  if (is_new) fence.set_is_lifted(true);
  remove_writer(volume_id, writer_name);
}

Status WriterClaims::lift_fences(const Volume& volume, std::string_view writer_name) {
  bool has_fence = false;
  for (auto& [name, fence] : claims_[volume.id()].fences) {
    if (name != writer_name && get_writer_machine(name) != writer_name &&
        get_writer_host(name) != writer_name) {
      continue;
    }
    fence.set_is_lifted(true);
    has_fence = true;
  }
  if (has_fence) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "'{0}' is not fenced from volume '{1}'; 'pairstore volume show {1}' lists the "
                    "fences",
                    writer_name, volume.name());
}

void WriterClaims::remove_host(const std::string& host_name) {
  for (auto& [volume_id, claim] : claims_) {
    claim.fences.erase(host_name);
    remove_writer(volume_id, host_name);
  }
}

void WriterClaims::remove_session(ClientId client_id, bool keeps_claims) {
  for (const VolumeId volume_id : list_session_volumes(client_id)) {
    volumes_by_client_.erase({client_id, volume_id});
    for (auto& [name, writer] : claims_[volume_id].writers) {
      if (writer.client_ids.erase(client_id) == 0) continue;
      if (writer.client_ids.empty() && !keeps_claims) remove_writer(volume_id, std::string(name));
      break;
    }
  }
}

void WriterClaims::set_shared(VolumeId volume_id, bool is_shared) {
  if (is_shared && !catalog_.has_lifetime()) {
    for (const std::string& name : list_writers(volume_id)) remove_writer(volume_id, name);
  }
  Claim& claim = claims_[volume_id];
  claim.is_shared = is_shared;
  if (is_shared) claim.is_held = false;
}

const WriterClaims::Claim& WriterClaims::get_claim(VolumeId volume_id) const {
  static const Claim free_claim;
  const auto entry = claims_.find(volume_id);
  return entry == claims_.end() ? free_claim : entry->second;
}

void WriterClaims::fence_writer(VolumeId volume_id, const std::string& writer_name,
                                ClientId exempt_client_id) {
  record_probe("access.host_fenced");
  fence_clients(volume_id, writer_name, exempt_client_id);
  // Without an origin, the administrator's later clients can be on any machine.
  claims_[volume_id].fences[writer_name].set_is_lifted(writer_name == kAdministratorHostName);
}

void WriterClaims::take_claim_by_force(VolumeId volume_id, const WriterSession& writer) {
  for (const std::string& name : list_writers(volume_id)) {
    const std::string machine_name(get_writer_machine(name));
    // The writer without an origin can be any gateway of release 0.1.0 on its machine.
    if (name == writer.name || name == get_writer_machine(writer.name) ||
        (writer.name == kAdministratorHostName &&
         claims_[volume_id].can_share_with(name, writer))) {
      fence_clients(volume_id, name, writer.first_client_id);
    } else if (have_same_machine(name, writer.name)) {
      fence_writer(volume_id, name, writer.first_client_id);
      ++claims_[volume_id].writer_change_count;
    } else {
      fence_writer(volume_id, machine_name, writer.first_client_id);
      remove_writer(volume_id, name);
    }
  }
}

void WriterClaims::replace_gateway(VolumeId volume_id, const std::string& gateway_name,
                                   const WriterSession& successor) {
  Claim& claim = claims_[volume_id];
  const auto gateway = claim.writers.find(gateway_name);
  if (gateway == claim.writers.end() || gateway_name == successor.name ||
      !have_same_machine(gateway_name, successor.name)) {
    return;
  }
  // A gateway that was starting has no socket yet, and opens its session once it has one.
  const auto& client_ids = gateway->second.client_ids;
  if (client_ids.upper_bound(successor.client_id) != client_ids.end()) return;
  const ClientId last_client_id =
      claim.fences.contains(gateway_name) ? claim.fences[gateway_name].last_client_id() : 0;
  fence_clients(volume_id, gateway_name);
  claim.fences[gateway_name].set_last_client_id(std::max(last_client_id, successor.client_id));
}

void WriterClaims::remove_writer(VolumeId volume_id, const std::string& writer_name) {
  Claim& claim = claims_.find(volume_id)->second;
  const auto writer = claim.writers.extract(writer_name);
  if (writer.empty()) return;
  for (const ClientId client_id : writer.mapped().client_ids)
    volumes_by_client_.erase({client_id, volume_id});
  if (claim.writers.empty()) claim.is_held = false;
}

bool WriterClaims::Claim::can_share_with(std::string_view holder_name,
                                         const WriterSession& writer) const {
  if (holder_name != kAdministratorHostName && writer.name != kAdministratorHostName) {
    return have_same_machine(holder_name, writer.name);
  }
  if (get_writer_host(holder_name) != get_writer_host(writer.name)) return false;
  const Writer& holder = writers.find(holder_name)->second;
  if (holder_name == kAdministratorHostName && holder.client_ids.empty()) return true;
  return holder.peer_address.empty() || writer.peer_address.empty() ||
         holder.peer_address == writer.peer_address;
}

std::string_view WriterClaims::Claim::find_other_holder(const WriterSession& writer) const {
  if (!is_held || (writer.name != kAdministratorHostName && writers.contains(writer.name))) {
    return {};
  }
  for (const auto& [name, holder] : writers) {
    if (!can_share_with(name, writer)) return name;
  }
  return {};
}

bool WriterClaims::Claim::is_inherited_by(std::string_view holder_name,
                                          std::string_view writer_name) const {
  const auto holder = writers.find(holder_name);
  return holder != writers.end() && holder->second.client_ids.empty() &&
         holder_name != writer_name && holder_name == get_writer_host(writer_name);
}

Status WriterClaims::Claim::check_fences(const Volume& volume, const WriterSession& writer,
                                         bool lifts_fence) const {
  if (fences.empty()) return {};
  for (const std::string_view name :
       {writer.name, get_writer_machine(writer.name), get_writer_host(writer.name)}) {
    const auto entry = fences.find(name);
    if (entry == fences.end()) continue;
    const proto::VolumeAccess::Fence& fence = entry->second;
    const bool blocks_writer = !fence.is_lifted() && !lifts_fence && name != kAdministratorHostName;
    if (!blocks_writer && !is_fenced_client(fence, writer)) continue;
    record_probe("access.fenced_request");
    const std::string step =
        blocks_writer ? fmt::format(", run 'pairstore volume unfence {} {}'", volume.name(), name)
                      : "";
    return make_error(ErrorCode::kReservationConflict,
                      "host '{}' has been fenced from volume '{}'; discard its cached data{} and "
                      "attach again from a new process",
                      writer.name, volume.name(), step);
  }
  return {};
}

Status WriterClaims::Claim::check_holder(const Volume& volume, const WriterSession& writer) const {
  const std::string_view holder_name = find_other_holder(writer);
  if (holder_name.empty()) return {};
  return make_error(ErrorCode::kReservationConflict,
                    "volume '{}' is attached for writing by host '{}'; detach it there, or fence "
                    "that host with 'pairstore attach --force'",
                    volume.name(), holder_name);
}

Status WriterClaims::Claim::check_writer_count(const Volume& volume,
                                               std::string_view writer_name) const {
  if (writers.size() + fences.size() < kMaxWriterCount || !writer_name.contains('@') ||
      writers.contains(writer_name) || fences.contains(writer_name)) {
    return {};
  }
  return make_error(
      ErrorCode::kLimitExceeded,
      "volume '{}' has its limit of {} writers and fences; attach it with a host file",
      volume.name(), kMaxWriterCount);
}

void WriterClaims::Claim::insert_writer(std::string_view writer_name) {
  const bool is_new = writers.try_emplace(std::string(writer_name)).second;
  if (is_shared || (is_held && writer_name == kAdministratorHostName)) return;
  if (!have_same_machine(last_writer_name, writer_name)) {
    last_writer_name = get_writer_machine(writer_name);
    // The clients of a writer that has stayed attached since the volume was shared are current.
    if (is_new && !is_held) ++writer_change_count;
  }
  is_held = true;
}

void WriterClaims::Claim::lift_fence(std::string_view writer_name) {
  if (const auto entry = fences.find(writer_name); entry != fences.end()) {
    entry->second.set_is_lifted(true);
  }
}

void WriterClaims::Claim::merge_lifted_fences(const WriterSession& writer) {
  const auto is_of_administrator = [](const auto& entry) {
    return get_writer_host(entry.first) == kAdministratorHostName;
  };
  if (std::ranges::any_of(writers, is_of_administrator)) return;
  proto::VolumeAccess::Fence merged;
  for (auto entry = fences.begin(); entry != fences.end();) {
    if (!is_of_administrator(*entry) || !entry->second.is_lifted()) {
      ++entry;
      continue;
    }
    merged.set_host_name(std::string(kAdministratorHostName));
    merged.set_last_client_id(std::max(merged.last_client_id(), entry->second.last_client_id()));
    entry = fences.erase(entry);
  }
  if (merged.host_name().empty()) return;
  merged.set_exempt_client_id(writer.first_client_id);
  merged.set_is_lifted(true);
  fences[merged.host_name()] = merged;
}

}  // namespace pairstore
