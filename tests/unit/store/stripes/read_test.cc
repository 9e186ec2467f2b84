#include <gmock/gmock.h>

#include "unit/store/stripes/segment_array_fixture.h"

namespace pairstore {
namespace {

using std::chrono::milliseconds;
using testing::IsEmpty;
using testing::SizeIs;

// After commit_blocks(3), row 0 of segment 1 is the header, the three blocks and two parity cells.
class StripeReadTest : public SegmentArrayFixture {};

TEST_F(StripeReadTest, ConsecutiveBlocksTakeOneDiskRead) {
  commit_blocks(64);
  EXPECT_TRUE(bed_.run_task(read_blocks({blocks_.begin(), blocks_.begin() + 4})));
  EXPECT_EQ(disks_.get_counters().read_count, 1);
}

TEST_F(StripeReadTest, EmptyAndRepeatedReadsSucceed) {
  commit_blocks(3);
  EXPECT_TRUE(bed_.run_task(read_blocks({})));
  EXPECT_TRUE(bed_.run_task(read_blocks({blocks_[1], blocks_[0], blocks_[1]})));
}

TEST_F(StripeReadTest, PointerOutsideTheWrittenRowsIsAnError) {
  commit_blocks(3);
  for (const BlockAddress address : {make_block_address(1, 4), make_block_address(2, 1)}) {
    const StoredBlock block{.pointer = {.address = address}};
    EXPECT_EQ(bed_.run_task(read_blocks({block})).error().code, ErrorCode::kCorruption);
  }
}

TEST_F(StripeReadTest, AnyTwoDisksCanBeUnavailable) {
  commit_blocks(700);
  for (const DiskAddress first : disks_.list_disks()) {
    for (const DiskAddress second : disks_.list_disks()) {
      if (second < first) continue;
      for (const DiskAddress disk : {first, second}) disks_.set_disk_available(disk, false);
      expect_all_blocks_readable();
      for (const DiskAddress disk : {first, second}) disks_.set_disk_available(disk, true);
    }
  }
}

TEST_F(StripeReadTest, CorruptBlocksAreRepairedOnRead) {
  commit_blocks(3);
  corrupt_cell(1, 1, 0);
  corrupt_cell(1, 2, 0);
  ASSERT_THAT(list_defects(), SizeIs(2));
  expect_all_blocks_readable();
  bed_.run_for(milliseconds(10));
  EXPECT_THAT(list_defects(), IsEmpty());
  EXPECT_EQ(get_disk_status(get_column_disk(1, 1)).repaired_block_count(), 1);
}

TEST_F(StripeReadTest, MisdirectedWriteIsRepairedOnRead) {
  commit_blocks(63);
  const DiskAddress disk = get_column_disk(1, 1);
  MemoryDiskArray::DiskImage image = disks_.get_disk_image(disk);
  image[3] = image.extract(5).mapped();
  disks_.set_disk_image(disk, image);
  expect_all_blocks_readable();
  bed_.run_for(milliseconds(10));
  EXPECT_THAT(list_defects(), IsEmpty());
  EXPECT_EQ(get_disk_status(disk).repaired_block_count(), 2);
}

TEST_F(StripeReadTest, HeaderOfAnUncommittedSegmentWithTheSameIdIsNotTrusted) {
  std::map<DiskAddress, MemoryDiskArray::DiskImage> uncommitted_images;
  {
    const Task<Status> attempt = try_commit_blocks(2, SegmentWidth::kAvailableDisks);
    bed_.run_until([this] { return disks_.get_counters().sync_count > 0; });
    for (const DiskAddress disk : disks_.list_disks()) {
      uncommitted_images[disk] = disks_.get_disk_image(disk);
    }
  }
  reopen_array();
  commit_blocks(3);
  disks_.set_disk_image(get_column_disk(1, 0), uncommitted_images[get_column_disk(1, 0)]);
  EXPECT_THAT(bed_.run_task(array_->read_stripe_summary(1, 0))->blocks, SizeIs(3));
}

TEST_F(StripeReadTest, DamageBeyondParityFailsOnlyTheDamagedBlocks) {
  commit_blocks(3);
  for (const size_t column : {1, 2, 5}) corrupt_cell(1, column, 0);
  EXPECT_EQ(bed_.run_task(read_blocks({blocks_[0]})).error().code, ErrorCode::kCorruption);
  EXPECT_TRUE(bed_.run_task(read_blocks({blocks_[2]})));
}

TEST_F(StripeReadTest, ReadWaitsForDisksThatCanStillSupplyTheBlock) {
  commit_blocks(3);
  corrupt_cell(1, 1, 0);
  disks_.set_disk_available(get_column_disk(1, 4), false);
  disks_.set_disk_available(get_column_disk(1, 5), false);
  Task<Status> read = read_blocks(blocks_);
  bed_.run_for(std::chrono::seconds(30));
  ASSERT_TRUE(read.is_running());
  disks_.set_disk_available(get_column_disk(1, 5), true);
  EXPECT_TRUE(bed_.run_task(std::move(read)));
}

TEST_F(StripeReadTest, FrozenShelfDelaysOnlyTheFirstReadsAndByLessThan50Milliseconds) {
  commit_blocks(700);
  disks_.set_shelf_frozen(get_column_disk(1, 1).shelf_index, true);
  for (const Duration limit : {milliseconds(50), milliseconds(5)}) {
    const TimePoint start_time = environment_.runtime.get_time();
    expect_all_blocks_readable();
    EXPECT_LT(environment_.runtime.get_time() - start_time, limit);
  }
}

TEST_F(StripeReadTest, ReadsAreNotHedgedWhenAllShelvesAreSlow) {
  commit_blocks(1500);
  for (size_t shelf_index = 0; shelf_index < kQuorumShelfCount; ++shelf_index) {
    disks_.set_shelf_frozen(shelf_index, true);
  }
  Task<Status> read = read_blocks(blocks_);
  bed_.run_for(milliseconds(201));
  for (size_t shelf_index = 0; shelf_index < kQuorumShelfCount; ++shelf_index) {
    disks_.set_shelf_frozen(shelf_index, false);
  }
  EXPECT_TRUE(bed_.run_task(std::move(read)));
  EXPECT_EQ(disks_.get_counters().read_bytes, 1500 * kBlockSize);
}

// Closed loops of single blocks, of which every late_interval-th read takes 200 ms longer.
class LateReadTest : public SegmentArrayFixture {
 protected:
  static constexpr size_t kReadCount = 20'000;

