#include "store/worker/delegated_sessions.h"

namespace pairstore {

DelegatedShelfSessions::DelegatedShelfSessions(ShelfClients& shelves, Epoch epoch,
                                               Callbacks callbacks, Access access)
    : ShelfSessions(shelves, epoch, [this](const Error& error) { callbacks_.on_conflict(error); }),
      callbacks_(std::move(callbacks)),
      access_(access) {}

void DelegatedShelfSessions::set_session(size_t shelf_index, ShelfSession session) {
  ShelfSession& current = get_mutable_session(shelf_index);
  if (current.get_token() == session.get_token() && current.is_voting == session.is_voting) return;
  if (current.state && current.get_token() != session.get_token()) {
    get_client(shelf_index)
        .disconnect({.code = ErrorCode::kSessionExpired, .message = "its session has ended"});
  }
  if (!session.state || session.get_token() == ended_tokens_[shelf_index]) return;
  current = std::move(session);
  get_client(shelf_index).connect();
  callbacks_.on_disk_state_change();
}

void DelegatedShelfSessions::end_session(size_t shelf_index, uint64_t session_token,
                                         const Error& cause) {
  if (get_session(shelf_index).get_token() == session_token) {
    get_client(shelf_index).disconnect(cause);
  }
}

void DelegatedShelfSessions::handle_disconnect(size_t shelf_index, const Error& cause) {
  if (access_ == Access::kReadOnly && cause.code != ErrorCode::kSessionExpired) return;
  const ShelfSession session = std::exchange(get_mutable_session(shelf_index), {});
  if (!session.state) return;
  ended_tokens_[shelf_index] = session.get_token();
  callbacks_.on_session_failure(shelf_index, session.get_token(), cause);
  callbacks_.on_disk_state_change();
}

}  // namespace pairstore
