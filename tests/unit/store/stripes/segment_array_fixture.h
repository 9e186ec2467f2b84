#pragma once

#include <gtest/gtest.h>

#include "protocol/disks.pb.h"
#include "store/stripes/segment_array.h"
#include "unit/store/support/store_test_bed.h"

namespace pairstore {

// A minimal caller of SegmentArray, which remembers every block that it has committed.
class SegmentArrayFixture : public testing::Test {
 protected:
  struct StoredBlock {
    BlockPointer pointer;
    uint64_t value;  // The argument of make_test_block().
  };

  static constexpr uint64_t kRowsPerExtent = 128;

  explicit SegmentArrayFixture(size_t disks_per_shelf = 2, uint64_t seed = 1,
                               size_t shelf_count = kQuorumShelfCount);

  // Crashes the owner, and restores the last commit.
  void reopen_array();
  // Makes one attempt to append and flush block_count blocks, and commits if it succeeds.
  Task<Status> try_commit_blocks(size_t block_count, SegmentWidth width);
  // Repeats the attempt until it succeeds.
  void commit_blocks(size_t block_count, SegmentWidth width = SegmentWidth::kAvailableDisks);
  void delete_segment(SegmentId segment_id);

  // Adds a test failure if the read succeeds with wrong contents.
  Task<Status> read_blocks(std::vector<StoredBlock> blocks);
  void expect_all_blocks_readable();
  std::vector<std::string> list_defects();
  void wait_for_rebuild();
  void run_scrub();

  [[nodiscard]] DiskAddress get_column_disk(SegmentId segment_id, size_t column) const;
  void corrupt_cell(SegmentId segment_id, size_t column, uint64_t row);
  [[nodiscard]] proto::DataDiskStatus get_disk_status(DiskAddress address) const;

  StoreTestBed bed_;
  MemoryDiskArray& disks_;
  StoreEnvironment environment_;
  std::unique_ptr<SegmentArray> array_;
  // As of the last commit.
  std::string state_;
  std::map<SegmentId, SegmentDescriptor> descriptors_;
  std::vector<StoredBlock> blocks_;

 private:
  SegmentId last_committed_id_ = 0;
  uint64_t next_value_ = 1;
};

}  // namespace pairstore
