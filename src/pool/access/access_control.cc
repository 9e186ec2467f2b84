#include "pool/access/access_control.h"

#include "base/test_hooks.h"
#include "protocol/host_rules.h"

namespace pairstore {

Status AccessControl::load(const proto::PoolMetadata& metadata) {
  const proto::AccessState& state = metadata.access();
  hosts_.clear();
  pages_ = {};
  view_versions_.invalidate_all();
  claims_.remove_all_volumes();
  persistent_reservations_.remove_all_volumes();
  claims_.set_typed_writers(state.has_typed_writers());
  claims_.set_strict_fences(state.has_strict_fences());
  claims_.set_single_writers(state.has_single_writers());
  last_volume_id_without_nguid_ = state.last_volume_id_without_nguid();
  mappings_by_credential_.clear();
  mappings_by_volume_.clear();
  mapping_count_ = 0;
  target_identities_.clear();
  standby_mappings_.clear();
  for (const proto::StandbyMapping& standby : state.standby_mappings()) {
    standby_mappings_[standby.host_name()][standby.volume_id()] = standby;
  }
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
  writer_sessions_.save(claims_.get_rules(), state);
  state.set_has_typed_writers(has_typed_writers());
  state.set_has_strict_fences(claims_.has_strict_fences());
  state.set_has_single_writers(claims_.has_single_writers());
  for (const auto& [host_name, allocator] : lun_allocators_) {
    proto::AccessState::LunCursor& cursor = *state.add_lun_cursors();
    cursor.set_host_name(host_name);
    allocator.save(cursor);
  }
  state.set_last_volume_id_without_nguid(last_volume_id_without_nguid_);
  for (const auto& [host_name, mappings] : standby_mappings_) {
    for (const auto& [volume_id, standby] : mappings) *state.add_standby_mappings() = standby;
  }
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
  if (target_identities_.contains(volume_id)) {
    *access.mutable_target_identity() = target_identities_.at(volume_id);
  }
  const auto mappings = mappings_by_volume_.find(volume_id);
  if (mappings == mappings_by_volume_.end()) return access;
  for (const auto& [host_name, options] : mappings->second) {
    proto::VolumeAccess::Mapping& mapping = *access.add_mappings();
    mapping.set_host_name(host_name);
    mapping.set_is_read_only(options.is_read_only);
    mapping.set_allows_duplicate_writes(options.allows_duplicate_writes);
    if (options.lun) mapping.set_lun(*options.lun);
    mapping.set_generation(options.generation);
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

void AccessControl::invalidate_views(VolumeId volume_id) {
  const auto mappings = mappings_by_volume_.find(volume_id);
  if (mappings == mappings_by_volume_.end()) return;
  for (const auto& [host_name, options] : mappings->second) {
    view_versions_.invalidate_volume(host_name, volume_id);
  }
}

void AccessControl::remove_volume(VolumeId volume_id) {
  const proto::VolumeAccess access = describe_volume(volume_id);
  for (const auto& mapping : access.mappings()) remove_mapping(volume_id, mapping.host_name());
  mappings_by_volume_.erase(volume_id);
  target_identities_.erase(volume_id);
  claims_.remove_volume(volume_id);
  persistent_reservations_.remove_volume(volume_id);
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
                            : std::nullopt,
                 .generation = mapping.generation()});
  }
  if (access.has_target_identity() && !mappings_by_volume_[volume_id].empty()) {
    target_identities_[volume_id] = access.target_identity();
  }
  set_scsi_uuid(volume_id, access.target_identity().scsi_uuid());
}

}  // namespace pairstore
