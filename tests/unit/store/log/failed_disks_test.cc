// A full pool with more disks than columns can be overwritten with as many failed disks as parity.
#include "config/topology.h"
#include "unit/store/log/log_store_fixture.h"

namespace pairstore {
namespace {

struct FailureShape {
  size_t data_disks_per_shelf;
  std::array<uint16_t, kQuorumShelfCount> failed_disk_counts;
  bool is_extended = false;  // The pool was created with two disks per shelf.
};

void PrintTo(const FailureShape& shape, std::ostream* output) {
  *output << shape.data_disks_per_shelf << "DisksPerShelf";
  for (const uint16_t count : shape.failed_disk_counts) *output << "_" << count;
  if (shape.is_extended) *output << "_Extended";
}

class FailedDisksTest : public LogStoreFixture, public testing::WithParamInterface<FailureShape> {
 protected:
  static constexpr uint64_t kCapacityBytes = 48 * kMiB;

  FailedDisksTest() : LogStoreFixture(make_pool(), /*seed=*/1) {
    commit_changes({});
    const auto initial_count = static_cast<uint16_t>(make_pool().data_disks_per_shelf);
    const auto final_count = static_cast<uint16_t>(GetParam().data_disks_per_shelf);
    for (uint16_t slot = initial_count; slot < final_count; ++slot) {
      for (uint16_t index = 0; index < kQuorumShelfCount; ++index)
        disks_.replace_disk({index, slot});
    }
  }

  static PoolConfig make_pool() {
    PoolConfig pool{.name = "pool",
                    .capacity_bytes = kCapacityBytes,
                    .data_disks_per_shelf = GetParam().data_disks_per_shelf};
    pool.data_disk_size_bytes =
        get_target_data_disk_size(pool, GetParam().is_extended ? 2 : get_columns_per_shelf(pool));
    if (GetParam().is_extended) pool.data_disks_per_shelf = 2;
    return pool;
  }
};

TEST_P(FailedDisksTest, FullPoolIsOverwritten) {
  constexpr size_t kLargeBatchBlocks = 4 * kBatchBlocks;
  const BlockRange range{1, 0, (get_allocation_limit(kCapacityBytes) / kBlockSize) - kBatchBlocks};
  write_blocks(list_blocks(range));
  overwrite_randomly(range, range.block_count / kLargeBatchBlocks, kLargeBatchBlocks);
  for (uint16_t shelf_index = 0; shelf_index < kQuorumShelfCount; ++shelf_index) {
    for (uint16_t slot = 0; slot < GetParam().failed_disk_counts[shelf_index]; ++slot) {
      ASSERT_TRUE(store_->get_disk_manager().fail_disk({shelf_index, slot}));
    }
  }
  overwrite_randomly(range, 3 * range.block_count / kLargeBatchBlocks, kLargeBatchBlocks);
  expect_model_contents();
}

class OneFailedDiskTest : public FailedDisksTest {};

TEST_P(OneFailedDiskTest, ParityReserveIsSpentOnRestoringRedundancy) {
  const BlockRange range{1, 0, 40 * kMiB / kBlockSize};
  write_blocks(list_blocks(range));
  ASSERT_TRUE(store_->get_disk_manager().fail_disk({0, 0}));
  overwrite_randomly(range, 40, 4 * kBatchBlocks);
  finish_background_work();
  EXPECT_EQ(store_->get_usage().degraded_bytes, 0);
  disks_.set_shelf_available(1, false);
  overwrite_randomly(range, 80, 4 * kBatchBlocks);
  expect_model_contents();
}

TEST_P(OneFailedDiskTest, FullPoolRegainsRedundancyAndSurvivesAShelfOutage) {
  const BlockRange range{1, 0, (get_allocation_limit(kCapacityBytes) / kBlockSize) - kBatchBlocks};
  write_blocks(list_blocks(range));
  ASSERT_TRUE(store_->get_disk_manager().fail_disk({0, 0}));
  overwrite_randomly(range, 40, 4 * kBatchBlocks);
  finish_background_work();
  ASSERT_EQ(store_->get_usage().degraded_bytes, 0);
  disks_.set_shelf_available(1, false);
  overwrite_randomly(range, 80, 4 * kBatchBlocks);
  expect_model_contents();
}

INSTANTIATE_TEST_SUITE_P(Shapes, OneFailedDiskTest, testing::Values(FailureShape{4, {1, 0, 0}}),
                         testing::PrintToStringParamName());

INSTANTIATE_TEST_SUITE_P(Shapes, FailedDisksTest,
                         testing::Values(FailureShape{4, {1, 1, 1}}, FailureShape{4, {3, 0, 0}},
                                         FailureShape{5, {2, 1, 0}}, FailureShape{6, {3, 0, 0}},
                                         FailureShape{3, {1, 1, 0}, true},
                                         FailureShape{4, {2, 0, 0}, true}),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace pairstore
