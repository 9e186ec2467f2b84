#include "pool/access/writer_claims.h"

#include <utility>

#include "base/test_hooks.h"
#include "protocol/host_rules.h"
#include "protocol/writer_change_count.h"
#include "protocol/writer_errors.h"
#include "protocol/writer_name.h"

namespace pairstore {

ClaimRules WriterClaims::get_rules() const {
  if (has_single_writers_) return ClaimRules::kSingleWriters;
  if (has_typed_writers_) {
    return has_strict_fences_ ? ClaimRules::kStrictFences : ClaimRules::kTypedWriters;
  }
  return catalog_.has_lifetime() ? ClaimRules::kNamedWriters : ClaimRules::kFirstRelease;
}

void WriterClaims::load_volume(VolumeId volume_id, const proto::VolumeAccess& access) {
  VolumeClaim& claim = get_mutable_claim(volume_id);
  claim.load(access);
  for (const auto& [identity, writer] : claim.writers) {
    for (const ClientId id : writer.client_ids) volumes_by_client_.emplace(id, volume_id);
  }
}

void WriterClaims::save_volume(VolumeId volume_id, bool includes_client_ids,
                               proto::VolumeAccess& access) const {
  get_claim(volume_id).save(get_rules(), includes_client_ids, access);
}

void WriterClaims::remove_volume(VolumeId volume_id) {
  for (const WriterIdentity& writer : list_writers(volume_id)) remove_writer(volume_id, writer);
  claims_.erase(volume_id);
  on_change_(volume_id);
}

void WriterClaims::remove_all_volumes() {
  claims_.clear();
  volumes_by_client_.clear();
}

std::vector<VolumeId> WriterClaims::list_volume_ids() const {
  std::vector<VolumeId> volume_ids;
  volume_ids.reserve(claims_.size());
  for (const auto& [volume_id, claim] : claims_) volume_ids.push_back(volume_id);
  return volume_ids;
}

const VolumeClaim& WriterClaims::get_claim(VolumeId volume_id) const {
  static const VolumeClaim free_claim;
  const auto entry = claims_.find(volume_id);
  return entry == claims_.end() ? free_claim : entry->second;
}

VolumeClaim& WriterClaims::get_mutable_claim(VolumeId volume_id) {
  on_change_(volume_id);
  return claims_[volume_id];
}

void WriterClaims::merge_expired_clients(const ClientIdSet& client_ids, ClientIdSet& destination,
                                         VolumeClaim& claim) const {
  destination.insert(client_ids.begin(), client_ids.end());
  while (destination.size() > kMaxExpiredClientCount) {
    if (has_strict_fences_) {
      claim.last_forgotten_client_id =
          std::max(claim.last_forgotten_client_id, *destination.begin());
    }
    destination.erase(destination.begin());
  }
}

std::vector<WriterIdentity> WriterClaims::list_writers(VolumeId volume_id) const {
  std::vector<WriterIdentity> writers;
  for (const auto& [identity, writer] : get_claim(volume_id).writers) writers.push_back(identity);
  return writers;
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
  const VolumeClaim& claim = get_claim(volume_id);
  return (!claim.is_shared && !claim.is_held) ||
         !volumes_by_client_.contains({client_id, volume_id});
}

Status WriterClaims::check_fences(const Volume& volume, const VolumeClaim& claim,
                                  const WriterSession& writer, bool lifts_fence) const {
  Status status = claim.check_fences(volume, writer, lifts_fence);
  if (!status || !has_strict_fences_ || !writer.identity.is_stock()) return status;
  return claim.check_other_paths(get_rules(), volume, writer.identity);
}

Status WriterClaims::check_write(const Volume& volume, const WriterSession& writer) const {
  const VolumeClaim& claim = get_claim(volume.id());
  Status status = check_fences(volume, claim, writer, /*lifts_fence=*/false);
  if (!status || volumes_by_client_.contains({writer.client_id, volume.id()})) return status;
  // Only a move writes a hidden volume, and any manager may continue that move.
  if (volume.name().empty() && writer.identity.is_administrator()) return {};
  // Every session of a replication's source writes the same data to a staging volume.
  if (volume.protection().has_staging()) return {};
  status = claim.check_holder(get_rules(), volume, writer);
  if (status) status = check_rivals(volume, writer);
  return status ? claim.check_writer_count(volume, writer.identity) : status;
}

Status WriterClaims::check_exclusive(const Volume& volume) const {
  if (!get_claim(volume.id()).is_shared) return {};
  return make_shared_claim_error(volume.name());
}

std::vector<WriterIdentity> WriterClaims::list_other_boots(const Volume& volume,
                                                           const WriterSession& writer) const {
  const VolumeClaim& claim = get_claim(volume.id());
  std::vector<WriterIdentity> boots;
  if (!check_fences(volume, claim, writer, /*lifts_fence=*/false) ||
      (has_strict_fences_ && !claim.check_writer_count(volume, writer.identity))) {
    return boots;
  }
  if (!claim.is_shared && claim.find_other_holder(get_rules(), writer) == nullptr) {
    if (claim.writers.contains(writer.identity)) return boots;
    // A stopped gateway is usually restarted, and only another gateway replaces it.
    const std::vector<WriterIdentity> rivals = list_rivals(volume.id(), writer);
    return std::ranges::any_of(rivals, &WriterIdentity::is_gateway) ? boots : rivals;
  }
  for (const auto& holder : claim.writers) {
    const WriterMatch match = VolumeClaim::match_holder(get_rules(), holder, writer);
    if (match == WriterMatch::kOtherMachine && !claim.is_shared) return {};
    // The writers of a shared volume need not be one machine, so only its ID suggests a reboot.
    if (match == WriterMatch::kOtherBoot &&
        (!claim.is_shared || holder.first.has_same_machine(writer.identity))) {
      boots.push_back(holder.first);
    }
  }
  return boots;
}

void WriterClaims::add_writer(VolumeId volume_id, const WriterSession& writer) {
  const ClaimRules rules = get_rules();
  VolumeClaim& claim = get_mutable_claim(volume_id);
  if (claim.is_shared && rules == ClaimRules::kFirstRelease) return;
  WriterIdentity identity = claim.refine_identity(rules, writer);
  std::erase(claim.former_paths, identity);
  const bool was_held = claim.is_held;
  if (has_strict_fences_ && claim.is_shared) claim.count_shared_writer(identity);
  if (!claim.is_shared) remove_departed_rivals(volume_id, writer);
  ClientIdSet inherited_client_ids;
  std::erase_if(claim.writers, [&](const auto& holder) {
    if (!VolumeClaim::is_inherited_by(rules, holder, writer)) return false;
    merge_expired_clients(holder.second.expired_client_ids, inherited_client_ids, claim);
    if (has_strict_fences_) claim.add_former_path(rules, holder.first, identity);
    return true;
  });
  if (claim.writers.empty()) claim.is_held = false;
  if (!claim.is_shared && !claim.is_held) {
    // Other writers remain from the time when the volume was shared.
    for (const auto& holder : VolumeClaim::WriterMap(claim.writers)) {
      if (holder.first != writer.identity &&
          VolumeClaim::match_holder(rules, holder, writer) != WriterMatch::kSameBoot) {
        fence_holder(volume_id, holder.first, &writer, /*includes_machine=*/false);
      } else if (is_rival(holder, writer)) {
        fence_rival(volume_id, holder.first, writer);
      }
    }
  }
  claim.exempt_partner_path(identity);
  VolumeClaim::Writer& entry = claim.insert_writer(rules, identity);
  merge_expired_clients(inherited_client_ids, entry.expired_client_ids, claim);
  join_writer(volume_id, entry, writer);
  if (!claim.is_held) return;
  for (const WriterIdentity& scope : claim.list_replaced_followers(was_held)) {
    fence_followers(volume_id, scope, writer);
  }
}

void WriterClaims::join_writer(VolumeId volume_id, VolumeClaim::Writer& entry,
                               const WriterSession& writer) {
  VolumeClaim& claim = get_mutable_claim(volume_id);
  entry.client_ids.insert(writer.client_id);
  if (has_strict_fences_) {
    const uint64_t digest = derive_writer_id(writer.identity.socket_path);
    if (std::exchange(claim.last_socket_digest, digest) != digest) ++claim.socket_change_count;
  }
  if (!entry.absent_instance_digests.empty()) {
    entry.absent_instance_digests.erase(derive_writer_id(get_instance_name(writer.client_id)));
  }
  for (auto& [holder, state] : claim.writers)
    state.expired_client_ids.erase(writer.first_client_id);
  // The client's own forced attach can have detached its earlier writer.
  claim.fenced_client_ids.erase(writer.first_client_id);
  if (!writer.peer_address.empty()) entry.peer_address = writer.peer_address;
  volumes_by_client_.emplace(writer.client_id, volume_id);
}

Status WriterClaims::attach_writer(const Volume& volume, const WriterSession& writer,
                                   const proto::AccessCommand::AttachVolume& command) {
  const ClaimRules rules = get_rules();
  VolumeClaim& claim = get_mutable_claim(volume.id());
  const bool lifts_fence = command.is_forced() || rules == ClaimRules::kFirstRelease ||
                           is_mutation_enabled("host-fence");
  Status status = check_fences(volume, claim, writer, lifts_fence);
  if (status) status = claim.check_writer_count(volume, writer.identity);
  if (status && command.is_forced()) status = check_exclusive(volume);
  if (!status) return status;
  const auto is_resumed = [&](const auto& holder) {
    return holder.first == writer.identity || VolumeClaim::is_inherited_by(rules, holder, writer) ||
           (has_typed_writers_ && holder.first.contains(writer.identity) &&
            VolumeClaim::match_holder(rules, holder, writer) == WriterMatch::kSameBoot &&
            holder.first.socket_path == writer.identity.socket_path);
  };
  if (command.is_resumption() && std::ranges::none_of(claim.writers, is_resumed)) {
    return make_error(ErrorCode::kReservationConflict,
                      "'{}' is no longer a writer of volume '{}', which may have been replaced; "
                      "discard the cached data and attach it again",
                      format_writer_name(writer.identity), volume.name());
  }
  if (command.is_forced()) {
    take_claim_by_force(volume.id(), writer);
  } else {
    replace_absent_instance(volume.id(), writer);
    for (const std::string& name : command.replaced_writer_names()) {
      replace_gateway(volume.id(), name, writer);
    }
  }
  if (status = claim.check_holder(rules, volume, writer); !status) {
    // A gateway of release 0.1.0 states its origin only in its next session, which is checked.
    const bool may_be_holder = writer.identity.is_anonymous() &&
                               claim.writers.begin()->first.host_name == writer.identity.host_name;
    return may_be_holder ? Status() : status;
  }
  if (status = check_rivals(volume, writer, command.has_gateway_start()); !status) return status;
  claim.lift_fences(writer.identity);
  if (claim.has_excess_fences(rules)) merge_lifted_fences(claim, writer);
  // Clients repeat their attach by themselves, as after a move or an expiry. Among the writers that
  // remain from the time when the volume was shared, only a write decides.
  const auto own = claim.writers.find(writer.identity);
  if (has_strict_fences_ && !claim.is_shared && !claim.is_held && own != claim.writers.end() &&
      claim.writers.size() > 1) {
    join_writer(volume.id(), own->second, writer);
  } else {
    add_writer(volume.id(), writer);
  }
  if (command.has_gateway_start()) {
    record_gateway_start(volume.id(), writer, command.gateway_start());
  }
  return {};
}

void WriterClaims::merge_lifted_fences(VolumeClaim& claim, const WriterSession& writer) const {
  const auto open_sessions =
      has_typed_writers_ ? list_open_sessions_() : std::vector<WriterSession>();
  claim.merge_lifted_fences(get_rules(), std::string(kAdministratorHostName), writer,
                            open_sessions);
  if (has_typed_writers_) {
    claim.merge_lifted_fences(get_rules(), writer.identity.host_name, writer, open_sessions);
  }
}

void WriterClaims::replace_boot(const Volume& volume, const WriterSession& writer) {
  const std::vector<WriterIdentity> holders = list_other_boots(volume, writer);
  if (holders.empty()) return;
  if (get_claim(volume.id()).is_replaced_path(writer.identity, holders)) {
    std::erase(get_mutable_claim(volume.id()).former_paths, writer.identity);
    fence_scope(volume.id(), writer.identity.get_boot_scope());
    return;
  }
  record_probe("access.boot_replaced");
  const std::vector<WriterIdentity> rivals = list_rivals(volume.id(), writer);
  for (const WriterIdentity& holder : holders) {
    if (absl::c_linear_search(rivals, holder)) {
      fence_rival(volume.id(), holder, writer);
    } else {
      fence_holder(volume.id(), holder, &writer, /*includes_machine=*/true);
    }
  }
  add_writer(volume.id(), writer);
}

void WriterClaims::assign_claim(VolumeId volume_id, const std::string& host_name) {
  for (const WriterIdentity& holder : list_writers(volume_id)) {
    if (holder.host_name == host_name) continue;
    fence_holder(volume_id, holder, /*successor=*/nullptr, /*includes_machine=*/false);
  }
  if (host_name.empty()) return;
  VolumeClaim& claim = get_mutable_claim(volume_id);
  const WriterIdentity host{.host_name = host_name};
  const WriterIdentity holder = claim.writers.empty() ? host : claim.writers.begin()->first;
  // If the volume was shared, several machines of the host can remain, and none is preferred.
  const auto is_other_boot = [&](const auto& other) {
    return other.first != holder &&
           (VolumeClaim::match_holder(get_rules(), other, {holder}) != WriterMatch::kSameBoot ||
            is_rival(other, {holder}));
  };
  if (!claim.is_held && std::ranges::any_of(claim.writers, is_other_boot)) {
    fence_clients(volume_id, host);
  }
  claim.insert_writer(get_rules(), claim.writers.empty() ? host : holder);
  claim.lift_fences(make_stock_scope(host_name));
}

void WriterClaims::fence_clients(VolumeId volume_id, const WriterIdentity& scope,
                                 ClientId exempt_client_id) {
  auto& fences = get_mutable_claim(volume_id).fences;
  // The key has what is known of the initiator's paths, which may differ from its earlier fence.
  if (has_strict_fences_ && scope.is_stock() && scope.boot_id != 0 && fences.contains(scope)) {
    auto node = fences.extract(scope);
    node.key() = scope;
    fences.insert(std::move(node));
  }
  const auto [entry, is_new] = fences.try_emplace(scope);
  proto::VolumeAccess::Fence& fence = entry->second;
  fence.set_last_client_id(sessions_.get_last_client_id());
  fence.set_exempt_client_id(exempt_client_id);
  fence.clear_unaffected_client_ids();
  if (is_new) fence.set_is_lifted(true);
  for (const WriterIdentity& writer : list_writers(volume_id)) {
    if (has_typed_writers_ ? scope.contains(writer) : scope == writer) {
      remove_writer(volume_id, writer);
    }
  }
}

void WriterClaims::fence_scope(VolumeId volume_id, const WriterIdentity& scope,
                               ClientId exempt_client_id) {
  record_probe("access.host_fenced");
  fence_clients(volume_id, scope, exempt_client_id);
  // Without an origin, the administrator's later clients can be on any machine.
  proto::VolumeAccess::Fence& fence = get_mutable_claim(volume_id).fences[scope];
  fence.set_is_lifted(scope.is_administrator() && scope.is_anonymous());
  fence.set_covers_partner_path(has_strict_fences_ && scope.is_stock() && scope.boot_id != 0);
}

void WriterClaims::remove_writer(VolumeId volume_id, const WriterIdentity& identity) {
  VolumeClaim& claim = get_mutable_claim(volume_id);
  const auto writer = claim.writers.extract(identity);
  if (writer.empty()) return;
  merge_expired_clients(writer.mapped().expired_client_ids, claim.fenced_client_ids, claim);
  for (const ClientId client_id : writer.mapped().client_ids)
    volumes_by_client_.erase({client_id, volume_id});
  // The remaining writers must see socket_change_count rise if this socket path joins again.
  if (!claim.writers.empty() &&
      claim.last_socket_digest == derive_writer_id(writer.key().socket_path)) {
    claim.last_socket_digest = 0;
  }
  // Of the writers that have shared the volume, the one that stays longest is the last.
  if (has_strict_fences_ && !claim.is_held) {
    claim.last_writer =
        (claim.writers.empty() ? writer.key() : claim.writers.begin()->first).get_boot_scope();
  }
  if (has_single_writers_ && !claim.is_held) {
    claim.last_socket_digest = derive_writer_id(
        (claim.writers.empty() ? writer.key() : claim.writers.begin()->first).socket_path);
  }
  if (claim.writers.empty()) claim.is_held = false;
}

uint32_t WriterClaims::count_writable_mapping(VolumeId volume_id) {
  if (!has_strict_fences_ || get_shared_writer_count(get_claim(volume_id).writer_change_count) == 0)
    return 0;
  uint64_t& change_count = get_mutable_claim(volume_id).writer_change_count;
  change_count += has_single_writers_ ? kSharedWriterIncrement : 1;
  return has_single_writers_ ? get_shared_writer_count(change_count) : 0;
}

Status WriterClaims::lift_fences(const Volume& volume, std::string_view name) {
  bool has_fence = false;
  VolumeClaim& claim = get_mutable_claim(volume.id());
  for (auto& [scope, fence] : claim.fences) {
    if (name != format_scope_name(scope) && name != format_scope_name(scope.get_machine_scope()) &&
        name != scope.host_name) {
      continue;
    }
    std::erase_if(claim.former_paths, [&lifted = scope](const WriterIdentity& path) {
      return lifted.contains(path) || lifted.partner_boot_id == path.boot_id;
    });
    fence.set_is_lifted(true);
    has_fence = true;
  }
  if (has_fence) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "'{0}' is not fenced from volume '{1}'; 'pairstore volume show {1}' lists the "
                    "fences",
                    name, volume.name());
}

