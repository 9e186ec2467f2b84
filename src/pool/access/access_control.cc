#include "pool/access/access_control.h"

#include <absl/algorithm/container.h>

#include "base/test_hooks.h"
#include "protocol/host_rules.h"
#include "protocol/volume_identity.h"
#include "protocol/writer_name.h"

namespace pairstore {
namespace {

bool is_fence_of(const proto::VolumeAccess::Fence& fence, const WriterSession& writer) {
  return get_stored_identity(fence, fence.host_name()).contains(writer.identity);
}

}  // namespace

Status AccessControl::load(const proto::PoolMetadata& metadata) {
  const proto::AccessState& state = metadata.access();
  hosts_ = {};
  pages_ = {};
  view_versions_.invalidate_all();
  claims_.remove_all_volumes();
  persistent_reservations_.remove_all_volumes();
  claims_.set_typed_writers(state.has_typed_writers());
  claims_.set_strict_fences(state.has_strict_fences());
  last_volume_id_without_nguid_ = state.last_volume_id_without_nguid();
  mappings_by_credential_.clear();
  mappings_by_volume_.clear();
  mapping_count_ = 0;
  lun_allocators_.clear();
  for (const auto& cursor : state.lun_cursors())
    lun_allocators_.emplace(cursor.host_name(), cursor);
  for (const proto::HostRecord& host : state.hosts()) {
    if (Status status = hosts_.put_host(host); !status) return status;
  }
  for (const auto& volume : state.volumes()) load_volume(volume.id(), volume.access());
  writer_sessions_.clear();
  for (const proto::PoolMetadata::HostSession& session : metadata.sessions()) {
    proto::OpenSession request;
    request.set_credential_id(session.credential_id());
    // The AccessState of release 0.1.0 has no sessions.
    if (!catalog_.has_lifetime()) request.set_instance_name(session.instance_name());
    if (!session.is_fenced()) begin_session(session.client_id(), request);
  }
  writer_sessions_.load(state);
  return {};
}

void AccessControl::save_attributes(proto::AccessState& state) const {
  for (const auto& [name, host] : hosts_.get_records()) *state.add_hosts() = host;
  writer_sessions_.save(claims_.get_rules(), state);
  state.set_has_typed_writers(has_typed_writers());
  state.set_has_strict_fences(claims_.has_strict_fences());
  for (const auto& [host_name, allocator] : lun_allocators_) {
    proto::AccessState::LunCursor& cursor = *state.add_lun_cursors();
    cursor.set_host_name(host_name);
    allocator.save(cursor);
  }
  state.set_last_volume_id_without_nguid(last_volume_id_without_nguid_);
}

void AccessControl::save_volume(VolumeId volume_id, proto::PoolMetadata& page) const {
  const Volume* volume = catalog_.find_by_id(volume_id);
  if (volume == nullptr || volume->name().empty()) return;
  proto::VolumeAccess access = describe_volume(volume_id, /*includes_client_ids=*/true);
  if (is_mutation_enabled("persistent-reservation-checkpoint"))
    access.clear_persistent_reservation();
  if (access.ByteSizeLong() == 0) return;
  proto::AccessState::Volume& entry = *page.mutable_access()->add_volumes();
  entry.set_id(volume_id);
  *entry.mutable_access() = std::move(access);
}

bool AccessControl::encode_pages(size_t max_page_count) {
  return pages_.encode_pages(std::bind_front(&AccessControl::save_volume, this), max_page_count);
}

SharedPageList AccessControl::list_pages() {
  pages_.copy_invalidations(catalog_.get_pages());
  return pages_.list_pages(std::bind_front(&AccessControl::save_volume, this));
}

std::optional<uint16_t> AccessControl::find_lun(CredentialId credential_id,
                                                VolumeId volume_id) const {
  const MappingOptions* mapping = find_mapping(credential_id, volume_id);
  return mapping == nullptr ? std::nullopt : mapping->lun;
}

bool AccessControl::has_mapping(VolumeId volume_id, const std::string& host_name) const {
  const auto mappings = mappings_by_volume_.find(volume_id);
  return mappings != mappings_by_volume_.end() && mappings->second.contains(host_name);
}

std::string_view AccessControl::get_host_name(CredentialId credential_id) const {
  if (credential_id == kAdministratorCredentialId) return kAdministratorHostName;
  const proto::HostRecord* host = hosts_.find_by_credential(credential_id);
  return host == nullptr ? std::string_view() : host->name();
}

proto::VolumeAccess AccessControl::describe_own_writers(VolumeId volume_id,
                                                        CredentialId credential_id) const {
  proto::VolumeAccess access;
  for (const WriterIdentity& writer : claims_.list_writers(volume_id)) {
    if (writer.host_name != get_host_name(credential_id)) {
      access.set_has_writer_of_other_host(true);
      continue;
    }
    if (claims_.get_claim(volume_id).is_held) access.set_writer_host_name(writer.host_name);
    proto::VolumeAccess::Writer& entry = *access.add_writers();
    entry.set_name(format_writer_name(writer));
    *entry.mutable_identity() = encode_writer_identity(writer);
  }
  return access;
}

proto::VolumeAccess AccessControl::describe_exported_volume(VolumeId volume_id) const {
  proto::VolumeAccess access = describe_volume(volume_id);
  access.clear_fenced_client_ids();
  access.clear_last_forgotten_client_id();
  if (access.persistent_reservation().registrations().empty()) {
    access.clear_persistent_reservation();  // So that a pool below level 3 accepts the volume.
  }
  for (auto& mapping : *access.mutable_mappings()) mapping.clear_lun();
  for (auto& writer : *access.mutable_writers()) {
    writer.clear_expired_client_ids();
    const WriterIdentity identity = get_stored_identity(writer, writer.name());
    if (!claims_.has_strict_fences()) continue;
    const auto digests = claims_.list_instance_digests(volume_id, identity);
    writer.mutable_absent_instance_digests()->Assign(digests.begin(), digests.end());
    // The address is the only boot of a released client, whose follower may have another one.
    if (identity.is_anonymous() || identity.boot_id != 0) {
      writer.set_peer_address(claims_.get_claim(volume_id).writers.at(identity).peer_address);
    }
  }
  for (auto& fence : *access.mutable_fences()) fence.clear_unaffected_client_ids();
  return access;
}

proto::VolumeAccess AccessControl::describe_volume(VolumeId volume_id) const {
  return describe_volume(volume_id, /*includes_client_ids=*/false);
}

proto::VolumeAccess AccessControl::describe_volume(VolumeId volume_id,
                                                   bool includes_client_ids) const {
  proto::VolumeAccess access;
  claims_.save_volume(volume_id, includes_client_ids, access);
  if (const auto& reservation = persistent_reservations_.get_reservation(volume_id);
      reservation.change_count() > 0) {
    *access.mutable_persistent_reservation() = reservation;
  }
  const auto mappings = mappings_by_volume_.find(volume_id);
  if (mappings == mappings_by_volume_.end()) return access;
  for (const auto& [host_name, options] : mappings->second) {
    proto::VolumeAccess::Mapping& mapping = *access.add_mappings();
    mapping.set_host_name(host_name);
    mapping.set_is_read_only(options.is_read_only);
    mapping.set_allows_duplicate_writes(options.allows_duplicate_writes);
    if (options.lun) mapping.set_lun(*options.lun);
    // The mark is stored for every host, because the lost records may have held its stock identity.
    mapping.set_needs_remap(
        options.needs_remap &&
        (includes_client_ids || can_be_stock_host(*hosts_.find_by_name(host_name))));
  }
  return access;
}

std::vector<std::reference_wrapper<const Volume>> AccessControl::list_controlled_volumes() const {
  std::vector<VolumeId> volume_ids = claims_.list_volume_ids();
  for (const auto& [volume_id, mappings] : mappings_by_volume_) volume_ids.push_back(volume_id);
  std::ranges::sort(volume_ids);
  volume_ids.erase(std::unique(volume_ids.begin(), volume_ids.end()), volume_ids.end());
  std::vector<std::reference_wrapper<const Volume>> volumes;
  for (const VolumeId volume_id : volume_ids) {
    const Volume* volume = catalog_.find_by_id(volume_id);
    if (volume != nullptr && !volume->name().empty()) volumes.emplace_back(*volume);
  }
  return volumes;
}

size_t AccessControl::count_host_mappings(const std::string& host_name) const {
  const proto::HostRecord* host = hosts_.find_by_name(host_name);
  if (host == nullptr) return 0;
  const auto mappings = mappings_by_credential_.find(host->credential_id());
  return mappings == mappings_by_credential_.end() ? 0 : mappings->second.size();
}

std::vector<std::reference_wrapper<const Volume>> AccessControl::select_mapped_volumes(
    CredentialId credential_id, const std::string& selector) const {
  std::vector<std::reference_wrapper<const Volume>> selection;
  const auto mappings = mappings_by_credential_.find(credential_id);
  if (mappings == mappings_by_credential_.end()) return selection;
  for (const auto& [volume_id, options] : mappings->second) {
    const Volume& volume = *catalog_.find_by_id(volume_id);
    if (selector.empty() || volume.name() == selector ||
        (selector.ends_with(kSnapshotSeparator) &&
         (volume.name() + kSnapshotSeparator).starts_with(selector))) {
      selection.emplace_back(volume);
    }
  }
  return selection;
}

Status AccessControl::check_credential(CredentialId credential_id) const {
  if (!get_host_name(credential_id).empty()) return {};
  record_probe("access.revoked_credential");
  return make_error(ErrorCode::kPermissionDenied,
                    "credential {:016x} is not registered, because its host was deleted or has a "
                    "newer one; get a host file from 'pairstore host create' or 'host rotate'",
                    credential_id);
}

Status AccessControl::check_mapping(CredentialId credential_id, VolumeId volume_id,
                                    bool is_write) const {
  if (credential_id == kAdministratorCredentialId) return {};
  if (const MappingOptions* mapping = find_mapping(credential_id, volume_id)) {
    if (!is_write || !mapping->is_read_only) return {};
    return make_error(ErrorCode::kReadOnly, "volume '{}' is mapped read-only to host '{}'",
                      catalog_.find_by_id(volume_id)->name(), get_host_name(credential_id));
  }
  if (catalog_.find_by_id(volume_id) == nullptr) return {};
  record_probe("access.unmapped_request");
  return make_error(ErrorCode::kPermissionDenied,
                    "volume ID {} is not mapped to host '{}'; see 'pairstore volume map'",
                    volume_id, get_host_name(credential_id));
}

Status AccessControl::check_stock_request(CredentialId credential_id, VolumeId volume_id,
                                          bool is_write) const {
  const MappingOptions* mapping = find_mapping(credential_id, volume_id);
  if (mapping == nullptr) return {};
  if (mapping->needs_remap) {
    return make_error(ErrorCode::kPermissionDenied,
                      "data loss was accepted after '{0}' was mapped to host '{1}'; unmount it "
                      "there, and run 'pairstore volume map {0} {1}'",
                      catalog_.find_by_id(volume_id)->name(), get_host_name(credential_id));
  }
  // A host can get its stock identity after the mapping, in a change that no pool may refuse.
  if (is_write && mapping->excludes_sharing() && claims_.is_shared(volume_id)) {
    return make_duplicate_write_error(ErrorCode::kReadOnly, catalog_.find_by_id(volume_id)->name(),
                                      get_host_name(credential_id));
  }
  return {};
}

Status AccessControl::check_write(ClientId client_id, uint64_t sequence_number,
                                  VolumeId volume_id) const {
  const SessionOwner owner = sessions_.get_owner(client_id);
  Status status = check_mapping(owner.credential_id, volume_id, /*is_write=*/true);
  const Volume* volume = catalog_.find_by_id(volume_id);
  if (!status || volume == nullptr) return status;
  status = claims_.check_write(*volume, get_writer(client_id, owner));
  return status ? writer_sessions_.check_write(client_id, sequence_number) : status;
}

Status AccessControl::check_persistent_reservation(CredentialId credential_id,
                                                   InitiatorId initiator_id, VolumeId volume_id,
                                                   bool is_write) const {
  const auto type = persistent_reservations_.get_reservation(volume_id).type();
  if (type == proto::PersistentReservation::NONE ||
      persistent_reservations_.admits_initiator(volume_id, hosts_.find_by_credential(credential_id),
                                                initiator_id, is_write)) {
    return {};
  }
  // A host without a mapping must not learn the volume's name.
  if (Status status = check_mapping(credential_id, volume_id, is_write); !status) return status;
  record_probe("persistent_reservation.conflict");
  return make_error(ErrorCode::kReservationConflict,
                    "volume '{0}' has a persistent reservation of type {1}, which excludes host "
                    "'{2}'; see 'pairstore volume show {0}'",
                    catalog_.find_by_id(volume_id)->name(), format_reservation_type(type),
                    get_host_name(credential_id));
}

Status AccessControl::check_reserver(const Volume& volume, const WriterSession& writer) const {
  const VolumeClaim& claim = claims_.get_claim(volume.id());
  Status status = claim.check_fences(volume, writer, /*lifts_fence=*/false);
  if (!status || claim.find_other_holder(claims_.get_rules(), writer) == nullptr) return status;
  // A new boot takes the claim with a write, which its predecessor's reservation would refuse.
  const std::vector<WriterIdentity> boots = claims_.list_other_boots(volume, writer);
  if (!boots.empty() && std::ranges::all_of(boots, &WriterIdentity::is_stock)) return {};
  return make_error(ErrorCode::kReservationConflict,
                    "host '{1}' has the writer claim of volume '{0}'; the hosts of a cluster need "
                    "'pairstore volume share {0}'",
                    volume.name(), claim.writers.begin()->first.host_name);
}

Status AccessControl::check_movable(const Volume& volume) const {
  const proto::VolumeAccess access = describe_volume(volume.id());
  for (const auto& mapping : access.mappings()) {
    if (!sessions_.has_stock_session(hosts_.find_by_name(mapping.host_name())->credential_id()))
      continue;
    return make_pinned_host_error(volume.name(), mapping.host_name(), /*is_connected=*/true);
  }
  return {};
}

Status AccessControl::check_follower(ClientId client_id, const proto::VolumeAccess& access) const {
  const WriterSession client = get_writer(client_id);
  const std::string& host_name = client.identity.host_name;
  const auto is_of_host = [&host_name](const proto::VolumeAccess::Mapping& mapping) {
    return mapping.host_name() == host_name;
  };
  if (!client.identity.is_administrator() && absl::c_none_of(access.mappings(), is_of_host)) {
    return make_error(ErrorCode::kPermissionDenied,
                      "the volume was not mapped to host '{}' when it moved", host_name);
  }
  const auto excludes_client = [&client](const proto::VolumeAccess::Fence& fence) {
    return is_fence_of(fence, client) && is_fenced_client(fence, client);
  };
  if (absl::c_none_of(access.fences(), excludes_client) &&
      !may_be_forgotten_client(access.last_forgotten_client_id(), client) &&
      !absl::c_linear_search(access.fenced_client_ids(), client.first_client_id)) {
    return {};
  }
  return make_error(
      ErrorCode::kReservationConflict,
      "host '{}' was fenced from the volume before it moved; attach again from a new process",
      format_holder_name(client.identity));
}

Status AccessControl::check_incoming_follower(ClientId client_id,
                                              const proto::VolumeAccess& access) const {
  const WriterSession client = get_writer(client_id);
  const auto excludes_client = [&client](const proto::VolumeAccess::Fence& fence) {
    // An imported fence has no last_client_id. The pool that set it has checked the client.
    return is_fence_of(fence, client) && fence.last_client_id() != 0 &&
           fence.exempt_client_id() != client.first_client_id;
  };
  if (absl::c_none_of(access.fences(), excludes_client)) return {};
  return make_error(
      ErrorCode::kReservationConflict,
      "host '{}' was fenced from the volume after it moved; attach again from a new process",
      format_holder_name(client.identity));
}

Status AccessControl::check_command(CredentialId credential_id, const proto::Command& command) {
  if (credential_id == kAdministratorCredentialId || command.has_fence_earlier_sessions() ||
      command.has_close_session() || command.access().has_attach_volume() ||
      command.access().has_release_claims() || command.access().has_resume_writes() ||
      command.access().has_confirm_partner_path() || command.move().has_activate_import()) {
    return {};
  }
  return make_error(
      ErrorCode::kPermissionDenied,
      "command {} changes volumes or hosts, which needs the cluster file and not a host file",
      static_cast<int>(command.operation_case()));
}

Status AccessControl::check_detached(const std::string& volume_name) const {
  const Volume* volume = catalog_.find_by_name(volume_name);
  if (volume == nullptr) return {};
  std::vector<WriterIdentity> writers = claims_.list_writers(volume->id());
  if (!catalog_.has_lifetime())
    std::erase_if(writers, std::mem_fn(&WriterIdentity::is_administrator));
  if (writers.empty() ||
      (is_mutation_enabled("shared-writers") && !claims_.check_exclusive(*volume)))
    return {};
  const WriterIdentity& first = writers.front();
  return make_error(ErrorCode::kFailedPrecondition,
                    "volume '{}' is attached for writing by host '{}'{}; detach it there, or fence "
                    "every writer with --force",
                    volume_name, format_holder_name(first),
                    writers.size() == 1 ? "" : fmt::format(" and {} more", writers.size() - 1));
}

Status AccessControl::check_unused(const std::string& volume_name) const {
  const Volume* volume = catalog_.find_by_name(volume_name);
  if (Status status = check_detached(volume_name); !status || volume == nullptr) return status;
  const auto type = persistent_reservations_.get_reservation(volume->id()).type();
  if (type == proto::PersistentReservation::NONE) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "volume '{0}' has a persistent reservation of type {1}; release it on its "
                    "holder, which 'pairstore volume show {0}' names, or use --force",
                    volume_name, format_reservation_type(type));
}

