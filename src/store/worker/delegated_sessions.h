#pragma once

#include "shelf/client/shelf_sessions.h"

namespace pairstore {

// Uses the sessions of a ShelfReservation from another event loop, over that loop's connections.
// A session ends for good when they fail: only a new reservation keeps the abandoned writes from
// landing later. Without writes, it ends only if the shelf reports that it has expired.
class DelegatedShelfSessions final : public ShelfSessions {
 public:
  struct Callbacks {
    Callback<> on_disk_state_change;
    // For ShelfReservation::end_session().
    Callback<size_t /*shelf_index*/, uint64_t /*session_token*/, const Error&> on_session_failure;
    Callback<const Error&> on_conflict;
  };

  enum class Access : uint8_t { kReadWrite, kReadOnly };

  DelegatedShelfSessions(ShelfClients& shelves, Epoch epoch, Callbacks callbacks,
                         Access access = Access::kReadWrite);

  // Call for each change of the reservation's session, in order.
  void set_session(size_t shelf_index, ShelfSession session);
  // Acts as if a connection had failed, unless the session with session_token has ended already.
  void end_session(size_t shelf_index, uint64_t session_token, const Error& cause);

 private:
  void handle_connect(size_t /*shelf_index*/) override {}
  void handle_disconnect(size_t shelf_index, const Error& cause) override;

  Callbacks callbacks_;
  Access access_;
  std::array<uint64_t, kMaxShelfCount> ended_tokens_{};
};

}  // namespace pairstore
