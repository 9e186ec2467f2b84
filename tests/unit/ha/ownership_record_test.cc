#include "ha/ownership_record.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "journal/position_encoding.h"
#include "protocol/feature_level.h"

namespace pairstore {
namespace {

constexpr auto kStale = proto::MIRROR_STATE_STALE;
constexpr auto kResyncing = proto::MIRROR_STATE_RESYNCING;
constexpr auto kInSync = proto::MIRROR_STATE_IN_SYNC;

JournalPosition make_position(Lsn lsn) {
  return {.epoch = 1, .lsn = lsn, .offset = lsn * kRecordAlignment};
}

// A record in which a, with journal ID 1, owns the pool, and b has journal ID 2.
struct AdoptedRecord {
  proto::MirrorState mirror_state = kInSync;
  Lsn disk_log_start = 5;
  Lsn fallback = 0;  // 0 for none.
  bool is_log_complete = false;
  std::vector<Lsn> earlier_starts;
  Epoch takeover_epoch = 0;  // Unless 0, the record is at feature level 3.

  [[nodiscard]] proto::MailboxRecord to_message() const {
    proto::MailboxRecord record;
    record.set_current_owner("a");
    record.set_owner_journal_id(1);
    record.set_partner_journal_id(2);
    record.set_mirror_state(mirror_state);
    *record.mutable_checkpoint() = encode_position(make_position(10));
    *record.mutable_disk_log_start() = encode_position(make_position(disk_log_start));
    *record.mutable_committed() = encode_position(make_position(20));
    record.set_takeover_epoch(takeover_epoch);
    if (takeover_epoch != 0) record.set_feature_level(get_required_level(Feature::kEpochEnds));
    record.set_is_disk_log_complete(is_log_complete);
    for (const Lsn lsn : earlier_starts)
      *record.add_earlier_disk_log_starts() = encode_position(make_position(lsn));
    if (fallback != 0) {
      *record.mutable_fallback()->mutable_committed() = encode_position(make_position(fallback));
    }
    return record;
  }
};

std::string summarize_record(const proto::MailboxRecord& record) {
  std::string text = fmt::format("{} {} journals={},{} log={} committed={}", record.current_owner(),
                                 is_in_sync(record) ? "in_sync" : "stale",
                                 record.owner_journal_id(), record.partner_journal_id(),
                                 record.disk_log_start().lsn(), record.committed().lsn());
  if (record.has_fallback()) {
    text += fmt::format(" fallback={}", record.fallback().committed().lsn());
    for (const uint64_t journal_id : record.fallback().journal_ids())
      text += fmt::format("@{}", journal_id);
    if (record.fallback().blocks_commits()) text += " blocked";
  }
  for (const auto& start : record.earlier_disk_log_starts())
    text += fmt::format(" earlier={}", start.lsn());
  if (record.is_disk_log_complete()) text += " complete";
  if (record.data_generation() != 0)
    text += fmt::format(" generation={}", record.data_generation());
  if (record.is_giveback_manual()) text += " manual_giveback";
  return text;
}

struct OwnershipCase {
  std::string_view description;
  AdoptedRecord adopted;
  NewOwner owner;
  std::string_view expected;
};

TEST(OwnershipRecordTest, FollowsFromAdoptedRecordAndNewOwner) {
  const JournalPosition head = make_position(30);
  const std::vector<OwnershipCase> cases{
      {"the partner takes over",
       {},
       {.name = "b", .journal_id = 2, .head = head, .committed = make_position(25)},
       "b stale journals=2,1 log=25 committed=30 fallback=20@1@2"},
      {"the partner knows that its whole journal is committed",
       {},
       {.name = "b", .journal_id = 2, .head = head, .committed = head},
       "b stale journals=2,1 log=30 committed=30"},
      {"the owner restarts",
       {},
       {.name = "a", .journal_id = 1, .head = head},
       "a stale journals=1,2 log=20 committed=30 fallback=20@1@2"},
      {"a planned takeover",
       {},
       {.name = "b",
        .journal_id = 2,
        .head = head,
        .can_keep_mirror = true,
        .is_giveback_manual = true},
       "b in_sync journals=2,1 log=30 committed=30 manual_giveback"},
      {"the disk log starts before the checkpoint",
       {.mirror_state = kStale},
       {.name = "a", .journal_id = 7, .head = head},
       "a stale journals=7,2 log=10 committed=30 fallback=20 blocked"},
      {"the disk log starts after the checkpoint",
       {.mirror_state = kResyncing, .disk_log_start = 15},
       {.name = "b", .journal_id = 2, .head = head, .committed = make_position(25)},
       "b stale journals=2,1 log=15 committed=30 fallback=20 blocked"},
      {"the previous takeover has committed nothing",
       {.mirror_state = kStale, .disk_log_start = 15, .fallback = 12},
       {.name = "a", .journal_id = 1, .head = head},
       "a stale journals=1,2 log=15 committed=30 fallback=12 blocked"},
      {"the operator accepts data loss",
       {.fallback = 12},
       {.name = "b",
        .journal_id = 7,
        .head = make_position(14),
        .can_keep_mirror = true,
        .has_lost_data = true},
       "b stale journals=7,1 log=10 committed=14 generation=1"},
      {"a takeover adds a part to a complete disk log",
       {.disk_log_start = 15, .is_log_complete = true, .earlier_starts = {3, 8, 12}},
       {.name = "b",
        .journal_id = 2,
        .head = head,
        .committed = make_position(25),
        .is_sync_enabled = true},
       "b stale journals=2,1 log=25 committed=30 fallback=20 earlier=10 earlier=12 earlier=15 "
       "complete"},
      {"a handover keeps a complete disk log",
       {.is_log_complete = true},
       {.name = "b",
        .journal_id = 2,
        .head = head,
        .can_keep_mirror = true,
        .is_sync_enabled = true},
       "b in_sync journals=2,1 log=30 committed=30 earlier=10 complete"},
      {"only the new owner has journal.sync",
       {.disk_log_start = 15, .earlier_starts = {12}},
       {.name = "b",
        .journal_id = 2,
        .head = head,
        .can_keep_mirror = true,
        .is_sync_enabled = true},
       "b stale journals=2,1 log=30 committed=30 earlier=10"},
      {"only the former owner has journal.sync",
       {.is_log_complete = true},
       {.name = "b", .journal_id = 7, .head = head},
       "b stale journals=7,1 log=20 committed=30 fallback=20 earlier=10"},
      {"the disk log of an empty journal is complete at once",
       {.mirror_state = kStale},
       {.name = "a", .journal_id = 1, .head = make_position(10), .is_sync_enabled = true},
       "a stale journals=1,2 log=10 committed=10 complete"},
  };
  for (const auto& [description, adopted, owner, expected] : cases) {
    EXPECT_EQ(summarize_record(make_ownership_record(adopted.to_message(), owner)), expected)
        << description;
  }
}

TEST(OwnershipRecordTest, StartsDiskLogAfterWhatTwoLogDisksHold) {
  const auto get_log_start = [](const AdoptedRecord& adopted,
                                std::optional<JournalPosition> logged) {
    return make_ownership_record(adopted.to_message(),
                                 {.head = make_position(30), .logged = logged})
        .disk_log_start()
        .lsn();
  };
  const JournalPosition logged = make_position(27);
  EXPECT_EQ(get_log_start({.mirror_state = kStale, .takeover_epoch = 1}, std::nullopt), 20);
  EXPECT_EQ(get_log_start({.mirror_state = kResyncing, .takeover_epoch = 1}, logged), 27);
  EXPECT_EQ(get_log_start({.is_log_complete = true, .takeover_epoch = 1}, logged), 27);
  // The former owner has only adopted the records up to committed.
  EXPECT_EQ(get_log_start({.mirror_state = kStale, .takeover_epoch = 2}, std::nullopt), 10);
  // The disk log has been stopped.
  EXPECT_EQ(get_log_start({.takeover_epoch = 1}, logged), 20);
  // The pool is below feature level 3.
  EXPECT_EQ(get_log_start({.mirror_state = kStale}, logged), 10);
}

TEST(OwnershipRecordTest, BoundsDiskLogPartsWithoutWritingOneAgainAtLevel3) {
  proto::MailboxRecord record =
      AdoptedRecord{.is_log_complete = true, .takeover_epoch = 1}.to_message();
  for (Lsn lsn = 30; lsn < 130; ++lsn) {
    record = make_ownership_record(
        record, {.head = make_position(lsn), .can_keep_mirror = true, .is_sync_enabled = true});
  }
  EXPECT_EQ(record.earlier_disk_log_starts_size(), 16);
  EXPECT_EQ(get_first_committed_position(record, /*is_sync_enabled=*/true), make_position(129));
  EXPECT_TRUE(is_in_sync(record));
}

TEST(OwnershipRecordTest, BoundsDiskLogPartsWithoutCheckpoint) {
  proto::MailboxRecord record = AdoptedRecord{.is_log_complete = true}.to_message();
  for (Lsn lsn = 30; lsn < 130; ++lsn) {
    record.set_mirror_state(kInSync);
    record = make_ownership_record(
        record, {.head = make_position(lsn), .can_keep_mirror = true, .is_sync_enabled = true});
  }
  EXPECT_EQ(record.earlier_disk_log_starts_size(), 16);
  EXPECT_EQ(record.earlier_disk_log_starts(0).lsn(), 10);
  EXPECT_EQ(get_first_committed_position(record, /*is_sync_enabled=*/true), make_position(45));
  EXPECT_FALSE(is_in_sync(record));
}

TEST(OwnershipRecordTest, KeepsPoolKeyUnlessPoolIsNew) {
  const proto::MailboxRecord first = make_ownership_record({}, {.wrapped_pool_key = "key"});
  EXPECT_EQ(first.wrapped_pool_key(), "key");
  EXPECT_EQ(make_ownership_record(first, {}).wrapped_pool_key(), "key");
}

}  // namespace
}  // namespace pairstore