void WriterClaims::fence_nqn(VolumeId volume_id, std::string_view nqn) {
  std::vector<uint64_t>& digests = get_mutable_claim(volume_id).fenced_nqn_digests;
  std::erase(digests, derive_writer_id(nqn));
  if (digests.size() >= kMaxFencedNqnCount) {
    digests.erase(digests.begin());
    if (has_strict_fences_) digests.front() = kForgottenNqnDigest;
  }
  digests.push_back(derive_writer_id(nqn));
}

void WriterClaims::transfer_nqn_fence(VolumeId volume_id, const proto::HostRecord& host) {
  for (const std::string& name : list_initiator_names(host)) {
    if (!get_claim(volume_id).fenced_nqn_digests.empty() &&
        std::erase(get_mutable_claim(volume_id).fenced_nqn_digests, derive_writer_id(name)) > 0) {
      fence_scope(volume_id, make_stock_scope(host.name()));
    }
  }
}

void WriterClaims::apply_forgotten_nqn_fences(VolumeId volume_id, const proto::HostRecord& host) {
  if (has_strict_fences_ && can_be_stock_host(host) &&
      absl::c_linear_search(get_claim(volume_id).fenced_nqn_digests, kForgottenNqnDigest)) {
    fence_scope(volume_id, make_stock_scope(host.name()));
  }
}

