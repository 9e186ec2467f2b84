#include <gmock/gmock.h>

#include "protocol/log_store.pb.h"
#include "unit/store/log/log_store_fixture.h"

namespace pairstore {
namespace {

class RecordRunsTest : public LogStoreFixture {
 protected:
  static constexpr size_t kPageCount = 256;
  static constexpr uint64_t kPageSize = 4000;
  static constexpr uint64_t kPagesSize = kPageCount * kPageSize;

  SharedBytes make_page() {
    return SharedBytes(fmt::format("{:0{}}\n", ++page_serial_, kPageSize - 1));
  }

  void add_pages() {
    while (metadata_pages_.size() < kPageCount) metadata_pages_.push_back(make_page());
  }

  void add_snapshots(VolumeId volume_count, size_t snapshots_per_volume) {
    Changes changes;
    for (VolumeId volume_id = 1; volume_id <= volume_count; ++volume_id) {
      changes.written_blocks.emplace(volume_id, 0);
    }
    commit_changes(changes);
    for (size_t round = 0; round < snapshots_per_volume; ++round) {
      changes = {.written_blocks = {{1 + (round % volume_count), round % 3}}};
      for (VolumeId volume_id = 1; volume_id <= volume_count; ++volume_id) {
        changes.volume_operations.push_back({next_snapshot_id_++, volume_id});
      }
      commit_changes(changes);
    }
  }

  // Returns the median of the bytes that the disks receive for a checkpoint.
  uint64_t measure_written_bytes(const std::function<Changes()>& make_changes) {
    std::array<uint64_t, 9> sizes{};
    for (uint64_t& size : sizes) {
      size = disks_.get_counters().written_bytes;
      commit_changes(make_changes());
      size = disks_.get_counters().written_bytes - size;
    }
    std::ranges::sort(sizes);
    return sizes[sizes.size() / 2];
  }

  [[nodiscard]] uint32_t get_format_version() const {
    proto::StoreRoot root;
    EXPECT_TRUE(root.ParseFromString(root_));
    return root.format_version();
  }

  VolumeId next_snapshot_id_ = 100;