Status AccessControl::apply_record(const proto::WriterRecord& record) {
  if (record.has_begin_typed_writers()) {
    begin_typed_writers();
    return {};
  }
  if (record.has_begin_strict_fences()) {
    claims_.set_strict_fences(true);
    claims_.count_attached_shared_writers();
    return {};
  }
  if (Status status = sessions_.check_session(record.client_id()); !status) return status;
  if (record.has_connection_token()) {
    sessions_.set_connection_token(record.client_id(), record.connection_token());
  } else if (record.has_peer_address()) {
    writer_sessions_.set_peer_address(record.client_id(), record.peer_address());
    claims_.update_peer_address(get_writer(record.client_id()));
  } else if (record.has_supersede_sessions()) {
    const auto& client_ids = record.supersede_sessions().client_ids();
    claims_.supersede_sessions(record.client_id(),
                               std::vector<ClientId>(client_ids.begin(), client_ids.end()));
  } else if (record.has_confirm_session()) {
    claims_.confirm_session(record.client_id());
  } else if (record.has_release_volume_id()) {
    claims_.release_superseded_claim(record.release_volume_id());
  } else if (const Volume* volume = catalog_.find_by_id(record.replace_boot_volume_id())) {
    claims_.replace_boot(*volume, get_writer(record.client_id()));
  }
  return {};
}

