// Registered hosts and their credentials.
#include <absl/algorithm/container.h>

#include "base/test_hooks.h"
#include "pool/access/access_control.h"
#include "protocol/host_rules.h"
#include "protocol/replication_rules.h"

namespace pairstore {

std::string_view AccessControl::get_host_name(CredentialId credential_id) const {
  if (credential_id == kAdministratorCredentialId) return kAdministratorHostName;
  const proto::HostRecord* host = hosts_.find_by_credential(credential_id);
  return host == nullptr ? std::string_view() : host->name();
}

Status AccessControl::check_credential(CredentialId credential_id) const {
  if (!get_host_name(credential_id).empty()) return {};
  record_probe("access.revoked_credential");
  return make_error(ErrorCode::kPermissionDenied,
                    "credential {:016x} is not registered, because its host was deleted or has a "
                    "newer one; get a host file from 'pairstore host create' or 'host rotate'",
                    credential_id);
}

Result<std::string> AccessControl::find_remote_name(CredentialId credential_id) const {
  const proto::HostRecord* host = hosts_.find_by_credential(credential_id);
  if (host != nullptr && host->is_remote() && host->name().starts_with(kRemoteHostPrefix)) {
    return host->name().substr(kRemoteHostPrefix.size());
  }
  return make_error(ErrorCode::kPermissionDenied,
                    "credential {:016x} is not from 'pairstore remote export'", credential_id);
}

Status AccessControl::put_host(const proto::HostRecord& host) {
  const proto::HostRecord* stored = hosts_.find_by_name(host.name());
  const proto::HostRecord previous = stored == nullptr ? proto::HostRecord() : *stored;
  if (Status status = hosts_.put_host(host); !status) return status;
  view_versions_.invalidate_host_record(host.name());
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
  if (!is_same_host) {
    remove_standby_mappings([&previous](const proto::StandbyMapping& standby) {
      return standby.host_name() == previous.name();
    });
  }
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

}  // namespace pairstore
