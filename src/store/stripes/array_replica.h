#pragma once

#include "store/stripes/block_reader.h"

namespace pairstore::stripes {

struct SegmentVersion {
  SegmentId segment_id;
  uint64_t version;  // Of its descriptor.

  bool operator==(const SegmentVersion&) const = default;
};

// What reads need to know of a SegmentArray. It holds no pointers, so any thread can use it.
struct ArrayLayout {
  uint32_t rows_per_extent = 0;
  std::vector<DiskAddress> disk_addresses;  // By disk index.
  DiskMask usable_disks;
  std::vector<std::pair<SegmentId, SegmentDescriptor>> segments;  // By ascending ID.
  std::vector<SegmentVersion> versions;  // One for each of segments. Set by a LayoutPublisher.
};

// Reads the blocks of another thread's SegmentArray. It reconstructs those on unavailable and
// lagging disks, and fails every read that would need a repair or have to wait for a disk. Each
// block is verified, so an outdated layout can only make a read slower or fail it.
class ArrayReplica final : public BlockSource {
 public:
  ArrayReplica(Clock& clock, DiskArray& disks);

  // All layouts are from one LayoutPublisher. Any of them may be skipped.
  void set_layout(const ArrayLayout& layout);
  void read_blocks(std::span<const BlockRead> reads, Callback<Status> on_complete) override {
    reader_.read_blocks(reads, std::move(on_complete));
  }
  [[nodiscard]] BlockAddress get_next_row_address(BlockAddress address) const override {
    return reader_.get_next_row_address(address);
  }
  // See SegmentArray::read_stripe_summary(). Fails if the layout lacks the stripe.
  Task<Result<StripeSummary>> read_stripe_summary(SegmentId segment_id, uint32_t offset);

 private:
  Clock& clock_;
  DiskArray& disk_array_;
  DiskList disks_;
  ErasureCodes codes_;
  SegmentMap segments_;
  std::vector<SegmentVersion> versions_;  // Of segments_, in the same order.
  BlockReader reader_;
};

}  // namespace pairstore::stripes
