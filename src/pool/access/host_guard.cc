#include "pool/access/host_guard.h"

namespace pairstore {

Status check_sender(const PoolState& state, const RequestContext& context) {
  const HostRequest& request = context.request;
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
