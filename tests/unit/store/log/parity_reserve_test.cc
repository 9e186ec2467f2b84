#include "config/topology.h"
#include "protocol/disks.pb.h"
#include "unit/store/log/log_store_fixture.h"

namespace pairstore {
namespace {

struct PoolShape {
  uint64_t capacity_mib;
  size_t data_disks_per_shelf;
  size_t shelf_count = kQuorumShelfCount;
};

void PrintTo(const PoolShape& shape, std::ostream* output) {
  *output << shape.capacity_mib << "MiB_" << shape.data_disks_per_shelf << "DisksPerShelf";
  if (shape.shelf_count != kQuorumShelfCount) *output << "_" << shape.shelf_count << "Shelves";
}

PoolConfig make_reserved_pool(PoolShape shape) {
  PoolConfig pool{.name = "pool",
                  .capacity_bytes = shape.capacity_mib * kMiB,
                  .data_disks_per_shelf = shape.data_disks_per_shelf};
  pool.data_disk_size_bytes =
      get_target_data_disk_size(pool, get_columns_per_shelf(pool), shape.shelf_count);
  return pool;
}

class ParityReserveTest : public LogStoreFixture, public testing::WithParamInterface<PoolShape> {
 protected:
  ParityReserveTest()
      : LogStoreFixture(make_reserved_pool(GetParam()), /*seed=*/1, {}, GetParam().shelf_count) {}

  void expect_parity_during_overwrites(BlockRange range) {
    constexpr size_t kLargeBatchBlocks = 4 * kBatchBlocks;
    for (uint64_t count = 0; count < range.block_count; count += kLargeBatchBlocks) {
      overwrite_randomly(range, 1, kLargeBatchBlocks);
      ASSERT_EQ(store_->get_disk_manager().get_redundancy_status().unprotected_bytes(), 0) << count;
      if (random_() % 16 == 0) reopen_store();
    }
  }

  const BlockRange full_range_{
      1, 0, (get_allocation_limit(GetParam().capacity_mib * kMiB) / kBlockSize) - kBatchBlocks};
};

TEST_P(ParityReserveTest, FullPoolKeepsParityWithAShelfDown) {
  EXPECT_FALSE(store_->get_disk_manager().get_redundancy_status().lacks_parity_reserve());
  write_blocks(list_blocks(full_range_));
  expect_parity_during_overwrites(full_range_);
  disks_.set_shelf_available(1, false);
  expect_parity_during_overwrites(full_range_);
  expect_parity_during_overwrites(full_range_);
  expect_model_contents();
}

TEST_P(ParityReserveTest, RaisedCapacityIsNotOfferedWithoutTheReserve) {
  write_blocks(list_blocks(full_range_));
  PoolConfig& pool = cluster_.pairs[0].pools[0];
  const uint64_t capacity_bytes = std::exchange(pool.capacity_bytes, 8 * pool.capacity_bytes);
  disks_.set_shelf_available(1, false);
  reopen_store();
  ASSERT_TRUE(store_->get_disk_manager().get_redundancy_status().lacks_parity_reserve());
  expect_parity_during_overwrites(full_range_);
  EXPECT_EQ(store_->get_usage().max_capacity_bytes, capacity_bytes);
}

TEST_P(ParityReserveTest, PoolThatFillsWithAShelfDownKeepsParity) {
  commit_changes({});
  disks_.set_shelf_available(1, false);
  write_blocks(list_blocks(full_range_));
  expect_parity_during_overwrites(full_range_);
  expect_model_contents();
}

TEST_P(ParityReserveTest, PoolThatFillsWithASlowShelfSurvivesTheLossOfAnother) {
  for (const DiskAddress disk : disks_.list_shelf_disks(1)) {
    disks_.get_options().added_latencies[disk] = std::chrono::milliseconds(20);
  }
  const auto count_slow_disks = [this] {
    const proto::RedundancyStatus status = store_->get_disk_manager().get_redundancy_status();
    return std::ranges::count_if(status.disks(), &proto::DataDiskStatus::is_slow);
  };
  for (size_t count = 0; count < 1000 && count_slow_disks() == 0; ++count) {
    overwrite_randomly(full_range_, 1, /*batch_blocks=*/1);
  }
  ASSERT_GT(count_slow_disks(), 0);
  write_blocks(list_blocks(full_range_));
  overwrite_randomly(full_range_, 32);
  EXPECT_GT(count_slow_disks(), 0);
  EXPECT_EQ(store_->get_usage().degraded_bytes, 0);
  disks_.set_shelf_available(0, false);
  expect_model_contents();
}

INSTANTIATE_TEST_SUITE_P(Shapes, ParityReserveTest,
                         testing::Values(PoolShape{8, 1}, PoolShape{8, 2}, PoolShape{64, 1},
                                         PoolShape{64, 2}, PoolShape{64, 3}, PoolShape{64, 4},
                                         PoolShape{64, 8}, PoolShape{64, 2, 4}, PoolShape{64, 2, 8},
                                         PoolShape{64, 1, 12}),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace pairstore
