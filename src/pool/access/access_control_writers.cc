// The sessions that write a volume, and the volume's fences and persistent reservation.
#include "base/test_hooks.h"
#include "pool/access/access_control.h"
#include "protocol/host_rules.h"
#include "protocol/volume_identity.h"
#include "protocol/writer_name.h"

namespace pairstore {

proto::VolumeAccess AccessControl::describe_own_writers(VolumeId volume_id,
                                                        CredentialId credential_id) const {
  proto::VolumeAccess access;
  access.set_is_shared(claims_.is_shared(volume_id));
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

uint64_t AccessControl::get_writer_change_count(VolumeId volume_id,
                                                CredentialId credential_id) const {
  const MappingOptions* mapping = find_mapping(credential_id, volume_id);
  return claims_.get_claim(volume_id).writer_change_count +
         (mapping == nullptr ? 0 : mapping->generation);
}

Status AccessControl::check_write(ClientId client_id, uint64_t sequence_number,
                                  VolumeId volume_id) const {
  const SessionOwner owner = sessions_.get_owner(client_id);
  Status status = check_mapping(owner.credential_id, volume_id, /*is_write=*/true);
  const Volume* volume = catalog_.find_by_id(volume_id);
  if (!status || volume == nullptr) return status;
  const WriterSession writer = get_writer(client_id, owner);
  status = claims_.check_write(*volume, writer);
  if (status && writer.identity.is_gateway() && claims_.is_shared(volume_id) &&
      !claims_.has_writer(volume_id, writer.identity)) {
    status = check_gateway_sharing(*volume, writer.identity, /*is_allowed=*/false);
  }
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
  if (!status) return status;
  if (claim.find_other_holder(claims_.get_rules(), writer) == nullptr) {
    return claims_.check_rivals(volume, writer);
  }
  // A new boot takes the claim with a write, which its predecessor's reservation would refuse.
  const std::vector<WriterIdentity> boots = claims_.list_other_boots(volume, writer);
  if (!boots.empty() && std::ranges::all_of(boots, &WriterIdentity::is_stock)) return {};
  return make_error(ErrorCode::kReservationConflict,
                    "host '{1}' has the writer claim of volume '{0}'; the hosts of a cluster need "
                    "'pairstore volume share {0}'",
                    volume.name(), claim.writers.begin()->first.host_name);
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
  if (record.has_begin_single_writers()) {
    claims_.set_single_writers(true);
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
  const bool is_gateway = has_typed_writers() && successor.is_gateway();
  const auto is_same_gateway = [&](ClientId earlier_id) {
    if (!is_gateway) return false;  // After a takeover, each stock host tests every session.
    const WriterSessions::Session& earlier = writer_sessions_.get_session(earlier_id);
    const std::string& instance_name = sessions_.get_instance_name(earlier_id);
    return !instance_name.empty() && earlier.identity.socket_path == successor.socket_path &&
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

void AccessControl::confirm_partner_path(ClientId client_id,
                                         const proto::AccessCommand::ConfirmPartnerPath& command) {
  WriterIdentity identity = get_writer_identity(client_id);
  if (!identity.is_stock()) return;
  if (command.boot_id() == 0) identity.controller_mask = kBothControllersMask;
  identity.merge_partner_boot_id(command.boot_id());
  identity.logout_id = command.logout_id();
  identity.partner_logout_id = command.partner_logout_id();
  if (claims_.has_single_writers()) identity.keep_partner_path(get_writer_identity(client_id));
  claims_.update_controller_mask(identity);
  writer_sessions_.set_identity(client_id, std::move(identity));
}

void AccessControl::detach_administrator_writers() {
  for (const Volume& volume : list_controlled_volumes()) {
    for (const WriterIdentity& writer : claims_.list_writers(volume.id())) {
      if (writer.is_administrator()) claims_.remove_writer(volume.id(), writer);
    }
  }
}

void AccessControl::fence_writers(const std::string& volume_name) {
  if (check_detached(volume_name)) return;
  claims_.assign_claim(catalog_.find_by_name(volume_name)->id(), "");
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
  const WriterSession writer = get_writer(client_id, owner);
  // A running gateway repeats its attach, and may have joined below feature level 5.
  if (status && claims_.is_shared(command.volume_id()) && !command.is_forced() &&
      (command.has_gateway_start() || !claims_.has_writer(command.volume_id(), writer.identity))) {
    status = check_gateway_sharing(**volume, writer.identity,
                                   command.gateway_start().allows_duplicate_writes());
  }
  if (status) status = claims_.attach_writer(**volume, writer, command);
  if (!status) return status;
  if (has_typed_writers()) writer_sessions_.suspend_forced_attaches(client_id);
  // The identity selects them, because a session that follows an expiry or a move has not attached.
  writer_sessions_.suspend_writes([&](ClientId other_id) {
    const WriterIdentity& other = get_writer_identity(other_id);
    const std::string& instance_name = sessions_.get_instance_name(other_id);
    // A gateway's session has the name of its only volume, or has no name and attaches each volume
    // before it writes it.
    const bool serves_other_volume =
        has_typed_writers() && other.is_gateway() &&
        (instance_name.empty()
             ? claims_.has_single_writers() && !claims_.has_session(command.volume_id(), other_id)
             : get_instance_suffix(instance_name) != (*volume)->name());
    // The threads of a running gateway order their writes themselves.
    const bool is_own_thread = claims_.has_single_writers() && other.is_gateway() &&
                               instance_name.empty() && other == writer.identity &&
                               !command.has_gateway_start() && !command.is_resumption();
    return other_id != client_id && !serves_other_volume && !is_own_thread &&
           claims_.has_writer(command.volume_id(), other);
  });
  return {};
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

}  // namespace pairstore
