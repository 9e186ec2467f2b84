#include <gmock/gmock.h>

#include "unit/store/log/log_store_fixture.h"

namespace pairstore {
namespace {

using namespace std::chrono_literals;

class CheckpointObstacleTest : public LogStoreFixture {
 protected:
  void start_checkpoint() { checkpoint_ = store_->write_checkpoint(batch_); }

  void expect_successful_checkpoint() {
    ASSERT_TRUE(bed_.run_task(std::move(checkpoint_)));
    EXPECT_EQ(store_->get_checkpoint_obstacle(), "");
  }

 private:
  MemoryDiskArray::Block block_ = make_test_block(1);
  CheckpointBatch batch_{.writes = {{1, 0, block_.data()}}};
  Task<Result<std::string>> checkpoint_;
};

TEST_F(CheckpointObstacleTest, MissingDisksAreReportedUntilOneReturns) {
  disks_.set_shelf_available(0, false);
  EXPECT_EQ(store_->get_checkpoint_obstacle(), "");
  disks_.set_disk_available({1, 0}, false);
  start_checkpoint();
  EXPECT_EQ(store_->get_checkpoint_obstacle(), "too few data disks are available");
  disks_.set_disk_available({1, 0}, true);
  expect_successful_checkpoint();
}

TEST_F(CheckpointObstacleTest, FailingWritesAreReportedOnlyIfTheyPersist) {
  disks_.get_options().write_failure_probability = 1;
  start_checkpoint();
  bed_.run_for(100ms);
  EXPECT_EQ(store_->get_checkpoint_obstacle(), "");
  bed_.run_for(5s);
  EXPECT_NE(store_->get_checkpoint_obstacle(), "");
  disks_.get_options().write_failure_probability = 0;
  expect_successful_checkpoint();
}

TEST_F(CheckpointObstacleTest, DamagedMapPagesAreNoObstacle) {
  write_blocks(list_blocks({1, 0, kCapacityBlocks}));
  reopen_store();
  for (const DiskAddress address : disks_.list_disks()) disks_.set_disk_image(address, {});
  start_checkpoint();
  expect_successful_checkpoint();
}

}  // namespace
}  // namespace pairstore
