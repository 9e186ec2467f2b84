#include "host/nbd/export_claim.h"
#include "unit/host/nbd/nbd_fixture.h"

namespace pairstore::nbd {
namespace {

using namespace std::chrono_literals;
using enum Command;

class TransmissionTest : public NbdFixture {
 protected:
  TransmissionTest() {
    start_server({.total_memory_bytes = 192 * kKiB,
                  .connection_memory_bytes = 128 * kKiB,
                  .guaranteed_memory_bytes = 8 * kKiB});
  }

  size_t count_pool_requests() {
    deliver_messages();
    return pool_.requests.size();
  }

  void answer_pool_request(const Status& status = {}) {
    deliver_messages();
    pool_.requests.at(0)(status);
    pool_.requests.pop_front();
  }
};

TEST_F(TransmissionTest, AssemblesARequestThatArrivesByteByByte) {
  RawClient& client = open_export();
  const RequestHeader header{.command = kWrite, .cookie = 9, .length = kSectorSize};
  std::string payload;
  for (const std::byte byte : view_struct_bytes(header)) {
    client.send_message(byte);
    deliver_messages();
  }
  while (payload.size() < kSectorSize) {
    ASSERT_EQ(count_pool_requests(), 0);
    payload.push_back(static_cast<char>(payload.size()));
    client.send_message(payload.back());
  }
  answer_pool_request();
  EXPECT_EQ(pool_.last_written_data, payload);
  EXPECT_EQ(receive_message<SimpleReply>(client).cookie.get(), 9);
}

TEST_F(TransmissionTest, FailedReadHasNoPayload) {
  RawClient& client = open_export();
  client.send_request(kRead, 512);
  answer_pool_request(make_error(ErrorCode::kCorruption, "unreadable"));
  EXPECT_EQ(receive_message<SimpleReply>(client).error.get(), ErrorNumber::kIoError);
  EXPECT_EQ(client.input, "");
}

TEST_F(TransmissionTest, EmptyWriteAndUnknownCommandAreInvalid) {
  RawClient& client = open_export();
  for (const Command command : {kWrite, Command{99}}) {
    client.send_request(command);
    EXPECT_EQ(receive_message<SimpleReply>(client).error.get(), ErrorNumber::kInvalid);
  }
  client.send_message(RequestHeader{.magic = 0, .command = kTrim, .length = 512});
  EXPECT_EQ(count_pool_requests(), 0);
  EXPECT_TRUE(client.is_closed);
}

TEST_F(TransmissionTest, BoundsMemoryWithoutBlockingSmallRequests) {
  for (const size_t expected_count : {2, 3}) {
    RawClient& client = open_export();
    for (int count = 0; count < 3; ++count) client.send_request(kWrite, 64 * kKiB);
    EXPECT_EQ(count_pool_requests(), expected_count);
  }
  open_export().send_request(kWrite, 8 * kKiB);
  EXPECT_EQ(count_pool_requests(), 4);
  for (int count = 0; count < 7; ++count) answer_pool_request();
  EXPECT_EQ(count_pool_requests(), 0);
}

TEST_F(TransmissionTest, IncompleteWriteIsDroppedAndFreesItsMemory) {
  open_export().send_message(RequestHeader{.command = kWrite, .length = kMiB}, "partial");
  open_export().send_request(kRead, kMiB);
  EXPECT_EQ(count_pool_requests(), 0);
  clients_.pop_front();
  EXPECT_EQ(count_pool_requests(), 1);
  EXPECT_EQ(pool_.last_written_data, "");
}

TEST_F(TransmissionTest, AbandonedWriteDelaysOnlyItsOwnExport) {
  open_export("first").send_request(kWrite, 512);
  ASSERT_EQ(count_pool_requests(), 1);
  clients_.clear();
  open_export("first").send_request(kWrite, 512);
  EXPECT_EQ(count_pool_requests(), 1);
  open_export("second").send_request(kWrite, 512);
  EXPECT_EQ(count_pool_requests(), 2);
  answer_pool_request();
  EXPECT_EQ(count_pool_requests(), 2);
}

TEST_F(TransmissionTest, DisconnectRequestWaitsForEarlierReplies) {
  RawClient& client = open_export();
  client.send_request(kWrite, 512);
  client.send_request(kDisconnect);
  answer_pool_request();
  EXPECT_EQ(receive_message<SimpleReply>(client).error.get(), ErrorNumber::kSuccess);
  EXPECT_TRUE(client.is_closed);
}

TEST_F(TransmissionTest, ShutdownAnswersSubmittedRequestsAndAdmitsNoMore) {
  RawClient& client = open_export();
  client.send_request(kWrite, 512, /*cookie=*/1);
  ASSERT_EQ(count_pool_requests(), 1);
  const auto shutdown = server_->shut_down(1min, /*keeps_claims=*/false);
  client.send_request(kWrite, 512, /*cookie=*/2);
  ASSERT_EQ(count_pool_requests(), 1);
  answer_pool_request();
  EXPECT_EQ(receive_message<SimpleReply>(client).cookie.get(), 1);
  EXPECT_FALSE(shutdown.is_running());
}

TEST_F(TransmissionTest, NoSuccessorCanListenWhileRequestsAreDraining) {
  open_export().send_request(kWrite, 512);
  ASSERT_EQ(count_pool_requests(), 1);
  const auto shutdown = server_->shut_down(1min, /*keeps_claims=*/false);
  const RawClient& late_client = open_connection();
  deliver_messages();
  EXPECT_TRUE(late_client.is_closed);
  ScriptedPoolClient successor_pool;
  EXPECT_FALSE(start_nbd_server(runtime_, address_, {{"first", kVolumeId, &successor_pool}}));
  EXPECT_FALSE(successor_pool.has_session);
}

TEST_F(TransmissionTest, CloseCancelsWritesAlthoughTheExportHasAnotherClient) {
  open_export().send_request(kWrite, 512);
  open_export().send_request(kWrite, 512);
  ASSERT_EQ(count_pool_requests(), 2);
  clients_.pop_front();
  deliver_messages();
  EXPECT_EQ(pool_.cancellation_count, 1);
}

TEST_F(TransmissionTest, ResumptionCancelsWritesOnlyAfterADisconnectRequest) {
  RawClient& client = open_export();
  client.send_request(kWrite, 512);
  ASSERT_EQ(count_pool_requests(), 1);
  pool_.resumption_handlers.front()();
  client.send_request(kDisconnect);
  deliver_messages();
  EXPECT_EQ(pool_.cancellation_count, 0);
  pool_.resumption_handlers.front()();
  EXPECT_EQ(pool_.cancellation_count, 1);
}

TEST_F(TransmissionTest, AConnectionIsUnfinishedUntilItsDisconnectRequest) {
  RawClient& client = open_export();
  open_export();
  EXPECT_EQ(server_->list_unfinished_connections().front().named_count, 2);
  client.send_request(kDisconnect);
  clients_.pop_back();
  deliver_messages();
  EXPECT_EQ(server_->list_unfinished_connections().front().named_count, 1);
  EXPECT_EQ(server_->list_unfinished_connections().back().named_count, 0);
}

TEST_F(TransmissionTest, AClaimFailsIfTheGenerationHasChangedBeforeTheFirstAttach) {
  const NbdExport volume{
      .name = "first", .volume_id = kVolumeId, .client = &pool_, .claim_generation = 3};
  ExportClaim claim(volume);
  pool_.writer_change_count = 4;
  EXPECT_FALSE(claim.start_gateway().take_result());
  EXPECT_FALSE(claim.attach_volume().take_result());
  pool_.writer_change_count = 3;
  EXPECT_TRUE(claim.attach_volume().take_result());
  pool_.writer_change_count = 4;  // The pool fences the session that has attached.
  EXPECT_TRUE(claim.attach_volume().take_result());
}

}  // namespace
}  // namespace pairstore::nbd
