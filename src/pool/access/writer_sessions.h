#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include "base/error.h"
#include "base/types.h"
#include "protocol/host.pb.h"

namespace pairstore {

// What access control knows of host sessions beyond the duplicate table.
//
// A client without an instance name cannot name the dead process that it succeeds. Its attach
// therefore suspends the writes of all such sessions that may write the volume. A running client
// resumes them and sends them again. The writes of a dead one are never applied.
class WriterSessions {
 public:
  void load(const proto::AccessState& state);
  void save(proto::AccessState& state) const;

  // Returns the default instance if the session has no attribute.
  [[nodiscard]] const proto::AccessState::HostSession& get_session(ClientId client_id) const;
  // Fails with kWritesSuspended.
  [[nodiscard]] Status check_write(ClientId client_id, uint64_t sequence_number) const;

  void add_session(ClientId client_id, const proto::OpenSession& request);
  void remove_session(ClientId client_id) { sessions_.erase(client_id); }
  // Affects only the sessions that can resume their writes.
  void suspend_writes(absl::FunctionRef<bool(ClientId)> is_selected);
  // The writes that precede sequence_number stay refused.
  void resume_writes(ClientId client_id, uint64_t sequence_number);

 private:
  absl::btree_map<ClientId, proto::AccessState::HostSession> sessions_;
};

}  // namespace pairstore
