#include "shelf/server/shelf_connections.h"
#include "unit/shelf/server/shelf_fixture.h"

namespace pairstore {
namespace {

using enum ErrorCode;
using enum ShelfOpcode;

class ShelfRequestLimitsTest : public ShelfFixture {
 protected:
  ShelfRequestLimitsTest() { reserve_epoch(1); }

  ErrorCode write_range(uint16_t disk_index, uint64_t offset, size_t length) {
    header_.disk_index = disk_index;
    header_.offset = offset;
    return execute_request(kWrite, std::string(length, 'x')).status;
  }
};

TEST_F(ShelfRequestLimitsTest, InvalidRequestsGetErrorReplies) {
  EXPECT_EQ(write_range(kMailboxDiskIndex, 0, kBlockSize), kInvalidArgument);
  EXPECT_EQ(write_range(1000, 0, kBlockSize), kInvalidArgument);
  EXPECT_EQ(write_range(kLogDiskIndex, kSectorSize, kBlockSize), kInvalidArgument);
  EXPECT_EQ(write_range(kLogDiskIndex, 0, kSectorSize), kInvalidArgument);
  EXPECT_EQ(write_range(kLogDiskIndex, 0, 0), kInvalidArgument);
  EXPECT_EQ(write_range(kLogDiskIndex, 0, kMaxDiskTransferSize + kBlockSize), kInvalidArgument);
  EXPECT_EQ(write_range(kLogDiskIndex, kMinJournalRegionSize, kBlockSize), kOutOfRange);
  EXPECT_EQ(write_range(kLogDiskIndex, -kBlockSize, 2 * kBlockSize), kOutOfRange);
  EXPECT_EQ(execute_request(ShelfOpcode{999}).status, kInvalidArgument);
  EXPECT_EQ(execute_request(kReserve, "\xff").status, kInvalidArgument);
  EXPECT_EQ(execute_request(kWriteMailbox, std::string(kMaxMailboxRecordSize + 1, 'x')).status,
            kInvalidArgument);
  EXPECT_EQ(write_range(kLogDiskIndex, kMinJournalRegionSize - kBlockSize, kBlockSize), kOk);
}

TEST_F(ShelfRequestLimitsTest, TruncatedRequestOrWrongServiceClosesTheConnection) {
  connection_->send_frame(FrameType::kShelfRequest, {view_as_bytes("short")});
  ASSERT_TRUE(run_until([&] { return close_error_.has_value(); }));
  EXPECT_EQ(close_error_->code, kProtocolError);
  connect_to_server(Service::kHost);
  ASSERT_TRUE(run_until([&] { return close_error_.has_value(); }));
  EXPECT_EQ(close_error_->code, kProtocolError);
}

TEST_F(ShelfRequestLimitsTest, ReadingPausesAtTheOutstandingLimitAndResumes) {
  send_request(kSync);
  auto complete_sync = intercept_operation("data0");
  for (size_t count = 1; count < ShelfConnections::kMaxOutstandingRequestCount; ++count) {
    send_request(kSync);
  }
  const uint64_t keepalive_id = send_request(kKeepalive);
  run_for(std::chrono::milliseconds(50));
  EXPECT_FALSE(replies_.contains(keepalive_id));
  complete_sync({});
  EXPECT_EQ(wait_for_reply(keepalive_id).status, kOk);
}

TEST_F(ShelfRequestLimitsTest, SlowReaderGetsEveryReply) {
  replies_.clear();
  connection_->set_reading_paused(true);
  header_.length = kMaxDiskTransferSize;
  constexpr size_t kReadCount = 3 * ShelfConnections::kMaxOutstandingBytes / kMaxDiskTransferSize;
  for (size_t count = 0; count < kReadCount; ++count) send_request(kRead);
  run_for(std::chrono::milliseconds(100));
  connection_->set_reading_paused(false);
  ASSERT_TRUE(run_until([&] { return replies_.size() == kReadCount; }));
  for (const auto& [id, reply] : replies_) EXPECT_EQ(reply.payload.size(), kMaxDiskTransferSize);
}

TEST_F(ShelfRequestLimitsTest, WriteLimitPacesDataWrites) {
  const TimePoint start_time = runtime_->get_time();
  server_->set_data_write_limit(100 * kBlockSize);
  for (int count = 0; count < 10; ++count) send_request(kWrite, block_);
  EXPECT_EQ(execute_request(kWrite, block_).status, kOk);
  EXPECT_GE(runtime_->get_time() - start_time, std::chrono::milliseconds(100));
}

TEST_F(ShelfRequestLimitsTest, WriteLimitExemptsLogAndMailboxAndCanBeRemoved) {
  server_->set_data_write_limit(1);
  send_request(kWrite, block_);
  const uint64_t throttled_id = send_request(kWrite, block_);
  EXPECT_EQ(write_range(kLogDiskIndex, 0, kBlockSize), kOk);
  EXPECT_EQ(execute_request(kWriteMailbox, "record").status, kOk);
  EXPECT_FALSE(replies_.contains(throttled_id));
  server_->set_data_write_limit(0);
  EXPECT_EQ(wait_for_reply(throttled_id).status, kOk);
}

}  // namespace
}  // namespace pairstore