Status AccessControl::change_persistent_reservation(
    const proto::PersistentReservationCommand& command) {
  const VolumeId volume_id = command.volume_id();
  const auto volume = catalog_.check_write_range(volume_id, 0, kSectorSize);
  auto change = volume ? compute_reservation_change(
                             persistent_reservations_.get_reservation(volume_id), command)
                       : forward_error(volume);
  if (!change) return forward_error(change);
  persistent_reservations_.apply_change(volume_id, std::move(*change));
  pages_.invalidate_volume(volume_id);
  return {};
}

Status AccessControl::apply_command(const proto::AccessCommand& command, ClientId client_id,
                                    uint64_t sequence_number) {
  if (command.has_resume_writes()) {
    writer_sessions_.resume_writes(client_id, sequence_number);
    claims_.confirm_session(client_id);
    return {};
  }
  if (command.has_attach_volume()) {
    return attach_volume(command.attach_volume(), client_id, sequence_number);
  }
  if (command.has_confirm_partner_path()) {
    confirm_partner_path(client_id, command.confirm_partner_path());
    return {};
  }
  if (command.has_put_host()) return put_host(command.put_host());
  if (command.has_release_claims()) {
    claims_.remove_session(client_id, /*keeps_claims=*/false);
    return {};
  }
  const Volume* volume = catalog_.find_by_name(command.volume_name());
  if (volume == nullptr) return make_missing_volume_error(command.volume_name());
  switch (command.operation_case()) {
    case proto::AccessCommand::kMapVolume:
      return map_volume(*volume, command.map_volume());
    case proto::AccessCommand::kUnmapHostName:
      unmap_volume(volume->id(), command.unmap_host_name());
      return {};
    case proto::AccessCommand::kIsShared:
      return share_volume(*volume, command.is_shared());
    case proto::AccessCommand::kWriterHostName:
      return assign_writer(*volume, command.writer_host_name());
    case proto::AccessCommand::kUnfenceWriterName:
      return claims_.lift_fences(*volume, command.unfence_writer_name());
    case proto::AccessCommand::kClearPersistentReservation:
      persistent_reservations_.apply_change(
          volume->id(), compute_reservation_removal(
                            persistent_reservations_.get_reservation(volume->id()), volume->id()));
      pages_.invalidate_volume(volume->id());
      return {};
    default:
      return make_error(ErrorCode::kInvalidArgument, "this release does not know the command");
  }
}

