#include "shelf/client/shelf_reservation.h"

namespace pairstore {
ShelfReservation::ShelfReservation(ShelfClients& shelves, proto::Reservation reservation,
                                   Callbacks callbacks)
    : ShelfSessions(shelves, reservation.epoch(), std::move(callbacks.on_conflict)),
      reservation_(std::move(reservation)),
      on_shelf_change_(std::move(callbacks.on_shelf_change)) {}

void ShelfReservation::reserve_shelves() {
  is_reserving_ = true;
  for (size_t shelf_index = 0; shelf_index < kShelfCount; ++shelf_index) {
    if (get_client(shelf_index).is_connected()) handle_connect(shelf_index);
  }
}

uint64_t ShelfReservation::get_log_disk_id(size_t shelf_index) const {
  const auto& state = get_shelf_state(shelf_index);
  if (!state || state->disks_size() <= kLogDiskIndex) return 0;
  const proto::DiskInfo& disk = state->disks(kLogDiskIndex);
  return disk.failure().empty() ? disk.disk_id() : 0;
}

bool ShelfReservation::has_voting_majority() const {
  size_t voter_count = 0;
  for (size_t index = 0; index < kShelfCount; ++index) voter_count += is_voting(index) ? 1 : 0;
  return voter_count >= kShelfMajority;
}

void ShelfReservation::grant_vote(size_t shelf_index) {
  PAIRSTORE_CHECK(get_shelf_state(shelf_index).has_value());
  get_mutable_session(shelf_index).is_voting = true;
}

void ShelfReservation::end_session(size_t shelf_index, uint64_t session_token, const Error& cause) {
  if (get_session(shelf_index).get_token() != session_token) return;
  get_client(shelf_index).disconnect(cause);
}

void ShelfReservation::handle_connect(size_t shelf_index) {
  if (!is_reserving_) return;
  const std::string message = reservation_.SerializeAsString();
  const std::array payload{view_as_bytes(message)};
  get_client(shelf_index)
      .send_request({.epoch = get_epoch(), .opcode = ShelfOpcode::kReserve}, payload,
                    [this, shelf_index](const Result<ByteSpan>& reply) {
                      handle_reserve_reply(shelf_index, reply);
                    });
}

void ShelfReservation::handle_disconnect(size_t shelf_index, const Error& /*cause*/) {
  if (std::exchange(get_mutable_session(shelf_index), {}).state) on_shelf_change_(shelf_index);
}

void ShelfReservation::handle_reserve_reply(size_t shelf_index, const Result<ByteSpan>& reply) {
  if (!reply) {
    fail_shelf(shelf_index, reply.error());
    return;
  }
  auto state = parse_message<proto::ShelfState>(*reply);
  if (!state) {
    fail_shelf(shelf_index, {.code = ErrorCode::kProtocolError, .message = "malformed ShelfState"});
    return;
  }
  get_mutable_session(shelf_index).state = std::move(state);
  on_shelf_change_(shelf_index);
}

}  // namespace pairstore
