#include <gmock/gmock.h>

#include "base/crc32c.h"
#include "base/sector_checksum.h"
#include "config/topology.h"
#include "unit/store/log/damage_fixture.h"

namespace pairstore {
namespace {

// Returns blocks whose fragments have granule_count granules.
auto bind_fragment_size(size_t granule_count) {
  return [granule_count](uint64_t value) {
    const size_t random_size = (granule_count - 1) * kGranuleSize * 255 / 256;
    return make_compressible_block((3 * value) + 1, std::max(random_size, size_t{20}) - 12);
  };
}

TEST(FragmentTest, PointerKeepsEveryField) {
  for (const BlockAddress address :
       {make_block_address(1, 1), make_block_address(uint64_t{1} << 36U, 2047),
        make_block_address(3, 2048), make_block_address((1U << 26U) - 1, (1U << 26U) - 1)}) {
    const BlockPointer pointer = encode_fragment({address, 0x3ABCDEF, 61, kMaxFragmentGranules});
    ASSERT_TRUE(is_fragment(pointer));
    EXPECT_FALSE(has_lost_sectors(make_pointer_entry({}, pointer)));
    const Fragment fragment = decode_fragment(pointer);
    EXPECT_EQ(fragment.cell_address, address);
    EXPECT_EQ(fragment.cell_seed, 0x3ABCDEF);
    EXPECT_EQ(fragment.first_granule, 61);
    EXPECT_EQ(fragment.granule_count, kMaxFragmentGranules);
  }
}

TEST(FragmentTest, FragmentsOfOneCellHaveDistinctDeadMarks) {
  const auto get_index = [](uint32_t first_granule, uint32_t granule_count) {
    return make_dead_mark(
               encode_fragment({make_block_address(1, 5), 0, first_granule, granule_count}))
        .key.index;
  };
  for (uint32_t first = 0; first < kGranulesPerCell; ++first) {
    for (uint32_t count = 1; count <= kMaxFragmentGranules; ++count) {
      ASSERT_NE(get_index(first, count), 0);
      for (uint32_t later = first + count; later < kGranulesPerCell; ++later) {
        for (uint32_t later_count = 1; later_count <= kMaxFragmentGranules; ++later_count) {
          ASSERT_NE(get_index(first, count), get_index(later, later_count));
        }
      }
    }
  }
}

TEST(FragmentTest, SuffixGivesACellAnyChecksum) {
  MemoryDiskArray::Block cell = make_test_block(5);
  for (const uint32_t checksum : {0U, 1U, 0xDEADBEEFU}) {
    const uint32_t suffix =
        compute_crc32c_suffix(compute_crc32c(std::span(cell).first(kCellPayloadSize)), checksum);
    std::memcpy(&cell[kCellPayloadSize], &suffix, sizeof(suffix));
    EXPECT_EQ(compute_crc32c(cell), checksum);
  }
}

class CompressionTest : public LogStoreFixture {
 protected:
  static constexpr BlockRange kRange{1, 0, 1024};

  CompressionTest() {
    bed_.enable_encryption();
    reopen_store();
    make_compressed_block_ = bind_fragment_size(22);
  }

  uint64_t get_appended_bytes() const { return store_->get_usage().appended_bytes.host_data; }
};

TEST_F(CompressionTest, CodecRefusesAWrongChecksumAndDetectsEveryChangedByte) {
  FragmentCodec codec(bed_.make_environment().make_cipher);
  const MemoryDiskArray::Block block = bed_.encrypt_block(make_compressible_block(3, 700), 0);
  FragmentHeader header{.block_checksum = compute_crc32c(block) + 1, .lineage_id = kTestLineageId};
  Bytes fragment(kMaxFragmentSize);
  EXPECT_EQ(codec.compress_block(header, block.data(), fragment.data()), 0);
  --header.block_checksum;
  fragment.resize(codec.compress_block(header, block.data(), fragment.data()));
  ASSERT_FALSE(fragment.empty());
  MemoryDiskArray::Block expanded;
  ASSERT_TRUE(codec.expand_fragment(fragment, expanded.data()));
  EXPECT_EQ(expanded, block);
  for (std::byte& value : fragment) {
    value ^= std::byte{4};
    EXPECT_TRUE(!codec.expand_fragment(fragment, expanded.data()) || expanded == block);
    value ^= std::byte{4};
  }
}

TEST_F(CompressionTest, FragmentsContinueAcrossCells) {
  make_compressed_block_ = bind_fragment_size(38);  // No cell holds two.
  commit_changes({.written_blocks = list_blocks(kRange)});
  EXPECT_EQ(store_->get_used_bytes(), kRange.block_count * 38 * kGranuleSize);
  EXPECT_LT(get_appended_bytes(), store_->get_used_bytes() * 105 / 100);
  expect_consistent_store();
}

class CompressionAheadTest : public CompressionTest {
 protected:
  CompressionAheadTest() {
    bed_.start_encoder_threads(2);
    reopen_store();
    for (uint64_t index = 0; index < kRange.block_count; ++index) {
      // Every fifth block is incompressible.
      const MemoryDiskArray::Block& block = blocks_.emplace_back(bed_.encrypt_block(
          index % 5 == 4 ? make_test_block(index) : make_compressed_block_(index), index));
      batch_.writes.push_back({kRange.volume_id, index, block.data(), compute_crc32c(block)});
    }
    compress_all_volumes(batch_);
  }

