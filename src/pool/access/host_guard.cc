#include "pool/access/host_guard.h"

#include <absl/algorithm/container.h>

#include "protocol/replication_rules.h"

namespace pairstore {
namespace {

bool is_remote_credential(const PoolState& state, CredentialId credential_id) {
  const proto::HostRecord* host = state.get_access().get_hosts().find_by_credential(credential_id);
  return host != nullptr && host->is_remote();
}

// Release 0.2.0 let an operator give a remote's host mappings and initiators, which must stay
// unused.
bool is_request_for_remotes(const PoolState& state, const RequestContext& context) {
  if (context.is_from_stock_host) return false;
  switch (context.request.opcode) {
    case HostOpcode::kRead:
    case HostOpcode::kMapAllocation:
    case HostOpcode::kCompareAndWrite:
      return false;
    case HostOpcode::kWrite:
    case HostOpcode::kZero: {
      const Volume* volume = state.get_catalog().find_by_id(context.request.volume_id);
      return volume == nullptr || volume->protection().has_staging();
    }
    default:
      return true;
  }
}

// Returns the parts of command that a remote may send.
proto::Command select_remote_parts(const proto::Command& command) {
  proto::Command allowed;
  if (is_update_command(command.protection().replication())) {
    *allowed.mutable_protection() = command.protection();
  }
  return allowed;
}

// The same for any other host.
proto::Command select_host_parts(const proto::Command& command) {
  proto::Command allowed;
  if (const proto::AccessCommand& access = command.access();
      access.has_attach_volume() || access.has_release_claims() || access.has_resume_writes() ||
      access.has_confirm_partner_path()) {
    *allowed.mutable_access() = access;
    allowed.mutable_access()->clear_volume_name();
  } else if (command.move().has_activate_import()) {
    allowed.mutable_move()->set_move_id(command.move().move_id());
    allowed.mutable_move()->mutable_activate_import();
  }
  return allowed;
}

// A host learns a move's ID only from the redirect of a volume of its own, after the commit.
Status check_activation(const PoolState& state, CredentialId credential_id, uint64_t move_id) {
  const auto& imports = state.get_imports().get_imports();
  const auto move = imports.find(move_id);
  const std::string_view host_name = state.get_access().get_host_name(credential_id);
  const auto is_mapped = [host_name](const proto::MoveImage& image) {
    return std::ranges::count(image.item().access().mappings(), host_name,
                              &proto::VolumeAccess::Mapping::host_name) != 0;
  };
  if (move == imports.end() || absl::c_any_of(move->second.images(), is_mapped)) return {};
  return make_error(ErrorCode::kPermissionDenied,
                    "no volume of move {:016x} is mapped to host '{}'", move_id, host_name);
}

}  // namespace

Status check_sender_command(const PoolState& state, CredentialId credential_id,
                            const proto::Command& command) {
  if (credential_id == kAdministratorCredentialId) return {};
  proto::Command allowed = is_remote_credential(state, credential_id) ? select_remote_parts(command)
                                                                      : select_host_parts(command);
  if (command.has_fence_earlier_sessions()) allowed.mutable_fence_earlier_sessions();
  if (command.has_close_session()) *allowed.mutable_close_session() = command.close_session();
  if (allowed.operation_case() == proto::Command::OPERATION_NOT_SET) {
    return make_error(
        ErrorCode::kPermissionDenied,
        "command {} changes volumes or hosts, which needs the cluster file and not a host file",
        static_cast<int>(command.operation_case()));
  }
  if (allowed.ByteSizeLong() != command.ByteSizeLong()) {
    return make_error(ErrorCode::kPermissionDenied,
                      "command {} has a field that needs the cluster file and not a host file",
                      static_cast<int>(command.operation_case()));
  }
  return command.has_move() ? check_activation(state, credential_id, command.move().move_id())
                            : Status();
}

Status check_sender(const PoolState& state, const RequestContext& context) {
  const HostRequest& request = context.request;
  if (is_remote_credential(state, context.credential_id) &&
      !is_request_for_remotes(state, context)) {
    return make_error(ErrorCode::kPermissionDenied,
                      "host '{}' belongs to a remote, so it can only send replicas",
                      state.get_access().get_host_name(context.credential_id));
  }
  switch (request.opcode) {
    case HostOpcode::kOpenSession:
    case HostOpcode::kQuery:
    case HostOpcode::kConfirmState:
      return state.get_access().check_credential(context.credential_id);
    case HostOpcode::kRead:
    case HostOpcode::kWrite:
    case HostOpcode::kCompareAndWrite:
    case HostOpcode::kZero:
      if (context.is_from_stock_host) {
        Status status = state.get_access().check_stock_request(
            context.credential_id, request.volume_id, request.opcode != HostOpcode::kRead);
        if (!status) return status;
      }
      [[fallthrough]];
    case HostOpcode::kMapAllocation:
      if (is_sessionless_read(context)) {
        return state.get_access().check_credential(context.credential_id);
      }
      [[fallthrough]];
    case HostOpcode::kMoveQuery:
    case HostOpcode::kCommand:
    case HostOpcode::kKeepalive:
    case HostOpcode::kBindConnection:
      // Revoking a credential closes its sessions.
      return state.get_sessions().check_owner(request.client_id, context.credential_id);
    case HostOpcode::kReadPersistentReservation:
    case HostOpcode::kChangePersistentReservation:
      if (context.is_from_stock_host) {
        return state.get_sessions().check_owner(request.client_id, context.credential_id);
      }
      [[fallthrough]];
    default:
      return make_error(ErrorCode::kPermissionDenied, "opcode {} needs the cluster secret",
                        std::to_underlying(request.opcode));
  }
}

}  // namespace pairstore