  void run_reads(size_t loop_count, size_t late_interval) {
    commit_blocks(700);
    initial_read_count_ = disks_.get_counters().read_count;
    std::vector<Task<>> loops;
    for (size_t index = 0; index < loop_count; ++index)
      loops.push_back(repeat_reads(late_interval));
    for (Task<>& loop : loops) bed_.run_task(std::move(loop));
  }

  [[nodiscard]] uint64_t get_extra_read_count() const {
    return disks_.get_counters().read_count - initial_read_count_ - kReadCount;
  }

  Duration longest_latency_{};

 private:
  Task<> repeat_reads(size_t late_interval) {
    auto& added_latencies = disks_.get_options().added_latencies;
    while (started_count_ < kReadCount) {
      if (++started_count_ % late_interval == 0) {
        for (const DiskAddress disk : disks_.list_disks())
          added_latencies[disk] = milliseconds(200);
      }
      const TimePoint start_time = environment_.runtime.get_time();
      const Task<Status> read =
          read_blocks(std::vector(1, blocks_[started_count_ * 97 % blocks_.size()]));
      added_latencies.clear();
      const Status status = co_await read;
      EXPECT_TRUE(status);
      longest_latency_ = std::max(longest_latency_, environment_.runtime.get_time() - start_time);
    }
  }

  uint64_t initial_read_count_ = 0;
  size_t started_count_ = 0;
};

TEST_F(LateReadTest, RareLateReadIsHedgedWithoutTheOtherReadsOfItsDisk) {
  run_reads(/*loop_count=*/16, /*late_interval=*/3000);
  EXPECT_LT(longest_latency_, milliseconds(50));
  EXPECT_LT(get_extra_read_count(), kReadCount / 100);
}

TEST_F(LateReadTest, FrequentLateReadsAddLessThan5PercentToTheLoad) {
  run_reads(/*loop_count=*/256, /*late_interval=*/25);
  EXPECT_LT(get_extra_read_count(), kReadCount / 20);
}

TEST_F(StripeReadTest, RolledBackShelfSuppliesIntactBlocksAsALastResort) {
  commit_blocks(700);
  disks_.set_shelf_available(1, false);
  for (const DiskAddress disk : disks_.list_shelf_disks(0)) {
    disks_.roll_back_disk(disk, disks_.get_disk_image(disk));
  }
  // A stale cell can have the right checksum, so the read waits while shelf 1 may return.
  Task<Status> read = read_blocks(blocks_);
  bed_.run_for(std::chrono::seconds(5));
  ASSERT_TRUE(read.is_running());
  for (const DiskAddress disk : disks_.list_shelf_disks(1)) disks_.replace_disk(disk);
  EXPECT_TRUE(bed_.run_task(std::move(read)));
  expect_all_blocks_readable();
}

}  // namespace
}  // namespace pairstore
