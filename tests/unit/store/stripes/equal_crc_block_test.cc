#include <gmock/gmock.h>

#include "base/sector_checksum.h"
#include "unit/base/self_checksummed_data.h"
#include "unit/store/stripes/segment_array_fixture.h"

namespace pairstore {
namespace {

// All blocks have one CRC32C. The first has a checksum of feature level 3, and the others of level
// 4. The parameter is false for blocks that are appended as garbage collection does.
class EqualCrcBlockTest : public SegmentArrayFixture, public testing::WithParamInterface<bool> {
 protected:
  static constexpr size_t kEqualCrcBlockCount = 20;
  static constexpr SegmentId kSegmentId = 1;

  EqualCrcBlockTest() {
    bed_.run_task(array_->begin_checkpoint());
    std::vector<BlockAppend> appends;
    for (size_t index = 0; index < kEqualCrcBlockCount; ++index) {
      const Bytes& block =
          contents_.emplace_back(make_self_checksummed_sectors(kSectorsPerBlock, index));
      const auto algorithm = index == 0 ? SectorChecksum::kCrc32c : SectorChecksum::kXxh3;
      appends.push_back({.data = block.data(),
                         .checksum = compute_data_checksum(algorithm, block),
                         .is_borrowed = GetParam()});
    }
    array_->create_segment(kSegmentId, SegmentWidth::kAvailableDisks);
    array_->append_blocks(kSegmentId, appends, pointers_);
    array_->finish_stripe(kSegmentId);
    descriptors_[kSegmentId] = array_->describe_segment(kSegmentId);
    EXPECT_TRUE(bed_.run_task(array_->flush()));
    array_->confirm_checkpoint();
  }

  // Overwrites the block of target_index with that of source_index on its disk.
  void misdirect_write(size_t source_index, size_t target_index) {
    const size_t column = get_segment_offset(pointers_.at(target_index).address) %
                          descriptors_.at(kSegmentId).data_column_count;
    const DiskAddress address = get_column_disk(kSegmentId, column);
    MemoryDiskArray::DiskImage image = disks_.get_disk_image(address);
    const auto target = std::ranges::find_if(image, [&](const auto& entry) {
      return std::ranges::equal(*entry.second, contents_[target_index]);
    });
    ASSERT_NE(target, image.end());
    auto block = std::make_shared<MemoryDiskArray::Block>();
    copy_into(*block, contents_[source_index]);
    target->second = block;
    disks_.set_disk_image(address, std::move(image));
  }

  void expect_correct_contents() {
    for (size_t index = 0; index < kEqualCrcBlockCount; ++index) {
      Bytes block(kBlockSize);
      const std::array reads{BlockRead{pointers_.at(index), block.data()}};
      EXPECT_TRUE(bed_.run_task(read_block(reads)));
      EXPECT_TRUE(block == contents_[index]) << "block " << index;
    }
  }

  Task<Status> read_block(std::span<const BlockRead> reads) {
    Completion<Status> completion;
    array_->read_blocks(reads, completion.make_callback());
    co_return co_await completion;
  }

  std::vector<Bytes> contents_;
  std::vector<BlockPointer> pointers_;
};

TEST_P(EqualCrcBlockTest, ReadDetectsAMisdirectedWrite) {
  misdirect_write(3, 7);
  expect_correct_contents();
}

TEST_P(EqualCrcBlockTest, ScrubRepairsAMisdirectedWrite) {
  misdirect_write(3, 7);
  run_scrub();
  EXPECT_THAT(list_defects(), testing::IsEmpty());
  expect_correct_contents();
}

INSTANTIATE_TEST_SUITE_P(IsBorrowed, EqualCrcBlockTest, testing::Bool());

}  // namespace
}  // namespace pairstore
