#include <gmock/gmock.h>

#include "config/topology.h"
#include "unit/store/log/log_store_fixture.h"
#include "unit/store/support/store_conformance.h"

namespace pairstore {
namespace {

// Odd seeds get trees of several levels.
TreeShape choose_tree_shape(uint64_t seed) {
  return seed % 2 == 0 ? TreeShape() : TreeShape{.max_leaf_entries = 20, .max_children = 5};
}

size_t choose_encoder_count(uint64_t seed) { return seed % 10 < 6 ? 0 : 1 + (seed % 3); }

// PAIRSTORE_STORE_SEEDS sets the number of seeds.
auto list_seeds(uint64_t first_seed = 0) {
  const char* count = std::getenv("PAIRSTORE_STORE_SEEDS");
  return testing::Range<uint64_t>(first_seed,
                                  first_seed + (count == nullptr ? 10 : std::stoull(count)));
}

class LogStoreConformanceTest : public testing::TestWithParam<uint64_t> {};

TEST_P(LogStoreConformanceTest, MatchesTheModelUnderShelfFaults) {
  const auto create_log_store = [](StoreEnvironment environment) {
    return std::make_unique<LogStore>(std::move(environment), choose_tree_shape(GetParam()));
  };
  StoreConformanceOptions options{.create_store = create_log_store, .supports_clones = true};
  options.encoder_count = choose_encoder_count(GetParam());
  options.is_compressed = GetParam() >= kFirstCompressedSeed;
  options.pool.data_disks_per_shelf = 1 + ((GetParam() + 1) % 4);
  options.pool.data_disk_size_bytes =
      get_default_data_disk_size(options.pool.capacity_bytes, options.pool.data_disks_per_shelf);
  check_store_conformance(options, GetParam());
}

StoreConformanceOptions make_wide_options(uint64_t seed, size_t shelf_count) {
  const auto create_log_store = [seed](StoreEnvironment environment) {
    return std::make_unique<LogStore>(std::move(environment), choose_tree_shape(seed));
  };
  StoreConformanceOptions options{.create_store = create_log_store,
                                  .supports_clones = true,
                                  .checkpoint_count = 50,
                                  .shelf_count = shelf_count,
                                  .is_compressed = seed >= kFirstCompressedSeed};
  options.pool.data_disks_per_shelf = 1 + ((seed + shelf_count) % 4);
  options.pool.data_disk_size_bytes = 0;
  options.pool.data_disk_size_bytes =
      get_target_data_disk_size(options.pool, get_columns_per_shelf(options.pool), shelf_count);
  return options;
}

// Three consecutive seeds cover every number of shelves.
TEST_P(LogStoreConformanceTest, WideStripesMatchTheModelUnderShelfFaults) {
  for (size_t shelf_count = 4 + (GetParam() % 3); shelf_count <= kMaxShelfCount; shelf_count += 3) {
    SCOPED_TRACE(fmt::format("{} shelves", shelf_count));
    check_store_conformance(make_wide_options(GetParam(), shelf_count), GetParam());
  }
}

TEST_P(LogStoreConformanceTest, MatchesTheModelWhileShelvesAreAddedAndRetired) {
  StoreConformanceOptions options = make_wide_options(GetParam(), GetParam() % 3 == 0 ? 6 : 3);
  options.checkpoint_count = 100;
  options.changes_shelves = true;
  check_store_conformance(options, GetParam());
}

// Ten consecutive seeds start with every number of shelves.
TEST_P(LogStoreConformanceTest, MatchesTheModelUnderDeviceFaultsWhileAnyShelfIsRetired) {
  StoreConformanceOptions options =
      make_wide_options(GetParam() / 2, kQuorumShelfCount + (GetParam() % 10));
  options.checkpoint_count = 100;
  options.changes_shelves = true;
  options.has_device_faults = true;
  options.is_compressed = GetParam() >= kFirstCompressedSeed;
  options.encoder_count = choose_encoder_count(GetParam() / 3);
  check_store_conformance(options, GetParam());
}

INSTANTIATE_TEST_SUITE_P(Seeds, LogStoreConformanceTest, list_seeds());
INSTANTIATE_TEST_SUITE_P(CompressedSeeds, LogStoreConformanceTest,
                         list_seeds(kFirstCompressedSeed));

class LogStoreRandomTest : public testing::WithParamInterface<uint64_t>, public LogStoreFixture {
 protected:
  static constexpr VolumeId kVolumeCount = 10;

