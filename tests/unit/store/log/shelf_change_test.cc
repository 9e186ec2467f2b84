#include <gmock/gmock.h>

#include "config/topology.h"
#include "protocol/disk_health.h"
#include "protocol/disks.pb.h"
#include "unit/store/log/log_store_fixture.h"

namespace pairstore {
namespace {

// Starts with a full pool on three shelves.
class ShelfChangeTest : public LogStoreFixture {
 protected:
  static constexpr uint64_t kPoolCapacity = 32 * kMiB;

  static PoolConfig make_pool() {
    PoolConfig pool{.name = "pool", .capacity_bytes = kPoolCapacity};
    pool.data_disk_size_bytes = get_target_data_disk_size(pool, get_columns_per_shelf(pool));
    return pool;
  }

  ShelfChangeTest() : LogStoreFixture(make_pool(), /*seed=*/1) {
    write_blocks(list_blocks(range_));
  }

  DiskManager& get_manager() { return store_->get_disk_manager(); }
  proto::RedundancyStatus get_status() { return get_manager().get_redundancy_status(); }

  size_t install_shelf() {
    const size_t shelf_index = bed_.install_shelf();
    cluster_.pairs[0].shelves.push_back({.name = fmt::format("shelf{}", shelf_index)});
    return shelf_index;
  }

  void add_shelves(size_t count) {
    for (; count > 0; --count) ASSERT_TRUE(get_manager().add_shelf(install_shelf()));
    commit_changes({});
  }

  // Raises the capacity as far as the disks keep the parity reserve, and fills it.
  void fill_highest_capacity() {
    uint64_t& capacity_bytes = cluster_.pairs[0].pools[0].capacity_bytes;
    while (!get_status().lacks_parity_reserve()) capacity_bytes += kMiB;
    capacity_bytes -= kMiB;
    const uint64_t block_count = (get_allocation_limit(capacity_bytes) / kBlockSize) - kBatchBlocks;
    write_blocks(list_blocks({1, range_.block_count, block_count - range_.block_count}));
    range_.block_count = block_count;
  }

