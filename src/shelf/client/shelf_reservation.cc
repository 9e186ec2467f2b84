#include "shelf/client/shelf_reservation.h"

#include <algorithm>

#include "shelf/shelf_identity.h"

namespace pairstore {

ShelfReservation::ShelfReservation(ShelfClients& shelves, proto::Reservation reservation,
                                   Callbacks callbacks)
    : ShelfSessions(shelves, reservation.epoch(), std::move(callbacks.on_conflict)),
      reservation_(std::move(reservation)),
      on_shelf_change_(std::move(callbacks.on_shelf_change)),
      on_session_held_(std::move(callbacks.on_session_held)) {}

void ShelfReservation::reserve_shelves() {
  is_reserving_ = true;
  for (size_t shelf_index = 0; shelf_index < get_shelf_count(); ++shelf_index) {
    if (get_client(shelf_index).is_connected()) handle_connect(shelf_index);
  }
}

void ShelfReservation::assign_memberships() {
  if (std::exchange(is_assigning_memberships_, true)) return;
  for (size_t shelf_index = 0; shelf_index < get_shelf_count(); ++shelf_index) {
    assign_membership(shelf_index);
  }
}

void ShelfReservation::assign_membership(size_t shelf_index) {
  const auto& state = get_shelf_state(shelf_index);
  const proto::Membership& membership = get_client(shelf_index).get_identity().membership();
  const auto needs_label = [&membership](const proto::DiskInfo& disk) {
    return disk.failure().empty() && !is_same_membership(disk.membership(), membership);
  };
  if (!state || std::ranges::none_of(state->disks(), needs_label)) return;
  const std::string message = membership.SerializeAsString();
  const std::array payload{view_as_bytes(message)};
  // After a failure the disks stay identified by their IDs, until the shelf is next reserved.
  send_request(shelf_index, {.opcode = ShelfOpcode::kAssignMembership}, payload,
               [](const Result<ByteSpan>& /*reply*/) {});
}

uint64_t get_working_log_disk_id(const proto::ShelfState& state) {
  if (state.disks_size() <= kLogDiskIndex) return 0;
  const proto::DiskInfo& disk = state.disks(kLogDiskIndex);
  return disk.failure().empty() ? disk.disk_id() : 0;
}

uint64_t ShelfReservation::get_log_disk_id(size_t shelf_index) const {
  const auto& state = get_shelf_state(shelf_index);
  return state ? get_working_log_disk_id(*state) : 0;
}

bool ShelfReservation::has_voting_majority() const {
  size_t voter_count = 0;
  for (size_t index = 0; index < kQuorumShelfCount; ++index)
    voter_count += is_voting(index) ? 1 : 0;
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
  *reservation_.mutable_expected_identity() = get_client(shelf_index).get_identity();
  const std::string message = reservation_.SerializeAsString();
  const std::array payload{view_as_bytes(message)};
  get_client(shelf_index)
      .send_request({.epoch = get_epoch(), .opcode = ShelfOpcode::kReserve}, payload,
                    [this, shelf_index](const Result<ByteSpan>& reply) {
                      handle_reserve_reply(shelf_index, reply);
                    });
}

void ShelfReservation::handle_disconnect(size_t shelf_index, const Error& /*cause*/) {
  held_states_[shelf_index].reset();
  if (std::exchange(get_mutable_session(shelf_index), {}).state) on_shelf_change_(shelf_index);
}

void ShelfReservation::handle_reserve_reply(size_t shelf_index, const Result<ByteSpan>& reply) {
  if (!reply) {
    get_client(shelf_index).record_refusal(reply.error());
    fail_shelf(shelf_index, reply.error());
    // A shelf with a stalled disk refuses with kUnavailable, and only a new connection reserves
    // again.
    ShelfClient& client = get_client(shelf_index);
    if (reply.error().code == ErrorCode::kUnavailable && client.is_connected()) {
      client.disconnect(reply.error());
    }
    return;
  }
  auto state = parse_message<proto::ShelfState>(*reply);
  if (!state) {
    fail_shelf(shelf_index,
               make_error(ErrorCode::kProtocolError,
                          "the reserve reply of {} bytes is not a ShelfState", reply->size())
                   .error());
    return;
  }
  // A shelf of release 0.1.0 accepts every reservation.
  if (Status status = check_shelf_identity(*state, get_client(shelf_index).get_identity());
      !status) {
    handle_reserve_reply(shelf_index, forward_error(status));
    return;
  }
  get_client(shelf_index).record_state(*state);
  held_states_[shelf_index] = std::move(state);
  if (on_session_held_) {
    on_session_held_(shelf_index);
  } else {
    admit_session(shelf_index);
  }
}

void ShelfReservation::send_verification_request(size_t shelf_index, ShelfRequest request,
                                                 ShelfCallback on_complete) {
  const auto& state = held_states_[shelf_index];
  if (!state) {
    send_request(shelf_index, request, {}, std::move(on_complete));
    return;
  }
  request.epoch = get_epoch();
  request.session_token = state->session_token();
  get_client(shelf_index).send_request(request, {}, std::move(on_complete));
}

void ShelfReservation::admit_session(size_t shelf_index) {
  PAIRSTORE_CHECK(held_states_[shelf_index].has_value());
  get_mutable_session(shelf_index).state = std::exchange(held_states_[shelf_index], {});
  if (is_assigning_memberships_) assign_membership(shelf_index);
  on_shelf_change_(shelf_index);
}

}  // namespace pairstore
