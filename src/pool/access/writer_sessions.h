#pragma once

#include <absl/functional/function_ref.h>

#include <map>

#include "base/error.h"
#include "base/types.h"
#include "pool/access/volume_claim.h"
#include "protocol/host.pb.h"

namespace pairstore {

// What access control knows of host sessions beyond the duplicate table.
//
// A client cannot name every dead process that it succeeds. Its attach therefore suspends the
// writes of the other sessions that may write the volume. A running client resumes them and sends
// them again. The writes of a dead one are never applied. The same holds for a forced attach, which
// any session may have sent.
class WriterSessions {
 public:
  struct Session {
    WriterIdentity identity;
    std::string peer_address;
    bool can_resume_writes = false;
    uint64_t first_valid_sequence_number = 0;
    uint64_t first_valid_forced_sequence_number = 0;
  };

  void clear() { sessions_.clear(); }
  // Call after add_session() for every session, because a session without attributes is not stored.
  void load(const proto::AccessState& state);
  void save(ClaimRules rules, proto::AccessState& state) const;

  // Returns an empty Session for one that has ended.
  [[nodiscard]] const Session& get_session(ClientId client_id) const;
  [[nodiscard]] const std::map<ClientId, Session>& get_sessions() const { return sessions_; }
  // These fail with kWritesSuspended.
  [[nodiscard]] Status check_write(ClientId client_id, uint64_t sequence_number) const;
  [[nodiscard]] Status check_forced_attach(ClientId client_id, uint64_t sequence_number) const;

  // Keeps only the attributes that rules use.
  void add_session(ClientId client_id, std::string_view host_name, ClaimRules rules,
                   const proto::OpenSession& request);
  void remove_session(ClientId client_id) { sessions_.erase(client_id); }
  // These require an open session.
  void set_identity(ClientId client_id, WriterIdentity identity) {
    sessions_.at(client_id).identity = std::move(identity);
  }
  void set_peer_address(ClientId client_id, const std::string& peer_address) {
    sessions_.at(client_id).peer_address = peer_address;
  }
  // These affect only the sessions that can resume their writes.
  void suspend_writes(absl::FunctionRef<bool(ClientId)> is_selected);
  void suspend_forced_attaches(ClientId exempt_client_id);
  // The writes and forced attaches that precede sequence_number stay refused.
  void resume_writes(ClientId client_id, uint64_t sequence_number);

 private:
  std::map<ClientId, Session> sessions_;
};

}  // namespace pairstore
