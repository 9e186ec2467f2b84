// Metadata survives one bad sector in each row and the loss of a shelf.
#include <gmock/gmock.h>

#include "config/topology.h"
#include "store/stripes/array_replica.h"
#include "store/stripes/stripe_header.h"
#include "unit/store/log/log_store_fixture.h"

namespace pairstore {
namespace {

class MetadataParityTest : public LogStoreFixture,
                           public testing::WithParamInterface<size_t /*disks_per_shelf*/> {
 protected:
  static constexpr BlockRange kRange{1, 0, kCapacityBlocks / 2};

  MetadataParityTest() : LogStoreFixture(make_pool(), /*seed=*/1) {}

  static PoolConfig make_pool() {
    PoolConfig pool{.name = "pool",
                    .capacity_bytes = kCapacityBlocks * kBlockSize,
                    .data_disks_per_shelf = GetParam()};
    pool.data_disk_size_bytes = get_target_data_disk_size(pool, get_columns_per_shelf(pool));
    return pool;
  }

  // Corrupts the metadata segments' cells on one disk of shelf 0.
  void corrupt_metadata_cells() {
    const stripes::ArrayLayout layout = store_->get_array().get_layout();
    for (const auto& [segment_id, segment] : layout.segments) {
      const SegmentColumn& first = segment.columns[0];
      const auto header = std::bit_cast<stripes::StripeHeader>(
          *disks_.get_disk_image(stripes::get_initial_disk_address(first.disk_index))
               .at(uint64_t{first.extent_index} * layout.rows_per_extent));
      if (header.entries[0].tag[0] == std::to_underlying(BlockKind::kData)) continue;
      const auto column = std::ranges::find(segment.columns, 0, &SegmentColumn::disk_index);
      for (uint64_t row = 0; row < segment.row_count; ++row) {
        disks_.corrupt_block({0, 0},
                             (uint64_t{column->extent_index} * layout.rows_per_extent) + row);
      }
    }
  }

  void expect_tolerance_of_bad_sectors_and_shelf_loss() {
    finish_background_work();
    corrupt_metadata_cells();
    disks_.set_shelf_available(1, false);
    reopen_store();
    expect_model_contents();
  }
};

TEST_P(MetadataParityTest, MapSurvivesBadSectorsAndShelfLoss) {
  write_blocks(list_blocks(kRange));
  overwrite_randomly(kRange, 50);
  expect_tolerance_of_bad_sectors_and_shelf_loss();
}

TEST_P(MetadataParityTest, MapOfEarlierFeatureLevelIsRewritten) {
  feature_level_ = get_required_level(Feature::kFamilyRuns);
  write_blocks(list_blocks(kRange));
  for (const auto& [segment_id, segment] : store_->get_array().get_layout().segments) {
    EXPECT_EQ(segment.column_count - segment.data_column_count, GetParam());
  }
  feature_level_ = get_required_level(Feature::kMetadataRedundancy);
  commit_changes({});
  expect_tolerance_of_bad_sectors_and_shelf_loss();
}

TEST_P(MetadataParityTest, MapWrittenWithAShelfDownIsRewritten) {
  commit_changes({});
  disks_.set_shelf_available(2, false);
  write_blocks(list_blocks(kRange));
  disks_.set_shelf_available(2, true);
  bed_.run_for(std::chrono::minutes(1));
  expect_tolerance_of_bad_sectors_and_shelf_loss();
}

TEST_P(MetadataParityTest, ScrubRepairsMetadataSegments) {
  write_blocks(list_blocks(kRange));
  corrupt_metadata_cells();
  store_->get_disk_manager().start_scrub();
  bed_.run_for(std::chrono::minutes(1));
  expect_consistent_store();
}

INSTANTIATE_TEST_SUITE_P(DisksPerShelf, MetadataParityTest, testing::Values(1, 2, 3));

}  // namespace
}  // namespace pairstore
