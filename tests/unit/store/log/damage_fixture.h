#pragma once

#include "unit/store/log/log_store_fixture.h"

namespace pairstore {

// A LogStore without caches, whose rows can be damaged beyond parity and restored, beside a model
// of each sector.
class DamageFixture : public LogStoreFixture {
 protected:
  struct SectorWrite {
    VolumeId volume_id;
    uint64_t block_index;
    SectorMask sectors = kAllSectors;  // The others are inherited.
    SectorMask lost_sectors = 0;       // A subset of sectors.
  };

  struct Batch {
    std::vector<VolumeOperation> volume_operations;
    std::vector<BlockRange> zeroed_ranges;
    std::vector<SectorWrite> writes;
  };

  explicit DamageFixture(uint64_t seed = 1, TreeShape tree_shape = {});

  // Calls on_blocked_checkpoint_ each second while the checkpoint has an obstacle.
  void commit_batch(const Batch& batch);
  void write_range(BlockRange range);
  // Lets time pass, and commits the checkpoints that the store requests.
  void run_background_work();

  // Corrupts a block of each disk, which is one row as long as no disk has been unavailable.
  void damage_row(uint64_t row_index);
  void damage_data_block(VolumeId volume_id, uint64_t block_index);
  void damage_page(BlockPointer page);
  // Damages the row of the header of each stripe that lists the block.
  void damage_stripe_header(BlockPointer block);
  [[nodiscard]] std::vector<uint64_t> list_written_rows() const;
  // Undoes the damage, except where the store has written since.
  void restore_rows();

  // Returns the sectors of the block that are unreadable. The others must match the model.
  SectorMask find_unreadable_sectors(VolumeId volume_id, uint64_t block_index);
  // Returns the sectors of the block that the loss report lists.
  [[nodiscard]] SectorMask get_reported_sectors(VolumeId volume_id, uint64_t block_index) const;
  uint64_t count_unreadable_blocks(BlockRange range);
  // Reads every block that the model has, and verifies the counters and the store.
  void expect_no_loss();

  Callback<> on_blocked_checkpoint_ = [] {};
  // Set it before the first write. damage_data_block() cannot find a compressed block.
  bool is_compressed_ = false;

  using BlockValues = std::array<uint64_t, kSectorsPerBlock>;
  std::map<VolumeId, std::map<uint64_t, BlockValues>> model_;

 private:
  [[nodiscard]] BlockValues get_values(VolumeId volume_id, uint64_t block_index) const;
  [[nodiscard]] MemoryDiskArray::Block make_sector_block(const BlockValues& values) const;
  void damage_row_with(const std::function<bool(const MemoryDiskArray::Block&)>& is_match);
  bool is_readable(VolumeId volume_id, uint64_t block_index, SectorMask sectors);

  struct DamagedBlock {
    std::shared_ptr<const MemoryDiskArray::Block> original;
    std::shared_ptr<const MemoryDiskArray::Block> corrupted;
  };
  std::map<std::pair<DiskAddress, uint64_t>, DamagedBlock> damaged_blocks_;
  uint64_t last_value_ = 0;
};

}  // namespace pairstore
