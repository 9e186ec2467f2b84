#include "pool/requests/query_page.h"

#include <gtest/gtest.h>

namespace pairstore {
namespace {

TEST(QueryPageTest, ClientThatCannotPageGetsAnErrorAboveTheFrameLimit) {
  const proto::HostRecord host;
  const auto add_item = [](const proto::HostRecord& /*item*/) { return kMiB; };
  proto::QueryResult result;
  EXPECT_TRUE(fill_query_page(proto::Query(), std::vector(4, std::cref(host)), add_item, result));
  EXPECT_EQ(result.next_name(), "");
  const Status status =
      fill_query_page(proto::Query(), std::vector(8, std::cref(host)), add_item, result);
  EXPECT_EQ(status.error().code, ErrorCode::kLimitExceeded);
}

}  // namespace
}  // namespace pairstore