  // The previous checkpoint lasts until the shelves return.
  void compress_during_checkpoint() {
    disks_.set_shelf_available(0, false);
    disks_.set_shelf_available(1, false);
    const CheckpointBatch empty_batch;
    Task<Result<std::string>> previous = store_->write_checkpoint(empty_batch);
    bed_.run_task(store_->compress_ahead(batch_));
    disks_.set_shelf_available(0, true);
    disks_.set_shelf_available(1, true);
    ASSERT_TRUE(bed_.run_task(std::move(previous)));
    store_->confirm_checkpoint();
  }

  size_t count_fragments() const {
    return std::ranges::count_if(batch_.writes,
                                 [](const BlockWrite& write) { return write.fragment_size > 0; });
  }

  void commit_and_verify_batch() {
    root_ = bed_.run_task(store_->write_checkpoint(batch_)).value();
    reopen_store();
    EXPECT_EQ(store_->get_used_bytes(), (820 * 22 * kGranuleSize) + (204 * kBlockSize));
    Bytes expected;
    for (const MemoryDiskArray::Block& block : blocks_) append_bytes(expected, block);
    EXPECT_TRUE(read_range(kRange) == expected);
    EXPECT_THAT(bed_.run_task(store_->verify_contents()), testing::IsEmpty());
  }

