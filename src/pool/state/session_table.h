#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <map>
#include <optional>

#include "base/error.h"
#include "base/types.h"
#include "config/principal.h"
#include "pool/state/instance_history.h"
#include "pool/state/process_history.h"
#include "protocol/pool_state.pb.h"

namespace pairstore {

struct SessionOwner {
  CredentialId credential_id = kAdministratorCredentialId;
  ClientId first_client_id = 0;  // See proto::OpenSession.
};

// The duplicate table: each client's session, with the results that the client may not have
// received. It changes only through journal records, apart from the activity times.
class HostSessionTable {
 public:
  void load(const proto::PoolMetadata& metadata);
  void save(proto::PoolMetadata& metadata) const;

  [[nodiscard]] size_t get_session_count() const { return sessions_.size(); }
  [[nodiscard]] ClientId get_last_client_id() const { return last_client_id_; }
  // Requires that the session exists.
  [[nodiscard]] SessionOwner get_owner(ClientId client_id) const {
    return sessions_.at(client_id).owner;
  }
  [[nodiscard]] const std::string& get_instance_name(ClientId client_id) const {
    return sessions_.at(client_id).instance_name;
  }
  [[nodiscard]] ProcessProgress get_progress(ClientId client_id) const {
    return sessions_.at(client_id).progress;
  }
  [[nodiscard]] std::vector<ClientId> list_sessions(CredentialId credential_id) const;
  [[nodiscard]] bool has_stock_session(CredentialId credential_id) const;
  // Fails with kSessionExpired, kFenced, or kPermissionDenied for another credential's session.
  [[nodiscard]] Status check_owner(ClientId client_id, CredentialId credential_id) const;
  // Fails with kSessionExpired or kFenced.
  [[nodiscard]] Status check_session(ClientId client_id) const;
  // Returns the result of an executed request, or nullopt for a new one. Fails if the request must
  // not be executed.
  [[nodiscard]] Result<std::optional<ErrorCode>> find_result(ClientId client_id,
                                                             uint64_t sequence_number) const;
  // Returns the session that request has opened, or 0.
  [[nodiscard]] ClientId find_client(const proto::OpenSession& request) const;

  // The owner checks it before it journals an OpenSession, so a replay does not depend on it.
  [[nodiscard]] const InstanceHistory& get_history() const { return history_; }

  Status open_session(const proto::OpenSession& request, Epoch epoch);
  void close_session(ClientId client_id);
  // Keeps an open session that is about to expire, for find_expired_results().
  void retain_session(ClientId client_id);
  // Returns the results of the session that request replaces, if it has been retained.
  [[nodiscard]] std::optional<proto::SessionResults> find_expired_results(
      const proto::OpenSession& request) const;
  // Requires that the session exists.
  void set_connection_token(ClientId client_id, uint64_t token) {
    sessions_.at(client_id).progress.connection_token = token;
  }
  // Returns the sessions that it has fenced. is_alias selects those of the same instance that have
  // another instance name.
  std::vector<ClientId> fence_earlier_sessions(
      ClientId client_id,
      absl::FunctionRef<bool(ClientId)> is_alias = [](ClientId /*client_id*/) { return false; });
  // sequence_number is that of a record header, and first_unanswered is relative to it.
  void record_result(ClientId client_id, uint64_t sequence_number, uint64_t first_unanswered,
                     ErrorCode result);

  // Returns the value for RecordHeader::sequence_number. For a session that binds its connections,
  // the upper half holds the request's timestamp. docs/formats/journal.md has the layout.
  [[nodiscard]] uint64_t encode_sequence_number(ClientId client_id, uint64_t sequence_number,
                                                uint32_t timestamp) const;
  // The inverse. Call it before record_result() for that record.
  [[nodiscard]] uint64_t decode_sequence_number(ClientId client_id, uint64_t encoded_number) const;

  // Activity times are local to the owner, which uses them to choose the sessions to expire.
  void record_activity(ClientId client_id, TimePoint time);
  void record_activity_of_all(TimePoint time);
  // These require that the session exists. The first activity is that of its grant by this owner.
  [[nodiscard]] TimePoint get_first_activity(ClientId client_id) const {
    return sessions_.at(client_id).first_activity;
  }
  [[nodiscard]] TimePoint get_last_activity(ClientId client_id) const {
    return sessions_.at(client_id).last_activity;
  }
  // True if the session exists, and no other was active more than period after it.
  [[nodiscard]] bool is_recently_active(ClientId client_id, Duration period) const;
  // Returns up to max_count sessions whose last activity was before time.
  [[nodiscard]] std::vector<ClientId> list_inactive_sessions(TimePoint time,
                                                             size_t max_count) const;
  // A fenced session precedes all others. Of equally active ones, as after a takeover, those for
  // which is_writer is true come last.
  [[nodiscard]] std::optional<ClientId> select_session_to_evict(
      std::optional<CredentialId> credential_id, absl::FunctionRef<bool(ClientId)> is_writer) const;

 private:
  struct Session {
    SessionOwner owner;
    std::string instance_name;  // Unique only among the sessions of one credential.
    uint64_t incarnation = 0;
    bool is_fenced = false;
    uint64_t first_unanswered = 0;
    std::deque<uint8_t> results;  // From first_unanswered on.
    ProcessProgress progress;
    TimePoint first_activity;
    TimePoint last_activity;

    [[nodiscard]] bool is_instance(CredentialId credential_id, const std::string& name) const {
      return owner.credential_id == credential_id && instance_name == name;
    }
  };

  static proto::PoolMetadata::HostSession encode_session(ClientId client_id,
                                                         const Session& session);
  [[nodiscard]] const proto::PoolMetadata::HostSession* find_expired_session(
      const proto::OpenSession& request) const;
  [[nodiscard]] Result<const Session*> find_session(ClientId client_id) const;

  std::map<ClientId, Session> sessions_;
  std::deque<proto::PoolMetadata::HostSession> expired_sessions_;  // The oldest is first.
  InstanceHistory history_;
  ProcessHistory processes_;
  ClientId last_client_id_ = 0;
};

}  // namespace pairstore
