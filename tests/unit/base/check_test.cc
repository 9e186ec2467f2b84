#include <gtest/gtest.h>

#include "base/error.h"

namespace pairstore {
namespace {

TEST(CheckDeathTest, PrintsBothOperandsOfAComparison) {
  const size_t offset = 8190;
  EXPECT_DEATH(PAIRSTORE_CHECK(offset + 2 <= 4096), R"(offset \+ 2 <= 4096 \(with 8192 and 4096)");
}

TEST(CheckDeathTest, PrintsTheErrorOfAResult) {
  const Status status = make_error(ErrorCode::kIoError, "disk 3 failed");
  EXPECT_DEATH(PAIRSTORE_CHECK(status), "with disk 3 failed");
}

TEST(CheckDeathTest, ComparesIntegersOfMixedSignednessByValue) {
  PAIRSTORE_CHECK(-1 < size_t{0});
  EXPECT_DEATH(PAIRSTORE_CHECK(-1 == SIZE_MAX), "with -1 and 18446744073709551615");
}

TEST(CheckTest, EvaluatesEachOperandAtMostOnce) {
  int call_count = 0;
  PAIRSTORE_CHECK(++call_count == 1 || ++call_count == 0);
  EXPECT_EQ(call_count, 1);
}

}  // namespace
}  // namespace pairstore
