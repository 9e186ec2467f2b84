#include "shelf/client/shelf_sessions.h"

namespace pairstore {
namespace {

uint16_t get_disk_index(DiskAddress disk) { return kFirstDataDiskIndex + disk.slot_index; }

ShelfCallback discard_payload(Callback<Status> on_complete) {
  return [on_complete = std::move(on_complete)](const Result<ByteSpan>& reply) mutable {
    on_complete(reply ? Status() : forward_error(reply));
  };
}

}  // namespace

ShelfSessions::ShelfSessions(ShelfClients& shelves, Epoch epoch, Callback<const Error&> on_conflict)
    : shelves_(shelves), epoch_(epoch), on_conflict_(std::move(on_conflict)) {
  for (const auto& shelf : shelves_) shelf->set_observer(*this);
}

ShelfSessions::~ShelfSessions() {
  for (const auto& shelf : shelves_) shelf->remove_observer();
}

void ShelfSessions::send_request(size_t shelf_index, ShelfRequest request,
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

void ShelfSessions::fail_shelf(size_t shelf_index, const Error& error) {
  // kUnavailable reports a connection that is closed already. A conflict is not the shelf's fault.
  if (error.code != ErrorCode::kUnavailable && !has_conflict_) {
    shelves_[shelf_index]->disconnect(error);
  }
}

DiskState ShelfSessions::get_disk_state(DiskAddress disk) const {
  const ShelfSession& session = sessions_[disk.shelf_index];
  if (!session.state || get_disk_index(disk) >= session.state->disks_size()) return {};
  const proto::DiskInfo& info = session.state->disks(get_disk_index(disk));
  return {.is_available = info.failure().empty(),
          .has_lost_writes = disk.shelf_index < kQuorumShelfCount && !session.is_voting,
          .disk_id = info.disk_id(),
          .size_bytes = info.size_bytes(),
          .write_generation = info.write_generation(),
          .disk_uuid = Uuid::from_bytes(info.disk_uuid()).value_or(Uuid()),
          .is_reported_failed = !info.failure().empty()};
}

void ShelfSessions::read(DiskAddress disk, uint64_t offset, size_t length,
                         Callback<Result<ByteSpan>> on_complete) {
  send_request(disk.shelf_index,
               {.offset = offset,
                .length = static_cast<uint32_t>(length),
                .disk_index = get_disk_index(disk),
                .opcode = ShelfOpcode::kRead},
               {}, std::move(on_complete));
}

void ShelfSessions::write(DiskAddress disk, uint64_t offset, std::span<const ByteSpan> parts,
                          Durability durability, Callback<Status> on_complete) {
  const ShelfOpcode opcode =
      durability == Durability::kDurable ? ShelfOpcode::kWriteDurable : ShelfOpcode::kWrite;
  send_request(disk.shelf_index,
               {.offset = offset, .disk_index = get_disk_index(disk), .opcode = opcode}, parts,
               discard_payload(std::move(on_complete)));
}

void ShelfSessions::sync(DiskAddress disk, Callback<Status> on_complete) {
  send_request(
      disk.shelf_index, {.disk_index = get_disk_index(disk), .opcode = ShelfOpcode::kSync}, {},
      [this, disk, on_complete = std::move(on_complete)](const Result<ByteSpan>& reply) mutable {
        if (reply) {
          set_write_generation(disk, *reply);
        } else {
          // The shelf fails every later sync until it is reserved again.
          fail_shelf(disk.shelf_index, reply.error());
        }
        on_complete(reply ? Status() : forward_error(reply));
      });
}

void ShelfSessions::set_write_generation(DiskAddress disk, ByteSpan sync_reply) {
  auto& state = sessions_[disk.shelf_index].state;
  const auto generation = consume_struct<uint64_t>(sync_reply);
  if (!generation || !state || get_disk_index(disk) >= state->disks_size()) return;
  state->mutable_disks(get_disk_index(disk))->set_write_generation(*generation);
}

void ShelfSessions::reinstall_disk(DiskAddress disk, uint64_t size_bytes) {
  send_request(disk.shelf_index,
               {.offset = size_bytes,
                .disk_index = get_disk_index(disk),
                .opcode = ShelfOpcode::kInstallDisk},
               {}, [](const Result<ByteSpan>& /*reply*/) {});
}

void ShelfSessions::install_spare(DiskAddress disk, uint64_t size_bytes) {
  send_request(disk.shelf_index,
               {.offset = size_bytes,
                .disk_index = get_disk_index(disk),
                .opcode = ShelfOpcode::kInstallSpare},
               {}, [](const Result<ByteSpan>& /*reply*/) {});
}

void ShelfSessions::handle_reservation_conflict(const Error& error) {
  if (!std::exchange(has_conflict_, true)) on_conflict_(error);
}

}  // namespace pairstore
