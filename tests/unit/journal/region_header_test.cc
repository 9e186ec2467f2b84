#include "journal/region_header.h"

#include <gtest/gtest.h>

#include <climits>

namespace pairstore {
namespace {

RegionHeader make_region_header() {
  return {.magic = kRegionMagic,
          .format_version = 1,
          .pool_name_crc = 2,
          .region_size = 3,
          .journal_id = 5,
          .boot_id = 6,
          .shelf_versions = {{{7, 8}, {9, 10}, {11, 12}}},
          .acknowledged = AcknowledgedPosition::from_lsn(14, 15),
          .controller_name_crc = 13};
}

TEST(RegionHeaderTest, EmptyBlockHasNoHeader) {
  EXPECT_FALSE(load_region_header(Bytes(kBlockSize)));
}

TEST(RegionHeaderTest, HeaderWithoutACopyIsLoaded) {
  const RegionHeader header = make_region_header();
  Bytes block(kBlockSize);
  copy_into(block, view_struct_bytes(header));
  const RegionHeader loaded = load_region_header(block).value_or(RegionHeader());
  EXPECT_EQ(copy_bytes(view_struct_bytes(loaded)), copy_bytes(view_struct_bytes(header)));
}

TEST(RegionHeaderTest, FlippedBitChangesOnlyAnId) {
  const RegionHeader header = make_region_header();
  Bytes intact_block(kBlockSize);
  store_region_header(header, intact_block);
  for (size_t bit_index = 0; bit_index < kBlockSize * CHAR_BIT; ++bit_index) {
    Bytes block = intact_block;
    block[bit_index / CHAR_BIT] ^= std::byte{1} << (bit_index % CHAR_BIT);
    RegionHeader loaded = load_region_header(block).value_or(RegionHeader());
    loaded.journal_id = header.journal_id;
    loaded.retained_journal_id = header.retained_journal_id;
    loaded.boot_id = header.boot_id;
    ASSERT_EQ(copy_bytes(view_struct_bytes(loaded)), copy_bytes(view_struct_bytes(header)))
        << "bit " << bit_index;

    store_region_header(header, block);
    const RegionHeader repaired = load_region_header(block).value_or(RegionHeader());
    ASSERT_EQ(copy_bytes(view_struct_bytes(repaired)), copy_bytes(view_struct_bytes(header)));
  }
}

}  // namespace
}  // namespace pairstore
