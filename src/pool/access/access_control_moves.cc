// The access state of volumes that move between pools.
#include <absl/algorithm/container.h>

#include "pool/access/access_control.h"
#include "protocol/host_rules.h"
#include "protocol/writer_name.h"

namespace pairstore {
namespace {

bool is_fence_of(const proto::VolumeAccess::Fence& fence, const WriterSession& writer) {
  return get_stored_identity(fence, fence.host_name()).contains(writer.identity);
}

void mark_moved_registrants(proto::VolumeAccess& access, bool has_moved) {
  if (!access.has_persistent_reservation()) return;
  for (auto& registration : *access.mutable_persistent_reservation()->mutable_registrations()) {
    proto::Registrant& registrant = *registration.mutable_registrant();
    registrant.set_has_moved(has_moved && !registrant.initiator_port_name().empty());
  }
}

}  // namespace

proto::VolumeAccess AccessControl::describe_exported_volume(VolumeId volume_id) const {
  proto::VolumeAccess access = describe_volume(volume_id);
  access.clear_fenced_client_ids();
  access.clear_last_forgotten_client_id();
  if (access.persistent_reservation().registrations().empty()) {
    access.clear_persistent_reservation();  // So that a pool below level 3 accepts the volume.
  }
  mark_moved_registrants(access, /*has_moved=*/false);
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
  for (proto::VolumeAccess::Fence& fence : *access.mutable_fences()) {
    fence.clear_last_client_id();
    if (catalog_.is_strict()) fence.clear_exempt_client_id();
    // A fenced initiator can reach either controller of another pair from its second address.
    if (claims_.has_single_writers() && fence.has_identity() && !access.has_same_controllers() &&
        fence.identity().controller_mask() != kBothControllersMask) {
      fence.mutable_identity()->clear_controller_mask();
    }
  }
  mark_moved_registrants(access, /*has_moved=*/claims_.has_single_writers());
  adopt_standby_mappings(volume_id, access);
  replace_volume(volume_id, access);
}

void AccessControl::restore_volume(VolumeId volume_id, proto::VolumeAccess access) {
  for (auto& mapping : *access.mutable_mappings()) mapping.clear_lun();  // It may be in use.
  replace_volume(volume_id, access);
}

void AccessControl::replace_volume(VolumeId volume_id, const proto::VolumeAccess& access) {
  remove_volume(volume_id);
  load_volume(volume_id, access);
  for (const auto& mapping : access.mappings()) assign_luns(mapping.host_name());
}

}  // namespace pairstore