void AccessControl::record_write(ClientId client_id, VolumeId volume_id) {
  if (!claims_.is_new_writer(volume_id, client_id) || !sessions_.check_session(client_id)) return;
  claims_.add_writer(volume_id, get_writer(client_id));
}

void AccessControl::record_expiry(ClientId client_id) {
  // A move removes the volume's claim while the session's writes can still be unanswered.
  if (claims_.has_strict_fences() && writer_sessions_.get_session(client_id).can_resume_writes &&
      (!claims_.list_session_volumes(client_id).empty() ||
       sessions_.get_progress(client_id).last_sequence_number != 0)) {
    sessions_.retain_session(client_id);
  }
  claims_.record_expiry(client_id);
}

void AccessControl::end_session(ClientId client_id, bool keeps_claims) {
  claims_.remove_session(client_id, keeps_claims);
  writer_sessions_.remove_session(client_id);
}

void AccessControl::fence_earlier_sessions(ClientId client_id) {
  const WriterIdentity successor = get_writer_identity(client_id);
  // The instance name of a gateway differs between releases.
  const auto is_same_gateway = [&](ClientId earlier_id) {
    const WriterSessions::Session& earlier = writer_sessions_.get_session(earlier_id);
    const std::string& instance_name = sessions_.get_instance_name(earlier_id);
    return has_typed_writers() && successor.is_gateway() && !instance_name.empty() &&
           earlier.identity.socket_path == successor.socket_path &&
           get_instance_suffix(instance_name) ==
               get_instance_suffix(sessions_.get_instance_name(client_id)) &&
           compare_writers(earlier.identity, earlier.peer_address, successor,
                           get_writer(client_id).peer_address) == WriterMatch::kSameBoot;
  };
  for (const ClientId fenced_id : sessions_.fence_earlier_sessions(client_id, is_same_gateway)) {
    // A program that restarts on another machine takes its claims along. An initiator does not.
    const bool is_stock =
        has_typed_writers() && is_stock_instance_name(sessions_.get_instance_name(fenced_id));
    end_session(fenced_id, is_stock || get_writer_identity(fenced_id) == successor);
  }
}

