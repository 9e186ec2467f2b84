#pragma once

#include <deque>
#include <map>
#include <optional>

#include "base/error.h"
#include "base/types.h"
#include "protocol/pool_state.pb.h"

namespace pairstore {

// The duplicate table: each client's session, with the results that the client may not have
// received. It changes only through journal records, apart from the activity times.
class SessionTable {
 public:
  void load(const proto::PoolMetadata& metadata);
  void save(proto::PoolMetadata& metadata) const;

  [[nodiscard]] size_t get_session_count() const { return sessions_.size(); }
  // Fails with kSessionExpired or kFenced.
  [[nodiscard]] Status check_session(ClientId client_id) const;
  // Returns the result of an executed request, or nullopt for a new one. Fails if the request must
  // not be executed.
  [[nodiscard]] Result<std::optional<ErrorCode>> find_result(ClientId client_id,
                                                             uint64_t sequence_number) const;
  // Returns the session that request has opened, or 0.
  [[nodiscard]] ClientId find_client(const proto::OpenSession& request) const;

  Status open_session(const proto::OpenSession& request, Epoch epoch);
  void close_session(ClientId client_id) { sessions_.erase(client_id); }
  void fence_earlier_sessions(ClientId client_id);
  void record_result(ClientId client_id, uint64_t sequence_number, uint64_t first_unanswered,
                     ErrorCode result);

  // Activity times are local to the owner, which uses them to choose the sessions to expire.
  void record_activity(ClientId client_id, TimePoint time);
  void record_activity_of_all(TimePoint time);
  [[nodiscard]] std::optional<std::pair<ClientId, TimePoint>> find_least_recently_active() const;

 private:
  struct Session {
    std::string instance_name;
    uint64_t incarnation = 0;
    bool is_fenced = false;
    uint64_t first_unanswered = 0;
    std::deque<uint8_t> results;  // From first_unanswered on.
    TimePoint last_activity;
  };

  [[nodiscard]] Result<const Session*> find_session(ClientId client_id) const;

  std::map<ClientId, Session> sessions_;
  ClientId last_client_id_ = 0;
};

}  // namespace pairstore
