#pragma once

#include "shelf/client/shelf_sessions.h"

namespace pairstore {

// Returns 0 if the shelf's log disk has failed.
uint64_t get_working_log_disk_id(const proto::ShelfState& state);

// One epoch's reservation of a pool's disks.
class ShelfReservation final : public ShelfSessions {
 public:
  struct Callbacks {
    // A shelf has been reserved, or is reserved no longer.
    Callback<size_t /*shelf_index*/> on_shelf_change;
    // Another epoch has been reserved. Every later request fails.
    Callback<const Error&> on_conflict;
    // A shelf has granted a session, which is held until admit_session(). If this is empty, each
    // session is admitted at once.
    Callback<size_t /*shelf_index*/> on_session_held;
  };

  ShelfReservation(ShelfClients& shelves, proto::Reservation reservation, Callbacks callbacks);

  // Sends the reserve request to each connected shelf, and from now on to each that connects.
  void reserve_shelves();
  // Labels the disks of each reserved shelf with its identity's membership, and from now on those
  // of each shelf that is reserved. Requires that a mailbox majority has the pool's UUID.
  void assign_memberships();

  // The reply to the reservation, while the session is held. The shelf counts as not reserved.
  [[nodiscard]] const std::optional<proto::ShelfState>& get_held_state(size_t shelf_index) const {
    return held_states_[shelf_index];
  }
  // Like send_request(), but also uses a held session. request must change nothing.
  void send_verification_request(size_t shelf_index, ShelfRequest request,
                                 ShelfCallback on_complete);
  // Requires that the shelf's session is held.
  void admit_session(size_t shelf_index);

  [[nodiscard]] const std::optional<proto::ShelfState>& get_shelf_state(size_t shelf_index) const {
    return get_session(shelf_index).state;
  }
  [[nodiscard]] bool is_voting(size_t shelf_index) const {
    return get_session(shelf_index).is_voting;
  }
  // True if the shelf is connected and has not accepted the reservation yet.
  [[nodiscard]] bool is_reserve_pending(size_t shelf_index) const {
    return get_client(shelf_index).is_connected() && !get_shelf_state(shelf_index);
  }
  // Returns 0 unless the shelf is reserved and its log disk works.
  [[nodiscard]] uint64_t get_log_disk_id(size_t shelf_index) const;
  [[nodiscard]] bool has_voting_majority() const;
  // Lasts until the shelf disconnects. Requires that it is reserved.
  void grant_vote(size_t shelf_index);
  // Reserves the shelf again, unless the session with session_token has ended already.
  void end_session(size_t shelf_index, uint64_t session_token, const Error& cause);

 private:
  void handle_connect(size_t shelf_index) override;
  void handle_disconnect(size_t shelf_index, const Error& cause) override;
  void handle_reserve_reply(size_t shelf_index, const Result<ByteSpan>& reply);
  void assign_membership(size_t shelf_index);

  proto::Reservation reservation_;
  Callback<size_t> on_shelf_change_;
  Callback<size_t> on_session_held_;
  std::array<std::optional<proto::ShelfState>, kMaxShelfCount> held_states_;
  bool is_reserving_ = false;
  bool is_assigning_memberships_ = false;
};

}  // namespace pairstore