void AccessControl::begin_typed_writers() {
  view_versions_.invalidate_all();
  if (!has_typed_writers()) last_volume_id_without_nguid_ = catalog_.get_last_volume_id();
  claims_.set_typed_writers(true);
  for (const auto& [client_id, session] : writer_sessions_.get_sessions()) {
    if (!session.identity.is_anonymous()) continue;
    // The origin of a registered host's session is not stored, but its instance name is.
    proto::OpenSession request;
    request.set_instance_name(sessions_.get_instance_name(client_id));
    writer_sessions_.set_identity(client_id,
                                  derive_session_identity(session.identity.host_name, request));
  }
  claims_.identify_writers(std::bind_front(&AccessControl::get_writer_identity, this));
  for (const auto& [name, host] : hosts_.get_records()) assign_luns(name);
}

void AccessControl::confirm_partner_path(ClientId client_id,
                                         const proto::AccessCommand::ConfirmPartnerPath& command) {
  WriterIdentity identity = get_writer_identity(client_id);
  if (!identity.is_stock()) return;
  if (command.boot_id() == 0) identity.controller_mask = kBothControllersMask;
  identity.merge_partner_boot_id(command.boot_id());
  identity.logout_id = command.logout_id();
  identity.partner_logout_id = command.partner_logout_id();
  claims_.update_controller_mask(identity);
  writer_sessions_.set_identity(client_id, std::move(identity));
}

void AccessControl::upgrade_writers() {
  claims_.identify_writers(std::bind_front(&AccessControl::get_writer_identity, this));
  // Release 0.1.0 recorded no writers of a shared volume, but a gateway's session names its volume.
  proto::PoolMetadata metadata;
  sessions_.save(metadata);
  for (const proto::PoolMetadata::HostSession& session : metadata.sessions()) {
    const Volume* volume =
        catalog_.find_by_name(parse_gateway_volume_name(session.instance_name()));
    if (volume == nullptr || session.is_fenced() || !claims_.is_shared(volume->id())) continue;
    if (check_write(session.client_id(), /*sequence_number=*/0, volume->id())) {
      record_write(session.client_id(), volume->id());
    }
  }
}

void AccessControl::upgrade_mappings() {
  view_versions_.invalidate_all();
  for (auto& [credential_id, mappings] : mappings_by_credential_) {
    const proto::HostRecord& host = *hosts_.find_by_credential(credential_id);
    for (auto& [volume_id, options] : mappings) {
      if (!can_be_stock_host(host) || options.is_read_only || !claims_.is_shared(volume_id))
        continue;
      options.allows_duplicate_writes = true;
      mappings_by_volume_[volume_id][host.name()] = options;
      pages_.invalidate_volume(volume_id);
    }
  }
}

void AccessControl::require_remap() {
  view_versions_.invalidate_all();
  for (auto& [credential_id, mappings] : mappings_by_credential_) {
    for (auto& [volume_id, options] : mappings) options.needs_remap = true;
  }
  for (auto& [volume_id, mappings] : mappings_by_volume_) {
    for (auto& [host_name, options] : mappings) options.needs_remap = true;
    pages_.invalidate_volume(volume_id);
  }
}

void AccessControl::detach_administrator_writers() {
  for (const Volume& volume : list_controlled_volumes()) {
    for (const WriterIdentity& writer : claims_.list_writers(volume.id())) {
      if (writer.is_administrator()) claims_.remove_writer(volume.id(), writer);
    }
  }
}

void AccessControl::invalidate_views(VolumeId volume_id) {
  const auto mappings = mappings_by_volume_.find(volume_id);
  if (mappings == mappings_by_volume_.end()) return;
  for (const auto& [host_name, options] : mappings->second) {
    view_versions_.invalidate_volume(host_name, volume_id);
  }
}

void AccessControl::fence_writers(const std::string& volume_name) {
  if (check_detached(volume_name)) return;
  claims_.assign_claim(catalog_.find_by_name(volume_name)->id(), "");
}

