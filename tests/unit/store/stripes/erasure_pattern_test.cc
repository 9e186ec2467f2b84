#include <gmock/gmock.h>

#include <set>

#include "store/stripes/erasure_code.h"
#include "unit/store/stripes/segment_array_fixture.h"

namespace pairstore {
namespace {

// Calls visit for every set of erased_count of the lowest column_count columns.
void visit_erasure_patterns(size_t column_count, size_t erased_count,
                            const std::function<void(stripes::ColumnSet)>& visit,
                            stripes::ColumnSet erased = {}) {
  if (erased_count == 0) {
    visit(erased);
    return;
  }
  for (size_t column = erased_count - 1; column < column_count; ++column) {
    visit_erasure_patterns(column, erased_count - 1, visit, stripes::ColumnSet(erased).set(column));
  }
}

// The parameter is the number of parity columns.
class ErasurePatternTest : public testing::TestWithParam<size_t> {};

TEST_P(ErasurePatternTest, EveryWidthDecodesEveryPattern) {
  constexpr size_t kCellSize = 64;  // The shortest that ISA-L's vector code takes.
  const size_t parity_count = GetParam();
  // Only metadata has more parity columns than a shelf has columns.
  const size_t max_column_count = std::min(kMaxColumnCount, kMaxShelfCount * parity_count);
  for (size_t column_count = parity_count + 1; column_count <= max_column_count; ++column_count) {
    const size_t data_count = column_count - parity_count;
    stripes::ErasureCode code(data_count, column_count);
    MemoryDiskArray::Block cells = make_test_block(column_count);
    stripes::ColumnPointers columns{};
    stripes::ColumnSet all_columns;
    for (size_t column = 0; column < column_count; ++column) {
      columns[column] = &cells[column * kCellSize];
      all_columns.set(column);
    }
    code.encode_parity(columns, kCellSize);
    size_t failure_count = 0;
    visit_erasure_patterns(column_count, parity_count, [&](stripes::ColumnSet erased) {
      stripes::ColumnPointers sources = columns;
      for (size_t column = 0; column < column_count; ++column) {
        if (erased[column]) sources[column] = nullptr;
      }
      for (size_t column = 0; column < data_count; ++column) {
        if (!erased[column]) continue;
        std::array<std::byte, kCellSize> output{};
        code.decode_column(sources, all_columns & ~erased, column, output);
        if (std::memcmp(output.data(), columns[column], kCellSize) != 0) ++failure_count;
      }
    });
    EXPECT_EQ(failure_count, 0) << data_count << "+" << parity_count;
  }
}

INSTANTIATE_TEST_SUITE_P(ParityCounts, ErasurePatternTest,
                         testing::Range<size_t>(1, kMaxParityColumnCount + 1));

// The parameter is the number of shelves.
class WideArrayTest : public SegmentArrayFixture, public testing::WithParamInterface<size_t> {
 protected:
  WideArrayTest() : SegmentArrayFixture(/*disks_per_shelf=*/2, /*seed=*/1, GetParam()) {
    commit_blocks(2 * get_column_count());
  }

  static size_t get_column_count() { return 2 * GetParam(); }

  void visit_disks(stripes::ColumnSet columns, const std::function<void(DiskAddress)>& visit) {
    for (size_t column = 0; column < get_column_count(); ++column) {
      if (columns[column]) visit(get_column_disk(1, column));
    }
  }
};

TEST_P(WideArrayTest, SegmentHasTwoColumnsOnEveryShelf) {
  ASSERT_EQ(descriptors_.at(1).column_count, get_column_count());
  EXPECT_EQ(descriptors_.at(1).data_column_count, get_column_count() - 2);
  std::set<DiskAddress> disks;
  visit_disks(~stripes::ColumnSet(), [&](DiskAddress disk) { disks.insert(disk); });
  EXPECT_THAT(disks, testing::UnorderedElementsAreArray(disks_.list_disks()));
}

TEST_P(WideArrayTest, ReadsWithoutAnyTwoDisks) {
  visit_erasure_patterns(get_column_count(), 2, [&](stripes::ColumnSet erased) {
    SCOPED_TRACE(erased.to_string());
    visit_disks(erased, [&](DiskAddress disk) { disks_.set_disk_available(disk, false); });
    expect_all_blocks_readable();
    visit_disks(erased, [&](DiskAddress disk) { disks_.set_disk_available(disk, true); });
  });
}

// Unlike an absent disk, a corrupt one has to be found by trying source sets.
TEST_P(WideArrayTest, ScrubRepairsAnyTwoCorruptCells) {
  visit_erasure_patterns(get_column_count(), 2, [&](stripes::ColumnSet erased) {
    SCOPED_TRACE(erased.to_string());
    for (size_t column = 0; column < get_column_count(); ++column) {
      if (erased[column]) disks_.corrupt_block(get_column_disk(1, column), 0);
    }
    run_scrub();
    EXPECT_THAT(list_defects(), testing::IsEmpty());
  });
  expect_all_blocks_readable();
}

TEST_P(WideArrayTest, ThreeCorruptCellsFailTheRead) {
  for (size_t column = 1; column <= 3; ++column)
    disks_.corrupt_block(get_column_disk(1, column), 0);
  EXPECT_EQ(bed_.run_task(read_blocks(blocks_)).error().code, ErrorCode::kCorruption);
}

TEST_P(WideArrayTest, DataWrittenWithoutAnyShelfSurvivesOneMoreDisk) {
  for (size_t shelf_index = 0; shelf_index < GetParam(); ++shelf_index) {
    while (!descriptors_.empty()) delete_segment(descriptors_.begin()->first);
    disks_.set_shelf_available(shelf_index, false);
    commit_blocks(2 * get_column_count(), SegmentWidth::kSingleParity);
    for (const DiskAddress disk : disks_.list_disks()) {
      if (disk.shelf_index == shelf_index) continue;
      disks_.set_disk_available(disk, false);
      expect_all_blocks_readable();
      disks_.set_disk_available(disk, true);
    }
    disks_.set_shelf_available(shelf_index, true);
  }
}

INSTANTIATE_TEST_SUITE_P(ShelfCounts, WideArrayTest,
                         testing::Range<size_t>(kQuorumShelfCount, kMaxShelfCount + 1));

}  // namespace
}  // namespace pairstore
