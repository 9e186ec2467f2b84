#include "ha/mailbox/mailbox_quorum.h"

#include <algorithm>

#include "base/test_hooks.h"
#include "config/topology.h"
#include "ha/recovery/missing_commit.h"
#include "protocol/frame.h"
#include "store/stripes/array_state.h"

namespace pairstore {
namespace {

proto::MailboxRecord make_initial_record(const PoolLocator& pool) {
  proto::MailboxRecord record;
  record.set_format_version(kMailboxFormatVersion);
  record.set_home_owner(get_home_owner(pool));
  record.set_current_owner(get_home_owner(pool));
  record.set_journal_capacity_bytes(get_journal_capacity(pool));
  return record;
}

std::string describe_missing_voters(const PoolLocator& pool, const ShelfStates& states,
                                    const PoolIdentity& identity,
                                    std::bitset<kQuorumShelfCount> voters) {
  std::string description;
  for (size_t index = 0; index < kQuorumShelfCount; ++index) {
    if (voters[index]) continue;
    std::string cause = states[index] ? "empty or rolled back" : "unreachable";
    if (const Status& status = identity.shelf_statuses[index]; !status) {
      cause = fmt::format("refused ({})", status.error().message);
    }
    description += fmt::format("{}{} is {}", description.empty() ? "" : ", ",
                               pool.get_pair().shelves[index].name, cause);
  }
  return description;
}

}  // namespace

uint64_t get_journal_capacity(const PoolLocator& pool) {
  return pool.get_pair().get_journal_region_size() - kBlockSize;
}

Status check_compatibility(const PoolLocator& pool, const proto::MailboxRecord& record) {
  if (record.format_version() == 0 || record.format_version() > kMailboxFormatVersion) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the mailbox has format version {}, but this release reads versions 1 to {}; "
                      "run the release that wrote it",
                      record.format_version(), kMailboxFormatVersion);
  }
  if (get_feature_level(record) > kSupportedFeatureLevel) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the pool is at feature level {}, but this release supports levels up to {}; "
                      "upgrade this controller",
                      get_feature_level(record), kSupportedFeatureLevel);
  }
  const Uuid cluster_uuid = Uuid::from_bytes(record.cluster_uuid()).value_or(Uuid());
  if (!cluster_uuid.is_nil() && !pool.cluster->uuid.is_nil() &&
      cluster_uuid != pool.cluster->uuid) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the shelves hold a pool of cluster {}, but the cluster file has uuid {}; "
                      "restore the cluster file, or the shelves' own disk files",
                      cluster_uuid.to_text(), pool.cluster->uuid.to_text());
  }
  if (record.home_owner() != get_home_owner(pool)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the pool was created with home owner {}, but the cluster file gives {}; "
                      "restore the cluster file",
                      record.home_owner(), get_home_owner(pool));
  }
  return stripes::check_shelves_listed(stripes::extract_array_state(record.store_root()), pool);
}

bool is_outvoted_history(const proto::MailboxRecord& record, const ShelfStates& states) {
  return count_shelves_of_other_history(record, states) >= kShelfMajority;
}

Result<MailboxQuorum> find_mailbox_quorum(const PoolLocator& pool, const ShelfStates& states,
                                          ShelfVersions known_versions,
                                          const Uuid& journal_pool_uuid) {
  const PoolIdentity identity = identify_pool(states, journal_pool_uuid);
  if (is_foreign_journal(identity, journal_pool_uuid)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the journal belongs to the pool with UUID {}, but a shelf majority holds "
                      "that with UUID {}; restore the files that came from another installation, "
                      "or if it is the journal, move it away and restart the controller",
                      journal_pool_uuid.to_text(),
                      format_uuid_field(identity.record_pool_uuid.to_bytes()));
  }
  std::bitset<kQuorumShelfCount> members;
  MailboxQuorum quorum{.record = make_initial_record(pool)};
  ShelfVersions held_versions;
  for (size_t index = 0; index < kQuorumShelfCount; ++index) {
    const auto& state = states[index];
    if (!state || !identity.shelf_statuses[index]) continue;
    proto::MailboxRecord record = decode_mailbox_record(*state);
    if (is_outvoted_history(record, states)) continue;
    members.set(index);
    held_versions[index] = get_record_version(record);
    update_known_versions(known_versions, index, record);
    if (held_versions[index] > get_record_version(quorum.record)) quorum.record = std::move(record);
  }

  // Creating a pool can be interrupted with the record on one shelf only. Empty shelves vote if all
  // three answer and none is known to have lost anything.
  const bool is_new_pool =
      members.all() && held_versions == known_versions && quorum.record.committed().lsn() == 0;
  for (size_t index = 0; index < kQuorumShelfCount; ++index) {
    const bool is_rolled_back = held_versions[index] < known_versions[index];
    if (members[index] && is_rolled_back) record_probe("mailbox.shelf_lost_writes");
    quorum.voters[index] = is_new_pool || (held_versions[index].version != 0 && !is_rolled_back);
  }
  if (quorum.voters.count() < kShelfMajority) {
    // A journal of release 0.1.0 has no UUID, and shows its origin only by the versions it knows.
    const bool is_journal_suspect = journal_pool_uuid.is_nil() && identity.is_confirmed &&
                                    members.all() && quorum.voters.none();
    const std::string remedy =
        members.all() && quorum.voters.any()
            ? fmt::format(
                  "; restore their files, or if one has lost only its mailbox disk, run "
                  "`pairstore takeover {} --accept-data-loss`",
                  quorum.record.current_owner())
            : "";
    return make_error(
        ErrorCode::kUnavailable, "no shelf majority: {}{}{}",
        describe_missing_voters(pool, states, identity, quorum.voters), remedy,
        is_journal_suspect ? "; or this controller's journal is from another installation" : "");
  }
  if (const Status status = check_compatibility(pool, quorum.record); !status) {
    return forward_error(status);
  }
  // Version 1 needs no conversion. The first write of a takeover raises it on the shelves.
  quorum.record.set_format_version(kMailboxFormatVersion);
  return quorum;
}

EncodedShelfVersions encode_shelf_versions(const ShelfVersions& versions) {
  EncodedShelfVersions encoded;
  for (const RecordVersion& version : versions) {
    proto::RecordVersion& entry = *encoded.Add();
    entry.set_epoch(version.epoch);
    entry.set_version(version.version);
  }
  return encoded;
}

ShelfVersions merge_shelf_versions(ShelfVersions versions, const EncodedShelfVersions& reported) {
  auto* known = versions.begin();
  for (const proto::RecordVersion& entry : reported) {
    if (known == versions.end()) break;
    *known = std::max(*known, {.epoch = entry.epoch(), .version = entry.version()});
    ++known;
  }
  return versions;
}

void update_known_versions(ShelfVersions& known_versions, size_t shelf_index,
                           const proto::MailboxRecord& record) {
  known_versions[shelf_index] = std::max(known_versions[shelf_index], get_record_version(record));
  known_versions = merge_shelf_versions(known_versions, record.shelf_versions());
}

}  // namespace pairstore
