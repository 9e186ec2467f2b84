#include "store/log/read_ahead.h"

#include <gtest/gtest.h>

#include <deque>

#include "base/sector_checksum.h"

namespace pairstore {
namespace {

// Each byte of a block is the low byte of its address. Reads end when the test says so.
class ManualSource final : public BlockSource {
 public:
  static Bytes make_block(BlockAddress address) {
    return Bytes(kBlockSize, static_cast<std::byte>(address));
  }

  void read_blocks(std::span<const BlockRead> reads, Callback<Status> on_complete) override {
    for (const BlockRead& read : reads) {
      copy_into({read.destination, kBlockSize}, make_block(read.pointer.address));
    }
    block_count += reads.size();
    callbacks.push_back(std::move(on_complete));
  }
  [[nodiscard]] BlockAddress get_next_row_address(BlockAddress address) const override {
    return address + 1;
  }
  void finish_next_read(const Status& status = {}) {
    Callback<Status> on_complete = std::move(callbacks.at(0));
    callbacks.pop_front();
    on_complete(status);
  }

  size_t block_count = 0;
  std::deque<Callback<Status>> callbacks;
};

class ReadAheadTest : public testing::Test {
 protected:
  static BlockPointer make_pointer(BlockAddress address) {
    return {address,
            compute_data_checksum(SectorChecksum::kXxh3, ManualSource::make_block(address))};
  }
  void prefetch_blocks(BlockAddress first_address, size_t count) {
    std::vector<BlockPointer> pointers;
    while (pointers.size() < count)
      pointers.push_back(make_pointer(first_address + pointers.size()));
    read_ahead_.prefetch_blocks(pointers);
  }
  void start_read(BlockAddress address) {
    result_.reset();
    read_ahead_.read_blocks(std::array{BlockRead{make_pointer(address), block_.data()}},
                            [this](const Status& status) { result_ = status; });
  }
  [[nodiscard]] bool has_read(BlockAddress address) const {
    return result_ && *result_ && block_ == ManualSource::make_block(address);
  }

  ManualSource source_;
  ReadAhead read_ahead_{source_};
  Bytes block_ = Bytes(kBlockSize);
  std::optional<Status> result_;
};

TEST_F(ReadAheadTest, InterleavedStreamsAreEachFetchedOnceAndStayAhead) {
  std::array<uint64_t, 2> prefetched_ends{};
  for (uint64_t block = 0; block < 2000; block += 2) {
    for (const VolumeId volume_id : {1, 2}) {
      const BlockRange range = read_ahead_.record_read({volume_id, block, 2});
      uint64_t& end = prefetched_ends[volume_id - 1];
      if (end > 0) {
        ASSERT_GE(end, block + 2);
      }
      if (range.block_count == 0) continue;
      ASSERT_EQ(range.first_block, end == 0 ? 8 : end);
      end = range.first_block + range.block_count;
      ASSERT_LE(end, block + 2 + (512 * kKiB / kBlockSize));
    }
  }
  EXPECT_GT(std::ranges::min(prefetched_ends), 2000);
}

TEST_F(ReadAheadTest, ReadWaitsForItsPrefetch) {
  prefetch_blocks(10, 4);
  start_read(11);
  EXPECT_FALSE(result_);
  source_.finish_next_read();
  EXPECT_TRUE(has_read(11));
  start_read(12);
  EXPECT_TRUE(has_read(12));
  EXPECT_EQ(source_.block_count, 4);
}

TEST_F(ReadAheadTest, FailedPrefetchFailsNoRead) {
  prefetch_blocks(10, 4);
  start_read(11);
  source_.finish_next_read(make_error(ErrorCode::kCorruption, "block 13 is damaged"));
  EXPECT_FALSE(result_);
  source_.finish_next_read();
  EXPECT_TRUE(has_read(11));
}

TEST_F(ReadAheadTest, BuffersAreBoundedAndAbandonedOnesAreReplaced) {
  constexpr size_t kBlockCount = kMiB / kBlockSize;
  for (size_t index = 0; index < 10; ++index)
    prefetch_blocks(1 + (index * kBlockCount), kBlockCount);
  EXPECT_EQ(source_.callbacks.size(), 4);
  while (!source_.callbacks.empty()) source_.finish_next_read();
  prefetch_blocks(5000, kBlockCount);
  source_.finish_next_read();
  start_read(5000);
  EXPECT_TRUE(has_read(5000));
  start_read(1);
  EXPECT_FALSE(result_);
}

}  // namespace
}  // namespace pairstore