void WriterClaims::remove_host(const std::string& host_name) {
  for (auto& [volume_id, claim] : claims_) {
    const auto is_of_host = [&](const auto& entry) { return entry.first.host_name == host_name; };
    const auto is_path_of_host = [&](const auto& path) { return path.host_name == host_name; };
    if (std::erase_if(claim.fences, is_of_host) > 0) on_change_(volume_id);
    if (std::erase_if(claim.former_paths, is_path_of_host) > 0) on_change_(volume_id);
    for (const WriterIdentity& writer : list_writers(volume_id)) {
      if (writer.host_name == host_name) remove_writer(volume_id, writer);
    }
  }
}

void WriterClaims::record_expiry(ClientId client_id) {
  if (!has_typed_writers_) return;
  for (const VolumeId volume_id : list_session_volumes(client_id)) {
    VolumeClaim& claim = get_mutable_claim(volume_id);
    for (auto& [identity, writer] : claim.writers) {
      if (!writer.client_ids.contains(client_id)) continue;
      merge_expired_clients({sessions_.get_owner(client_id).first_client_id},
                            writer.expired_client_ids, claim);
      if (!get_instance_name(client_id).empty()) {
        add_instance_digest(identity, client_id, writer.absent_instance_digests);
      }
    }
  }
}

