// Decides which shelves vote, and which mailbox record they elect.
#pragma once

#include <bitset>

#include "ha/mailbox/pool_identity.h"
#include "journal/journal_region.h"
#include "protocol/mailbox.pb.h"
#include "protocol/shelf.pb.h"

namespace pairstore {

// Version 2 has a feature level. Release 0.1.0, which would ignore that, refuses the version.
inline constexpr uint32_t kMailboxFormatVersion = 2;

struct MailboxQuorum {
  // The newest record. For a pool that has never been served, its initial record, with epoch 0.
  proto::MailboxRecord record;
  std::bitset<kQuorumShelfCount> voters;
};

inline RecordVersion get_record_version(const proto::MailboxRecord& record) {
  return {.epoch = record.epoch(), .version = record.version()};
}

// False for a log disk that was replaced, and so may lack records that its shelf has acknowledged.
inline bool is_log_disk_valid(const proto::MailboxRecord& record, size_t shelf_index,
                              uint64_t disk_id) {
  const auto index = static_cast<int>(shelf_index);
  return index < record.log_disk_ids_size() && record.log_disk_ids(index) == disk_id;
}

// True if record lacks a commit of each of the other two shelves, which were therefore not merely
// rolled back. Its versions then say nothing about their history.
bool is_outvoted_history(const proto::MailboxRecord& record, const ShelfStates& states);

// Fails with kUnavailable if fewer than two shelves vote. known_versions is what the shelves held
// before they were asked. A shelf that identify_pool() rejects, or with an outvoted history, is
// ignored.
Result<MailboxQuorum> find_mailbox_quorum(const PoolLocator& pool, const ShelfStates& states,
                                          ShelfVersions known_versions,
                                          const Uuid& journal_pool_uuid = {});

using EncodedShelfVersions = google::protobuf::RepeatedPtrField<proto::RecordVersion>;

EncodedShelfVersions encode_shelf_versions(const ShelfVersions& versions);
// Returns the higher version of each shelf.
ShelfVersions merge_shelf_versions(ShelfVersions versions, const EncodedShelfVersions& reported);

// Raises known_versions to what the shelf holds, and to what its record says of the others.
void update_known_versions(ShelfVersions& known_versions, size_t shelf_index,
                           const proto::MailboxRecord& record);

// Fails if this release, with the cluster file of pool, cannot serve the pool of record.
Status check_compatibility(const PoolLocator& pool, const proto::MailboxRecord& record);

// Returns the size of the ring that the cluster file of pool gives.
uint64_t get_journal_capacity(const PoolLocator& pool);

}  // namespace pairstore
