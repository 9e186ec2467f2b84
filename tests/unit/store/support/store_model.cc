#include "unit/store/support/store_model.h"

#include <algorithm>
#include <set>

namespace pairstore {
namespace {

constexpr uint64_t kUnreadableValue = 1;
constexpr uint64_t kRegionBlockCount = 150;
constexpr uint64_t kVolumeBlockCount = kMaxVolumeSize / kBlockSize;
constexpr std::array<uint64_t, 2> kRegionStarts{0, kVolumeBlockCount - kRegionBlockCount};

}  // namespace

std::unique_ptr<OwnedBatch> StoreModel::apply_random_batch(std::mt19937_64& random,
                                                           bool may_clone) {
  auto owned = std::make_unique<OwnedBatch>();
  CheckpointBatch& batch = owned->batch;
  if (random() % 8 == 0) {
    VolumeId& volume_id = volume_ids_[random() % volume_ids_.size()];
    batch.volume_operations.push_back(replace_volume(volume_id, 0));
    volume_id = next_volume_id_++;
  }
  while (may_clone && random() % 6 == 0) {
    std::ranges::shuffle(volume_ids_, random);
    batch.volume_operations.push_back(replace_volume(volume_ids_[0], volume_ids_[1]));
  }
  if (random() % 3 == 0) erase_range(batch.zeroed_ranges.emplace_back(choose_range(random)));

  std::set<std::pair<VolumeId, uint64_t>> written_blocks;
  for (uint64_t range_count = random() % (random() % 4 == 0 ? 30 : 4); range_count > 0;
       --range_count) {
    const BlockRange range = choose_range(random);
    for (uint64_t index = 0; index < range.block_count; ++index) {
      written_blocks.emplace(range.volume_id, range.first_block + index);
    }
  }
  for (const auto& key : written_blocks) {
    const uint64_t value = values_[key] = random() % 300 == 0 ? kUnreadableValue : random();
    const std::byte* data = owned->blocks.emplace_back(make_block_(value)).data();
    batch.writes.push_back({key.first, key.second, data});
    if (value == kUnreadableValue) batch.writes.back().lost_sectors = kAllSectors;
  }

  metadata_.resize(random() % (3 * kBlockSize));
  std::ranges::generate(metadata_, [&] { return static_cast<std::byte>(random()); });
  owned->metadata = metadata_;
  batch.metadata = owned->metadata;
  return owned;
}

VolumeOperation StoreModel::replace_volume(VolumeId target_id, VolumeId source_id) {
  erase_range({target_id, 0, kVolumeBlockCount});
  for (auto entry = values_.lower_bound({source_id, 0});
       entry != values_.end() && entry->first.first == source_id; ++entry) {
    values_[{target_id, entry->first.second}] = entry->second;
  }
  return {target_id, source_id};
}

void StoreModel::erase_range(BlockRange range) {
  values_.erase(values_.lower_bound({range.volume_id, range.first_block}),
                values_.lower_bound({range.volume_id, range.first_block + range.block_count}));
}

BlockRange StoreModel::choose_range(std::mt19937_64& random) const {
  const std::vector<BlockRange> regions = list_ranges();
  const BlockRange region = regions[random() % regions.size()];
  const uint64_t max_block_count = random() % 4 == 0 ? 70 : 4;
  const uint64_t block_count = 1 + (random() % max_block_count);
  return {region.volume_id, region.first_block + (random() % (kRegionBlockCount - block_count + 1)),
          block_count};
}

std::vector<BlockRange> StoreModel::list_ranges() const {
  std::vector<BlockRange> ranges;
  for (const VolumeId volume_id : volume_ids_) {
    for (const uint64_t start : kRegionStarts) {
      ranges.push_back({volume_id, start, kRegionBlockCount});
    }
  }
  return ranges;
}

bool StoreModel::is_readable(BlockRange range) const {
  return std::none_of(values_.lower_bound({range.volume_id, range.first_block}),
                      values_.lower_bound({range.volume_id, range.first_block + range.block_count}),
                      [](const auto& entry) { return entry.second == kUnreadableValue; });
}

Bytes StoreModel::get_contents(BlockRange range) const {
  Bytes contents;
  for (uint64_t index = 0; index < range.block_count; ++index) {
    const auto entry = values_.find({range.volume_id, range.first_block + index});
    append_bytes(contents, make_block_(entry == values_.end() ? 0 : entry->second));
  }
  return contents;
}

}  // namespace pairstore