  std::deque<MemoryDiskArray::Block> blocks_;
  CheckpointBatch batch_;
};

TEST_F(CompressionAheadTest, CheckpointStoresTheFragments) {
  compress_during_checkpoint();
  EXPECT_EQ(count_fragments(), 820);
  commit_and_verify_batch();
}

TEST_F(CompressionAheadTest, CheckpointCompressesTheRemainingBlocks) {
  compress_during_checkpoint();
  for (BlockWrite& write : std::span(batch_.writes).subspan(333)) write.fragment_size.reset();
  commit_and_verify_batch();
}

TEST_F(CompressionAheadTest, NothingIsCompressedWithoutARunningCheckpoint) {
  bed_.run_task(store_->compress_ahead(batch_));
  EXPECT_EQ(count_fragments(), 0);
  commit_and_verify_batch();
}

TEST_F(CompressionAheadTest, DamagedBlockFailsTheCheckpoint) {
  blocks_[7][100] ^= std::byte{1};
  compress_during_checkpoint();
  const Result<std::string> root = bed_.run_task(store_->write_checkpoint(batch_));
  ASSERT_FALSE(root);
  EXPECT_EQ(root.error().code, ErrorCode::kStaleRequest);
}

TEST_F(CompressionTest, DisksHoldNoPlaintext) {
  write_blocks(list_blocks({1, 0, 8}));
  ASSERT_GT(store_->get_saved_bytes(), 0);
  for (uint64_t value = 1; value <= 10; ++value) {
    const MemoryDiskArray::Block plaintext = make_compressed_block_(value);
    for (const DiskAddress disk : disks_.list_disks()) {
      for (const auto& [index, cell] : disks_.get_disk_image(disk)) {
        ASSERT_FALSE(view_as_text(*cell).contains(view_as_text(plaintext).substr(64, 16)));
      }
    }
  }
}

TEST_F(CompressionTest, IncompressibleBlocksTakeNoAdditionalSpace) {
  make_compressed_block_ = make_test_block;
  write_blocks(list_blocks(kRange));
  overwrite_randomly(kRange, 16);
  EXPECT_EQ(store_->get_used_bytes(), kRange.block_count * kBlockSize);
  EXPECT_EQ(get_appended_bytes(), 2 * kRange.block_count * kBlockSize);
  expect_consistent_store();
}

TEST_F(CompressionTest, NothingIsCompressedBelowItsFeatureLevel) {
  feature_level_ = get_required_level(Feature::kCompression) - 1;
  write_blocks(list_blocks(kRange));
  EXPECT_EQ(get_appended_bytes(), kRange.block_count * kBlockSize);
  feature_level_ = kSupportedFeatureLevel;
  write_blocks(list_blocks(kRange));  // Its family has not counted its entries.
  EXPECT_EQ(store_->get_saved_bytes(), 0);
  write_blocks(list_blocks({2, 0, 64}));
  EXPECT_GT(store_->get_saved_bytes(), 0);
  expect_consistent_store();
}

TEST_F(CompressionTest, VerificationNeedsNoKey) {
  write_blocks(list_blocks(kRange));
  store_.reset();
  StoreEnvironment environment = bed_.make_environment();
  environment.make_cipher = nullptr;
  environment.is_read_only = true;
  store_ = std::make_unique<LogStore>(std::move(environment));
  ASSERT_TRUE(bed_.run_task(store_->open(root_)));
  EXPECT_THAT(bed_.run_task(store_->verify_contents()), testing::IsEmpty());
}

struct FullPoolCase {
  uint64_t capacity_bytes;
  size_t shelf_count;
  size_t disks_per_shelf;
  size_t granule_count;
};

std::ostream& operator<<(std::ostream& stream, const FullPoolCase& parameters) {
  return stream << parameters.capacity_bytes / kMiB << "MiB_" << parameters.shelf_count << "x"
                << parameters.disks_per_shelf << "_" << parameters.granule_count;
}

class FullCompressedPoolTest : public testing::WithParamInterface<FullPoolCase>,
                               public LogStoreFixture {
 protected:
  FullCompressedPoolTest() : LogStoreFixture(make_pool(), 1, {}, GetParam().shelf_count) {
    make_compressed_block_ = bind_fragment_size(GetParam().granule_count);
  }

  static PoolConfig make_pool() {
    PoolConfig pool{.name = "pool", .capacity_bytes = GetParam().capacity_bytes};
    pool.data_disks_per_shelf = GetParam().disks_per_shelf;
    pool.data_disk_size_bytes = 0;
    pool.data_disk_size_bytes =
        get_target_data_disk_size(pool, get_columns_per_shelf(pool), GetParam().shelf_count);
    return pool;
  }

  // As the pool counts it: with the part of the map that exceeds its allowance.
  uint64_t get_charged_bytes() const {
    const StoreUsage usage = store_->get_usage();
    const uint64_t allowance = (GetParam().capacity_bytes / 16) + kMiB;
    return usage.used_bytes + std::max(usage.map_bytes, allowance) - allowance;
  }
};

// The sizes leave the most of a short column unused, or have the most map entries per cell.
TEST_P(FullCompressedPoolTest, IsOverwrittenWithAShelfDown) {
  const uint64_t limit_bytes =
      get_allocation_limit(GetParam().capacity_bytes) - (kBatchBlocks * kBlockSize);
  BlockRange range{1, 0, 0};
  for (; get_charged_bytes() < limit_bytes && !HasFailure(); range.block_count += kBatchBlocks) {
    write_blocks(list_blocks({1, range.block_count, kBatchBlocks}));
  }
  EXPECT_GT(store_->get_saved_bytes(), 0);
  const size_t batch_count = std::min<size_t>(2 * range.block_count / kBatchBlocks, 300);
  overwrite_randomly(range, batch_count);
  disks_.set_shelf_available(1, false);
  overwrite_randomly(range, batch_count);
  expect_model_contents();
}

INSTANTIATE_TEST_SUITE_P(
    Sizes, FullCompressedPoolTest,
    testing::Values(FullPoolCase{kMiB, 3, 2, 42}, FullPoolCase{kMiB, 3, 3, 52},
                    FullPoolCase{kMiB, 8, 2, 32}, FullPoolCase{kMiB, 12, 3, 42},
                    FullPoolCase{8 * kMiB, 3, 2, 52}, FullPoolCase{16 * kMiB, 12, 3, 47},
                    FullPoolCase{16 * kMiB, 8, 2, 42}, FullPoolCase{2 * kMiB, 3, 2, 1}));

class CompressedDamageTest : public DamageFixture {
 protected:
  static constexpr BlockRange kRange{1, 0, 3200};

