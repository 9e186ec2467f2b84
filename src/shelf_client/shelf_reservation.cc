#include "shelf_client/shelf_reservation.h"

#include <algorithm>

namespace pairstore {
namespace {

uint16_t get_disk_index(DiskAddress disk) { return kFirstDataDiskIndex + disk.slot_index; }

ShelfCallback discard_payload(Callback<Status> on_complete) {
  return [on_complete = std::move(on_complete)](const Result<ByteSpan>& reply) mutable {
    on_complete(reply ? Status() : forward_error(reply));
  };
}

}  // namespace

ShelfReservation::ShelfReservation(ShelfClients& shelves, proto::Reservation reservation,
                                   Callbacks callbacks)
    : shelves_(shelves), reservation_(std::move(reservation)), callbacks_(std::move(callbacks)) {
  for (size_t shelf_index = 0; shelf_index < kShelfCount; ++shelf_index) {
    shelves_[shelf_index]->set_observer(*this);
    handle_connection_change(shelf_index);
  }
}

ShelfReservation::~ShelfReservation() {
  for (const auto& shelf : shelves_) shelf->remove_observer();
}

uint64_t ShelfReservation::get_log_disk_id(size_t shelf_index) const {
  const auto& state = sessions_[shelf_index].state;
  if (!state || state->disks_size() <= kLogDiskIndex) return 0;
  const proto::DiskInfo& disk = state->disks(kLogDiskIndex);
  return disk.failure().empty() ? disk.disk_id() : 0;
}

bool ShelfReservation::has_voting_majority() const {
  return std::cmp_greater_equal(std::ranges::count(sessions_, true, &Session::is_voting),
                                kShelfMajority);
}

void ShelfReservation::grant_vote(size_t shelf_index) {
  PAIRSTORE_CHECK(sessions_[shelf_index].state.has_value());
  sessions_[shelf_index].is_voting = true;
}

void ShelfReservation::send_request(size_t shelf_index, ShelfRequest request,
                                    std::span<const ByteSpan> payload, ShelfCallback on_complete) {
  const auto& state = sessions_[shelf_index].state;
  if (!state || has_conflict_) {
    shelves_[shelf_index]->fail_request(get_epoch(), std::move(on_complete));
    return;
  }
  request.epoch = get_epoch();
  request.session_token = state->session_token();
  shelves_[shelf_index]->send_request(request, payload, std::move(on_complete));
}

void ShelfReservation::fail_shelf(size_t shelf_index, const Error& error) {
  // kUnavailable reports a connection that is closed already. A conflict is not the shelf's fault.
  if (error.code != ErrorCode::kUnavailable && !has_conflict_) {
    shelves_[shelf_index]->disconnect(error);
  }
}

DiskState ShelfReservation::get_disk_state(DiskAddress disk) const {
  const Session& session = sessions_[disk.shelf_index];
  if (!session.state || get_disk_index(disk) >= session.state->disks_size()) return {};
  const proto::DiskInfo& info = session.state->disks(get_disk_index(disk));
  return {.is_available = info.failure().empty(),
          .has_lost_writes = !session.is_voting,
          .disk_id = info.disk_id(),
          .size_bytes = info.size_bytes()};
}

void ShelfReservation::read(DiskAddress disk, uint64_t offset, size_t length,
                            Callback<Result<ByteSpan>> on_complete) {
  send_request(disk.shelf_index,
               {.offset = offset,
                .length = static_cast<uint32_t>(length),
                .disk_index = get_disk_index(disk),
                .opcode = ShelfOpcode::kRead},
               {}, std::move(on_complete));
}

void ShelfReservation::write(DiskAddress disk, uint64_t offset, std::span<const ByteSpan> parts,
                             Durability durability, Callback<Status> on_complete) {
  const ShelfOpcode opcode =
      durability == Durability::kDurable ? ShelfOpcode::kWriteDurable : ShelfOpcode::kWrite;
  send_request(disk.shelf_index,
               {.offset = offset, .disk_index = get_disk_index(disk), .opcode = opcode}, parts,
               discard_payload(std::move(on_complete)));
}

void ShelfReservation::sync(DiskAddress disk, Callback<Status> on_complete) {
  send_request(
      disk.shelf_index, {.disk_index = get_disk_index(disk), .opcode = ShelfOpcode::kSync}, {},
      discard_payload(
          [this, disk, on_complete = std::move(on_complete)](const Status& status) mutable {
            // The shelf fails every later sync until it is reserved again.
            if (!status) fail_shelf(disk.shelf_index, status.error());
            on_complete(status);
          }));
}

void ShelfReservation::handle_connection_change(size_t shelf_index) {
  ShelfClient& shelf = *shelves_[shelf_index];
  if (shelf.is_connected()) {
    const std::string message = reservation_.SerializeAsString();
    const std::array payload{view_as_bytes(message)};
    shelf.send_request({.epoch = get_epoch(), .opcode = ShelfOpcode::kReserve}, payload,
                       [this, shelf_index](const Result<ByteSpan>& reply) {
                         handle_reserve_reply(shelf_index, reply);
                       });
  } else if (sessions_[shelf_index].state) {
    sessions_[shelf_index] = Session();
    callbacks_.on_shelf_change(shelf_index);
  }
}

void ShelfReservation::handle_reservation_conflict(const Error& error) {
  if (!std::exchange(has_conflict_, true)) callbacks_.on_conflict(error);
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
  sessions_[shelf_index].state = std::move(state);
  callbacks_.on_shelf_change(shelf_index);
}

}  // namespace pairstore
