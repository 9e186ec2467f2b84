#include "host/nbd/disconnect_scanner.h"
#include "unit/host/nbd/nbd_fixture.h"

namespace pairstore::nbd {
namespace {

// The simulated network has no half-close, and reports a close only through its stream.
class ScriptedConnectionOrder final : public ConnectionOrder {
 public:
  std::vector<uint64_t> hangup_ids;  // Connections are numbered from 1.

 private:
  std::vector<ConnectionId> take_hangups() override { return std::exchange(hangup_ids, {}); }
};

class ConnectionOrderTest : public NbdFixture {
 protected:
  ConnectionOrderTest() {
    const NbdExport volume{
        .name = "first", .volume_id = kVolumeId, .client = &pool_, .connection_order = order_};
    server_ = start_nbd_server(runtime_, address_, {volume}, {.connection_memory_bytes = 64 * kKiB})
                  .value();
  }

  size_t count_requests() {
    run_for(std::chrono::milliseconds(100));
    return pool_.requests.size();
  }

  std::shared_ptr<ScriptedConnectionOrder> order_ = std::make_shared<ScriptedConnectionOrder>();
};

TEST_F(ConnectionOrderTest, RequestWaitsForTheUnreadWritesOfASiblingThatHasHungUp) {
  RawClient& first = open_export();
  RawClient& second = open_export();
  first.send_request(Command::kWrite, 64 * kKiB);
  first.send_request(Command::kWrite, 512);
  first.send_request(Command::kDisconnect);
  ASSERT_EQ(count_requests(), 1);
  order_->hangup_ids = {1};
  second.send_request(Command::kWrite, 1024);
  ASSERT_EQ(count_requests(), 1);
  pool_.requests[0](Status());
  ASSERT_EQ(count_requests(), 2);
  EXPECT_EQ(pool_.last_written_data.size(), 512);
  pool_.requests[1](Status());
  EXPECT_EQ(count_requests(), 3);
}

TEST_F(ConnectionOrderTest, RequestDoesNotWaitForTheReadsOfASiblingThatHasHungUp) {
  RawClient& reader = open_export();
  RawClient& writer = open_export();
  for (int count = 0; count < 2; ++count) reader.send_request(Command::kRead, 64 * kKiB);
  reader.send_request(Command::kDisconnect);
  ASSERT_EQ(count_requests(), 1);
  order_->hangup_ids = {1};
  writer.send_request(Command::kWrite, 512);
  ASSERT_EQ(count_requests(), 2);
  EXPECT_EQ(pool_.last_written_data.size(), 512);

  pool_.requests[0](Status());
  ASSERT_EQ(count_requests(), 3);
  pool_.requests[2](Status());
  deliver_messages();
  EXPECT_EQ(reader.input.size(), 2 * (sizeof(SimpleReply) + (64 * kKiB)));
  EXPECT_TRUE(reader.is_closed);
}

TEST_F(ConnectionOrderTest, ResumptionCancelsTheUnreadWritesOfAConnectionThatHasHungUp) {
  RawClient& client = open_export();
  client.send_request(Command::kWrite, 64 * kKiB);
  client.send_request(Command::kWrite, 512);
  client.send_request(Command::kDisconnect);
  ASSERT_EQ(count_requests(), 1);
  order_->hangup_ids = {1};
  pool_.resumption_handlers.front()();
  EXPECT_EQ(pool_.cancellation_count, 1);
  pool_.requests[0](make_error(ErrorCode::kCancelled, "cancelled"));
  EXPECT_EQ(count_requests(), 1);
  EXPECT_TRUE(client.is_closed);
}

TEST_F(ConnectionOrderTest, UnreadWriteOfAClosedConnectionIsDropped) {
  RawClient& closed = open_export();
  open_export();
  closed.send_request(Command::kWrite, 512);
  ASSERT_EQ(count_requests(), 1);
  pool_.requests[0](Status());
  order_->hangup_ids = {1};
  closed.send_request(Command::kWrite, 512);
  EXPECT_EQ(count_requests(), 1);
}

TEST(DisconnectScannerTest, SkipsPayloadsInInputOfAnyPieces) {
  const RequestHeader disconnect{.command = Command::kDisconnect};
  const RequestHeader write{.command = Command::kWrite, .length = sizeof(disconnect)};
  const RequestHeader read{.command = Command::kRead, .length = 512};
  Bytes input;
  for (const RequestHeader& header : {write, disconnect, read, disconnect}) {
    append_bytes(input, view_struct_bytes(header));
  }
  for (size_t size = 0; size < input.size(); ++size) {
    DisconnectScanner scanner;
    scanner.scan_input(ByteSpan(input).first(size));
    EXPECT_FALSE(scanner.has_disconnect_request());
    scanner.scan_input(ByteSpan(input).subspan(size));
    EXPECT_TRUE(scanner.has_disconnect_request());
  }
}

TEST_F(ConnectionOrderTest, AbandonedConnectionCancelsNoWriteBeforeADisconnectRequest) {
  RawClient& writer = open_export();
  writer.send_request(Command::kWrite, 512);
  writer.send_request(Command::kDisconnect);
  ASSERT_EQ(count_requests(), 1);
  clients_.clear();
  open_export();
  clients_.clear();
  deliver_messages();
  EXPECT_EQ(pool_.volume_cancellation_count, 0);
}

TEST_F(ConnectionOrderTest, UnansweredReadDoesNotKeepTheClaimAtShutdown) {
  RawClient& client = open_export();
  client.send_request(Command::kRead, 512);
  ASSERT_EQ(count_requests(), 1);
  const auto shutdown = server_->shut_down(std::chrono::seconds(2), /*keeps_claims=*/false);
  run_for(std::chrono::seconds(3));
  EXPECT_EQ(pool_.closure_count, 1);
  EXPECT_TRUE(client.is_closed);
  EXPECT_EQ(client.input, "");
}

TEST_F(ConnectionOrderTest, UnansweredWriteKeepsTheClaimAtShutdown) {
  open_export().send_request(Command::kWrite, 512);
  ASSERT_EQ(count_requests(), 1);
  const auto shutdown = server_->shut_down(std::chrono::seconds(2), /*keeps_claims=*/false);
  run_for(std::chrono::seconds(3));
  EXPECT_FALSE(shutdown.is_running());
  EXPECT_EQ(pool_.closure_count, 0);
}

}  // namespace
}  // namespace pairstore::nbd
