#include <gmock/gmock.h>

#include "config/topology.h"
#include "protocol/disks.pb.h"
#include "unit/store/log/log_store_fixture.h"

namespace pairstore {
namespace {

// Four disks in each shelf, with three columns there.
class DeviceTest : public LogStoreFixture {
 protected:
  static constexpr uint64_t kSmallSize = 8 * kMiB;
  static constexpr Duration kSpareDelay = std::chrono::seconds(10);

  DeviceTest()
      : LogStoreFixture({.name = "pool",
                         .capacity_bytes = 8 * kMiB,
                         .data_disks_per_shelf = 4,
                         .data_disk_size_bytes = kSmallSize},
                        /*seed=*/1) {
    for (ShelfConfig& shelf : cluster_.pairs[0].shelves) shelf.device_patterns = {"*"};
    cluster_.settings.rebuild.spare_delay = kSpareDelay;
    reopen_store();
    write_blocks(list_blocks({1, 0, 1024}));
  }

  proto::RedundancyStatus get_status() {
    return store_->get_disk_manager().get_redundancy_status();
  }

  uint64_t get_required_size(DiskAddress address) {
    const proto::RedundancyStatus status = get_status();
    return status.disks((address.slot_index * kQuorumShelfCount) + address.shelf_index)
        .required_size_bytes();
  }

  // Different slots in each shelf.
  void double_two_disks_per_shelf() {
    for (const DiskAddress disk : disks_.list_disks()) {
      if ((disk.shelf_index + disk.slot_index) % 2 == 0) disks_.resize_disk(disk, 2 * kSmallSize);
    }
    commit_changes({});
  }