  BlockRange range_{1, 0, kPoolCapacity / kBlockSize};
};

TEST_F(ShelfChangeTest, ListedShelfIsNotUsedUntilItIsAdded) {
  const size_t shelf_index = install_shelf();
  reopen_store();
  overwrite_randomly(range_, 10);
  EXPECT_EQ(get_status().data_column_count(), 4);
  EXPECT_THAT(disks_.get_disk_image({static_cast<uint16_t>(shelf_index), 0}), testing::IsEmpty());
}

TEST_F(ShelfChangeTest, AddedShelfWidensOldSegmentsThroughATakeover) {
  add_shelves(1);
  EXPECT_EQ(get_status().data_column_count(), 6);
  EXPECT_EQ(get_status().committed_active_shelf_mask(), 0b1111);
  EXPECT_GT(get_status().restriping_bytes(), 0);
  EXPECT_EQ(store_->get_usage().degraded_bytes, 0);
  reopen_store();
  expect_consistent_store();
  EXPECT_EQ(get_status().restriping_bytes(), 0);
  for (size_t shelf_index = 0; shelf_index < 4; ++shelf_index) {
    disks_.set_shelf_available(shelf_index, false);
    reopen_store();
    expect_model_contents();
    disks_.set_shelf_available(shelf_index, true);
  }
}

TEST_F(ShelfChangeTest, GrownPoolTakesItsNewCapacityAtOnceAndKeepsParityWithAShelfDown) {
  add_shelves(5);
  fill_highest_capacity();
  EXPECT_GT(range_.block_count * kBlockSize, 4 * kPoolCapacity);
  disks_.set_shelf_available(6, false);
  overwrite_randomly(range_, 100, 4 * kBatchBlocks);
  EXPECT_EQ(get_status().unprotected_bytes(), 0);
  expect_model_contents();
}

TEST_F(ShelfChangeTest, AdditionIsRefusedForAnAbsentOrUnlistedShelf) {
  EXPECT_EQ(get_manager().add_shelf(3).error().code, ErrorCode::kNotFound);
  const size_t shelf_index = install_shelf();
  disks_.set_disk_available({static_cast<uint16_t>(shelf_index), 1}, false);
  EXPECT_EQ(get_manager().add_shelf(shelf_index).error().code, ErrorCode::kFailedPrecondition);
  EXPECT_EQ(get_status().disks_size(), 6);
}

TEST_F(ShelfChangeTest, RetiredShelfIsNeitherReadNorListedAndCanReturn) {
  add_shelves(2);
  finish_background_work();
  ASSERT_TRUE(get_manager().retire_shelf(3));
  commit_changes({});
  EXPECT_EQ(get_status().committed_active_shelf_mask(), 0b10111);
  EXPECT_EQ(get_status().committed_used_shelf_mask(), 0b11111);
  reopen_store();
  finish_background_work();
  EXPECT_EQ(get_status().committed_used_shelf_mask(), 0b10111);
  EXPECT_EQ(get_status().disks_size(), 8);

  disks_.set_shelf_available(3, false);
  EXPECT_EQ(store_->get_usage().degraded_bytes, 0);
  disks_.set_shelf_available(0, false);
  reopen_store();
  expect_model_contents();
  disks_.set_shelf_available(0, true);

  for (const DiskAddress disk : disks_.list_shelf_disks(3)) disks_.replace_disk(disk);
  ASSERT_TRUE(get_manager().add_shelf(3));
  expect_consistent_store();
  EXPECT_EQ(get_status().data_column_count(), 8);
  EXPECT_EQ(get_status().restriping_bytes(), 0);
}

TEST_F(ShelfChangeTest, QuorumShelfIsRetiredOnlyWhileThreeOthersHoldData) {
  EXPECT_EQ(get_manager().retire_shelf(0).error().code, ErrorCode::kInvalidArgument);
  add_shelves(1);
  ASSERT_TRUE(get_manager().retire_shelf(0));
  commit_changes({});
  reopen_store();
  finish_background_work();
  EXPECT_EQ(get_status().committed_used_shelf_mask(), 0b1110);
  EXPECT_EQ(get_manager().retire_shelf(3).error().code, ErrorCode::kInvalidArgument);
  disks_.set_shelf_available(0, false);
  EXPECT_EQ(store_->get_usage().degraded_bytes, 0);
  disks_.set_shelf_available(2, false);
  reopen_store();
  overwrite_randomly(range_, 20);
  expect_model_contents();
}

TEST_F(ShelfChangeTest, RetiringADeadShelfRestoresTheRedundancy) {
  add_shelves(1);
  finish_background_work();
  disks_.set_shelf_available(3, false);
  ASSERT_GT(store_->get_usage().degraded_bytes, 0);
  ASSERT_TRUE(get_manager().retire_shelf(3));
  expect_consistent_store();
  EXPECT_EQ(store_->get_usage().degraded_bytes, 0);
  EXPECT_EQ(get_status().committed_used_shelf_mask(), 0b111);
  cluster_.pairs[0].shelves.pop_back();
  reopen_store();
  expect_model_contents();
}

TEST_F(ShelfChangeTest, FullPoolDrainsAShelfThatItsCapacityDoesNotNeed) {
  add_shelves(2);
  fill_highest_capacity();
  EXPECT_EQ(get_manager().retire_shelf(3).error().code, ErrorCode::kNoSpace);
  add_shelves(1);
  finish_background_work();
  overwrite_randomly(range_, 100);
  const Status status = get_manager().retire_shelf(3);
  ASSERT_TRUE(status) << status.error().message;
  overwrite_randomly(range_, 20);
  expect_consistent_store();
  EXPECT_EQ(get_status().committed_used_shelf_mask(), 0b110111);
}

TEST_F(ShelfChangeTest, SmallerDisksStayInServiceUntilTheirDrainHasEnded) {
  const uint64_t small_size = get_status().disks(0).size_bytes();
  for (int count = 0; count < 3; ++count) {
    const size_t shelf_index = install_shelf();
    for (const DiskAddress disk : disks_.list_shelf_disks(shelf_index)) {
      disks_.resize_disk(disk, 2 * small_size);
    }
    ASSERT_TRUE(get_manager().add_shelf(shelf_index));
  }
  finish_background_work();
  for (size_t shelf_index = 0; shelf_index < kQuorumShelfCount; ++shelf_index) {
    ASSERT_TRUE(get_manager().retire_shelf(shelf_index));
  }
  commit_changes({});
  reopen_store();
  const proto::RedundancyStatus status = get_status();
  ASSERT_GT(status.restriping_bytes(), 0);
  EXPECT_EQ(store_->get_usage().degraded_bytes, 0);
  for (const proto::DataDiskStatus& disk : status.disks()) {
    EXPECT_EQ(disk.health(), proto::DISK_HEALTH_ONLINE);
    EXPECT_LE(disk.required_size_bytes(), small_size);
  }
  ASSERT_TRUE(get_manager().add_shelf(0));  // Cancels its drain.
  ASSERT_TRUE(get_manager().retire_shelf(0));
  expect_consistent_store();
  EXPECT_GT(get_status().disks(0).required_size_bytes(), small_size);
}

TEST_F(ShelfChangeTest, RetiredQuorumShelfCountsAsDegradedWhileItHasNoVote) {
  add_shelves(1);
  ASSERT_TRUE(get_manager().retire_shelf(0));
  finish_background_work();
  const auto get_degraded_bytes = [this](size_t absent_index) {
    proto::RedundancyStatus status = get_status();
    return add_pending_repairs(status, 0, kPoolCapacity,
                               [absent_index](size_t index) { return index != absent_index; });
  };
  ASSERT_EQ(get_status().committed_used_shelf_mask(), 0b1110);
  EXPECT_EQ(get_degraded_bytes(0), kPoolCapacity);
  EXPECT_EQ(get_degraded_bytes(4), 0);
}

TEST_F(ShelfChangeTest, RetirementIsRefusedWhileAnotherShelfIsDown) {
  add_shelves(1);
  disks_.set_shelf_available(1, false);
  EXPECT_EQ(get_manager().retire_shelf(3).error().code, ErrorCode::kFailedPrecondition);
}

TEST_F(ShelfChangeTest, StoreDoesNotOpenWithoutAUsedShelfInTheClusterFile) {
  add_shelves(1);
  disks_.crash_owner();
  store_.reset();
  cluster_.pairs[0].shelves.pop_back();
  StoreEnvironment environment = bed_.make_environment();
  environment.pool.cluster = &cluster_;
  LogStore store(std::move(environment));
  EXPECT_THAT(bed_.run_task(store.open(root_)).error().message,
              testing::HasSubstr("lists only 3 shelves"));
}

}  // namespace
}  // namespace pairstore
