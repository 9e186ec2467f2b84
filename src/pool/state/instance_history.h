#pragma once

#include <map>

#include "base/error.h"
#include "base/types.h"
#include "config/principal.h"
#include "protocol/pool_state.pb.h"

namespace pairstore {

// The last session of each instance name, after that session has ended. Without it, a process that
// was paused until its successor's session had expired would get a new session and write again.
class InstanceHistory {
 public:
  // Beyond this number of names, the one whose session ended first is forgotten.
  static constexpr size_t kMaxInstanceCount = 4096;

  void load(const proto::PoolMetadata& metadata);
  void save(proto::PoolMetadata& metadata) const;

  // Fails with kFenced if another incarnation has had a session since the request's expired one, or
  // if a forgotten session may have been such a one.
  [[nodiscard]] Status check_request(const proto::OpenSession& request) const;
  void add_session(CredentialId credential_id, const std::string& instance_name, ClientId client_id,
                   uint64_t incarnation);

 private:
  struct LastSession {
    ClientId client_id = 0;
    uint64_t incarnation = 0;
    uint64_t end_index = 0;  // Orders the ends. A checkpoint lists the sessions in this order.
  };

  // By credential and the digest of the instance name.
  std::map<std::pair<CredentialId, uint64_t>, LastSession> sessions_;
  uint64_t end_count_ = 0;
  ClientId last_forgotten_client_id_ = 0;
};

}  // namespace pairstore
