#include <gmock/gmock.h>

#include "unit/store/stripes/segment_array_fixture.h"

namespace pairstore {
namespace {

// The parameters are the disks per shelf, the seed and the number of shelves.
class RandomFaultTest : public SegmentArrayFixture,
                        public testing::WithParamInterface<std::tuple<size_t, uint64_t, size_t>> {
 protected:
  RandomFaultTest()
      : SegmentArrayFixture(std::get<0>(GetParam()), std::get<1>(GetParam()),
                            std::get<2>(GetParam())),
        random_(std::get<1>(GetParam())) {}

  void run_random_events() {
    bed_.run_until([count = random_() % 60]() mutable { return count-- == 0; },
                   std::chrono::milliseconds(100));
  }

  [[nodiscard]] bool are_all_disks_online() const {
    return std::ranges::all_of(array_->get_redundancy_status().disks(), [](const auto& disk) {
      return disk.health() == proto::DISK_HEALTH_ONLINE;
    });
  }

  void restore_shelf(size_t shelf_index) {
    disks_.get_options().write_failure_probability = 0;
    disks_.set_shelf_frozen(shelf_index, false);
    disks_.set_shelf_available(shelf_index, true);
  }

  void inject_fault(size_t shelf_index) {
    const std::vector<DiskAddress> shelf_disks = disks_.list_shelf_disks(shelf_index);
    const DiskAddress disk = shelf_disks[random_() % shelf_disks.size()];
    switch (random_() % 7) {
      case 0:
        disks_.set_shelf_available(shelf_index, false);
        break;
      case 1:
        disks_.set_disk_available(disk, false);
        break;
      case 2:
        disks_.set_shelf_frozen(shelf_index, true);
        break;
      case 3:
        disks_.replace_disk(disk);
        break;
      case 4:
        disks_.roll_back_disk(disk, std::exchange(old_images_[disk], disks_.get_disk_image(disk)));
        break;
      case 5:
        disks_.get_options().write_failure_probability = 0.03;
        break;
      default:
        restore_shelf(shelf_index);
    }
  }

  void run_checkpoint_with_fault(size_t shelf_index) {
    const auto width = std::array{SegmentWidth::kAllDisks, SegmentWidth::kSingleParity,
                                  SegmentWidth::kAvailableDisks}[random_() % 3];
    Task<Status> attempt = try_commit_blocks(random_() % 250, width);
    run_random_events();
    inject_fault(shelf_index);
    run_random_events();
    if (random_() % 5 == 0) {
      attempt = {};
      reopen_array();
    } else {
      ASSERT_TRUE(bed_.run_until([&] { return !attempt.is_running(); }));
    }
    // Rebuild writes to the deleted segment may be outstanding.
    while (descriptors_.size() > 4) delete_segment(descriptors_.begin()->first);
  }

  std::mt19937_64 random_;
  std::map<DiskAddress, MemoryDiskArray::DiskImage> old_images_;
};

TEST_P(RandomFaultTest, FaultsOfOneShelfAtATimeLeaveNoDefect) {
  for (size_t round = 0; round < 12 && !HasFailure(); ++round) {
    const size_t shelf_index = random_() % bed_.get_shelf_count();
    for (size_t count = 0; count < 6; ++count) run_checkpoint_with_fault(shelf_index);
    expect_all_blocks_readable();
    restore_shelf(shelf_index);
    commit_blocks(0);
    disks_.clear_lost_writes();
    // Stripes leave out a disk that still counts as stalled, so its fault is not over yet.
    ASSERT_TRUE(bed_.run_until([this] { return are_all_disks_online(); }));
    EXPECT_EQ(array_->get_degraded_bytes(), 0);
    commit_blocks(0);
    EXPECT_THAT(list_defects(), testing::IsEmpty()) << "round " << round;
  }
  EXPECT_THAT(blocks_, testing::Not(testing::IsEmpty()));
}

INSTANTIATE_TEST_SUITE_P(Layouts, RandomFaultTest,
                         testing::Combine(testing::Values(1, 2, 3, 5),
                                          testing::Range<uint64_t>(1, 4),
                                          testing::Values(kQuorumShelfCount)));
INSTANTIATE_TEST_SUITE_P(WideLayouts, RandomFaultTest,
                         testing::Combine(testing::Values(1, 2, 3), testing::Values(1),
                                          testing::Values(4, 8, 12)));

}  // namespace
}  // namespace pairstore