  std::vector<uint64_t>& get_spares() { return disks_.get_options().spare_sizes; }
};

TEST_F(DeviceTest, UnequalDisksHoldTheCapacityOfTheirSum) {
  const uint64_t equal_capacity = store_->get_usage().max_capacity_bytes;
  double_two_disks_per_shelf();
  reopen_store();
  EXPECT_GT(store_->get_usage().max_capacity_bytes, equal_capacity * 3 / 2);

  uint64_t& capacity_bytes = cluster_.pairs[0].pools[0].capacity_bytes;
  while (!get_status().lacks_parity_reserve()) capacity_bytes += kMiB;
  capacity_bytes -= kMiB;
  ASSERT_GT(capacity_bytes, equal_capacity);
  const BlockRange range{1, 0, (get_allocation_limit(capacity_bytes) / kBlockSize) - kBatchBlocks};
  write_blocks(list_blocks(range));
  overwrite_randomly(range, 100, 4 * kBatchBlocks);
  disks_.set_shelf_available(1, false);
  reopen_store();
  overwrite_randomly(range, 50, 4 * kBatchBlocks);
  EXPECT_EQ(get_status().unprotected_bytes(), 0);
  disks_.set_shelf_available(1, true);
  expect_consistent_store();
}

TEST_F(DeviceTest, RaisedCapacityIsOfferedAsFarAsItHasTheParityReserve) {
  uint64_t& capacity_bytes = cluster_.pairs[0].pools[0].capacity_bytes;
  capacity_bytes = kGiB;
  const uint64_t initial_bytes = store_->get_usage().max_capacity_bytes;
  double_two_disks_per_shelf();
  capacity_bytes = store_->get_usage().max_capacity_bytes;
  EXPECT_GT(capacity_bytes, initial_bytes);
  EXPECT_FALSE(get_status().lacks_parity_reserve());
  capacity_bytes += kBlockSize;
  EXPECT_TRUE(get_status().lacks_parity_reserve());
}

TEST_F(DeviceTest, DisksStayEqualForAnEarlierRelease) {
  feature_level_ = get_required_level(Feature::kUnequalDisks) - 1;
  reopen_store();
  double_two_disks_per_shelf();
  EXPECT_LE(get_required_size({0, 0}), kSmallSize);
}

// Otherwise one large spare would raise the size of all later ones for its slot.
TEST_F(DeviceTest, DiskGetsNoExtentsThatNoSegmentCouldUse) {
  disks_.resize_disk({0, 0}, 10 * kSmallSize);
  EXPECT_LE(get_required_size({0, 0}), 4 * kSmallSize / 3);
}

TEST_F(DeviceTest, SmallerShelfIsNotAdded) {
  double_two_disks_per_shelf();
  const size_t shelf_index = bed_.install_shelf();
  cluster_.pairs[0].shelves.push_back({.name = "new"});
  EXPECT_EQ(store_->get_disk_manager().add_shelf(shelf_index).error().code, ErrorCode::kNoSpace);
  for (const DiskAddress disk : disks_.list_shelf_disks(shelf_index))
    disks_.resize_disk(disk, 3 * kSmallSize / 2);
  ASSERT_TRUE(store_->get_disk_manager().add_shelf(shelf_index));
  expect_consistent_store();
}

TEST_F(DeviceTest, AdequateSpareReplacesAFailedDiskAfterTheDelay) {
  double_two_disks_per_shelf();
  get_spares() = {kSmallSize, 2 * kSmallSize};
  disks_.set_disk_available({0, 0}, false);
  bed_.run_for(kSpareDelay - std::chrono::seconds(1));
  EXPECT_EQ(get_spares().size(), 2);
  bed_.run_for(3 * kSpareDelay);
  EXPECT_THAT(get_spares(), testing::ElementsAre(kSmallSize));
  commit_changes({});
  EXPECT_EQ(store_->get_usage().degraded_bytes, 0);
  disks_.set_shelf_available(1, false);
  reopen_store();
  expect_model_contents();
}

TEST_F(DeviceTest, ShortFailuresAndAnAbsentShelfTakeNoSpare) {
  get_spares() = {kSmallSize};
  for (int round = 0; round < 5; ++round) {
    disks_.set_disk_available({0, 0}, false);
    bed_.run_for(kSpareDelay / 2);
    disks_.set_disk_available({0, 0}, true);
    bed_.run_for(kSpareDelay);
  }
  disks_.set_shelf_available(0, false);
  bed_.run_for(3 * kSpareDelay);
  EXPECT_EQ(get_spares().size(), 1);
}

TEST_F(DeviceTest, NoSpareHidesADiskThatDataDependsOn) {
  get_spares() = {kSmallSize};
  disks_.set_shelf_available(1, false);
  disks_.set_disk_available({0, 0}, false);
  bed_.run_for(3 * kSpareDelay);
  EXPECT_EQ(get_spares().size(), 1);
  disks_.set_shelf_available(1, true);
  bed_.run_for(std::chrono::seconds(1));
  EXPECT_THAT(get_spares(), testing::IsEmpty());
  expect_consistent_store();
}

class OversizedDevicePoolTest : public LogStoreFixture {
 protected:
  OversizedDevicePoolTest()
      : LogStoreFixture({.name = "pool", .capacity_bytes = kGiB, .data_disk_size_bytes = 32 * kMiB},
                        /*seed=*/1) {
    for (ShelfConfig& shelf : cluster_.pairs[0].shelves) shelf.device_patterns = {"*"};
    reopen_store();
  }
};

TEST_F(OversizedDevicePoolTest, FullNewPoolKeepsParityWithAShelfDown) {
  const uint64_t capacity_bytes = store_->get_usage().max_capacity_bytes;
  const BlockRange range{1, 0, (get_allocation_limit(capacity_bytes) / kBlockSize) - kBatchBlocks};
  write_blocks(list_blocks(range));
  disks_.set_shelf_available(1, false);
  reopen_store();
  EXPECT_EQ(store_->get_usage().max_capacity_bytes, capacity_bytes);
  overwrite_randomly(range, 100, 4 * kBatchBlocks);
  EXPECT_EQ(store_->get_disk_manager().get_redundancy_status().unprotected_bytes(), 0);
  expect_model_contents();
}

}  // namespace
}  // namespace pairstore