void WriterClaims::remove_session(ClientId client_id, bool keeps_claims) {
  for (const VolumeId volume_id : list_session_volumes(client_id)) {
    volumes_by_client_.erase({client_id, volume_id});
    for (auto& [identity, writer] : get_mutable_claim(volume_id).writers) {
      if (writer.client_ids.erase(client_id) == 0) continue;
      const bool was_superseded = writer.superseded_client_ids.erase(client_id) > 0;
      if (writer.client_ids.empty() && (!keeps_claims || was_superseded)) {
        remove_writer(volume_id, WriterIdentity(identity));
      }
      break;
    }
  }
}

void WriterClaims::update_peer_address(const WriterSession& writer) {
  for (const VolumeId volume_id : list_session_volumes(writer.client_id)) {
    for (auto& [identity, entry] : get_mutable_claim(volume_id).writers) {
      if (entry.client_ids.contains(writer.client_id)) entry.peer_address = writer.peer_address;
    }
  }
}

void WriterClaims::update_controller_mask(const WriterIdentity& identity) {
  for (auto& [volume_id, claim] : claims_) {
    if (auto node = claim.writers.extract(identity); !node.empty()) {
      const WriterIdentity earlier = node.key();
      node.key().controller_mask |= identity.controller_mask;
      for (const uint64_t boot_id : identity.list_partner_boot_ids()) {
        node.key().merge_partner_boot_id(boot_id);
      }
      node.key().logout_id = identity.logout_id;
      node.key().partner_logout_id = identity.partner_logout_id;
      if (has_single_writers_) node.key().keep_partner_path(earlier);
      claim.exempt_partner_path(node.key());
      claim.writers.insert(std::move(node));
      on_change_(volume_id);
    }
  }
}