void AccessControl::import_volume(VolumeId volume_id, proto::VolumeAccess access) {
  if (claims_.has_strict_fences() && !access.has_same_controllers()) {
    VolumeClaim::store_holder_boot_ids(access);
  }
  // Client IDs have no meaning outside their pool, which may also see other peer addresses.
  access.clear_writer_client_ids();
  for (proto::VolumeAccess::Writer& writer : *access.mutable_writers()) {
    writer.clear_client_ids();
    // Only the address identifies a writer without a machine, or links an initiator to a gateway.
    if (!claims_.has_strict_fences()) writer.clear_peer_address();
    // An initiator can reach another pair from any address. See former_paths.
    if (writer.has_identity() && !access.has_same_controllers()) {
      writer.mutable_identity()->clear_controller_mask();
      writer.mutable_identity()->clear_partner_boot_id();
      writer.mutable_identity()->clear_ambiguous_boot_ids();
    }
    const WriterIdentity identity = get_stored_identity(writer, writer.name());
    if (has_typed_writers()) {
      *access.add_follower_scopes() = encode_writer_identity(identity.get_boot_scope());
    }
  }
  for (proto::VolumeAccess::Fence& fence : *access.mutable_fences()) fence.clear_last_client_id();
  restore_volume(volume_id, access);
}

void AccessControl::restore_volume(VolumeId volume_id, proto::VolumeAccess access) {
  for (auto& mapping : *access.mutable_mappings()) mapping.clear_lun();  // It may be in use.
  remove_volume(volume_id);
  load_volume(volume_id, access);
  for (const auto& mapping : access.mappings()) assign_luns(mapping.host_name());
}

void AccessControl::remove_volume(VolumeId volume_id) {
  const proto::VolumeAccess access = describe_volume(volume_id);
  for (const auto& mapping : access.mappings()) remove_mapping(volume_id, mapping.host_name());
  mappings_by_volume_.erase(volume_id);
  claims_.remove_volume(volume_id);
  persistent_reservations_.remove_volume(volume_id);
}

WriterSession AccessControl::get_writer(ClientId client_id) const {
  return get_writer(client_id, sessions_.get_owner(client_id));
}

WriterSession AccessControl::get_writer(ClientId client_id, const SessionOwner& owner) const {
  const WriterSessions::Session& session = writer_sessions_.get_session(client_id);
  return {get_session_identity(session), client_id, owner.first_client_id,
          catalog_.has_lifetime() ? std::string_view(session.peer_address) : ""};
}

std::vector<WriterSession> AccessControl::list_open_sessions() const {
  std::vector<WriterSession> sessions;
  for (const auto& [client_id, session] : writer_sessions_.get_sessions()) {
    if (sessions_.check_session(client_id)) sessions.push_back(get_writer(client_id));
  }
  return sessions;
}

const WriterIdentity& AccessControl::get_session_identity(
    const WriterSessions::Session& session) const {
  static const WriterIdentity administrator{.host_name = std::string(kAdministratorHostName)};
  const bool has_origins = catalog_.has_lifetime() && !is_mutation_enabled("writer-origin");
  return !has_origins && session.identity.is_administrator() ? administrator : session.identity;
}

const MappingOptions* AccessControl::find_mapping(CredentialId credential_id,
                                                  VolumeId volume_id) const {
  const auto mappings = mappings_by_credential_.find(credential_id);
  if (mappings == mappings_by_credential_.end()) return nullptr;
  const auto mapping = mappings->second.find(volume_id);
  return mapping == mappings->second.end() ? nullptr : &mapping->second;
}

Status AccessControl::check_sharing(const Volume& volume, const proto::HostRecord& host,
                                    const MappingOptions& options) const {
  if (!catalog_.has_lifetime() || !can_be_stock_host(host) || !options.excludes_sharing())
    return {};
  return make_duplicate_write_error(ErrorCode::kFailedPrecondition, volume.name(), host.name());
}

void AccessControl::load_volume(VolumeId volume_id, const proto::VolumeAccess& access) {
  claims_.load_volume(volume_id, access);
  persistent_reservations_.apply_change(volume_id, {access.persistent_reservation()});
  for (const auto& mapping : access.mappings()) {
    add_mapping(volume_id, mapping.host_name(),
                {.is_read_only = mapping.is_read_only(),
                 .allows_duplicate_writes = mapping.allows_duplicate_writes(),
                 .needs_remap = mapping.needs_remap(),
                 .lun = mapping.has_lun() && mapping.lun() < kMaxVolumeCount
                            ? std::optional<uint16_t>(mapping.lun())
                            : std::nullopt});
  }
}

Status AccessControl::attach_volume(const proto::AccessCommand::AttachVolume& command,
                                    ClientId client_id, uint64_t sequence_number) {
  if (Status status = sessions_.check_session(client_id); !status) return status;
  if (command.is_forced()) {
    Status status = writer_sessions_.check_forced_attach(client_id, sequence_number);
    if (!status) return status;
  }
  const SessionOwner owner = sessions_.get_owner(client_id);
  Status status = check_mapping(owner.credential_id, command.volume_id(), /*is_write=*/true);
  const auto volume = status ? catalog_.check_write_range(command.volume_id(), 0, kSectorSize)
                             : forward_error(status);
  if (!volume) return forward_error(volume);
  status =
      check_volume_identity((*volume)->name(), command.expected_identity(), get_identity(**volume));
  if (status) {
    status = check_persistent_reservation(owner.credential_id, kNativeInitiatorId,
                                          command.volume_id(), /*is_write=*/true);
  }
  if (status) status = claims_.attach_writer(**volume, get_writer(client_id, owner), command);
  if (!status) return status;
  if (has_typed_writers()) writer_sessions_.suspend_forced_attaches(client_id);
  // The identity selects them, because a session that follows an expiry or a move has not attached.
  writer_sessions_.suspend_writes([&](ClientId other_id) {
    const WriterIdentity& other = get_writer_identity(other_id);
    const std::string& instance_name = sessions_.get_instance_name(other_id);
    const bool serves_other_volume = has_typed_writers() && other.is_gateway() &&
                                     !instance_name.empty() &&
                                     get_instance_suffix(instance_name) != (*volume)->name();
    return other_id != client_id && !serves_other_volume &&
           claims_.has_writer(command.volume_id(), other);
  });
  return {};
}

