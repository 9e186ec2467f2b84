#include <gmock/gmock.h>

#include "unit/store/log/log_store_fixture.h"

namespace pairstore {
namespace {

// Its segments have several stripes.
class GarbageCollectorTest : public LogStoreFixture {
 protected:
  GarbageCollectorTest() : LogStoreFixture(make_pool_config(kGiB), /*seed=*/1) {}

  Task<Status> collect_segments(SegmentLog& log, BlockMapWriter& writer,
                                SegmentExceptions& exceptions) {
    const SpacePlan plan;
    const Logger logger = bed_.make_environment().logger;
    PageCache cache(0);
    stripes::LayoutPublisher layouts(log.get_array());
    MapThreads threads({}, layouts, cache);
    VictimPrefetcher prefetcher(threads);
    GarbageCollector collector(log, writer, plan, exceptions, prefetcher, logger);
    co_return co_await collector.collect_garbage();
  }
};

TEST_F(GarbageCollectorTest, UnblockingASegmentDuringItsCollectionSkipsNoStripe) {
  commit_changes({.written_blocks = list_blocks({1, 0, 1500})});
  const Bytes first_block = read_range({1, 0, 1}).value();
  disks_.crash_owner();
  store_.reset();
  for (const DiskAddress disk : disks_.list_disks()) {
    for (const auto& [row_index, block] : disks_.get_disk_image(disk)) {
      if (!std::ranges::equal(*block, first_block)) continue;
      for (const DiskAddress other : disks_.list_disks()) disks_.corrupt_block(other, row_index);
    }
  }

  StoreEnvironment environment = bed_.make_environment();
  const std::unique_ptr<SegmentArray> array = create_segment_array(environment);
  SegmentLog log(*array);
  TimeSlicer slicer(environment.runtime);
  PageCache cache(kMiB);
  PageStore pages(log, slicer, cache);
  const Checkpoint checkpoint = bed_.run_task(load_checkpoint(log, slicer, root_)).value();
  constexpr SegmentId kSegmentId = 1;
  ASSERT_GT(log.get_segments().at(kSegmentId).end_offset,
            array->get_segment_state(kSegmentId).max_stripe_blocks);
  bed_.run_task(array->begin_checkpoint());
  log.begin_transaction(SegmentWidth::kAllDisks);
  UnreadableMapPages unreadable_pages;
  BlockMapWriter writer(
      pages, checkpoint.map,
      {.unreadable_pages = unreadable_pages, .on_unreadable_block = [](TreeKey) {}});
  SegmentExceptions exceptions{.damaged_ids = {kSegmentId}};
  disks_.get_options().max_latency = std::chrono::milliseconds(20);
  const Task<Status> collection = collect_segments(log, writer, exceptions);
  bool was_blocked = false;
  ASSERT_TRUE(bed_.run_until([&] {
    was_blocked |= exceptions.blocked_ids.erase(kSegmentId) > 0;
    return !collection.is_running();
  }));
  EXPECT_TRUE(was_blocked);
  EXPECT_EQ(log.get_segments().at(kSegmentId).collected_offset, 0);
  EXPECT_FALSE(log.remove_empty_segments().contains(kSegmentId));
  EXPECT_TRUE(bed_.run_task(array->flush()));
  disks_.crash_owner();
}

}  // namespace
}  // namespace pairstore
