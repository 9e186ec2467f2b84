#include <gmock/gmock.h>

#include "base/crc32c.h"
#include "unit/store/stripes/segment_array_fixture.h"

namespace pairstore {
namespace {

// The parameter is the number of encoder threads.
class BorrowedBlockTest : public SegmentArrayFixture, public testing::WithParamInterface<size_t> {
 protected:
  static constexpr size_t kBlockCount = 3000;  // Several times the write window.

  BorrowedBlockTest() {
    bed_.start_encoder_threads(GetParam());
    environment_.encoder_threads = bed_.make_environment().encoder_threads;
    reopen_array();
    for (size_t value = 1; value <= kBlockCount; ++value) {
      contents_.push_back(make_test_block(value));
    }
  }
  ~BorrowedBlockTest() override { array_.reset(); }

  // Appends contents_ to new segments, without returning to the event loop.
  void append_contents(size_t copied_block_interval = SIZE_MAX) {
    bed_.run_task(array_->begin_checkpoint());
    std::vector<BlockAppend> appends;
    appends.reserve(contents_.size());
    for (const MemoryDiskArray::Block& block : contents_) {
      appends.push_back({.data = block.data(),
                         .checksum = compute_crc32c(block),
                         .is_borrowed = (appends.size() + 1) % copied_block_interval != 0});
    }
    std::vector<BlockPointer> pointers;
    descriptors_.clear();
    while (pointers.size() < appends.size()) {
      array_->create_segment(++segment_id_, SegmentWidth::kAvailableDisks);
      descriptors_[segment_id_] = {};
      array_->append_blocks(segment_id_, std::span(appends).subspan(pointers.size()), pointers);
    }
    blocks_.clear();
    for (const BlockPointer& pointer : pointers) blocks_.push_back({pointer, blocks_.size() + 1});
  }

  void flush_and_verify() {
    ASSERT_TRUE(bed_.run_task(array_->flush()));
    expect_all_blocks_readable();
    EXPECT_THAT(list_defects(), testing::IsEmpty());
  }

  std::deque<MemoryDiskArray::Block> contents_;
  SegmentId segment_id_ = 0;
};

TEST_P(BorrowedBlockTest, AreWrittenWithCorrectParity) {
  append_contents();
  flush_and_verify();
}

TEST_P(BorrowedBlockTest, ShareStripesWithCopiedBlocks) {
  append_contents(/*copied_block_interval=*/700);
  flush_and_verify();
}

TEST_P(BorrowedBlockTest, TakeNoWriteCapacity) {
  append_contents();
  EXPECT_FALSE(array_->wait_for_write_capacity().is_running());
  flush_and_verify();
  append_contents(/*copied_block_interval=*/1);
  EXPECT_TRUE(array_->wait_for_write_capacity().is_running());
  flush_and_verify();
}

TEST_P(BorrowedBlockTest, DamageAfterTheAppendFailsOnlyThatAttempt) {
  for (const size_t index : {size_t{0}, kBlockCount - 1}) {
    append_contents();
    contents_[index][100] ^= std::byte{1};
    const Status status = bed_.run_task(array_->flush());
    ASSERT_FALSE(status);
    EXPECT_EQ(status.error().code, ErrorCode::kStaleRequest);
    contents_[index][100] ^= std::byte{1};
  }
  append_contents();
  flush_and_verify();
}

// In this test and the next, AddressSanitizer detects a late access.
TEST_P(BorrowedBlockTest, AreNotReadAfterAFailedFlush) {
  disks_.get_options().write_failure_probability = 1;
  append_contents();
  EXPECT_FALSE(bed_.run_task(array_->flush()));
  const uint64_t write_count = disks_.get_counters().write_count;
  contents_.clear();
  bed_.run_for(std::chrono::milliseconds(50));
  EXPECT_EQ(disks_.get_counters().write_count, write_count);
}

TEST_P(BorrowedBlockTest, AreNotReadAfterTheArrayIsDestroyed) {
  append_contents();
  descriptors_.clear();
  reopen_array();
  contents_.clear();
  bed_.run_for(std::chrono::milliseconds(50));
  EXPECT_EQ(disks_.get_counters().write_count, 0);
}

INSTANTIATE_TEST_SUITE_P(EncoderThreads, BorrowedBlockTest, testing::Values(0, 1, 3));

}  // namespace
}  // namespace pairstore
