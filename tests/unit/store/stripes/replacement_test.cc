// Empty disks in place of originals that still exist.
#include <gmock/gmock.h>

#include "store/stripes/disk_table.h"
#include "unit/store/stripes/segment_array_fixture.h"

namespace pairstore {
namespace {

using std::chrono::seconds;
using testing::IsEmpty;

class ReplacementTest : public SegmentArrayFixture {
 protected:
  using SegmentArrayFixture::SegmentArrayFixture;

  // The disks stop together, and then start one at a time.
  void hide_original_disks(const std::vector<DiskAddress>& addresses) {
    for (const DiskAddress address : addresses) disks_.set_disk_available(address, false);
    for (const DiskAddress address : addresses) disks_.hide_original_disk(address);
  }

  void expect_unwritten(const std::vector<DiskAddress>& addresses) {
    for (const DiskAddress address : addresses) {
      EXPECT_EQ(get_disk_status(address).health(), proto::DISK_HEALTH_MISSING);
      EXPECT_THAT(disks_.get_disk_image(address), IsEmpty());
    }
  }

  const std::vector<DiskAddress> three_disks_{{0, 0}, {0, 1}, {1, 0}};
};

TEST_F(ReplacementTest, EverySetOfOriginalsCanReturnAfterWritesAndATakeover) {
  constexpr size_t kDiskCount = 6;
  for (uint64_t mask = 1; mask < (1U << kDiskCount) && !HasFailure(); ++mask) {
    SCOPED_TRACE(fmt::format("missing disks {:06b}", mask));
    std::vector<DiskAddress> addresses;
    for (size_t index = 0; index < kDiskCount; ++index) {
      if (stripes::DiskMask(mask)[index])
        addresses.push_back(stripes::get_initial_disk_address(index));
    }
    while (!descriptors_.empty()) delete_segment(descriptors_.begin()->first);
    commit_blocks(20);
    hide_original_disks(addresses);
    if (mask % 3 == 0) reopen_array();
    {
      const Task<Status> checkpoint = try_commit_blocks(20, SegmentWidth::kAvailableDisks);
      bed_.run_for(seconds(2));
      EXPECT_EQ(checkpoint.is_running(), addresses.size() > 2);
    }
    if (addresses.size() > 2) expect_unwritten(addresses);
    if (mask % 3 == 1) reopen_array();
    for (const DiskAddress address : addresses) disks_.restore_original_disk(address);
    expect_all_blocks_readable();
    wait_for_rebuild();
    EXPECT_THAT(list_defects(), IsEmpty());
  }
}

TEST_F(ReplacementTest, ReadWaitsForTheOriginals) {
  commit_blocks(300);
  hide_original_disks(three_disks_);
  Task<Status> read = read_blocks(blocks_);
  bed_.run_for(seconds(5));
  ASSERT_TRUE(read.is_running());
  disks_.restore_original_disk(three_disks_[0]);
  EXPECT_TRUE(bed_.run_task(std::move(read)));
  wait_for_rebuild();  // Of the other two.
  EXPECT_THAT(list_defects(), IsEmpty());
}

TEST_F(ReplacementTest, CheckpointsKeepTheIdOfAnOriginalThatIsStillRequired) {
  commit_blocks(300);
  hide_original_disks({{0, 0}, {0, 1}});
  hide_original_disks({{1, 0}});  // Before the rebuild of shelf 0.
  commit_blocks(300);
  bed_.run_for(seconds(5));
  commit_blocks(0);
  reopen_array();
  expect_unwritten({{1, 0}});
  disks_.restore_original_disk({1, 0});
  EXPECT_EQ(get_disk_status({1, 0}).missing_bytes(), 0);
  wait_for_rebuild();
  EXPECT_THAT(list_defects(), IsEmpty());
}

TEST_F(ReplacementTest, PoolWithoutDegradedDataWritesAfterTheLossOfAnotherShelf) {
  commit_blocks(20);
  disks_.crash_owner();
  hide_original_disks({{0, 0}, {0, 1}});
  reopen_array();  // The new owner probes the other disks before it accepts the replacements.
  commit_blocks(20);
  expect_unwritten({{0, 0}, {0, 1}});
  ASSERT_GT(array_->get_degraded_bytes(), 0);
  delete_segment(1);
  ASSERT_EQ(array_->get_degraded_bytes(), 0);
  hide_original_disks({{1, 0}, {1, 1}});
  commit_blocks(20);
  wait_for_rebuild();
  expect_all_blocks_readable();
  EXPECT_THAT(list_defects(), IsEmpty());
}

TEST_F(ReplacementTest, OperatorMustAcceptTheLossOfARequiredDisk) {
  commit_blocks(300);
  hide_original_disks(three_disks_);
  for (const DiskAddress address : three_disks_) {
    EXPECT_TRUE(get_disk_status(address).is_required());
    EXPECT_EQ(array_->accept_replacement(address, false).error().code,
              ErrorCode::kFailedPrecondition);
  }
  EXPECT_EQ(array_->accept_replacement({0, 2}, true).error().code, ErrorCode::kNotFound);
  expect_unwritten(three_disks_);

  for (const DiskAddress address : three_disks_) {
    EXPECT_TRUE(array_->accept_replacement(address, true));
  }
  EXPECT_EQ(bed_.run_task(read_blocks(std::exchange(blocks_, {}))).error().code,
            ErrorCode::kCorruption);
  commit_blocks(300);
  expect_all_blocks_readable();
}

class SpareDiskReplacementTest : public ReplacementTest {
 protected:
  SpareDiskReplacementTest() : ReplacementTest(/*disks_per_shelf=*/8) {}
};

TEST_F(SpareDiskReplacementTest, NewDataAvoidsMoreReplacementsThanParityCovers) {
  commit_blocks(20);
  std::vector<DiskAddress> unused_disks = disks_.list_disks();
  std::erase_if(unused_disks,
                [this](DiskAddress address) { return get_disk_status(address).used_bytes() > 0; });
  for (const DiskAddress address : unused_disks) disks_.set_disk_available(address, false);
  disks_.crash_owner();
  for (const DiskAddress address : unused_disks) disks_.hide_original_disk(address);
  reopen_array();
  commit_blocks(300);
  expect_unwritten(unused_disks);
  EXPECT_TRUE(array_->accept_replacement(unused_disks[0], false));
  EXPECT_EQ(get_disk_status(unused_disks[0]).health(), proto::DISK_HEALTH_ONLINE);
}

}  // namespace
}  // namespace pairstore