 private:
  size_t page_serial_ = 0;
};

TEST_F(RecordRunsTest, CheckpointWritesOnlyTheChangedMetadataPages) {
  add_pages();
  commit_changes({});
  const uint64_t written_bytes = measure_written_bytes([this] {
    metadata_pages_[random_() % kPageCount] = make_page();
    return Changes();
  });
  // Half of the written bytes are parity.
  EXPECT_LT(written_bytes / 2, kPagesSize / 9);
  expect_consistent_store();
}

TEST_F(RecordRunsTest, CheckpointWritesOnlyTheChangedLayers) {
  add_snapshots(40, 400);
  const uint64_t written_bytes = measure_written_bytes([this] {
    return Changes{.volume_operations = {{next_snapshot_id_++, 1}}, .written_blocks = {{2, 5}}};
  });
  // The records of these 32,000 layers have 450 KB, and parity adds a half.
  EXPECT_LT(written_bytes, 250'000);
  reopen_store();
  expect_model_contents();
}

TEST_F(RecordRunsTest, UnchangedRecordsSurviveCollectionCrashesAndDeletions) {
  add_pages();
  add_snapshots(8, 200);
  const BlockRange range{99, 0, kCapacityBlocks - 400};
  write_blocks(list_blocks(range));
  for (VolumeId round = 0; round < 600; ++round) {
    metadata_pages_[random_() % 8] = make_page();
    const Changes changes{
        .volume_operations = {{100 + round, 0}, {next_snapshot_id_++, 1 + (round % 8)}},
        .written_blocks = choose_blocks(range, kBatchBlocks)};
    if (round % 200 == 199 && !try_commit_changes(changes, random_() % 100)) {
      expect_model_contents();
    }
    commit_changes(changes);
  }
  expect_consistent_store();
}

TEST_F(RecordRunsTest, RecordsRegainTheirRedundancyWhileAShelfIsDown) {
  add_pages();
  add_snapshots(8, 200);
  disks_.set_shelf_available(0, false);
  commit_changes({});
  disks_.set_disk_available(disks_.list_shelf_disks(1).back(), false);
  reopen_store();
  const Result<Bytes> metadata = bed_.run_task(store_->read_metadata());
  ASSERT_TRUE(metadata) << metadata.error().message;
  EXPECT_GT(metadata->size(), kPagesSize);
}

// Each test has a fault, one checkpoint, and then a crash of the owner.
class RunRedundancyTest : public RecordRunsTest {
 protected:
  static constexpr BlockRange kDataRange{99, 0, kBatchBlocks};

  RunRedundancyTest() {
    write_blocks(list_blocks(kDataRange));
    reopen_store();  // Empties the caches.
    add_pages();
    add_snapshots(8, 200);
  }

  // Damages all blocks of the disk without a change of its state.
  void corrupt_disk(DiskAddress disk) {
    for (const auto& entry : disks_.get_disk_image(disk)) disks_.corrupt_block(disk, entry.first);
  }

  void run_scrub() {
    DiskManager& manager = store_->get_disk_manager();
    manager.start_scrub();
    ASSERT_TRUE(bed_.run_until([&] { return !manager.get_redundancy_status().has_scrub(); }));
  }

  void expect_readable_runs() {
    ASSERT_NO_FATAL_FAILURE(reopen_store());
    const Result<Bytes> metadata = bed_.run_task(store_->read_metadata());
    ASSERT_TRUE(metadata) << metadata.error().message;
    EXPECT_GT(metadata->size(), kPagesSize);
    EXPECT_EQ(store_->get_volume_used_bytes(next_snapshot_id_ - 1), 3 * kBlockSize);
  }

  void expect_readable_runs_without_shelf(size_t shelf_index) {
    disks_.set_shelf_available(shelf_index, false);
    expect_readable_runs();
  }
};

TEST_F(RunRedundancyTest, RunsLeaveADiskWhoseWritesFail) {
  disks_.get_options().broken_disk = {0, 0};
  commit_changes({});
  expect_readable_runs_without_shelf(1);
}

TEST_F(RunRedundancyTest, RunsLeaveADiskThatAnOperatorHasFailed) {
  ASSERT_TRUE(store_->get_disk_manager().fail_disk({0, 0}));
  commit_changes({});
  corrupt_disk({0, 0});
  expect_readable_runs_without_shelf(1);
}

TEST_F(RunRedundancyTest, RunsAreWrittenAgainAfterAReadHasRepairedOtherBlocks) {
  corrupt_disk({0, 0});
  corrupt_disk({0, 1});
  EXPECT_TRUE(read_range(kDataRange));
  commit_changes({});
  expect_readable_runs_without_shelf(1);
}

TEST_F(RunRedundancyTest, RunsAreWrittenAgainAfterAReadHasFoundDamageBeyondParity) {
  for (const uint16_t shelf_index : {0, 1}) {
    for (const DiskAddress disk : disks_.list_shelf_disks(shelf_index)) corrupt_disk(disk);
  }
  EXPECT_FALSE(read_range(kDataRange));
  commit_changes({});
  expect_readable_runs();
}

TEST_F(RunRedundancyTest, RunsAreWrittenAgainAfterAScrubHasFoundDamageBeyondParity) {
  for (const DiskAddress disk : disks_.list_disks()) corrupt_disk(disk);
  run_scrub();
  commit_changes({});
  expect_readable_runs();
}

TEST_F(RunRedundancyTest, ScrubRepairsTheRunsOfAnEarlierOwner) {
  for (const DiskAddress disk : disks_.list_shelf_disks(0)) corrupt_disk(disk);
  reopen_store();
  run_scrub();
  expect_readable_runs_without_shelf(1);
}

TEST_F(RunRedundancyTest, RunsSurviveCheckpointsThatAreRolledBack) {
  disks_.get_options().write_failure_probability = 0.01;
  for (VolumeId round = 0; round < 100; ++round) {
    metadata_pages_[random_() % kPageCount] = make_page();
    commit_changes({.volume_operations = {{100 + round, 0}, {next_snapshot_id_++, 8}}});
  }
  disks_.get_options().write_failure_probability = 0;
  expect_consistent_store();
}

TEST_F(RecordRunsTest, StoreOpensWithAnyOneDamagedBlockAndWithoutAShelf) {
  while (metadata_pages_.size() < 12) metadata_pages_.push_back(make_page());
  add_snapshots(2, 2);
  disks_.set_shelf_available(0, false);
  for (const DiskAddress disk : disks_.list_shelf_disks(1)) {
    const MemoryDiskArray::DiskImage image = disks_.get_disk_image(disk);
    for (const auto& entry : image) {
      disks_.corrupt_block(disk, entry.first);
      ASSERT_NO_FATAL_FAILURE(reopen_store());
      const Result<Bytes> metadata = bed_.run_task(store_->read_metadata());
      ASSERT_TRUE(metadata) << metadata.error().message;
      EXPECT_GT(metadata->size(), metadata_pages_.size() * kPageSize);
      disks_.set_disk_image(disk, image);
    }
  }
}

TEST_F(RecordRunsTest, BlobsHaveCopiesFromFeatureLevel4) {
  for (const FeatureLevel level : {get_required_level(Feature::kFamilyRuns),
                                   get_required_level(Feature::kMetadataRedundancy)}) {
    feature_level_ = level;
    add_pages();
    add_snapshots(2, 2);
    const auto checkpoint = store_->pin_latest_checkpoint();
    std::vector<Blob> blobs = list_blobs(checkpoint->metadata_runs);
    std::ranges::copy(list_blobs(checkpoint->family_runs), std::back_inserter(blobs));
    blobs.push_back(checkpoint->manifest);
    for (const Blob& blob : blobs) {
      EXPECT_EQ(blob.copy_pointers.size(), level == get_required_level(Feature::kMetadataRedundancy)
                                               ? blob.pointers.size()
                                               : 0);
    }
  }
  expect_consistent_store();
}

TEST_F(RecordRunsTest, FullPoolWithLargeMetadataKeepsWritingCheckpoints) {
  feature_level_ = get_required_level(Feature::kFamilyRuns);
  while (metadata_pages_.size() < 2 * kPageCount) metadata_pages_.push_back(make_page());
  const BlockRange range{1, 0, kCapacityBlocks};
  write_blocks(list_blocks(range));
  overwrite_randomly(range, 20);
  feature_level_ = get_required_level(Feature::kMetadataRedundancy);
  for (int round = 0; round < 3; ++round) {
    reopen_store();
    overwrite_randomly(range, 20);
  }
  expect_consistent_store();
}

TEST_F(RecordRunsTest, FormatVersion3StartsWithFeatureLevel3) {
  feature_level_ = kMinMirrorFeatureLevel;
  add_pages();
  add_snapshots(2, 70);
  EXPECT_EQ(get_format_version(), 2);
  expect_consistent_store();
  feature_level_ = get_required_level(Feature::kFamilyRuns);
  add_snapshots(2, 1);
  EXPECT_EQ(get_format_version(), 3);
  expect_consistent_store();
}

}  // namespace
}  // namespace pairstore
