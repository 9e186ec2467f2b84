#include "in_place_store/in_place_store.h"

#include <gtest/gtest.h>

#include "unit/store_support/store_conformance.h"

namespace pairstore {
namespace {

class InPlaceStoreTest : public testing::TestWithParam<uint64_t> {};

TEST_P(InPlaceStoreTest, ConformsToTheModel) {
  check_store_conformance({.create_store = create_in_place_store}, GetParam());
}

TEST_P(InPlaceStoreTest, ConformsToTheModelWithLargeExtents) {
  check_store_conformance(
      {.create_store = create_in_place_store,
       .pool = {.name = "pool", .capacity_bytes = 256 * kMiB, .data_disk_size_bytes = 200 * kMiB}},
      GetParam());
}

INSTANTIATE_TEST_SUITE_P(Seeds, InPlaceStoreTest, testing::Range<uint64_t>(1, 6));

}  // namespace
}  // namespace pairstore