  CompressedDamageTest() {
    is_compressed_ = true;
    write_range(kRange);
  }

  // Damages only rows of compressed data.
  void damage_data_rows(uint64_t period) {
    for (const auto& [row_index, cell] : disks_.get_disk_image({0, 0})) {
      const ByteSpan payload = ByteSpan(*cell).first(kCellPayloadSize);
      bool has_fragment = false;
      for (size_t offset = 0; offset < payload.size(); offset += kGranuleSize) {
        ByteSpan granule = payload.subspan(offset);
        has_fragment |= consume_struct<FragmentHeader>(granule)->lineage_id == kTestLineageId;
      }
      if (has_fragment && random_() % period == 0) damage_row(row_index);
    }
  }

  // Keeps the blocks whose index modulo kStride is at most round, and so makes garbage beside them.
  void overwrite_others(uint64_t round) {
    Batch batch;
    for (uint64_t index = 0; index < kRange.block_count; ++index) {
      if (index % kStride > round) batch.writes.push_back({1, index});
      if (batch.writes.size() == kBatchBlocks) commit_batch(std::exchange(batch, {}));
    }
    commit_batch(batch);
  }

  void expect_exact_loss_report() {
    run_background_work();
    std::vector<SectorMask> reported;
    reported.reserve(kRange.block_count);
    for (uint64_t index = 0; index < kRange.block_count; ++index) {
      reported.push_back(get_reported_sectors(1, index));
    }
    EXPECT_GT(std::ranges::count(reported, kAllSectors), 0);
    for (uint64_t index = 0; index < kRange.block_count; ++index) {
      ASSERT_EQ(find_unreadable_sectors(1, index), reported[index]) << "block " << index;
    }
  }

  static constexpr uint64_t kStride = 16;
};

TEST_F(CompressedDamageTest, ScrubReportsExactlyTheUnreadableBlocks) {
  damage_data_rows(20);
  store_->get_disk_manager().start_scrub();
  expect_exact_loss_report();
  restore_rows();
  expect_no_loss();
}

TEST_F(CompressedDamageTest, TrimOfAnUnreadableFragmentFreesItAtOnce) {
  damage_data_rows(20);
  store_->get_disk_manager().start_scrub();
  run_background_work();
  const std::vector<LostRange> ranges = store_->get_loss_report()->ranges;
  ASSERT_FALSE(ranges.empty());
  for (const LostRange& range : ranges) {
    const uint64_t used_bytes = store_->get_used_bytes();
    commit_batch({.zeroed_ranges = {{1, range.offset / kBlockSize, 1}}});
    ASSERT_LT(store_->get_used_bytes(), used_bytes) << "offset " << range.offset;
  }
}

TEST_F(CompressedDamageTest, GarbageCollectionKeepsAndReportsUnreadableFragments) {
  damage_data_rows(20);
  for (int count = 0; count < 3; ++count) overwrite_others(0);
  run_background_work();
  EXPECT_THAT(store_->get_loss_report()->ranges, testing::Not(testing::IsEmpty()));
  restore_rows();
  expect_no_loss();
}

TEST_F(CompressedDamageTest, DiscardFreesTheSegmentsOfUnreadableFragments) {
  bool has_discarded = false;
  on_blocked_checkpoint_ = [&] { has_discarded |= store_->discard_unreadable_data().has_value(); };
  for (uint64_t round = 0; round + 1 < kStride && !has_discarded; ++round) {
    damage_data_rows(2);
    std::vector<uint64_t> readable_blocks;
    for (uint64_t index = 0; index < kRange.block_count; ++index) {
      if (find_unreadable_sectors(1, index) == 0) readable_blocks.push_back(index);
    }
    overwrite_others(round);
    for (const uint64_t index : readable_blocks) ASSERT_EQ(find_unreadable_sectors(1, index), 0);
  }
  ASSERT_TRUE(has_discarded);
  restore_rows();
  reopen_store();
  expect_exact_loss_report();
  EXPECT_THAT(store_->get_loss_report()->ranges,
              testing::Each(testing::Field(&LostRange::cause, LostRange::Cause::kDestroyed)));
  write_range(kRange);
  expect_no_loss();
}

}  // namespace
}  // namespace pairstore
