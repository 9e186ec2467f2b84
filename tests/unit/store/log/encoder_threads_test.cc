// The work that encoder threads do on the block map and for garbage collection.
#include <gmock/gmock.h>

#include "base/test_hooks.h"
#include "unit/store/log/damage_fixture.h"

namespace pairstore {
namespace {

constexpr TreeShape kDeepTreeShape{.max_leaf_entries = 20, .max_children = 5};

void expect_probes([[maybe_unused]] std::initializer_list<std::string_view> names) {
#ifdef PAIRSTORE_TEST_HOOKS
  for (const std::string_view name : names)
    EXPECT_GT(get_test_hooks().probe_counts[name], 0) << name;
  get_test_hooks().probe_counts.clear();
#endif
}

class EncoderThreadsTest : public testing::WithParamInterface<uint64_t>, public LogStoreFixture {
 protected:
  static constexpr BlockRange kRange{1, 0, kCapacityBlocks - kBatchBlocks};

  EncoderThreadsTest() : LogStoreFixture(GetParam(), kDeepTreeShape) {
    if (GetParam() % 2 == 0) cluster_.settings.store.map_cache_size = 32 * kKiB;
    bed_.start_encoder_threads(3);
    reopen_store();
    write_blocks(list_blocks(kRange));
  }
};

TEST_P(EncoderThreadsTest, FullPoolIsOverwrittenAndTrimmed) {
  for (int round = 1; round <= 100 && !HasFailure(); ++round) {
    Changes first{.written_blocks = choose_blocks(kRange, kBatchBlocks)};
    if (round % 10 == 0) first.zeroed_ranges = {{1, random_() % 1500, 400}};
    const Changes second{.written_blocks = choose_blocks(kRange, kBatchBlocks)};
    try_commit_overlapping(first, second, random_() % 100, round % 25 == 0);
  }
  expect_consistent_store();
  expect_probes(
      {"store.draft_adopted", "store.prefetched_victim_used", "store.checkpoint_overlapped"});
}

TEST_P(EncoderThreadsTest, ThreadsReadWithAShelfDown) {
  disks_.set_shelf_available(GetParam() % kQuorumShelfCount, false);
  overwrite_randomly(kRange, 100);
  expect_model_contents();
  expect_probes({"store.draft_adopted", "store.prefetched_victim_used"});
}

INSTANTIATE_TEST_SUITE_P(Seeds, EncoderThreadsTest, testing::Range<uint64_t>(0, 2));

class EncoderThreadsDamageTest : public DamageFixture {
 protected:
  EncoderThreadsDamageTest() : DamageFixture(1, kDeepTreeShape) {
    bed_.start_encoder_threads(2);
    reopen_store();
  }
};

TEST_F(EncoderThreadsDamageTest, WorkerKeepsWhatTheThreadsCannotRead) {
  constexpr BlockRange kRange{1, 0, kCapacityBlocks / 2};
  write_range(kRange);
  for (const uint64_t row_index : list_written_rows()) {
    if (row_index % 16 == 5) damage_row(row_index);
  }
  for (int round = 0; round < 60; ++round) {
    Batch batch;
    for (const auto& [volume_id, block_index] : choose_blocks(kRange, kBatchBlocks)) {
      if (block_index % 4 != 0) batch.writes.push_back({volume_id, block_index});
    }
    commit_batch(batch);
  }
  expect_probes({"store.draft_failed"});
  EXPECT_GT(count_unreadable_blocks(kRange), 0);
  restore_rows();
  expect_no_loss();
}

}  // namespace
}  // namespace pairstore
