#include "unit/store/log/damage_fixture.h"

#include <gmock/gmock.h>

#include "base/crc32c.h"
#include "store/stripes/stripe_header.h"

namespace pairstore {
namespace {

constexpr uint64_t kDestroyedValue = UINT64_MAX;

}  // namespace

MemoryDiskArray::Block DamageFixture::make_sector_block(const BlockValues& values) const {
  std::array<std::array<uint64_t, kSectorSize / sizeof(uint64_t)>, kSectorsPerBlock> sectors;
  for (size_t index = 0; index < kSectorsPerBlock; ++index) {
    sectors[index].fill(values[index]);
    if (!is_compressed_ || values[index] == 0) continue;
    // The fragments have many sizes, so that some continue in another cell.
    uint64_t word = values[index];
    for (uint64_t& element :
         std::span(sectors[index]).first(mix_bits(word) % sectors[index].size())) {
      element = word = std::rotl((word + index) * 0x9e3779b97f4a7c15, 29);
    }
  }
  return std::bit_cast<MemoryDiskArray::Block>(sectors);
}

DamageFixture::DamageFixture(uint64_t seed, TreeShape tree_shape)
    : LogStoreFixture(seed, tree_shape) {
  cluster_.settings.store.map_cache_size = 1;
  cluster_.settings.store.read_cache_size = 0;
  reopen_store();
}

void DamageFixture::commit_batch(const Batch& batch) {
  OwnedBatch owned{.batch = {batch.volume_operations, batch.zeroed_ranges}};
  for (const auto& [target_id, source_id] : batch.volume_operations) {
    model_[target_id] = model_[source_id];
  }
  for (const BlockRange& range : batch.zeroed_ranges) {
    auto& blocks = model_[range.volume_id];
    blocks.erase(blocks.lower_bound(range.first_block),
                 blocks.lower_bound(range.first_block + range.block_count));
  }
  for (const SectorWrite& write : batch.writes) {
    BlockValues& values = model_[write.volume_id][write.block_index];
    BlockValues written;
    written.fill(++last_value_);
    for_each_bit(write.sectors, [&](uint32_t index) { values[index] = last_value_; });
    for_each_bit(write.lost_sectors, [&](uint32_t index) { values[index] = kDestroyedValue; });
    owned.batch.writes.push_back(
        {.volume_id = write.volume_id,
         .block_index = write.block_index,
         .data = owned.blocks.emplace_back(make_sector_block(written)).data(),
         .inherited_sectors = static_cast<SectorMask>(~write.sectors),
         .lost_sectors = write.lost_sectors});
  }
  if (is_compressed_) compress_all_volumes(owned.batch);
  Result<std::string> root = make_error(ErrorCode::kStaleRequest, "not written yet");
  Task<Result<std::string>> checkpoint;
  for (int seconds = 0; !root; ++seconds) {
    PAIRSTORE_CHECK(seconds < 100 && root.error().code == ErrorCode::kStaleRequest);
    if (!checkpoint.is_running()) checkpoint = store_->write_checkpoint(owned.batch);
    const TimePoint deadline = bed_.get_runtime().get_time() + std::chrono::seconds(1);
    bed_.run_until(
        [&] { return !checkpoint.is_running() || bed_.get_runtime().get_time() >= deadline; });
    if (!checkpoint.is_running()) root = checkpoint.take_result();
    if (!root && !store_->get_checkpoint_obstacle().empty()) on_blocked_checkpoint_();
  }
  root_ = *root;
  store_->confirm_checkpoint();
}

void DamageFixture::write_range(BlockRange range) {
  Batch batch;
  for (const auto& [volume_id, block_index] : list_blocks(range)) {
    if (batch.writes.size() == kBatchBlocks) commit_batch(std::exchange(batch, {}));
    batch.writes.push_back({volume_id, block_index});
  }
  commit_batch(batch);
}

void DamageFixture::run_background_work() {
  for (int round = 0; round < 4; ++round) {
    bed_.run_for(std::chrono::seconds(15));
    for (int count = 0; bed_.take_checkpoint_request(); ++count) {
      ASSERT_LT(count, 1000);
      commit_batch({});
    }
  }
}

void DamageFixture::damage_row(uint64_t row_index) {
  for (const DiskAddress disk : disks_.list_disks()) {
    MemoryDiskArray::DiskImage image = disks_.get_disk_image(disk);
    const auto block = image.find(row_index);
    if (block == image.end()) continue;
    DamagedBlock& damaged = damaged_blocks_[{disk, row_index}];
    if (damaged.corrupted == block->second) continue;
    damaged = {block->second, std::make_shared<MemoryDiskArray::Block>(make_test_block(random_()))};
    block->second = damaged.corrupted;
    disks_.set_disk_image(disk, std::move(image));
  }
}

void DamageFixture::damage_row_with(
    const std::function<bool(const MemoryDiskArray::Block&)>& is_match) {
  std::set<uint64_t> row_indexes;
  for (const DiskAddress disk : disks_.list_disks()) {
    for (const auto& [row_index, block] : disks_.get_disk_image(disk)) {
      if (is_match(*block)) row_indexes.insert(row_index);
    }
  }
  ASSERT_FALSE(row_indexes.empty());
  for (const uint64_t row_index : row_indexes) damage_row(row_index);
}

void DamageFixture::damage_data_block(VolumeId volume_id, uint64_t block_index) {
  const MemoryDiskArray::Block contents = make_sector_block(get_values(volume_id, block_index));
  damage_row_with([&](const MemoryDiskArray::Block& block) { return block == contents; });
}

void DamageFixture::damage_page(BlockPointer page) {
  damage_row_with([&](const auto& block) { return compute_crc32c(block) == page.checksum; });
}

void DamageFixture::damage_stripe_header(BlockPointer block) {
  damage_row_with([&](const MemoryDiskArray::Block& cell) {
    const auto header = std::bit_cast<stripes::StripeHeader>(cell);
    return view_as_text(cell).substr(sizeof(uint32_t)).starts_with("STRP") &&
           std::ranges::count(header.entries, block.checksum, &stripes::StripeEntry::checksum) > 0;
  });
}

std::vector<uint64_t> DamageFixture::list_written_rows() const {
  std::vector<uint64_t> row_indexes;
  for (const auto& [row_index, block] : disks_.get_disk_image({0, 0})) {
    row_indexes.push_back(row_index);
  }
  return row_indexes;
}

void DamageFixture::restore_rows() {
  for (const DiskAddress disk : disks_.list_disks()) {
    MemoryDiskArray::DiskImage image = disks_.get_disk_image(disk);
    for (auto& [row_index, block] : image) {
      const auto damaged = damaged_blocks_.find({disk, row_index});
      if (damaged != damaged_blocks_.end() && *block == *damaged->second.corrupted) {
        block = damaged->second.original;
      }
    }
    disks_.set_disk_image(disk, std::move(image));
  }
  damaged_blocks_.clear();
}

DamageFixture::BlockValues DamageFixture::get_values(VolumeId volume_id,
                                                     uint64_t block_index) const {
  const auto volume = model_.find(volume_id);
  if (volume == model_.end() || !volume->second.contains(block_index)) return {};
  return volume->second.at(block_index);
}

bool DamageFixture::is_readable(VolumeId volume_id, uint64_t block_index, SectorMask sectors) {
  MemoryDiskArray::Block actual;
  std::optional<Status> status;
  store_->read_sectors({volume_id, block_index, 1}, {static_cast<SectorMask>(~sectors)}, actual,
                       [&](const Status& result) { status = result; });
  PAIRSTORE_CHECK(bed_.run_until([&] { return status.has_value(); }));
  if (!*status) return false;
  const MemoryDiskArray::Block expected = make_sector_block(get_values(volume_id, block_index));
  for_each_bit(sectors, [&](uint32_t index) {
    EXPECT_EQ(
        std::memcmp(&actual[index * kSectorSize], &expected[index * kSectorSize], kSectorSize), 0)
        << "volume " << volume_id << ", block " << block_index << ", sector " << index;
  });
  return true;
}

SectorMask DamageFixture::find_unreadable_sectors(VolumeId volume_id, uint64_t block_index) {
  if (is_readable(volume_id, block_index, kAllSectors)) return 0;
  SectorMask unreadable = 0;
  for_each_bit(kAllSectors, [&](uint32_t index) {
    if (!is_readable(volume_id, block_index, 1U << index)) unreadable |= 1U << index;
  });
  return unreadable;
}

SectorMask DamageFixture::get_reported_sectors(VolumeId volume_id, uint64_t block_index) const {
  SectorMask reported = 0;
  for (const auto report = store_->get_loss_report(); const LostRange& range : report->ranges) {
    for_each_bit(range.volume_id == volume_id ? kAllSectors : 0, [&](uint32_t index) {
      const uint64_t offset = (block_index * kBlockSize) + (index * kSectorSize);
      if (offset >= range.offset && offset - range.offset < range.length) reported |= 1U << index;
    });
  }
  return reported;
}

uint64_t DamageFixture::count_unreadable_blocks(BlockRange range) {
  return std::ranges::count_if(list_blocks(range), [this](const auto& block) {
    return find_unreadable_sectors(block.first, block.second) != 0;
  });
}

void DamageFixture::expect_no_loss() {
  const auto expect_readable_blocks = [this] {
    for (const auto& [volume_id, blocks] : model_) {
      for (const auto& [block_index, values] : blocks) {
        ASSERT_EQ(find_unreadable_sectors(volume_id, block_index), 0)
            << "volume " << volume_id << ", block " << block_index;
      }
    }
  };
  expect_readable_blocks();
  run_background_work();
  expect_readable_blocks();
  for (const auto& [volume_id, blocks] : model_) {
    EXPECT_EQ(store_->get_volume_used_bytes(volume_id), blocks.size() * kBlockSize);
  }
  EXPECT_THAT(store_->get_loss_report()->ranges, testing::IsEmpty());
  EXPECT_THAT(bed_.run_task(store_->verify_contents()), testing::IsEmpty());
  const BlockMapState& map = store_->get_latest_map();
  EXPECT_THAT(map.partial_blocks.blocks, testing::IsEmpty());
  EXPECT_THAT(map.partial_blocks.retained_keys, testing::IsEmpty());
  EXPECT_FALSE(map.ownership_tree.detached || map.location_tree.detached ||
               map.dead_block_tree.detached);
}

}  // namespace pairstore