  LogStoreRandomTest() : LogStoreFixture(GetParam(), choose_tree_shape(GetParam())) {
    // The smallest reclaim budget, so that sweeps take several checkpoints.
    cluster_.pairs[0].journal_size_bytes = 0;
    if (GetParam() % 4 < 2)
      cluster_.settings.store = {.map_cache_size = 32 * kKiB, .read_cache_size = 32 * kKiB};
    if (const size_t count = choose_encoder_count(GetParam())) bed_.start_encoder_threads(count);
    if (GetParam() >= kFirstCompressedSeed) {
      make_compressed_block_ = make_mixed_block;
      if (GetParam() % 5 != 0) bed_.enable_encryption();
    }
    reopen_store();
  }

  VolumeId choose_volume() { return 1 + (random_() % kVolumeCount); }

  BlockRange choose_range(VolumeId volume_id, uint64_t max_block_count) {
    return {volume_id, random_() % span_blocks_, 1 + (random_() % max_block_count)};
  }

  // More compressed blocks fit, so their map counts too, as it does in a pool.
  uint64_t count_charged_blocks() const {
    const StoreUsage usage = store_->get_usage();
    return (usage.used_bytes + (make_compressed_block_ ? usage.map_bytes : 0)) / kBlockSize;
  }

  Changes choose_changes(size_t earlier_write_count = 0) {
    Changes changes;
    while (random_() % 4 == 0) {
      changes.volume_operations.push_back(
          {choose_volume(), random_() % 6 == 0 ? 0 : choose_volume()});
    }
    for (VolumeId volume_id = 1; volume_id <= kVolumeCount; ++volume_id) {
      if (random_() % 12 != 0) continue;
      const BlockRange range = choose_range(volume_id, random_() % 2 == 0 ? span_blocks_ : 50);
      BlockRange later_range = choose_range(volume_id, 400);
      later_range.first_block = range.first_block + range.block_count + (random_() % 20);
      changes.zeroed_ranges.insert(changes.zeroed_ranges.end(), {range, later_range});
    }
    while (random_() % 4 != 0 &&
           count_charged_blocks() + earlier_write_count + changes.written_blocks.size() <
               kCapacityBlocks - 200) {
      changes.written_blocks.merge(random_() % 2 == 0
                                       ? list_blocks(choose_range(choose_volume(), 100))
                                       : choose_blocks({choose_volume(), 0, span_blocks_}, 30));
    }
    return changes;
  }

