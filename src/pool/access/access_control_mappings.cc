// Mappings of volumes to hosts, and the requests that they allow.
#include <absl/algorithm/container.h>

#include "base/test_hooks.h"
#include "pool/access/access_control.h"
#include "protocol/host_rules.h"
#include "protocol/replication_rules.h"
#include "protocol/writer_errors.h"

namespace pairstore {

bool AccessControl::has_mapping(VolumeId volume_id, const std::string& host_name) const {
  const auto mappings = mappings_by_volume_.find(volume_id);
  return mappings != mappings_by_volume_.end() && mappings->second.contains(host_name);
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

Status AccessControl::check_mapping(CredentialId credential_id, VolumeId volume_id,
                                    bool is_write) const {
  if (credential_id == kAdministratorCredentialId) return {};
  if (const MappingOptions* mapping = find_mapping(credential_id, volume_id)) {
    if (!is_write || !mapping->is_read_only) return {};
    return make_error(ErrorCode::kReadOnly, "volume '{}' is mapped read-only to host '{}'",
                      catalog_.find_by_id(volume_id)->name(), get_host_name(credential_id));
  }
  const Volume* volume = catalog_.find_by_id(volume_id);
  if (volume == nullptr) return {};
  if (is_write && volume->protection().has_staging() &&
      find_remote_name(credential_id) ==
          volume->protection().staging().membership().remote_name()) {
    return {};
  }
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

Status AccessControl::check_gateway_sharing(const Volume& volume, const WriterIdentity& writer,
                                            bool is_allowed) const {
  if (!claims_.has_single_writers() || !writer.is_gateway()) return {};
  if (const proto::HostRecord* host = hosts_.find_by_name(writer.host_name)) {
    const MappingOptions* mapping = find_mapping(host->credential_id(), volume.id());
    is_allowed = mapping != nullptr && mapping->allows_duplicate_writes;
  }
  return is_allowed ? Status() : make_shared_gateway_error(volume.name(), writer.host_name);
}

Status AccessControl::map_volume(const Volume& volume,
                                 const proto::AccessCommand::MapVolume& command) {
  if (Status status = put_host(command.host()); !status) return status;
  const std::string& host_name = command.host().name();
  const proto::HostRecord* host = hosts_.find_by_name(host_name);
  if (host == nullptr || host->registration_id() != command.host().registration_id()) {
    return make_missing_host_error(host_name);
  }
  const MappingOptions* previous = find_mapping(host->credential_id(), volume.id());
  MappingOptions options{.is_read_only = command.is_read_only() || is_snapshot_name(volume.name()),
                         .allows_duplicate_writes = command.allows_duplicate_writes(),
                         .lun = find_lun(host->credential_id(), volume.id()),
                         .generation = previous == nullptr ? 0 : previous->generation};
  if (claims_.is_shared(volume.id())) {
    if (Status status = check_sharing(volume, *host, options); !status) return status;
    const auto is_gateway_of_host = [&host_name](const WriterIdentity& writer) {
      return writer.host_name == host_name && writer.is_gateway();
    };
    if (claims_.has_single_writers() && options.excludes_sharing() && previous != nullptr &&
        previous->allows_duplicate_writes &&
        absl::c_any_of(claims_.list_writers(volume.id()), is_gateway_of_host)) {
      return make_shared_gateway_error(volume.name(), host_name);
    }
  }
  if (command.is_read_only()) {
    auto target_identity = target_identities_.extract(volume.id());
    unmap_volume(volume.id(), host_name);
    target_identities_.insert(std::move(target_identity));
  }
  if (!options.is_read_only && !has_writable_mapping(*host, volume.id())) {
    claims_.apply_forgotten_nqn_fences(volume.id(), *host);
    options.generation = claims_.count_writable_mapping(volume.id());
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
    for (const auto& [writer, state] : claims_.get_claim(volume.id()).writers) {
      Status status = check_gateway_sharing(volume, writer, state.allows_duplicate_writes);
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

void AccessControl::add_mapping(VolumeId volume_id, const std::string& host_name,
                                MappingOptions options) {
  const proto::HostRecord* host = hosts_.find_by_name(host_name);
  if (host == nullptr) return;
  mappings_by_credential_[host->credential_id()][volume_id] = options;
  if (mappings_by_volume_[volume_id].insert_or_assign(host_name, options).second) ++mapping_count_;
  view_versions_.invalidate_volume(host_name, volume_id);
  pages_.invalidate_volume(volume_id);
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
  if (mappings_by_volume_[volume_id].empty()) {
    std::string scsi_uuid = get_target_identity(volume_id).scsi_uuid();
    target_identities_.erase(volume_id);
    set_scsi_uuid(volume_id, std::move(scsi_uuid));
  }
  const MappingOptions& options = mapping.mapped();
  if (options.lun) release_lun(host_name, *options.lun, options.is_read_only);
}

}  // namespace pairstore
