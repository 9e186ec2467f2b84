#include "unit/store/log/log_store_fixture.h"

#include <absl/strings/str_split.h>
#include <gmock/gmock.h>

#include "config/topology.h"

namespace pairstore {
namespace {

// Much faster than make_test_block().
MemoryDiskArray::Block make_block(uint64_t value) {
  std::array<uint64_t, kBlockSize / sizeof(uint64_t)> words;
  words.fill(value * 0x9e3779b97f4a7c15);
  return std::bit_cast<MemoryDiskArray::Block>(words);
}

std::multiset<std::string> split_lines(ByteSpan text) {
  return absl::StrSplit(std::string(view_as_text(text)), '\n');
}

}  // namespace

LogStoreFixture::LogStoreFixture(uint64_t seed, TreeShape tree_shape)
    : LogStoreFixture(make_pool_config(kCapacityBlocks * kBlockSize), seed, tree_shape) {}

LogStoreFixture::LogStoreFixture(const PoolConfig& pool, uint64_t seed, TreeShape tree_shape,
                                 size_t shelf_count)
    : random_(seed),
      bed_(pool, seed, shelf_count),
      disks_(bed_.get_disks()),
      cluster_(*bed_.make_environment().pool.cluster),
      tree_shape_(tree_shape) {
  cluster_.pairs[0].journal_size_bytes = 8 * kBatchBlocks * kBlockSize;
  reopen_store();
}

PoolConfig LogStoreFixture::make_pool_config(uint64_t capacity_bytes) {
  PoolConfig pool{.name = "pool", .capacity_bytes = capacity_bytes};
  pool.data_disk_size_bytes = get_default_data_disk_size(capacity_bytes, pool.data_disks_per_shelf);
  return pool;
}

LogStoreFixture::BlockSet LogStoreFixture::list_blocks(BlockRange range, uint64_t stride) {
  BlockSet blocks;
  for (uint64_t offset = 0; offset < range.block_count; offset += stride) {
    blocks.emplace(range.volume_id, range.first_block + offset);
  }
  return blocks;
}

LogStoreFixture::BlockSet LogStoreFixture::choose_blocks(BlockRange range, size_t count) {
  BlockSet blocks;
  while (blocks.size() < count) {
    blocks.emplace(range.volume_id, range.first_block + (random_() % range.block_count));
  }
  return blocks;
}

void LogStoreFixture::reopen_store() {
  disks_.crash_owner();
  store_.reset();
  StoreEnvironment environment = bed_.make_environment();
  environment.pool.cluster = &cluster_;
  environment.commit_root = std::bind_front(&LogStoreFixture::commit_root, this);
  store_ = std::make_unique<LogStore>(std::move(environment), tree_shape_);
  disks_.set_state_listener([this] { store_->handle_disk_state_change(); });
  const Status status = bed_.run_task(store_->open(root_));
  ASSERT_TRUE(status) << status.error().message;
}

Task<> LogStoreFixture::commit_root(std::string root) {
  ++reclaim_count_;
  co_await yield_to_event_loop(bed_.get_runtime());
  root_ = std::move(root);
  co_await yield_to_event_loop(bed_.get_runtime());
}

MemoryDiskArray::Block LogStoreFixture::make_volume_block(uint64_t value, uint64_t block_index) {
  return bed_.encrypt_block(
      make_compressed_block_ ? make_compressed_block_(value) : make_block(value), block_index);
}

std::unique_ptr<OwnedBatch> LogStoreFixture::apply_changes(const Changes& changes,
                                                           Volumes& volumes) {
  auto owned = std::make_unique<OwnedBatch>();
  owned->metadata = copy_bytes(view_as_bytes(std::to_string(next_value_++) + "\n"));
  owned->batch = {changes.volume_operations, changes.zeroed_ranges, {},
                  owned->metadata,           metadata_pages_,       feature_level_};
  for (const auto& [target_id, source_id] : changes.volume_operations) {
    volumes[target_id] = volumes[source_id];
  }
  for (const BlockRange& range : changes.zeroed_ranges) {
    auto& values = volumes[range.volume_id];
    values.erase(values.lower_bound(range.first_block),
                 values.lower_bound(range.first_block + range.block_count));
  }
  for (const auto& [volume_id, block_index] : changes.written_blocks) {
    volumes[volume_id][block_index] = next_value_;
    const std::byte* data =
        owned->blocks.emplace_back(make_volume_block(next_value_++, block_index)).data();
    owned->batch.writes.push_back({volume_id, block_index, data});
  }
  for (const Changes& later : changes.later_changes)
    owned->append_batch(apply_changes(later, volumes));
  if (make_compressed_block_) compress_all_volumes(owned->batch);
  return owned;
}

bool LogStoreFixture::try_commit_changes(const Changes& changes, uint64_t max_event_count) {
  if (HasFailure()) return true;
  // Only a crash needs the previous model, whose copy takes time proportional to the pool's size.
  Volumes volumes = max_event_count == UINT64_MAX ? std::move(volumes_) : volumes_;
  const std::unique_ptr<OwnedBatch> owned = apply_changes(changes, volumes);
  Task<Result<std::string>> checkpoint = store_->write_checkpoint(owned->batch);
  EXPECT_TRUE(bed_.run_until([&] { return !checkpoint.is_running() || max_event_count-- == 0; }));
  if (checkpoint.is_running()) {
    checkpoint = {};
    reopen_store();
    return false;
  }
  const Result<std::string> root = checkpoint.take_result();
  EXPECT_TRUE(root) << root.error().message;
  if (!root) return true;
  root_ = *root;
  volumes_ = std::move(volumes);
  metadata_ = concatenate_bytes(metadata_pages_);
  append_bytes(metadata_, owned->metadata);
  before_confirmation_();
  store_->confirm_checkpoint();
  return true;
}

bool LogStoreFixture::try_commit_overlapping(const Changes& first, const Changes& second,
                                             uint64_t event_count, bool should_crash) {
  Volumes volumes = volumes_;
  const std::unique_ptr<OwnedBatch> first_batch = apply_changes(first, volumes);
  const std::unique_ptr<OwnedBatch> second_batch = apply_changes(second, volumes);
  Task<Result<std::string>> first_checkpoint = store_->write_checkpoint(first_batch->batch);
  bed_.run_task(store_->compress_ahead(second_batch->batch));
  const std::string first_root = bed_.run_task(std::move(first_checkpoint)).value();
  Task<Result<std::string>> checkpoint = store_->write_checkpoint(second_batch->batch);
  const TimePoint deadline = bed_.get_runtime().get_time() + std::chrono::milliseconds(100);
  bed_.run_until([&] { return event_count-- == 0 || bed_.get_runtime().get_time() >= deadline; });
  EXPECT_TRUE(checkpoint.is_running());
  if (should_crash) {
    checkpoint = {};
    reopen_store();
    return false;
  }
  root_ = first_root;
  store_->confirm_checkpoint();
  root_ = bed_.run_task(std::move(checkpoint)).value();
  volumes_ = std::move(volumes);
  metadata_ = concatenate_bytes(metadata_pages_);
  append_bytes(metadata_, second_batch->metadata);
  store_->confirm_checkpoint();
  return true;
}

void LogStoreFixture::write_blocks(const BlockSet& blocks) {
  Changes changes;
  for (const auto& block : blocks) {
    if (changes.written_blocks.size() == kBatchBlocks) commit_changes(std::exchange(changes, {}));
    changes.written_blocks.insert(block);
  }
  commit_changes(changes);
}

void LogStoreFixture::overwrite_randomly(BlockRange range, size_t batch_count,
                                         size_t batch_blocks) {
  for (size_t index = 0; index < batch_count; ++index) {
    commit_changes({.written_blocks = choose_blocks(range, batch_blocks)});
  }
}

size_t LogStoreFixture::finish_background_work() {
  constexpr size_t kMaxCheckpointCount = 1000;
  size_t count = 0;
  for (; count < kMaxCheckpointCount && bed_.take_checkpoint_request(); ++count) commit_changes({});
  EXPECT_LT(count, kMaxCheckpointCount);
  return count;
}

Result<Bytes> LogStoreFixture::read_range(BlockRange range) {
  Bytes contents(range.block_count * kBlockSize, std::byte{0xee});
  std::optional<Status> status;
  store_->read_blocks(range, contents, [&](const Status& result) { status = result; });
  PAIRSTORE_CHECK(bed_.run_until([&] { return status.has_value(); }));
  if (!*status) return forward_error(*status);
  return contents;
}

void LogStoreFixture::expect_model_contents() {
  const Result<Bytes> metadata = bed_.run_task(store_->read_metadata());
  ASSERT_TRUE(metadata) << metadata.error().message;
  ASSERT_TRUE(split_lines(*metadata) == split_lines(metadata_));
  for (const auto& [volume_id, values] : volumes_) {
    const auto ranges = bed_.run_task(store_->find_allocated_ranges({volume_id, 0, kVolumeBlocks}));
    ASSERT_TRUE(ranges) << ranges.error().message;
    size_t allocated_count = 0;
    for (const BlockRange& range : *ranges) {
      Bytes expected;
      for (auto value = values.lower_bound(range.first_block);
           value != values.end() && value->first < range.first_block + range.block_count; ++value) {
        append_bytes(expected, make_volume_block(value->second, value->first));
      }
      ASSERT_TRUE(read_range(range) == expected)
          << "volume " << volume_id << ", block " << range.first_block;
      allocated_count += range.block_count;
    }
    ASSERT_EQ(allocated_count, values.size()) << "volume " << volume_id;
  }
}

void LogStoreFixture::expect_model_difference(VolumeId volume_id, VolumeId base_id) {
  auto values = volumes_.at(base_id);
  const auto& expected = volumes_.at(volume_id);
  for (uint64_t first_block = 0; first_block < kVolumeBlocks;) {
    const BlockRange rest{volume_id, first_block, kVolumeBlocks - first_block};
    const VolumeDifference difference =
        bed_.run_task(store_->compare_volumes(rest, base_id)).value();
    for (const BlockRange& range : difference.zeroed_ranges) {
      values.erase(values.lower_bound(range.first_block),
                   values.lower_bound(range.first_block + range.block_count));
    }
    for (const BlockRange& range : difference.written_ranges) {
      for (const auto& block : list_blocks(range)) values[block.second] = expected.at(block.second);
    }
    first_block = difference.end_block;
  }
  ASSERT_TRUE(values == expected) << "volume " << volume_id << ", base " << base_id;
}

void LogStoreFixture::expect_model_sharing() {
  std::map<uint64_t, size_t> reader_counts;
  for (const auto& [volume_id, values] : volumes_) {
    for (const auto& [block_index, value] : values) ++reader_counts[value];
  }
  std::map<VolumeId, uint64_t> exclusive_counts;
  for (std::optional<uint64_t> position = 0; position;) {
    const ExclusiveBlockCounts counts = bed_.run_task(store_->count_exclusive_blocks(*position));
    for (const auto& [volume_id, count] : counts.block_counts) exclusive_counts[volume_id] += count;
    position = counts.next_position;
  }
  constexpr uint64_t kSharingBlockCount = 200;
  constexpr VolumeId kMaxMeasuredVolumeId = 16;  // Each one takes a scan of its family.
  for (const auto& [volume_id, values] : volumes_) {
    uint64_t exclusive_count = 0;
    std::vector expected(kSharingBlockCount, BlockSharing::kHole);
    for (const auto& [block_index, value] : values) {
      const bool is_exclusive = reader_counts[value] == 1;
      exclusive_count += is_exclusive ? 1 : 0;
      if (block_index >= kSharingBlockCount) continue;
      expected[block_index] = is_exclusive ? BlockSharing::kExclusive : BlockSharing::kShared;
    }
    EXPECT_EQ(exclusive_counts[volume_id], exclusive_count) << "volume " << volume_id;
    EXPECT_LE(store_->get_volume_private_bytes(volume_id, std::nullopt),
              exclusive_count * kBlockSize);
    if (volume_id <= kMaxMeasuredVolumeId) {
      uint64_t shared_bytes = 0;
      for (std::optional<uint64_t> first_block = 0; first_block;) {
        const auto part =
            bed_.run_task(store_->count_shared_blocks(volume_id, *first_block)).value();
        shared_bytes += part.block_count * kBlockSize;
        first_block = part.next_block;
      }
      EXPECT_EQ(store_->get_volume_private_bytes(volume_id, shared_bytes),
                exclusive_count * kBlockSize);
    }
    EXPECT_EQ(bed_.run_task(store_->find_block_sharing({volume_id, 0, kSharingBlockCount})),
              expected);
  }
}

void LogStoreFixture::expect_consistent_store() {
  expect_model_contents();
  for (auto volume = volumes_.begin(); volume != volumes_.end(); ++volume) {
    // Nearby IDs are often consecutive snapshots.
    auto base = volume;
    for (int count = 0; count < 3 && ++base != volumes_.end(); ++count) {
      expect_model_difference(volume->first, base->first);
      expect_model_difference(base->first, volume->first);
    }
  }
  finish_background_work();
  expect_model_sharing();
  std::set<uint64_t> distinct_values;
  for (const auto& [volume_id, values] : volumes_) {
    EXPECT_EQ(store_->get_volume_used_bytes(volume_id), values.size() * kBlockSize);
    for (const auto& [block_index, value] : values) distinct_values.insert(value);
  }
  EXPECT_EQ(
      store_->get_usage().used_bytes + (make_compressed_block_ ? store_->get_saved_bytes() : 0),
      distinct_values.size() * kBlockSize);
  EXPECT_THAT(bed_.run_task(store_->verify_contents()), testing::IsEmpty());
  reopen_store();
  expect_model_contents();
}

}  // namespace pairstore
