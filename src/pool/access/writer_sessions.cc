#include "pool/access/writer_sessions.h"

#include "base/test_hooks.h"
#include "protocol/writer_name.h"

namespace pairstore {
namespace {

Status make_suspension_error(ClientId client_id, uint64_t sequence_number) {
  return make_error(ErrorCode::kWritesSuspended,
                    "request {} of client {} may predate another client's attach; resume the "
                    "session's writes and send it again",
                    sequence_number, client_id);
}

}  // namespace

void WriterSessions::load(const proto::AccessState& state) {
  for (const auto& entry : state.sessions()) {
    const auto found = sessions_.find(entry.client_id());
    if (found == sessions_.end()) continue;
    Session& session = found->second;
    if (entry.has_identity() || !entry.writer_name().empty()) {
      session.identity = get_stored_identity(entry, entry.writer_name());
    }
    session.peer_address = entry.peer_address();
    session.can_resume_writes = entry.can_resume_writes();
    session.first_valid_sequence_number = entry.first_valid_sequence_number();
    session.first_valid_forced_sequence_number = entry.first_valid_forced_sequence_number();
  }
}

void WriterSessions::save(ClaimRules rules, proto::AccessState& state) const {
  for (const auto& [client_id, session] : sessions_) {
    proto::AccessState::HostSession entry;
    if (!session.identity.is_anonymous() && rules >= ClaimRules::kTypedWriters) {
      *entry.mutable_identity() = encode_writer_identity(session.identity);
    } else if (!session.identity.is_anonymous()) {
      entry.set_writer_name(format_writer_name(session.identity));
    }
    entry.set_peer_address(session.peer_address);
    entry.set_can_resume_writes(session.can_resume_writes);
    entry.set_first_valid_sequence_number(session.first_valid_sequence_number);
    entry.set_first_valid_forced_sequence_number(session.first_valid_forced_sequence_number);
    if (entry.ByteSizeLong() == 0) continue;
    entry.set_client_id(client_id);
    *state.add_sessions() = std::move(entry);
  }
}

const WriterSessions::Session& WriterSessions::get_session(ClientId client_id) const {
  static const Session ended_session;
  const auto entry = sessions_.find(client_id);
  return entry == sessions_.end() ? ended_session : entry->second;
}

Status WriterSessions::check_write(ClientId client_id, uint64_t sequence_number) const {
  const auto entry = sessions_.find(client_id);
  if (entry == sessions_.end() || sequence_number >= entry->second.first_valid_sequence_number) {
    return {};
  }
  record_probe("access.suspended_write");
  return make_suspension_error(client_id, sequence_number);
}

Status WriterSessions::check_forced_attach(ClientId client_id, uint64_t sequence_number) const {
  if (sequence_number >= get_session(client_id).first_valid_forced_sequence_number) return {};
  return make_suspension_error(client_id, sequence_number);
}

void WriterSessions::add_session(ClientId client_id, std::string_view host_name, ClaimRules rules,
                                 const proto::OpenSession& request) {
  Session& session = sessions_[client_id] = {.identity = {.host_name = std::string(host_name)},
                                             .can_resume_writes = request.can_resume_writes()};
  const bool has_typed_writers = rules >= ClaimRules::kTypedWriters;
  if (!has_typed_writers && !session.identity.is_administrator()) return;
  session.peer_address = request.peer_address();
  // An owner of release 0.1.0 journals an identity that it does not know, and ignores it.
  if (has_typed_writers || !request.has_identity()) {
    session.identity = derive_session_identity(host_name, request);
  }
}

void WriterSessions::suspend_writes(absl::FunctionRef<bool(ClientId)> is_selected) {
  for (auto& [client_id, session] : sessions_) {
    if (session.can_resume_writes && is_selected(client_id)) {
      session.first_valid_sequence_number = UINT64_MAX;
    }
  }
}

void WriterSessions::suspend_forced_attaches(ClientId exempt_client_id) {
  for (auto& [client_id, session] : sessions_) {
    if (session.can_resume_writes && client_id != exempt_client_id) {
      session.first_valid_forced_sequence_number = UINT64_MAX;
    }
  }
}

void WriterSessions::resume_writes(ClientId client_id, uint64_t sequence_number) {
  if (const auto entry = sessions_.find(client_id); entry != sessions_.end()) {
    entry->second.first_valid_sequence_number = sequence_number;
    // Below feature level 3 it must stay 0, because release f8caeae refuses the stored field.
    uint64_t& forced_number = entry->second.first_valid_forced_sequence_number;
    if (forced_number != 0) forced_number = sequence_number;
  }
}

}  // namespace pairstore
