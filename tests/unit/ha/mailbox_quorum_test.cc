#include "ha/mailbox/mailbox_quorum.h"

#include <gmock/gmock.h>

namespace pairstore {
namespace {

class MailboxQuorumTest : public testing::Test {
 public:
  MailboxQuorumTest() {
    PairConfig& pair = cluster.pairs.emplace_back();
    pair.controllers[0] = {.name = "a"};
    pair.shelves = {{{.name = "shelf0"}, {.name = "shelf1"}, {.name = "shelf2"}}};
    pair.pools.resize(1);
    pair.journal_size_bytes = kMinJournalRegionSize;
  }

  static proto::ShelfState make_state(RecordVersion version,
                                      RecordVersion known_shelf0_version = {},
                                      Lsn committed_lsn = 1) {
    proto::MailboxRecord record;
    record.set_format_version(kMailboxFormatVersion);
    record.set_home_owner("a");
    record.set_journal_capacity_bytes(kMinJournalRegionSize - kBlockSize);
    record.set_epoch(version.epoch);
    record.set_version(version.version);
    record.mutable_committed()->set_lsn(committed_lsn);
    proto::RecordVersion& known = *record.add_shelf_versions();
    known.set_epoch(known_shelf0_version.epoch);
    known.set_version(known_shelf0_version.version);
    proto::ShelfState state;
    state.set_mailbox_record(record.SerializeAsString());
    return state;
  }

  [[nodiscard]] Result<MailboxQuorum> find_quorum(const ShelfStates& states,
                                                  const ShelfVersions& known = {}) const {
    return find_mailbox_quorum({.cluster = &cluster}, states, known);
  }

  ClusterConfig cluster;
  proto::ShelfState empty;
};

TEST_F(MailboxQuorumTest, EpochOutranksVersion) {
  const auto quorum = find_quorum({make_state({1, 9}), std::nullopt, make_state({2, 3})});
  EXPECT_EQ(quorum.value().record.epoch(), 2);
  EXPECT_EQ(quorum.value().voters, 0b101);
}

TEST_F(MailboxQuorumTest, EmptyShelfDoesNotVote) {
  const auto quorum = find_quorum({empty, make_state({1, 1}), std::nullopt});
  EXPECT_EQ(quorum.error().message,
            "no shelf majority: shelf0 is empty or rolled back, shelf2 is unreachable");
  EXPECT_EQ(find_quorum({empty, make_state({1, 1}), make_state({1, 1})}).value().voters, 0b110);
}

TEST_F(MailboxQuorumTest, AnotherShelfExposesARollback) {
  EXPECT_FALSE(find_quorum({make_state({1, 2}), make_state({1, 4}, {1, 3}), std::nullopt}));
  EXPECT_TRUE(find_quorum({make_state({1, 3}), make_state({1, 4}, {1, 3}), std::nullopt}));
}

TEST_F(MailboxQuorumTest, ControllerMemoryExposesARollback) {
  EXPECT_FALSE(find_quorum({make_state({1, 2}), make_state({1, 2}), std::nullopt}, {{{1, 3}}}));
}

TEST_F(MailboxQuorumTest, NewPoolNeedsAllThreeShelves) {
  EXPECT_FALSE(find_quorum({empty, empty, std::nullopt}));
  EXPECT_EQ(find_quorum({empty, empty, empty}).value().record.current_owner(), "a");
  EXPECT_EQ(find_quorum({empty, make_state({1, 1}, {}, 0), empty}).value().voters, 0b111);
}

TEST_F(MailboxQuorumTest, ErasedPoolIsNotCreatedAgain) {
  EXPECT_FALSE(find_quorum({empty, empty, empty}, {{{1, 3}}}));
  EXPECT_FALSE(find_quorum({empty, empty, make_state({1, 5})}));
}

TEST_F(MailboxQuorumTest, RefusesAChangedHomeOwner) {
  cluster.pairs[0].controllers[0].name = "c";
  EXPECT_THAT(find_quorum({make_state({1, 1}), make_state({1, 1})}).error().message,
              testing::HasSubstr("restore the cluster file"));
}

}  // namespace
}  // namespace pairstore
