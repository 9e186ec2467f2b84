#pragma once

#include <absl/container/btree_map.h>

#include "protocol/disks.pb.h"
#include "store/stripes/geometry.h"
#include "store/tree/tree_page.h"

namespace pairstore {

// For the StoreEnvironment of a DiscardingSegmentArray.
class UnusedDiskArray final : public DiskArray {
 public:
  DiskState get_disk_state(DiskAddress) const override { return {}; }
  void read(DiskAddress, uint64_t, size_t, Callback<Result<ByteSpan>>) override {}
  void write(DiskAddress, uint64_t, std::span<const ByteSpan>, Durability,
             Callback<Status>) override {}
  void sync(DiskAddress, Callback<Status>) override {}
};

// What survives a DiscardingSegmentArray.
struct DiscardingDisks {
  using PageId = std::pair<BlockTag, uint32_t>;  // With the level.

  absl::btree_map<SegmentId, uint32_t> written_blocks;
  absl::btree_map<BlockAddress, std::unique_ptr<TreePage>> metadata_blocks;
  // Lets a page's new version replace its previous one, which bounds the memory.
  absl::btree_map<PageId, BlockAddress> page_addresses;
  uint64_t metadata_read_count = 0;
  uint64_t metadata_write_count = 0;
  Duration read_latency{};
};

// Keeps metadata blocks in memory and discards data blocks, so that a terabyte fits. It has no
// stripe headers, so the pool must not need garbage collection.
class DiscardingSegmentArray final : public SegmentArray {
 public:
  DiscardingSegmentArray(StoreEnvironment& environment, DiscardingDisks& disks)
      : disks_(disks),
        geometry_(stripes::choose_geometry(environment.pool.get_pool())),
        read_timer_(environment.runtime.create_timer([this] {
          for (Callback<Status>& on_complete : std::exchange(pending_reads_, {})) on_complete({});
        })) {}

  void create_segment(SegmentId segment_id, SegmentWidth) override {
    disks_.written_blocks[segment_id] = 0;
  }
  void delete_segment(SegmentId segment_id) override {
    disks_.written_blocks.erase(segment_id);
    auto& blocks = disks_.metadata_blocks;
    blocks.erase(blocks.lower_bound(make_block_address(segment_id, 0)),
                 blocks.lower_bound(make_block_address(segment_id + 1, 0)));
  }

  size_t append_blocks(SegmentId segment_id, std::span<const BlockAppend> blocks,
                       std::vector<BlockPointer>& pointers) override {
    uint32_t& offset = disks_.written_blocks.at(segment_id);
    blocks = blocks.first(std::min<size_t>(blocks.size(), get_new_segment_capacity({}) - offset));
    for (const BlockAppend& block : blocks) {
      pointers.push_back({make_block_address(segment_id, offset++)});
      if (get_tag_kind(block.tag) != BlockKind::kData) keep_block(pointers.back().address, block);
    }
    return blocks.size();
  }

  void set_priority(double /*priority*/) override {}

  void confirm_checkpoint() override {
    for (const BlockAddress address : replaced_addresses_) disks_.metadata_blocks.erase(address);
    replaced_addresses_ = std::exchange(blob_addresses_, {});
  }

  void read_blocks(std::span<const BlockRead> reads, Callback<Status> on_complete) override {
    for (const BlockRead& read : reads) {
      const auto block = disks_.metadata_blocks.find(read.pointer.address);
      if (block == disks_.metadata_blocks.end()) continue;
      ++disks_.metadata_read_count;
      std::memcpy(read.destination, block->second.get(), kBlockSize);
    }
    pending_reads_.push_back(std::move(on_complete));
    if (!read_timer_->is_pending()) read_timer_->start(disks_.read_latency);
  }

  SegmentState get_segment_state(SegmentId segment_id) const override {
    return {get_new_segment_capacity({}), disks_.written_blocks.at(segment_id)};
  }
  uint32_t get_new_segment_capacity(SegmentWidth) const override {
    return geometry_.rows_per_extent * geometry_.columns_per_shelf * kShelfMajority;
  }
  size_t get_free_segment_count() const override {
    return geometry_.extents_per_disk - disks_.written_blocks.size();
  }

  Task<Result<StripeSummary>> read_stripe_summary(SegmentId, uint32_t) override {
    co_return make_error(ErrorCode::kNotFound, "the benchmark discards stripe headers");
  }
  std::string encode_state() override { return {}; }
  Status restore_state(const std::string&) override { return {}; }
  SegmentDescriptor describe_segment(SegmentId) const override { return {}; }
  Status restore_segment(SegmentId, const SegmentDescriptor&) override { return {}; }
  void finish_restore() override {}
  Task<> begin_checkpoint() override { co_return; }
  void finish_stripe(SegmentId) override {}
  Task<> wait_for_write_capacity() override { co_return; }
  Task<Status> flush() override { co_return Status(); }
  Task<std::vector<std::string>> verify_segment(SegmentId) override {
    co_return std::vector<std::string>();
  }
  void handle_disk_state_change() override {}
  bool has_write_quorum() const override { return true; }
  uint64_t get_degraded_bytes() const override { return 0; }
  proto::RedundancyStatus get_redundancy_status() const override { return {}; }
  Status fail_disk(DiskAddress) override { return {}; }
  void start_scrub() override {}

 private:
  void keep_block(BlockAddress address, const BlockAppend& block) {
    ++disks_.metadata_write_count;
    ByteSpan contents(block.data, kBlockSize);
    const TreePage& page = *(disks_.metadata_blocks[address] =
                                 std::make_unique<TreePage>(*consume_struct<TreePage>(contents)));
    if (get_tag_kind(block.tag) == BlockKind::kBlob) {
      blob_addresses_.push_back(address);
    } else {
      replaced_addresses_.push_back(
          std::exchange(disks_.page_addresses[{block.tag, page.level}], address));
    }
  }

  DiscardingDisks& disks_;
  stripes::Geometry geometry_;
  std::vector<BlockAddress> replaced_addresses_;
  std::vector<BlockAddress> blob_addresses_;
  std::vector<Callback<Status>> pending_reads_;
  std::unique_ptr<Timer> read_timer_;
};

}  // namespace pairstore
