#pragma once

#include <deque>
#include <random>

#include "unit/store/support/store_test_bed.h"

namespace pairstore {

// A CheckpointBatch and the memory that it refers to.
struct OwnedBatch {
  void append_batch(std::unique_ptr<OwnedBatch> later) {
    batch.later_batches.push_back(later->batch);
    later_batches.push_back(std::move(later));
  }

  CheckpointBatch batch;
  std::deque<MemoryDiskArray::Block> blocks;
  Bytes metadata;
  std::vector<std::unique_ptr<OwnedBatch>> later_batches;
};

// The expected contents of a Store with a few volumes, which together stay below 4 MiB.
class StoreModel {
 public:
  using BlockFactory = MemoryDiskArray::Block (*)(uint64_t value);

  explicit StoreModel(BlockFactory make_block = make_test_block) : make_block_(make_block) {}

  // Returns a random batch, and applies it to the model.
  std::unique_ptr<OwnedBatch> apply_random_batch(std::mt19937_64& random, bool may_clone);

  [[nodiscard]] BlockRange choose_range(std::mt19937_64& random) const;
  // Returns every range that batches can change.
  [[nodiscard]] std::vector<BlockRange> list_ranges() const;
  [[nodiscard]] bool is_readable(BlockRange range) const;
  [[nodiscard]] Bytes get_contents(BlockRange range) const;
  [[nodiscard]] const Bytes& get_metadata() const { return metadata_; }
  [[nodiscard]] std::span<const VolumeId> get_volume_ids() const { return volume_ids_; }

 private:
  void erase_range(BlockRange range);
  VolumeOperation replace_volume(VolumeId target_id, VolumeId source_id);

  BlockFactory make_block_;
  std::array<VolumeId, 3> volume_ids_{1, 2, 3};
  VolumeId next_volume_id_ = 4;
  std::map<std::pair<VolumeId, uint64_t>, uint64_t> values_;  // Arguments of make_block_.
  Bytes metadata_;
};

}  // namespace pairstore
