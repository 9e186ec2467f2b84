#include "ha/mailbox/pool_identity.h"

#include <algorithm>

#include "protocol/frame.h"
#include "store/stripes/array_state.h"

namespace pairstore {
namespace {

// The shelves that hold records of one pool.
struct ShelfGroup {
  size_t shelf_count = 0;
  proto::MailboxRecord newest_record;
  Uuid pool_uuid;
};

bool has_record(const std::optional<proto::ShelfState>& state) {
  return state && !state->mailbox_record().empty();
}

ShelfGroup find_group(const ShelfStates& states, const proto::ShelfState& member) {
  ShelfGroup group;
  for (const auto& state : states) {
    if (!has_record(state) || !is_same_pool(member, *state)) continue;
    ++group.shelf_count;
    const Uuid uuid = Uuid::from_bytes(get_shelf_membership(*state).pool_uuid()).value_or(Uuid());
    if (!uuid.is_nil()) group.pool_uuid = uuid;
    proto::MailboxRecord record = decode_mailbox_record(*state);
    if (std::pair(record.epoch(), record.version()) >
        std::pair(group.newest_record.epoch(), group.newest_record.version())) {
      group.newest_record = std::move(record);
    }
  }
  return group;
}

}  // namespace

PoolIdentity identify_pool(const ShelfStates& states, const Uuid& journal_pool_uuid) {
  const auto get_vote_count = [&](const ShelfGroup& group) {
    const bool has_journal = !group.pool_uuid.is_nil() && group.pool_uuid == journal_pool_uuid;
    return std::pair(group.shelf_count + (has_journal ? 1 : 0), group.shelf_count);
  };
  ShelfGroup best;
  for (const auto& state : states) {
    if (!has_record(state) || best.shelf_count >= kShelfMajority) continue;
    ShelfGroup group = find_group(states, *state);
    if (get_vote_count(group) > get_vote_count(best)) best = std::move(group);
  }
  PoolIdentity identity{
      .is_confirmed = get_vote_count(best).first >= kShelfMajority,
      .pool_uuid = best.pool_uuid,
      .record_pool_uuid = Uuid::from_bytes(best.newest_record.pool_uuid()).value_or(Uuid())};
  const bool is_disputed = !identity.is_confirmed && std::ranges::count_if(states, has_record) > 1;
  if (!identity.is_confirmed && !journal_pool_uuid.is_nil()) {
    best.newest_record.Clear();
    best.newest_record.set_pool_uuid(journal_pool_uuid.to_bytes());
  }
  for (size_t index = 0; index < kQuorumShelfCount; ++index) {
    const auto& state = states[index];
    if (!state) continue;
    Status& status = identity.shelf_statuses[index];
    if (!is_disputed || !journal_pool_uuid.is_nil()) {
      status = check_shelf_identity(*state, make_shelf_identity(best.newest_record, index));
    }
    if (status && is_disputed && has_record(state)) {
      status = make_error(ErrorCode::kFailedPrecondition,
                          "its disks belong to another pool than those of another shelf, and no "
                          "third shelf decides; start all shelves with their own disk files");
    }
  }
  return identity;
}

bool is_foreign_journal(const PoolIdentity& identity, const Uuid& journal_pool_uuid) {
  // A journal gets a UUID only once a majority has it, so each later record has it too.
  return identity.is_confirmed && !journal_pool_uuid.is_nil() &&
         identity.record_pool_uuid != journal_pool_uuid;
}

JournalOrigin find_journal_origin(const ShelfStates& states, uint64_t journal_id) {
  bool has_majority = false;
  bool is_listed = false;
  for (const auto& state : states) {
    if (!has_record(state)) continue;
    const bool is_in_majority = find_group(states, *state).shelf_count >= kShelfMajority;
    has_majority = has_majority || is_in_majority;
    const proto::MailboxRecord record = decode_mailbox_record(*state);
    if (record.owner_journal_id() != journal_id && record.partner_journal_id() != journal_id) {
      continue;
    }
    if (is_in_majority) return JournalOrigin::kSamePool;
    is_listed = true;
  }
  return is_listed && has_majority ? JournalOrigin::kOtherPool : JournalOrigin::kUnknown;
}

proto::ShelfIdentity make_shelf_identity(const proto::MailboxRecord& record, size_t shelf_index) {
  proto::ShelfIdentity identity;
  identity.mutable_membership()->set_pool_uuid(record.pool_uuid());
  identity.mutable_membership()->set_cluster_uuid(record.cluster_uuid());
  identity.mutable_membership()->set_shelf_index(static_cast<uint32_t>(shelf_index));
  const auto add_disk = [&identity](size_t disk_shelf_index, uint32_t disk_index,
                                    uint64_t disk_id) {
    if (disk_id == 0) return;
    proto::ShelfIdentity::KnownDisk& disk = *identity.add_known_disks();
    disk.set_disk_id(disk_id);
    disk.set_shelf_index(static_cast<uint32_t>(disk_shelf_index));
    disk.set_disk_index(disk_index);
  };
  for (int index = 0; index < record.log_disk_ids_size(); ++index) {
    add_disk(index, kLogDiskIndex, record.log_disk_ids(index));
  }
  const stripes::ArrayState array_state = stripes::extract_array_state(record.store_root());
  for (const stripes::StoredDisk& disk : array_state.disks) {
    add_disk(disk.address.shelf_index, kFirstDataDiskIndex + disk.address.slot_index,
             disk.record.disk_id);
  }
  identity.set_data_disk_size_bytes(array_state.geometry.get_disk_size());
  identity.set_log_size_bytes(record.journal_capacity_bytes());
  return identity;
}

void set_shelf_identities(const ShelfClients& shelves, const proto::MailboxRecord& record) {
  proto::ShelfIdentity identity = make_shelf_identity(record, 0);
  for (size_t index = 0; index < shelves.size(); ++index) {
    identity.mutable_membership()->set_shelf_index(static_cast<uint32_t>(index));
    shelves[index]->set_identity(identity);
  }
}

}  // namespace pairstore