  // From a few chunks with many versions to many chunks with few blocks.
  uint64_t span_blocks_ = std::array<uint64_t, 3>{200, 1500, 20'000}[GetParam() % 3];
};

TEST_P(LogStoreRandomTest, SharesAndFreesExactlyTheBlocksOfTheModel) {
  for (int round = 0; round < 200 && !HasFailure(); ++round) {
    SCOPED_TRACE(fmt::format("round {}", round));
    const Changes changes = choose_changes();
    if (random_() % 8 != 0 || !try_commit_changes(changes, random_() % 200))
      commit_changes(changes);
    if (random_() % 25 == 0) expect_model_contents();
    if (random_() % 30 == 0) {
      EXPECT_THAT(bed_.run_task(store_->verify_contents()), testing::IsEmpty());
    }
    if (random_() % 50 == 0) expect_consistent_store();
  }
  expect_consistent_store();
}

// Later batches overwrite, zero, copy and delete blocks that are not on the disks yet.
TEST_P(LogStoreRandomTest, SeveralBatchesPerCheckpointMatchTheModel) {
  for (int round = 1; round <= 60 && !HasFailure(); ++round) {
    SCOPED_TRACE(fmt::format("round {}", round));
    Changes changes = choose_changes();
    size_t write_count = changes.written_blocks.size();
    for (uint64_t count = random_() % 12; count > 0; --count) {
      write_count +=
          changes.later_changes.emplace_back(choose_changes(write_count)).written_blocks.size();
    }
    if (random_() % 8 != 0 || !try_commit_changes(changes, random_() % 200))
      commit_changes(changes);
    if (round % 5 == 0) expect_model_contents();
    if (round % 20 == 0) expect_consistent_store();
  }
}

TEST_P(LogStoreRandomTest, OverlappingCheckpointsMatchTheModel) {
  for (int round = 1; round <= 60 && !HasFailure(); ++round) {
    SCOPED_TRACE(fmt::format("round {}", round));
    const Changes first = choose_changes();
    const Changes second = choose_changes(first.written_blocks.size());
    const bool is_committed =
        try_commit_overlapping(first, second, random_() % 100, random_() % 5 == 0);
    if (!is_committed || round % 10 == 0) expect_model_contents();
    if (round % 30 == 0) expect_consistent_store();
  }
}

// Beyond 32 layers, overwrites and differences look up single layers, and reads cache their views.
TEST_P(LogStoreRandomTest, LongSnapshotChainMatchesTheModel) {
  constexpr VolumeId kFirstSnapshotId = kVolumeCount + 1;
  VolumeId next_id = kFirstSnapshotId;
  for (int round = 1; round <= 150 && !HasFailure(); ++round) {
    const VolumeId volume_id = random_() % 8 == 0 ? 2 : 1;
    Changes changes{.written_blocks = choose_blocks({volume_id, 0, 130}, 6)};
    if (random_() % 2 == 0) changes.volume_operations.push_back({next_id++, 1});
    const VolumeId snapshot_id = kFirstSnapshotId + (random_() % (next_id - kVolumeCount));
    if (random_() % 8 == 0) changes.volume_operations.push_back({snapshot_id, 0});
    if (round > 1 && random_() % 20 == 0) changes.volume_operations.push_back({2, snapshot_id});
    if (random_() % 6 == 0) changes.zeroed_ranges.push_back({1, random_() % 130, 20});
    if (random_() % 30 == 0) changes.zeroed_ranges.push_back({2, random_() % 130, 1000});
    commit_changes(changes);
    if (round % 5 == 0) expect_model_contents();
    if (round % 50 == 0) expect_consistent_store();
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, LogStoreRandomTest, list_seeds());
INSTANTIATE_TEST_SUITE_P(CompressedSeeds, LogStoreRandomTest, list_seeds(kFirstCompressedSeed));

using LogStoreCrashTest = LogStoreFixture;

TEST_F(LogStoreCrashTest, CrashAtEveryEventOfACheckpointLeavesThePreviousOne) {
  constexpr BlockRange kRange{1, 0, 1800};
  write_blocks(list_blocks(kRange));
  overwrite_randomly(kRange, 100);
  commit_changes({.volume_operations = {{2, 1}}, .written_blocks = choose_blocks(kRange, 64)});

  const Changes changes{.volume_operations = {{3, 1}, {2, 0}},
                        .zeroed_ranges = {{1, 100, 700}},
                        .written_blocks = choose_blocks(kRange, 128)};
  uint64_t event_count = 0;
  while (!try_commit_changes(changes, event_count++)) {
    // Damage to the committed checkpoint would persist until the next comparison.
    if (event_count % 32 == 0) expect_model_contents();
  }
  EXPECT_GT(event_count, 100);
  expect_consistent_store();
}

}  // namespace
}  // namespace pairstore
