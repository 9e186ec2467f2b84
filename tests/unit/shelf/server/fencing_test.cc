#include "shelf/server/device_window.h"
#include "unit/shelf/server/shelf_fixture.h"

namespace pairstore {
namespace {

using enum ErrorCode;
using enum ShelfOpcode;
using ShelfFencingTest = ShelfFixture;

TEST_F(ShelfFencingTest, UnreservedShelfAdmitsNoIo) {
  EXPECT_EQ(execute_request(kKeepalive).status, kOk);
  EXPECT_EQ(execute_request(kWrite, block_).status, kSessionExpired);
  EXPECT_EQ(wait_for_reply(send_reserve(0, 0)).status, kInvalidArgument);
}

TEST_F(ShelfFencingTest, FormerHolderIsFenced) {
  reserve_epoch(1);
  const uint64_t reserve_id = send_reserve(2);
  wait_for_reply(reserve_id);
  for (const auto opcode :
       {kCheckReservation, kWriteMailbox, kRead, kWrite, kWriteDurable, kSync}) {
    const Reply reply = execute_request(opcode, block_);
    EXPECT_EQ(reply.status, kReservationConflict);
    EXPECT_EQ(reply.reserved_epoch, 2);
  }
  adopt_session(reserve_id);
  EXPECT_EQ(execute_request(kRead).payload, zero_block_);
  EXPECT_EQ(execute_request(kCheckReservation).status, kOk);
  const proto::ShelfState state = inspect_shelf();
  EXPECT_EQ(state.mailbox_record(), "");
  EXPECT_EQ(state.heartbeat_count(), 1);
  EXPECT_EQ(state.session_token(), 0);
}

TEST_F(ShelfFencingTest, OnlyTheHolderMayRepeatAnEpochAndItGetsANewToken) {
  reserve_epoch(5);
  EXPECT_EQ(wait_for_reply(send_reserve(4)).status, kReservationConflict);
  EXPECT_EQ(wait_for_reply(send_reserve(5, /*incarnation=*/2)).status, kReservationConflict);
  EXPECT_EQ(execute_request(kWrite, block_).status, kOk);
  EXPECT_EQ(wait_for_reply(send_reserve(5)).status, kOk);
  EXPECT_EQ(execute_request(kWrite, block_).status, kSessionExpired);
}

TEST_F(ShelfFencingTest, ReserveWaitsForAnAdmittedWrite) {
  reserve_epoch(1);
  send_request(kWrite, block_);
  auto complete_write = intercept_operation("data0");
  const uint64_t reserve_id = send_reserve(2);
  run_for(std::chrono::milliseconds(200));
  EXPECT_FALSE(replies_.contains(reserve_id));
  complete_write({});
  EXPECT_EQ(wait_for_reply(reserve_id).status, kOk);
}

TEST_F(ShelfFencingTest, ControlRequestsExecuteInOrderOfArrival) {
  reserve_epoch(1);
  send_request(kWriteMailbox, "before");
  const uint64_t reserve_id = send_reserve(2);
  EXPECT_EQ(execute_request(kWriteMailbox, "after").status, kReservationConflict);
  EXPECT_EQ(wait_for_state(reserve_id).mailbox_record(), "before");
}

TEST_F(ShelfFencingTest, RestartKeepsTheStateAndInvalidatesTheToken) {
  reserve_epoch(7);
  const std::string record(kMaxMailboxRecordSize, 'r');
  EXPECT_EQ(execute_request(kWriteMailbox, "old").status, kOk);
  EXPECT_EQ(execute_request(kWriteMailbox, record).status, kOk);
  EXPECT_EQ(execute_request(kWriteDurable, block_).status, kOk);
  const std::string expected_state = inspect_shelf().SerializeAsString();
  restart_server();
  EXPECT_EQ(execute_request(kWrite, zero_block_).status, kSessionExpired);
  EXPECT_EQ(inspect_shelf().SerializeAsString(), expected_state);
  EXPECT_EQ(inspect_shelf().mailbox_record(), record);
  EXPECT_EQ(wait_for_reply(send_reserve(6)).status, kReservationConflict);
  reserve_epoch(7);
  EXPECT_EQ(execute_request(kRead).payload, block_);
}

TEST_F(ShelfFencingTest, EpochSurvivesTheLossOfTheMailboxDisk) {
  reserve_epoch(7);
  std::filesystem::remove(get_disk_path("mailbox"));
  restart_server();
  EXPECT_EQ(inspect_shelf().reservation().epoch(), 7);
  EXPECT_EQ(inspect_shelf().reservation().home_owner(), "a");
}

TEST_F(ShelfFencingTest, ThrottledWriteNeitherDelaysAReserveNorLandsAfterIt) {
  reserve_epoch(1);
  server_->set_data_write_limit(1);
  EXPECT_EQ(execute_request(kWrite, zero_block_).status, kOk);
  const uint64_t write_id = send_request(kWrite, block_);
  reserve_epoch(2);
  EXPECT_EQ(wait_for_reply(write_id).status, kReservationConflict);
  EXPECT_EQ(execute_request(kRead).payload, zero_block_);
}

TEST_F(ShelfFencingTest, WriteThatWaitsForTheDeviceDoesNotLandAfterAReserve) {
  reserve_epoch(1);
  // A transfer that queues for longer than kMaxQueueingDelay closes the window until the device is
  // idle, which the first write prevents.
  send_request(kWrite, std::string(DeviceWindow::kMinSize, '\0'));
  auto complete_first_write = intercept_operation("data0");
  const uint64_t slow_write_id = send_request(kWrite, zero_block_);
  auto complete_slow_write = intercept_operation("data0");
  run_for(2 * DeviceWindow::kMaxQueueingDelay);
  complete_slow_write({});
  EXPECT_EQ(wait_for_reply(slow_write_id).status, kOk);

  const uint64_t queued_write_id = send_request(kWrite, block_);
  const uint64_t reserve_id = send_reserve(2);
  ASSERT_TRUE(run_until([this] { return server_->get_statistics().reserved_epoch == 2; }));
  ASSERT_FALSE(replies_.contains(queued_write_id));
  complete_first_write({});
  EXPECT_EQ(wait_for_reply(queued_write_id).status, kReservationConflict);
  adopt_session(reserve_id);
  EXPECT_EQ(execute_request(kRead).payload, zero_block_);
}

}  // namespace
}  // namespace pairstore
