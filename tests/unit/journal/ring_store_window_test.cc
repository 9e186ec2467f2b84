#include <gtest/gtest.h>

#include "journal/journal_ring.h"

namespace pairstore {
namespace {

class RingStoreWindowTest : public testing::Test {
 protected:
  static constexpr uint64_t kCapacity = 4 * kBlockSize;

  [[nodiscard]] size_t count_stored_bytes() const {
    return std::ranges::count(memory_, std::byte{1});
  }

  Bytes memory_ = Bytes(kCapacity, std::byte{0});
  Bytes block_ = Bytes(kBlockSize, std::byte{1});
  JournalRing ring_{memory_};
  std::shared_ptr<RingStoreWindow> window_ = ring_.create_store_window();
};

TEST_F(RingStoreWindowTest, StoresNothingOutsideItsRangeOrAcrossTheEndOfALap) {
  EXPECT_FALSE(window_->try_store_bytes(0, block_));
  window_->open(2 * kBlockSize, kCapacity + kBlockSize);
  for (const uint64_t offset : {(2 * kBlockSize) - 1, (3 * kBlockSize) + 1, kCapacity + 1,
                                kCapacity + kBlockSize, UINT64_MAX - kCapacity + 1}) {
    EXPECT_FALSE(window_->try_store_bytes(offset, block_)) << "offset " << offset;
  }
  EXPECT_EQ(count_stored_bytes(), 0);
  EXPECT_TRUE(window_->try_store_bytes(kCapacity, block_));
  EXPECT_TRUE(std::ranges::equal(ByteSpan(memory_).first(kBlockSize), block_));
  EXPECT_EQ(count_stored_bytes(), kBlockSize);
}

TEST_F(RingStoreWindowTest, ClosingReportsStoresThatTheLoopHasNotPassed) {
  window_->open(0, kCapacity);
  EXPECT_FALSE(window_->close());
  window_->open(0, kCapacity);
  ASSERT_TRUE(window_->try_store_bytes(2 * kBlockSize, block_));
  ASSERT_TRUE(window_->try_store_bytes(kBlockSize, block_));
  window_->open(2 * kBlockSize, kCapacity);
  EXPECT_TRUE(window_->close());
  window_->open(3 * kBlockSize, kCapacity);
  EXPECT_FALSE(window_->close());
}

TEST_F(RingStoreWindowTest, AWaitForThreadsAndASuccessorCloseIt) {
  window_->open(0, kCapacity);
  ring_.wait_for_threads();
  EXPECT_FALSE(window_->try_store_bytes(kBlockSize, block_));
  window_->open(0, kCapacity);
  std::ignore = ring_.create_store_window();
  EXPECT_FALSE(window_->try_store_bytes(kBlockSize, block_));
}

}  // namespace
}  // namespace pairstore
