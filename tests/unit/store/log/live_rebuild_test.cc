#include "protocol/disks.pb.h"
#include "unit/store/log/log_store_fixture.h"

namespace pairstore {
namespace {

// A pool that is a fifth full, and has been overwritten until most of its segments are garbage.
class LiveRebuildTest : public LogStoreFixture {
 protected:
  static constexpr uint64_t kLiveBytes = 24 * kMiB;
  static constexpr uint64_t kBytesPerSecond = 4 * kMiB;

  LiveRebuildTest() : LogStoreFixture(make_pool_config(5 * kLiveBytes), /*seed=*/1) {
    cluster_.settings.rebuild.bytes_per_second = kBytesPerSecond;
    cluster_.settings.scrub.bytes_per_second = 8 * kBytesPerSecond;
    const BlockRange range{1, 0, kLiveBytes / kBlockSize};
    write_blocks(list_blocks(range));
    overwrite_randomly(range, 6 * range.block_count / 512, /*batch_blocks=*/512);
  }

  void replace_shelf() {
    for (const DiskAddress disk : disks_.list_shelf_disks(1)) disks_.replace_disk(disk);
  }

  // Returns the bytes that one scrub has read and written.
  uint64_t measure_scrub_bytes(bool commits_checkpoints) {
    DiskManager& manager = store_->get_disk_manager();
    const MemoryDiskArray::Counters initial = disks_.get_counters();
    manager.start_scrub();
    while (manager.get_redundancy_status().has_scrub() && !HasFailure()) {
      bed_.run_for(std::chrono::milliseconds(10));
      if (commits_checkpoints && bed_.take_checkpoint_request()) commit_changes({});
    }
    return disks_.get_counters().read_bytes - initial.read_bytes +
           disks_.get_counters().written_bytes - initial.written_bytes;
  }

  uint64_t get_degraded_bytes() { return store_->get_usage().degraded_bytes; }

  // Returns the time until no data is degraded.
  double measure_rebuild_seconds(bool commits_checkpoints) {
    const TimePoint start_time = bed_.get_runtime().get_time();
    while (get_degraded_bytes() > 0 && !HasFailure()) {
      bed_.run_for(std::chrono::milliseconds(10));
      if (commits_checkpoints && bed_.take_checkpoint_request()) commit_changes({});
      EXPECT_LT(bed_.get_runtime().get_time() - start_time, std::chrono::minutes(2));
    }
    return to_seconds(bed_.get_runtime().get_time() - start_time);
  }

  void expect_contents_without_shelf(size_t shelf_index) {
    commit_changes({});
    disks_.set_shelf_available(shelf_index, false);
    reopen_store();
    expect_model_contents();
  }
};

// The time is simulated, and set by the rate limit.
TEST_F(LiveRebuildTest, TimeFollowsTheLiveData) {
  replace_shelf();
  ASSERT_GT(get_degraded_bytes(), 3 * kLiveBytes);
  const double ratio =
      measure_rebuild_seconds(/*commits_checkpoints=*/true) * kBytesPerSecond / kLiveBytes;
  RecordProperty("ratio", fmt::format("{:.2f}", ratio));
  EXPECT_LT(ratio, 1.5);
  EXPECT_GT(ratio, 0.9);
  expect_contents_without_shelf(0);
}

TEST_F(LiveRebuildTest, RebuildsInPlaceWhileNoCheckpointRuns) {
  replace_shelf();
  const double ratio =
      measure_rebuild_seconds(/*commits_checkpoints=*/false) * kBytesPerSecond / kLiveBytes;
  RecordProperty("ratio", fmt::format("{:.2f}", ratio));
  EXPECT_GT(ratio, 3);
  expect_contents_without_shelf(2);
}

TEST_F(LiveRebuildTest, ScrubFollowsTheLiveData) {
  const uint64_t in_place_bytes = measure_scrub_bytes(/*commits_checkpoints=*/false);
  const uint64_t first_bytes = measure_scrub_bytes(/*commits_checkpoints=*/true);
  const uint64_t second_bytes = measure_scrub_bytes(/*commits_checkpoints=*/true);
  RecordProperty("bytes_per_live_byte",
                 fmt::format("{:.2f} {:.2f} {:.2f}", 1.0 * in_place_bytes / kLiveBytes,
                             1.0 * first_bytes / kLiveBytes, 1.0 * second_bytes / kLiveBytes));
  EXPECT_LT(first_bytes, in_place_bytes);
  EXPECT_LT(second_bytes, 2.5 * kLiveBytes);  // With parity, the live data has 1.5 times its size.
  expect_consistent_store();
}

TEST_F(LiveRebuildTest, ScrubLeavesNoDamageInLiveData) {
  for (const auto& [block_index, block] : disks_.get_disk_image({0, 0}))
    disks_.corrupt_block({0, 0}, block_index);
  measure_scrub_bytes(/*commits_checkpoints=*/true);
  expect_contents_without_shelf(1);
}

}  // namespace
}  // namespace pairstore
