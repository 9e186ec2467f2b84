#include "unit/store/stripes/segment_array_fixture.h"

#include "runtime/condition.h"
#include "store/stripes/array_replica.h"

namespace pairstore {

SegmentArrayFixture::SegmentArrayFixture(size_t disks_per_shelf, uint64_t seed, size_t shelf_count)
    : bed_({.name = "pool",
            .data_disks_per_shelf = disks_per_shelf,
            .data_disk_size_bytes = 96 * kRowsPerExtent * kBlockSize},
           seed, shelf_count),
      disks_(bed_.get_disks()),
      environment_(bed_.make_environment()) {
  reopen_array();
}

void SegmentArrayFixture::reopen_array() {
  disks_.crash_owner();
  array_ = create_segment_array(environment_);
  disks_.set_state_listener([this] { array_->handle_disk_state_change(); });
  ASSERT_TRUE(array_->restore_state(state_));
  for (const auto& [segment_id, descriptor] : descriptors_) {
    ASSERT_TRUE(array_->restore_segment(segment_id, descriptor));
  }
  array_->finish_restore();
}

Task<Status> SegmentArrayFixture::try_commit_blocks(size_t block_count, SegmentWidth width) {
  constexpr size_t kBlocksPerAppend = 64;
  co_await array_->begin_checkpoint();
  std::map<SegmentId, SegmentDescriptor> descriptors = descriptors_;
  SegmentId segment_id = last_committed_id_;
  const uint64_t first_value = std::exchange(next_value_, next_value_ + block_count);
  std::vector<BlockPointer> pointers;
  while (pointers.size() < block_count) {
    std::deque<MemoryDiskArray::Block> contents;
    std::vector<BlockAppend> appends;
    while (appends.size() < std::min(kBlocksPerAppend, block_count - pointers.size())) {
      const uint64_t value = first_value + pointers.size() + appends.size();
      appends.push_back(
          {contents.emplace_back(make_test_block(value)).data(), {static_cast<uint32_t>(value)}});
    }
    if (!descriptors.contains(segment_id) ||
        array_->append_blocks(segment_id, appends, pointers) == 0) {
      array_->create_segment(++segment_id, width);
      descriptors[segment_id] = {};
    }
    co_await array_->wait_for_write_capacity();
    co_await yield_to_event_loop(environment_.runtime);
  }
  for (auto& [id, descriptor] : descriptors) {
    array_->finish_stripe(id);
    descriptor = array_->describe_segment(id);
  }
  const Status status = co_await array_->flush();
  if (!status) {
    while (segment_id > last_committed_id_) array_->delete_segment(segment_id--);
    co_return status;
  }
  state_ = array_->encode_state();
  descriptors_ = std::move(descriptors);
  last_committed_id_ = segment_id;
  for (size_t index = 0; index < block_count; ++index) {
    blocks_.push_back({pointers[index], first_value + index});
  }
  array_->confirm_checkpoint();
  co_return status;
}

void SegmentArrayFixture::commit_blocks(size_t block_count, SegmentWidth width) {
  for (size_t attempt_count = 1; !bed_.run_task(try_commit_blocks(block_count, width));) {
    ASSERT_LT(++attempt_count, 1000);
  }
}

void SegmentArrayFixture::delete_segment(SegmentId segment_id) {
  descriptors_.erase(segment_id);
  std::erase_if(blocks_, [&](const StoredBlock& block) {
    return get_segment_id(block.pointer.address) == segment_id;
  });
  array_->delete_segment(segment_id);
}

Task<Status> SegmentArrayFixture::read_blocks(std::vector<StoredBlock> blocks) {
  std::vector<MemoryDiskArray::Block> contents(blocks.size());
  std::vector<BlockRead> reads;
  reads.reserve(blocks.size());
  for (size_t index = 0; index < blocks.size(); ++index) {
    reads.push_back({blocks[index].pointer, contents[index].data()});
  }
  Completion<Status> completion;
  array_->read_blocks(reads, completion.make_callback());
  const Status status = co_await completion;
  for (size_t index = 0; status && index < blocks.size(); ++index) {
    EXPECT_TRUE(contents[index] == make_test_block(blocks[index].value)) << "block " << index;
  }
  co_return status;
}

void SegmentArrayFixture::expect_all_blocks_readable() {
  const Status status = bed_.run_task(read_blocks(blocks_));
  EXPECT_TRUE(status) << status.error().message;
}

std::vector<std::string> SegmentArrayFixture::list_defects() {
  std::vector<std::string> defects;
  for (const auto& [segment_id, descriptor] : descriptors_) {
    std::ranges::move(bed_.run_task(array_->verify_segment(segment_id)),
                      std::back_inserter(defects));
  }
  return defects;
}

void SegmentArrayFixture::wait_for_rebuild() {
  ASSERT_TRUE(bed_.run_until([this] { return array_->get_degraded_bytes() == 0; }));
}

void SegmentArrayFixture::run_scrub() {
  array_->start_scrub();
  ASSERT_TRUE(bed_.run_until([this] { return !array_->get_redundancy_status().has_scrub(); }));
}

DiskAddress SegmentArrayFixture::get_column_disk(SegmentId segment_id, size_t column) const {
  return array_->get_layout().disk_addresses.at(
      descriptors_.at(segment_id).columns[column].disk_index);
}

void SegmentArrayFixture::corrupt_cell(SegmentId segment_id, size_t column, uint64_t row) {
  const uint64_t extent_index = descriptors_.at(segment_id).columns[column].extent_index;
  disks_.corrupt_block(get_column_disk(segment_id, column), (extent_index * kRowsPerExtent) + row);
}

proto::DataDiskStatus SegmentArrayFixture::get_disk_status(DiskAddress address) const {
  const proto::RedundancyStatus status = array_->get_redundancy_status();
  const auto found = std::ranges::find_if(status.disks(), [address](const auto& disk) {
    return disk.shelf_index() == address.shelf_index && disk.slot_index() == address.slot_index;
  });
  PAIRSTORE_CHECK(found != status.disks().end());
  return *found;
}

}  // namespace pairstore
