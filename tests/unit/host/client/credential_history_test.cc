#include "host/client/credential_history.h"

#include <gtest/gtest.h>

namespace pairstore {
namespace {

TEST(CredentialHistoryTest, LinksCredentialsOnlyThroughOverlaps) {
  CredentialHistory history;
  EXPECT_TRUE(history.are_linked(1, 1));
  EXPECT_FALSE(history.are_linked(1, 2));

  history.record_overlap(1, 3);
  history.record_overlap(2, 3);
  history.record_overlap(3, 1);
  history.record_overlap(4, 5);  // Credential 4 has revoked credential 3.
  EXPECT_TRUE(history.are_linked(1, 2));
  EXPECT_TRUE(history.are_linked(4, 5));
  EXPECT_FALSE(history.are_linked(3, 5));
}

}  // namespace
}  // namespace pairstore