Status AccessControl::put_host(const proto::HostRecord& host) {
  const proto::HostRecord* stored = hosts_.find_by_name(host.name());
  const proto::HostRecord previous = stored == nullptr ? proto::HostRecord() : *stored;
  if (Status status = hosts_.put_host(host); !status) return status;
  view_versions_.invalidate_host_records();
  if (stored == nullptr) return {};
  const bool is_same_host =
      !is_host_deleted(*stored) && stored->registration_id() == previous.registration_id();
  const std::vector<std::string> names = list_initiator_names(*stored);
  std::vector<std::string> former_names = list_initiator_names(previous);
  const bool has_same_names = is_same_host && names == former_names;
  std::erase_if(former_names, [&](const std::string& name) {
    return is_same_host && absl::c_linear_search(names, name);
  });
  fence_former_names(previous, former_names);
  if (stored->credential_id() != previous.credential_id())
    revoke_credential(previous, is_same_host);
  // Only now, so that the LUNs of a host that was logged in have been retired.
  if (!is_same_host && claims_.has_strict_fences()) on_host_removal_(previous.name());
  if (has_same_names) return {};
  view_versions_.invalidate_volumes(host.name());
  assign_luns(host.name());
  const bool has_new_name = absl::c_any_of(names, [&](const std::string& name) {
    return !absl::c_linear_search(list_initiator_names(previous), name);
  });
  for (const Volume& volume : list_controlled_volumes()) {
    transfer_nqn_fences(volume.id());
    if (has_new_name && has_writable_mapping(*stored, volume.id())) {
      claims_.apply_forgotten_nqn_fences(volume.id(), *stored);
    }
  }
  return {};
}

void AccessControl::revoke_credential(const proto::HostRecord& previous, bool is_rotation) {
  for (const ClientId client_id : sessions_.list_sessions(previous.credential_id())) {
    sessions_.close_session(client_id);
    end_session(client_id, /*keeps_claims=*/true);
  }
  if (!is_rotation) claims_.remove_host(previous.name());
  const auto mappings = mappings_by_credential_.extract(previous.credential_id());
  if (mappings.empty()) return;
  for (const auto& [volume_id, options] : mappings.mapped()) {
    if (is_rotation) {
      add_mapping(volume_id, previous.name(), options);
    } else {
      remove_mapping(volume_id, previous.name());
    }
  }
}

bool AccessControl::has_writable_mapping(const proto::HostRecord& host, VolumeId volume_id) const {
  const MappingOptions* mapping = find_mapping(host.credential_id(), volume_id);
  return mapping != nullptr && !mapping->is_read_only;
}

bool AccessControl::may_resend_writes(VolumeId volume_id, const proto::HostRecord& host) const {
  const auto is_of_host = [&host](const WriterIdentity& writer) {
    return writer.host_name == host.name() && (writer.is_stock() || writer.is_anonymous());
  };
  return has_typed_writers() && can_be_stock_host(host) && has_writable_mapping(host, volume_id) &&
         (may_reconnect_(host.name()) ||
          absl::c_any_of(claims_.list_writers(volume_id), is_of_host));
}

void AccessControl::fence_former_names(const proto::HostRecord& previous,
                                       std::span<const std::string> names) {
  if (!has_typed_writers() || names.empty()) return;
  const WriterIdentity initiators = make_stock_scope(previous.name());
  const auto blocks_initiator = [&initiators](const auto& entry) {
    return !entry.second.is_lifted() && entry.first.get_machine_scope().contains(initiators);
  };
  for (const Volume& volume : list_controlled_volumes()) {
    if (may_resend_writes(volume.id(), previous) ||
        absl::c_any_of(claims_.get_claim(volume.id()).fences, blocks_initiator)) {
      for (const std::string& name : names) claims_.fence_nqn(volume.id(), name);
    }
  }
}

void AccessControl::transfer_nqn_fences(VolumeId volume_id) {
  if (claims_.get_claim(volume_id).fenced_nqn_digests.empty()) return;
  for (const auto& [host_name, options] : mappings_by_volume_[volume_id]) {
    if (!options.is_read_only)
      claims_.transfer_nqn_fence(volume_id, *hosts_.find_by_name(host_name));
  }
}

Status AccessControl::map_volume(const Volume& volume,
                                 const proto::AccessCommand::MapVolume& command) {
  if (Status status = put_host(command.host()); !status) return status;
  const std::string& host_name = command.host().name();
  const proto::HostRecord* host = hosts_.find_by_name(host_name);
  if (host == nullptr || host->registration_id() != command.host().registration_id()) {
    return make_missing_host_error(host_name);
  }
  const MappingOptions options{
      .is_read_only = command.is_read_only() || is_snapshot_name(volume.name()),
      .allows_duplicate_writes = command.allows_duplicate_writes(),
      .lun = find_lun(host->credential_id(), volume.id())};
  if (claims_.is_shared(volume.id())) {
    if (Status status = check_sharing(volume, *host, options); !status) return status;
  }
  if (command.is_read_only()) unmap_volume(volume.id(), host_name);
  if (!options.is_read_only && !has_writable_mapping(*host, volume.id())) {
    claims_.apply_forgotten_nqn_fences(volume.id(), *host);
    claims_.count_writable_mapping(volume.id());
  }
  add_mapping(volume.id(), host_name, options);
  assign_luns(host_name);
  transfer_nqn_fences(volume.id());
  return {};
}

