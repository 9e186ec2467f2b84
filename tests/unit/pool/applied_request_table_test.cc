#include "pool/state/applied_request_table.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace pairstore {
namespace {

TEST(AppliedRequestTableTest, DropsOnlyTheOldestPageAfterACheckpointWithReorderedPages) {
  constexpr uint64_t kCapacity =
      AppliedRequestTable::kMaxPageCount * AppliedRequestTable::kDigestsPerPage;
  AppliedRequestTable table;
  for (uint64_t digest = 1; digest <= kCapacity; ++digest) table.add_digest(digest);
  std::vector<SharedBytes> pages = *table.list_pages();
  std::ranges::reverse(pages);
  proto::PoolMetadata metadata;
  ASSERT_TRUE(metadata.ParseFromString(std::string(view_as_text(concatenate_bytes(pages)))));

  AppliedRequestTable loaded;
  loaded.load(metadata);
  EXPECT_TRUE(loaded.contains_digest(1));
  loaded.add_digest(kCapacity + 1);
  EXPECT_FALSE(loaded.contains_digest(AppliedRequestTable::kDigestsPerPage));
  EXPECT_TRUE(loaded.contains_digest(AppliedRequestTable::kDigestsPerPage + 1));
  EXPECT_TRUE(loaded.contains_digest(kCapacity));
  EXPECT_TRUE(loaded.contains_digest(kCapacity + 1));
}

TEST(AppliedRequestTableTest, NewDigestEncodesOnlyTheLastPageAgain) {
  AppliedRequestTable table;
  for (uint64_t digest = 1; digest <= AppliedRequestTable::kDigestsPerPage + 1; ++digest) {
    table.add_digest(digest);
  }
  const SharedPageList previous_pages = table.list_pages();
  table.add_digest(UINT64_MAX);
  const SharedPageList pages = table.list_pages();
  ASSERT_EQ(pages->size(), 2);
  EXPECT_EQ(pages->front().get_bytes().data(), previous_pages->front().get_bytes().data());
  EXPECT_GT(pages->back().size(), previous_pages->back().size());
}

}  // namespace
}  // namespace pairstore
