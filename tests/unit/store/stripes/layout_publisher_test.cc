#include "store/stripes/layout_publisher.h"

#include "unit/store/stripes/segment_array_fixture.h"

namespace pairstore::stripes {
namespace {

class LayoutPublisherTest : public SegmentArrayFixture {
 protected:
  bool can_read(ArrayReplica& replica, const StoredBlock& block) {
    MemoryDiskArray::Block contents;
    const BlockRead read{block.pointer, contents.data()};
    std::optional<Status> status;
    replica.read_blocks({&read, 1}, [&status](const Status& result) { status = result; });
    EXPECT_TRUE(bed_.run_until([&status] { return status.has_value(); }));
    return *status && contents == make_test_block(block.value);
  }

  LayoutPublisher publisher_{*array_};
};

TEST_F(LayoutPublisherTest, OnlyChangedDescriptorsGetNewVersions) {
  commit_blocks(1200);
  const auto first = publisher_.refresh_layout();
  EXPECT_EQ(publisher_.refresh_layout(), first);
  commit_blocks(10);
  const auto second = publisher_.refresh_layout();
  ASSERT_GT(first->versions.size(), 1);
  const size_t last_index = first->versions.size() - 1;
  EXPECT_EQ(second->versions.front(), first->versions.front());
  EXPECT_NE(second->versions.at(last_index), first->versions.at(last_index));
}

TEST_F(LayoutPublisherTest, ReplicaFollowsAppendsAndDeletionsAcrossSkippedLayouts) {
  ArrayReplica replica(bed_.get_runtime(), disks_);
  for (int round = 1; round <= 12; ++round) {
    commit_blocks(700);
    const StoredBlock deleted = blocks_.at(round % 2 == 0 ? 0 : blocks_.size() / 4);
    delete_segment(get_segment_id(deleted.pointer.address));
    const auto layout = publisher_.refresh_layout();
    if (round % 3 == 0) continue;
    replica.set_layout(*layout);
    EXPECT_FALSE(can_read(replica, deleted));
    for (size_t index = 0; index < blocks_.size(); index += 20) {
      ASSERT_TRUE(can_read(replica, blocks_[index])) << "round " << round << ", block " << index;
    }
  }
}

}  // namespace
}  // namespace pairstore::stripes