Status AccessControl::share_volume(const Volume& volume, bool is_shared) {
  if (is_shared && !claims_.is_shared(volume.id())) {
    for (const auto& [host_name, options] : mappings_by_volume_[volume.id()]) {
      Status status = check_sharing(volume, *hosts_.find_by_name(host_name), options);
      if (!status) return status;
    }
  }
  set_shared(volume.id(), is_shared);
  return {};
}

void AccessControl::unmap_volume(VolumeId volume_id, const std::string& host_name) {
  // Without a fence, the next mapping would admit the writes that the host has abandoned.
  const proto::HostRecord* host = hosts_.find_by_name(host_name);
  if (host != nullptr && check_mapping(host->credential_id(), volume_id, /*is_write=*/true)) {
    if (may_resend_writes(volume_id, *host))
      claims_.fence_scope(volume_id, make_stock_scope(host_name));
    claims_.fence_clients(volume_id, {.host_name = host_name});
  }
  remove_mapping(volume_id, host_name);
}

Status AccessControl::assign_writer(const Volume& volume, const std::string& host_name) {
  if (Status status = claims_.check_exclusive(volume); !status) return status;
  if (!host_name.empty()) {
    const proto::HostRecord* host = hosts_.find_by_name(host_name);
    if (host == nullptr) return make_missing_host_error(host_name);
    if (!check_mapping(host->credential_id(), volume.id(), /*is_write=*/true)) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "host '{1}' may not write volume '{0}'; run 'pairstore volume map {0} {1}'",
                        volume.name(), host_name);
    }
  }
  claims_.assign_claim(volume.id(), host_name);
  return {};
}

void AccessControl::add_mapping(VolumeId volume_id, const std::string& host_name,
                                MappingOptions options) {
  const proto::HostRecord* host = hosts_.find_by_name(host_name);
  if (host == nullptr) return;
  mappings_by_credential_[host->credential_id()][volume_id] = options;
  if (mappings_by_volume_[volume_id].insert_or_assign(host_name, options).second) ++mapping_count_;
  view_versions_.invalidate_volume(host_name, volume_id);
  pages_.invalidate_volume(volume_id);
}

void AccessControl::assign_luns(const std::string& host_name) {
  const proto::HostRecord* host = hosts_.find_by_name(host_name);
  if (!has_typed_writers() || host == nullptr || host->iqns().empty()) return;
  LunSet used_luns = collect_used_luns(host_name);
  LunAllocator& allocator =
      lun_allocators_.try_emplace(host_name, catalog_.get_data_generation()).first->second;
  for (auto& [volume_id, options] : mappings_by_credential_[host->credential_id()]) {
    if (options.lun) continue;
    options.lun = allocator.allocate_lun(used_luns);
    view_versions_.invalidate_volume(host_name, volume_id);
    mappings_by_volume_[volume_id][host_name] = options;
    pages_.invalidate_volume(volume_id);
  }
}

LunSet AccessControl::collect_used_luns(const std::string& host_name) const {
  LunSet luns;
  const proto::HostRecord* host = hosts_.find_by_name(host_name);
  if (host == nullptr || !mappings_by_credential_.contains(host->credential_id())) return luns;
  for (const auto& [volume_id, options] : mappings_by_credential_.at(host->credential_id())) {
    if (options.lun) luns[*options.lun] = true;
  }
  return luns;
}

size_t AccessControl::count_retired_luns(const std::string& host_name) const {
  const auto allocator = lun_allocators_.find(host_name);
  return allocator == lun_allocators_.end() ? 0 : allocator->second.get_retired_count();
}

void AccessControl::retire_lost_luns(uint64_t loss_count,
                                     std::map<std::string, size_t> moving_counts) {
  // One record can issue the LUNs of all these mappings.
  std::map<std::string, size_t> pending_counts;
  if (loss_count > 0 && claims_.has_strict_fences()) {
    for (const auto& [name, host] : hosts_.get_records()) {
      const size_t count =
          moving_counts[name] + count_host_mappings(name) - collect_used_luns(name).count();
      if (count == 0) continue;
      pending_counts[name] = count;
      lun_allocators_.try_emplace(name, catalog_.get_data_generation());
    }
  }
  for (auto& [host_name, allocator] : lun_allocators_) {
    allocator.record_data_losses(loss_count, collect_used_luns(host_name),
                                 pending_counts[host_name]);
  }
}

void AccessControl::release_retired_luns(CredentialId credential_id) {
  const auto entry = lun_allocators_.find(std::string(get_host_name(credential_id)));
  if (entry != lun_allocators_.end()) entry->second.release_retired_luns();
}

void AccessControl::remove_mapping(VolumeId volume_id, const std::string& host_name) {
  const auto mapping = mappings_by_volume_[volume_id].extract(host_name);
  if (mapping.empty()) return;
  --mapping_count_;
  view_versions_.invalidate_volume(host_name, volume_id);
  pages_.invalidate_volume(volume_id);
  if (const proto::HostRecord* host = hosts_.find_by_name(host_name)) {
    mappings_by_credential_[host->credential_id()].erase(volume_id);
  }
  const MappingOptions& options = mapping.mapped();
  const auto allocator = lun_allocators_.find(host_name);
  if (!options.lun || allocator == lun_allocators_.end()) return;
  if (has_login_(host_name)) {
    allocator->second.retire_lun(*options.lun);
  } else if (may_reconnect_(host_name)) {
    allocator->second.record_stale_lun(*options.lun, options.is_read_only,
                                       count_host_mappings(host_name));
  }
}

}  // namespace pairstore
