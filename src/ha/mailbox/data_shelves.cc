#include "ha/mailbox/data_shelves.h"

#include <ranges>

#include "shelf/shelf_identity.h"
#include "store/stripes/array_state.h"

namespace pairstore {
namespace {

// Before the first checkpoint, returns the state with which the store will be created.
stripes::ArrayState get_array_state(const PoolLocator& pool, const proto::MailboxRecord& record) {
  stripes::ArrayState state = stripes::extract_array_state(record.store_root());
  if (!state.disks.empty()) return state;
  state.geometry = stripes::choose_geometry(pool.get_pool(), pool.get_shelf_count());
  for (size_t index = 0; index < pool.get_shelf_count(); ++index) {
    state.disks.push_back({.address = {static_cast<uint16_t>(index), 0},
                           .role = stripes::get_initial_shelf_role(pool, index)});
  }
  return state;
}

}  // namespace

stripes::ShelfMask get_used_shelves(const PoolLocator& pool, const proto::MailboxRecord& record) {
  return get_array_state(pool, record).get_used_shelves();
}

size_t count_working_data_disks(const proto::ShelfState& shelf) {
  return std::ranges::count_if(shelf.disks() | std::views::drop(kFirstDataDiskIndex),
                               [](const proto::DiskInfo& disk) { return disk.failure().empty(); });
}

std::optional<size_t> find_missing_shelf(const PoolLocator& pool,
                                         const proto::MailboxRecord& record,
                                         ShelfStateGetter get_state) {
  const stripes::ArrayState array = get_array_state(pool, record);
  const size_t columns_per_shelf = array.geometry.columns_per_shelf;
  // Old segments still span a draining shelf, and new ones only the others. Each kind lacks too
  // many columns only if the used shelves together do.
  const stripes::ShelfMask used_shelves = array.get_used_shelves();
  size_t missing_column_count = 0;
  for (size_t index = 0; index < pool.get_shelf_count(); ++index) {
    if (!used_shelves[index]) continue;
    const std::optional<proto::ShelfState>& state = get_state(index);
    missing_column_count +=
        columns_per_shelf -
        std::min(state ? count_working_data_disks(*state) : 0, columns_per_shelf);
  }
  // The owner may have died before it could record that a disk has failed.
  const stripes::ShelfMask required_shelves =
      missing_column_count > columns_per_shelf ? used_shelves
                                               : stripes::ShelfMask(record.required_shelf_mask());
  for (size_t index = 0; index < pool.get_shelf_count(); ++index) {
    if (required_shelves[index] && !get_state(index)) return index;
  }
  return std::nullopt;
}

void DataShelfInspector::send_inspect_requests() {
  for (size_t index = kQuorumShelfCount; index < shelves_.size(); ++index) {
    if (is_pending_[index]) continue;
    is_pending_.set(index);
    shelves_[index]->send_request({.opcode = ShelfOpcode::kInspect}, {},
                                  std::bind_front(&DataShelfInspector::handle_reply, this, index));
  }
}

void DataShelfInspector::handle_reply(size_t shelf_index, const Result<ByteSpan>& reply) {
  is_pending_.reset(shelf_index);
  ShelfClient& shelf = *shelves_[shelf_index];
  std::optional<proto::ShelfState>& state = states_[shelf_index];
  state = reply ? parse_message<proto::ShelfState>(*reply) : std::nullopt;
  if (!reply) shelf.record_refusal(reply.error());
  // The identity is unknown until the mailbox has been read. A reservation checks it in any case.
  if (!state || !shelf.get_identity().has_membership()) return;
  if (const Status status = check_shelf_identity(*state, shelf.get_identity()); status) {
    shelf.record_state(*state);
  } else {
    shelf.record_refusal(status.error());
    state.reset();
  }
}

}  // namespace pairstore
