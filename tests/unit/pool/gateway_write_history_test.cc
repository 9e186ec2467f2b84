#include "pool/requests/gateway_write_history.h"

#include <gtest/gtest.h>

namespace pairstore {
namespace {

class GatewayWriteHistoryTest : public testing::Test {
 protected:
  using enum GatewayWriteHistory::Decision;

  // Sessions 1 and 3 are those of one gateway.
  explicit GatewayWriteHistoryTest(ClientId last_inherited_id = 0) : history_(last_inherited_id) {
    for (ClientId client_id = 1; client_id <= 3; ++client_id) {
      history_.add_session(client_id, 10 + (client_id % 2));
    }
  }

  GatewayWriteHistory::Decision write_block(ClientId client_id, uint64_t block_index) {
    const GatewayWriteHistory::Write write{client_id, resumption_ids_[client_id],
                                           block_index * kBlockSize, kBlockSize};
    const auto decision = history_.check_write(write, now_);
    if (decision == kApply) history_.record_write(write, last_client_id_);
    return decision;
  }

  void resume_session(ClientId client_id) { ++resumption_ids_[client_id]; }

  void start_both_gateways() {
    ASSERT_EQ(write_block(1, 100), kApply);
    ASSERT_EQ(write_block(2, 200), kSuspend);
    resume_session(2);
    ASSERT_EQ(write_block(2, 200), kApply);
  }

  GatewayWriteHistory history_;
  std::map<ClientId, uint64_t> resumption_ids_;
  ClientId last_client_id_ = 3;
  TimePoint now_;
};

TEST_F(GatewayWriteHistoryTest, SessionsOfOneGatewayNeverConflict) {
  for (size_t count = 0; count < 2 * GatewayWriteHistory::kMaxEntryCount; ++count) {
    ASSERT_EQ(write_block(1, 0), kApply);
    ASSERT_EQ(write_block(3, 0), kApply);
    now_ += std::chrono::seconds(1);
  }
}

TEST_F(GatewayWriteHistoryTest, OverlappingWriteNeedsAResumptionAfterItsRefusal) {
  start_both_gateways();
  EXPECT_EQ(write_block(1, 101), kApply);
  resume_session(1);
  EXPECT_EQ(write_block(1, 200), kSuspend);
  EXPECT_EQ(write_block(1, 102), kSuspend);
  resume_session(1);
  EXPECT_EQ(write_block(1, 200), kApply);
  EXPECT_EQ(write_block(3, 200), kSuspend);
}

TEST_F(GatewayWriteHistoryTest, WriteOfASilentSessionConflictsWithEveryRange) {
  start_both_gateways();
  now_ += 2 * GatewayWriteHistory::kSilenceTimeout;
  EXPECT_EQ(write_block(1, 101), kSuspend);
}

TEST_F(GatewayWriteHistoryTest, ForgottenWriteConflictsWithEveryRange) {
  start_both_gateways();
  for (size_t count = 0; count < GatewayWriteHistory::kMaxEntryCount; ++count) {
    ASSERT_EQ(write_block(2, 201), kApply);
  }
  EXPECT_EQ(write_block(1, 200), kSuspend);
}

TEST_F(GatewayWriteHistoryTest, SessionDoesNotConflictWithWritesBeforeItsOpening) {
  last_client_id_ = 1;
  ASSERT_EQ(write_block(1, 0), kApply);
  last_client_id_ = 2;
  EXPECT_EQ(write_block(2, 0), kApply);
}

TEST_F(GatewayWriteHistoryTest, BusyGatewayWaitsForAWriteThatHasBeenRefusedTwice) {
  start_both_gateways();
  for (int count = 0; count < 2; ++count) {
    ASSERT_EQ(write_block(2, 200), kApply);
    ASSERT_EQ(write_block(1, 200), kSuspend);
    resume_session(1);
  }
  EXPECT_EQ(write_block(2, 200), kRetry);
  EXPECT_EQ(write_block(2, 201), kApply);
  EXPECT_EQ(write_block(1, 200), kApply);
  EXPECT_EQ(write_block(2, 200), kSuspend);
}

TEST_F(GatewayWriteHistoryTest, PriorityOfAWriteThatIsNotRepeatedEnds) {
  start_both_gateways();
  for (int count = 0; count < 2; ++count) {
    ASSERT_EQ(write_block(2, 200), kApply);
    ASSERT_EQ(write_block(1, 200), kSuspend);
    resume_session(1);
  }
  now_ += GatewayWriteHistory::kMaxPriorityTimeout;
  EXPECT_EQ(write_block(2, 200), kApply);
}

class InheritedGatewayWriteHistoryTest : public GatewayWriteHistoryTest {
 protected:
  InheritedGatewayWriteHistoryTest() : GatewayWriteHistoryTest(/*last_inherited_id=*/1) {}
};

TEST_F(InheritedGatewayWriteHistoryTest, SessionOfAnEarlierOwnerResumesOnce) {
  EXPECT_EQ(write_block(3, 0), kApply);
  EXPECT_EQ(write_block(1, 0), kSuspend);
  resume_session(1);
  EXPECT_EQ(write_block(1, 0), kApply);
}

}  // namespace
}  // namespace pairstore
