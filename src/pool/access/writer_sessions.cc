#include "pool/access/writer_sessions.h"

#include "base/test_hooks.h"
#include "config/principal.h"
#include "protocol/writer_name.h"

namespace pairstore {

void WriterSessions::load(const proto::AccessState& state) {
  sessions_.clear();
  for (const auto& session : state.sessions()) sessions_[session.client_id()] = session;
}

void WriterSessions::save(proto::AccessState& state) const {
  for (const auto& [client_id, session] : sessions_) *state.add_sessions() = session;
}

const proto::AccessState::HostSession& WriterSessions::get_session(ClientId client_id) const {
  const auto entry = sessions_.find(client_id);
  return entry == sessions_.end() ? proto::AccessState::HostSession::default_instance()
                                  : entry->second;
}

Status WriterSessions::check_write(ClientId client_id, uint64_t sequence_number) const {
  const auto entry = sessions_.find(client_id);
  if (entry == sessions_.end() || sequence_number >= entry->second.first_valid_sequence_number()) {
    return {};
  }
  record_probe("access.suspended_write");
  return make_error(ErrorCode::kWritesSuspended,
                    "request {} of client {} may predate another client's attach; resume the "
                    "session's writes and send it again",
                    sequence_number, client_id);
}

void WriterSessions::add_session(ClientId client_id, const proto::OpenSession& request) {
  proto::AccessState::HostSession session;
  if (request.credential_id() == kAdministratorCredentialId) {
    const std::string name = derive_writer_name(request);
    if (name != kAdministratorHostName) session.set_writer_name(name);
    session.set_peer_address(request.peer_address());
  }
  session.set_can_resume_writes(request.can_resume_writes());
  if (session.ByteSizeLong() == 0) return;
  session.set_client_id(client_id);
  sessions_[client_id] = std::move(session);
}

void WriterSessions::suspend_writes(absl::FunctionRef<bool(ClientId)> is_selected) {
  for (auto& [client_id, session] : sessions_) {
    if (session.can_resume_writes() && is_selected(client_id)) {
      session.set_first_valid_sequence_number(UINT64_MAX);
    }
  }
}

void WriterSessions::resume_writes(ClientId client_id, uint64_t sequence_number) {
  if (const auto entry = sessions_.find(client_id); entry != sessions_.end()) {
    entry->second.set_first_valid_sequence_number(sequence_number);
  }
}

}  // namespace pairstore
