#pragma once

#include <gtest/gtest.h>

#include <deque>
#include <set>

#include "store/log/log_store.h"
#include "unit/store/support/store_model.h"

namespace pairstore {

// The random tests compress their volumes from this seed on. It is a multiple of their periods.
inline constexpr uint64_t kFirstCompressedSeed = 720'000;

// A LogStore beside a model in which every write has a distinct value, so that the model also knows
// which blocks are shared.
class LogStoreFixture : public testing::Test {
 protected:
  using BlockSet = std::set<std::pair<VolumeId, uint64_t>>;

  struct Changes {
    std::vector<VolumeOperation> volume_operations;
    std::vector<BlockRange> zeroed_ranges;
    BlockSet written_blocks;
    std::vector<Changes> later_changes;
  };

  static constexpr uint64_t kCapacityBlocks = 2048;
  static constexpr uint64_t kBatchBlocks = 64;
  static constexpr uint64_t kVolumeBlocks = kMaxVolumeSize / kBlockSize;

  explicit LogStoreFixture(uint64_t seed = 1, TreeShape tree_shape = {});
  LogStoreFixture(const PoolConfig& pool, uint64_t seed, TreeShape tree_shape = {},
                  size_t shelf_count = kQuorumShelfCount);

  static PoolConfig make_pool_config(uint64_t capacity_bytes);
  static BlockSet list_blocks(BlockRange range, uint64_t stride = 1);
  BlockSet choose_blocks(BlockRange range, size_t count);

  // Crashes the owner, and opens the last committed root.
  void reopen_store();
  // Crashes instead, and returns false, if the checkpoint takes more than max_event_count events.
  bool try_commit_changes(const Changes& changes, uint64_t max_event_count);
  void commit_changes(const Changes& changes) { try_commit_changes(changes, UINT64_MAX); }
  // Starts the second checkpoint before the first is committed. Crashes instead of that commit, and
  // returns false, if should_crash is set. Either happens after event_count events of the second.
  bool try_commit_overlapping(const Changes& first, const Changes& second, uint64_t event_count,
                              bool should_crash);
  // Commits the blocks in batches of kBatchBlocks.
  void write_blocks(const BlockSet& blocks);
  void overwrite_randomly(BlockRange range, size_t batch_count, size_t batch_blocks = kBatchBlocks);
  // Commits the checkpoints that the store requests, and returns their count.
  size_t finish_background_work();

  Result<Bytes> read_range(BlockRange range);
  // Compares metadata, allocated ranges and data with the model.
  void expect_model_contents();
  // Applies the store's difference to the model of base_id, which must yield that of volume_id.
  void expect_model_difference(VolumeId volume_id, VolumeId base_id);
  // Finishes the background work, then also compares the usage and verifies the store.
  void expect_consistent_store();

  std::mt19937_64 random_;
  StoreTestBed bed_;
  MemoryDiskArray& disks_;
  ClusterConfig cluster_;
  std::unique_ptr<LogStore> store_;
  std::string root_;
  size_t reclaim_count_ = 0;
  Callback<> before_confirmation_ = [] {};
  // For the following batches. Each page is one line of text.
  std::vector<SharedBytes> metadata_pages_;
  FeatureLevel feature_level_ = kSupportedFeatureLevel;
  // If it is set before the first write, all volumes are compressed and have its blocks.
  std::function<MemoryDiskArray::Block(uint64_t value)> make_compressed_block_;

 private:
  using Volumes = std::map<VolumeId, std::map<uint64_t, uint64_t>>;  // Values by block index.

  std::unique_ptr<OwnedBatch> apply_changes(const Changes& changes, Volumes& volumes);
  MemoryDiskArray::Block make_volume_block(uint64_t value, uint64_t block_index);
  // Compares the answers about exclusive blocks with the model. Requires that no sweep runs.
  void expect_model_sharing();
  Task<> commit_root(std::string root);

  TreeShape tree_shape_;
  Volumes volumes_;
  Bytes metadata_;
  uint64_t next_value_ = 1;
};

}  // namespace pairstore
