#include "pool/replicas/change_log.h"

#include <gmock/gmock.h>

namespace pairstore {
namespace {

using testing::ElementsAre;

proto::MoveQueryResult read_log(const ChangeLog& log, VolumeId volume_id, VolumeId base_id,
                                VolumeId item_id, uint64_t offset = 0) {
  proto::MoveQuery::FindChanges query;
  query.set_base_id(base_id);
  query.set_item_id(item_id);
  query.set_offset(offset);
  return log.read_changes(volume_id, query);
}

TEST(ChangeLogTest, HasOnlyTheChangesBetweenTwoPointsAndKeepsTheirOrder) {
  ChangeLog log;
  log.record_change(1, 0, kBlockSize, /*is_zero=*/false);
  log.record_point(1, 10);
  log.record_change(1, kBlockSize, kSectorSize, /*is_zero=*/false);
  log.record_change(1, kBlockSize, kBlockSize + kSectorSize, /*is_zero=*/true);
  log.record_point(1, 11);
  log.record_change(1, 0, kBlockSize, /*is_zero=*/false);
  const proto::MoveQueryResult result = read_log(log, 1, 10, 11);
  ASSERT_EQ(result.changes_size(), 2);
  EXPECT_THAT(result.changes(0).written_ranges(), ElementsAre(kBlockSize, kBlockSize));
  EXPECT_THAT(result.changes(1).zeroed_ranges(), ElementsAre(kBlockSize, kBlockSize));
  EXPECT_THAT(result.changes(1).written_ranges(), ElementsAre(2 * kBlockSize, kBlockSize));
  EXPECT_EQ(read_log(log, 1, 11, 10).log_state(), proto::MoveQueryResult::INVALIDATED);
  EXPECT_EQ(read_log(log, 1, 9, 11).log_state(), proto::MoveQueryResult::INVALIDATED);
}

TEST(ChangeLogTest, PagesCoverEveryChange) {
  ChangeLog log;
  log.record_point(1, 10);
  for (uint64_t block = 0; block < 10000; ++block) {
    log.record_change(1, block * kBlockSize, kBlockSize, /*is_zero=*/false);
  }
  log.record_point(1, 11);
  const proto::MoveQueryResult first = read_log(log, 1, 10, 11);
  const proto::MoveQueryResult second = read_log(log, 1, 10, 11, first.next_position());
  EXPECT_TRUE(first.has_more() && !second.has_more());
  EXPECT_EQ(first.changes(0).written_ranges_size() + second.changes(0).written_ranges_size(),
            20000);
  EXPECT_EQ(second.changes(0).written_ranges(0), first.next_position() * kBlockSize);
}

TEST(ChangeLogTest, OverflowInvalidatesOnlyTheLongestLog) {
  ChangeLog log(/*max_entry_count=*/8);
  log.record_point(1, 10);
  log.record_point(2, 20);
  log.record_change(2, 0, kBlockSize, /*is_zero=*/false);
  for (int count = 0; count < 9; ++count) log.record_change(1, 0, kBlockSize, /*is_zero=*/false);
  log.record_point(1, 11);
  log.record_point(2, 21);
  EXPECT_EQ(read_log(log, 1, 10, 11).log_state(), proto::MoveQueryResult::INVALIDATED);
  EXPECT_EQ(read_log(log, 2, 20, 21).log_state(), proto::MoveQueryResult::VALID);
}

}  // namespace
}  // namespace pairstore