void WriterClaims::set_shared(VolumeId volume_id, bool is_shared) {
  if (is_shared && get_rules() == ClaimRules::kFirstRelease) {
    for (const WriterIdentity& writer : list_writers(volume_id)) remove_writer(volume_id, writer);
  }
  VolumeClaim& claim = get_mutable_claim(volume_id);
  claim.is_shared = is_shared;
  if (is_shared) claim.is_held = false;
}

// The scope is the widest that spares the successor. The administrator's machines are unrelated, so
// its scope is at most a machine.
void WriterClaims::fence_holder(VolumeId volume_id, const WriterIdentity& holder,
                                const WriterSession* successor, bool includes_machine) {
  const ClientId exempt_id = successor == nullptr ? 0 : successor->first_client_id;
  const bool is_own_host =
      successor != nullptr && successor->identity.host_name == holder.host_name;
  if (!is_own_host && !holder.is_administrator()) {
    fence_scope(volume_id, {.host_name = holder.host_name}, exempt_id);
    // A forced attach with the host's file lifts that fence, and an initiator reconnects by itself.
    if (has_strict_fences_ && holder.is_stock()) {
      fence_scope(volume_id, make_stock_scope(holder.host_name), exempt_id);
    }
  } else if (!is_own_host ||
             (!holder.is_anonymous() && !holder.has_same_machine(successor->identity))) {
    fence_scope(volume_id,
                includes_machine ? holder.get_machine_scope() : holder.get_gateway_scope(),
                exempt_id);
  } else if (has_strict_fences_ && replaces_partner_path(holder, successor->identity)) {
    // The successor may have kept the holder's other address. See exempt_partner_path().
    fence_clients(volume_id, holder.get_boot_scope(), exempt_id);
    for (const uint64_t boot_id : holder.list_partner_boot_ids()) {
      if (boot_id == successor->identity.boot_id) continue;
      fence_scope(volume_id, holder.get_partner_path(boot_id), exempt_id);
    }
  } else if (holder.boot_id != 0 && successor->identity.boot_id != 0) {
    fence_scope(volume_id, holder.get_boot_scope(), exempt_id);
    if (!has_strict_fences_) get_mutable_claim(volume_id).merge_boot_fences(holder);
  } else {
    // No scope tells the holder's later clients from those of the successor.
    fence_clients(volume_id, holder, exempt_id);
  }
  remove_writer(volume_id, holder);
}

