#include <gtest/gtest.h>

#include "config/topology.h"
#include "store/stripes/array_state.h"
#include "store/stripes/capacity.h"

namespace pairstore::stripes {
namespace {

ArrayShape make_new_shape(uint64_t capacity_bytes, size_t disks_per_shelf, size_t shelf_count) {
  PoolConfig pool{.capacity_bytes = capacity_bytes,
                  .data_disks_per_shelf = disks_per_shelf,
                  .data_disk_size_bytes =
                      get_default_data_disk_size(capacity_bytes, disks_per_shelf, shelf_count)};
  const uint64_t file_size =
      get_target_data_disk_size(pool, get_columns_per_shelf(pool), shelf_count);
  return {grow_geometry(choose_geometry(pool, shelf_count), file_size, shelf_count), shelf_count,
          disks_per_shelf};
}

TEST(CapacityTest, EightShelvesNeedAtMost155RawBytesPer100UsableBytes) {
  for (const uint64_t capacity_bytes : {kGiB, 4 * kGiB, 100 * kGiB, 150 * kTiB}) {
    const uint64_t disk_size = get_target_data_disk_size({.capacity_bytes = capacity_bytes}, 2, 8);
    EXPECT_LE(16 * disk_size, capacity_bytes / 100 * 155) << capacity_bytes;
  }
}

TEST(CapacityTest, DefaultDisksOfferTheCapacityWithTheParityReserve) {
  for (size_t shelf_count = kQuorumShelfCount + 1; shelf_count <= kMaxShelfCount; ++shelf_count) {
    for (size_t disk_count = 1; disk_count <= kMaxDataDisksPerShelf; ++disk_count) {
      for (uint64_t capacity = kMiB; capacity < 256 * kTiB;
           capacity = align_up(capacity * 9 / 8, kMiB)) {
        SCOPED_TRACE(
            fmt::format("{} shelves, {} disks, {} bytes", shelf_count, disk_count, capacity));
        const ArrayShape shape = make_new_shape(capacity, disk_count, shelf_count);
        ASSERT_TRUE(shape.can_hold_with_parity(capacity));
        ASSERT_GE(shape.get_max_capacity_bytes(), capacity);
        ASSERT_LE(shape.geometry.rows_per_extent,
                  get_max_rows_per_extent(shape.geometry.columns_per_shelf, kMaxShelfCount));
      }
    }
  }
}

TEST(CapacityTest, EveryAddedShelfRaisesTheCapacity) {
  for (const uint64_t capacity : {64 * kMiB, kGiB, kTiB}) {
    ArrayShape shape = make_new_shape(capacity, 2, kQuorumShelfCount);
    while (shape.shelf_count < kMaxShelfCount) {
      const uint64_t previous_bytes = shape.get_max_capacity_bytes();
      ++shape.shelf_count;
      EXPECT_GT(shape.get_max_capacity_bytes(), previous_bytes);
      EXPECT_TRUE(shape.can_hold_with_parity(capacity));
    }
  }
}

TEST(DescriptorFormatTest, EveryWidthIsRestoredFromItsStoredForm) {
  for (uint32_t column_count = 2; column_count <= kMaxColumnCount; ++column_count) {
    SegmentDescriptor descriptor{.nonce = 7, .data_column_count = 1, .column_count = column_count};
    for (uint32_t column = 0; column < column_count; ++column)
      descriptor.columns[column] = {1, 2, column};
    const ByteSpan stored = view_stored_descriptor(descriptor);
    EXPECT_EQ(stored.size(), 24 + (8 * std::max(column_count, 9U)));
    ByteSpan input = stored;
    EXPECT_EQ(consume_stored_descriptor(input), descriptor);
    EXPECT_TRUE(input.empty());
    input = stored.first(stored.size() - 1);
    EXPECT_EQ(consume_stored_descriptor(input), std::nullopt);
  }
}

ArrayState make_state(size_t shelf_count) {
  ArrayState state{.geometry = {2, 96, 128}};
  for (size_t index = 0; index < 2 * shelf_count; ++index) {
    state.disks.push_back({.record = {.disk_id = index + 1},
                           .address = get_initial_disk_address(index, shelf_count)});
  }
  return state;
}

// Feature level 4 reads version 2, and refuses version 3.
TEST(DiskTableFormatTest, OnlyDataShelvesRaiseTheVersion) {
  const std::string narrow = encode_array_state(make_state(kQuorumShelfCount));
  EXPECT_EQ(narrow[0], 2);
  EXPECT_EQ(narrow.size(), 48 + (6 * 24));
  const std::string wide = encode_array_state(make_state(4));
  EXPECT_EQ(wide[0], 3);
  EXPECT_EQ(decode_array_state(wide)->disks.at(7).address, (DiskAddress{3, 1}));
}

TEST(DiskTableFormatTest, UnequalDisksRaiseTheVersion) {
  ArrayState state = make_state(kQuorumShelfCount);
  state.disks[1].extent_count = state.geometry.extents_per_disk;
  EXPECT_EQ(encode_array_state(state)[0], 2);
  ++state.disks[1].extent_count;
  EXPECT_EQ(encode_array_state(state)[0], 3);
  EXPECT_EQ(decode_array_state(encode_array_state(state))->disks.at(1).extent_count, 97);
}

TEST(DiskTableFormatTest, RefusesAnInconsistentTable) {
  const std::vector<std::function<void(ArrayState&)>> changes{
      [](ArrayState& state) { state.disks.pop_back(); },
      [](ArrayState& state) { state.disks[7].address.shelf_index = kMaxShelfCount; },
      [](ArrayState& state) { state.disks[7].address.slot_index = 0; },
      [](ArrayState& state) { state.disks[7].role = ShelfRole::kDraining; },
      [](ArrayState& state) {
        for (const size_t index : {0, 1, 4, 5}) state.disks[index].role = ShelfRole::kRetired;
      }};
  for (const auto& change : changes) {
    ArrayState state = make_state(4);
    change(state);
    EXPECT_FALSE(decode_array_state(encode_array_state(state)));
  }
}

}  // namespace
}  // namespace pairstore::stripes
