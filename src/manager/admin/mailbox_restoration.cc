#include "manager/admin/mailbox_restoration.h"

#include <utility>

#include "ha/mailbox/mailbox_quorum.h"
#include "manager/admin/relay_client.h"
#include "protocol/api/messages.h"
#include "protocol/frame.h"
#include "runtime/condition.h"
#include "shelf/client/shelf_reservation.h"
#include "shelf/shelf_identity.h"
#include "store/stripes/array_state.h"

namespace pairstore {
namespace {

struct RestorationPlan {
  proto::MailboxRecord record;
  size_t source_index = 0;
  std::bitset<kQuorumShelfCount> targets;  // Includes the source.
};

bool has_original_data_disks(const proto::ShelfState& state, size_t shelf_index,
                             std::span<const stripes::StoredDisk> stored_disks) {
  for (const stripes::StoredDisk& stored : stored_disks) {
    // The ID is 0 in a retired shelf, and in a slot that never had a disk.
    if (stored.address.shelf_index != shelf_index || stored.record.is_failed != 0 ||
        stored.record.disk_id == 0) {
      continue;
    }
    const int disk_index = kFirstDataDiskIndex + stored.address.slot_index;
    if (disk_index >= state.disks_size()) return false;
    const proto::DiskInfo& disk = state.disks(disk_index);
    if (!stored.record.is_original(
            {.disk_id = disk.disk_id(), .write_generation = disk.write_generation()})) {
      return false;
    }
  }
  return !stored_disks.empty();
}

bool has_original_log_disk(const proto::ShelfState& state, size_t shelf_index,
                           const proto::MailboxRecord& record) {
  return std::cmp_less(shelf_index, record.log_disk_ids_size()) &&
         std::cmp_less(kLogDiskIndex, state.disks_size()) &&
         state.disks(kLogDiskIndex).disk_id() == record.log_disk_ids(static_cast<int>(shelf_index));
}

std::optional<RestorationPlan> plan_restoration(const PoolLocator& pool, const ShelfStates& states,
                                                const std::string& owner_name) {
  const Result<MailboxQuorum> quorum = find_mailbox_quorum(pool, states, {});
  if (quorum || quorum.error().code != ErrorCode::kUnavailable) return std::nullopt;
  const PoolIdentity identity = identify_pool(states, Uuid());
  RestorationPlan plan;
  std::array<proto::ShelfState, kQuorumShelfCount> shelves;
  for (size_t index = 0; index < kQuorumShelfCount; ++index) {
    const std::optional<proto::ShelfState>& state = states[index];
    if (!state || !identity.shelf_statuses[index]) return std::nullopt;
    shelves[index] = *state;
    proto::MailboxRecord record = decode_mailbox_record(*state);
    if (get_record_version(record) <= get_record_version(plan.record)) continue;
    plan.record = std::move(record);
    plan.source_index = index;
  }
  if (plan.record.current_owner() != owner_name ||
      plan.record.format_version() > kMailboxFormatVersion) {
    return std::nullopt;
  }
  const stripes::ArrayState array = stripes::extract_array_state(plan.record.store_root());
  std::bitset<kQuorumShelfCount> targets_with_log;
  for (size_t index = 0; index < kQuorumShelfCount; ++index) {
    const bool is_source = index == plan.source_index;
    plan.targets[index] = is_source || has_original_data_disks(shelves[index], index, array.disks);
    targets_with_log[index] =
        is_source ||
        (plan.targets[index] && has_original_log_disk(shelves[index], index, plan.record));
  }
  // A retired shelf has no data disk to lose, so it qualifies even with an empty directory.
  if (targets_with_log.count() >= kShelfMajority) plan.targets = targets_with_log;
  if (plan.targets.count() < kShelfMajority) return std::nullopt;
  return plan;
}

Task<ShelfStates> inspect_shelves(ShelfClients& shelves) {
  ShelfStates states;
  const ShelfRequest request{.opcode = ShelfOpcode::kInspect};
  for (size_t index = 0; index < kQuorumShelfCount; ++index) {
    Completion<Result<ByteSpan>> completion;
    shelves[index]->send_request(request, {}, completion.make_callback());
    const Result<ByteSpan> reply = co_await completion;
    if (reply) states[index] = parse_message<proto::ShelfState>(*reply);
  }
  co_return states;
}

Task<Status> write_restored_record(ShelfReservation& reservation, RestorationPlan plan) {
  plan.record.set_epoch(reservation.get_epoch());
  plan.record.set_version(plan.record.version() + 1);
  const std::string encoded = plan.record.SerializeAsString();
  const std::array payload{view_as_bytes(encoded)};
  const ShelfRequest request{.opcode = ShelfOpcode::kWriteMailbox};
  // The first write to another shelf restores the majority, and a controller may then preempt this
  // reservation. It adopts the same record, and writes it to the source itself.
  plan.targets.reset(plan.source_index);
  Status status;
  for (size_t index = 0; index < kQuorumShelfCount; ++index) {
    if (!plan.targets[index]) continue;
    Completion<Result<ByteSpan>> completion;
    reservation.send_request(index, request, payload, completion.make_callback());
    const Result<ByteSpan> reply = co_await completion;
    if (reply) co_return Status();
    status = forward_error(reply);
  }
  co_return status;
}

}  // namespace

Task<Result<std::string>> restore_mailbox_majority(Runtime& runtime, PoolLocator pool,
                                                   std::string owner_name) {
  if (needs_relay(pool)) {
    proto::RelayedCall call = make_relayed_call(pool, /*node_index=*/0, kDefaultApiTimeout);
    call.mutable_restore_mailbox()->set_owner_name(owner_name);
    const auto relayed = co_await relay_call(runtime, *pool.cluster, call, /*is_change=*/true);
    if (!relayed) co_return forward_error(relayed);
    co_return relayed->message();
  }
  ShelfClients shelves = connect_to_quorum_shelves(runtime, pool);
  ShelfStates states = co_await inspect_shelves(shelves);
  std::optional<RestorationPlan> plan = plan_restoration(pool, states, owner_name);
  if (!plan) co_return std::string();

  proto::Reservation request;
  request.set_holder("pairstore takeover");
  request.set_holder_incarnation(runtime.generate_random());
  request.set_home_owner(plan->record.home_owner());
  request.set_epoch(std::max(get_next_epoch(shelves), plan->record.epoch() + 1));
  for (size_t index = 0; index < kQuorumShelfCount; ++index) {
    shelves[index]->set_identity(make_shelf_identity(plan->record, index));
  }
  Condition changed(runtime);
  ShelfReservation::Callbacks callbacks{.on_shelf_change = [&](size_t) { changed.notify_all(); },
                                        .on_conflict = [](const Error&) {}};
  ShelfReservation reservation(shelves, request, std::move(callbacks));
  reservation.reserve_shelves();
  const auto are_all_reserved = [&] {
    for (size_t index = 0; index < kQuorumShelfCount; ++index) {
      states[index] = reservation.get_shelf_state(index);
    }
    return std::ranges::all_of(states, [](const auto& state) { return state.has_value(); });
  };
  co_await changed.wait_until(are_all_reserved, pool.get_settings().detection.shelf_timeout);
  // The owner could write the surviving mailbox until it was fenced.
  plan = plan_restoration(pool, states, owner_name);
  if (!plan) {
    co_return make_error(ErrorCode::kUnavailable,
                         "the shelves changed while their mailbox was being restored; see "
                         "`pairstore status`, and repeat the command");
  }
  const Status status = co_await write_restored_record(reservation, *plan);
  if (!status) co_return forward_error(status);
  co_return fmt::format(
      "restored the mailbox from its last copy, on {}, which records LSN {} as committed",
      pool.get_pair().shelves[plan->source_index].name, plan->record.committed().lsn());
}

}  // namespace pairstore