void WriterClaims::fence_followers(VolumeId volume_id, const WriterIdentity& scope,
                                   const WriterSession& successor) {
  VolumeClaim& claim = get_mutable_claim(volume_id);
  claim.follower_scopes.erase(scope);
  const auto [entry, is_new] = claim.fences.try_emplace(scope);
  proto::VolumeAccess::Fence& fence = entry->second;
  if (is_new) fence.set_is_lifted(true);
  if (scope.boot_id != 0) {
    // Every last_client_id but 0 refuses followers. The lowest spares the clients that attach here.
    fence.set_last_client_id(std::max<ClientId>(fence.last_client_id(), 1));
    return;
  }
  // A released client asks for admission only once, and may have been paused since.
  fence.set_last_client_id(sessions_.get_last_client_id());
  fence.set_exempt_client_id(successor.first_client_id);
  fence.clear_unaffected_client_ids();
}

void WriterClaims::take_claim_by_force(VolumeId volume_id, const WriterSession& writer) {
  VolumeClaim& claim = get_mutable_claim(volume_id);
  for (const auto& entry : VolumeClaim::WriterMap(claim.writers)) {
    const WriterIdentity& holder = entry.first;
    if (VolumeClaim::match_holder(get_rules(), entry, writer) != WriterMatch::kSameBoot) {
      fence_holder(volume_id, holder, &writer, /*includes_machine=*/true);
    } else if (holder.is_stock() || (holder.is_gateway() && !writer.identity.is_anonymous() &&
                                     holder.socket_path != writer.identity.socket_path)) {
      fence_scope(volume_id, holder.get_gateway_scope(), writer.first_client_id);
      ++claim.writer_change_count;
    } else {
      // A writer without an origin can be any gateway of release 0.1.0 on its machine.
      fence_clients(volume_id, holder, writer.first_client_id);
    }
  }
}

void WriterClaims::replace_gateway(VolumeId volume_id, const std::string& gateway_name,
                                   const WriterSession& successor) {
  VolumeClaim& claim = get_mutable_claim(volume_id);
  const auto gateway = std::ranges::find_if(claim.writers, [&](const auto& holder) {
    return format_writer_name(holder.first) == gateway_name && holder.first != successor.identity &&
           holder.first.has_same_machine(successor.identity) &&
           VolumeClaim::match_holder(get_rules(), holder, successor) == WriterMatch::kSameBoot;
  });
  if (gateway == claim.writers.end()) return;
  // A gateway that was starting has no socket yet, and opens its session once it has one.
  const auto& client_ids = gateway->second.client_ids;
  if (client_ids.upper_bound(successor.client_id) != client_ids.end()) return;
  const WriterIdentity scope = gateway->first;
  const ClientId last_client_id =
      claim.fences.contains(scope) ? claim.fences[scope].last_client_id() : 0;
  fence_clients(volume_id, scope);
  claim.fences[scope].set_last_client_id(std::max(last_client_id, successor.client_id));
}

}  // namespace pairstore
