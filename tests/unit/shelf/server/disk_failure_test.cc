#include <fstream>
#include <sstream>

#include "runtime/periodic_timer.h"
#include "unit/shelf/server/shelf_fixture.h"

namespace pairstore {
namespace {

using enum ErrorCode;
using enum ShelfOpcode;
using testing::HasSubstr;

class ShelfDiskFailureTest : public ShelfFixture {
 protected:
  ShelfDiskFailureTest() { reserve_epoch(1); }

  void overwrite_data_disk(std::string_view prefix) { std::fstream(data_path_) << prefix; }

  std::string read_data_disk() {
    return (std::ostringstream() << std::ifstream(data_path_).rdbuf()).str();
  }

  void expect_data_disk_rejected(const std::string& expected_failure) {
    const std::string original_content = read_data_disk();
    restart_server();
    reserve_epoch(2);
    EXPECT_THAT(inspect_shelf().disks(kFirstDataDiskIndex).failure(), HasSubstr(expected_failure));
    EXPECT_EQ(execute_request(kWrite, block_).status, kIoError);
    EXPECT_TRUE(read_data_disk() == original_content);
    ++header_.disk_index;
    EXPECT_EQ(execute_request(kWrite, block_).status, kOk);
  }

  // Restarts the server with shelf_timeout, sends a request, and returns the callback of its first
  // operation on the disk with that role. Until then, slow real I/O cannot count as a stall.
  Callback<Status> start_stalled_request(Duration shelf_timeout, const std::string& role,
                                         ShelfOpcode opcode, std::string_view payload = {}) {
    cluster_.settings.detection.shelf_timeout = shelf_timeout;
    intercepting_runtime_.pause_clock();
    restart_server();
    reserve_epoch(1);
    send_request(opcode, payload);
    Callback<Status> on_complete = intercept_operation(role);
    intercepting_runtime_.resume_clock();
    return on_complete;
  }

  const std::string data_path_ = get_disk_path("data0");
};

TEST_F(ShelfDiskFailureTest, FailedWriteOrSyncFailsEverySyncUntilTheNextReserve) {
  for (const ShelfOpcode opcode : {kWrite, kWriteDurable, kSync}) {
    const uint64_t request_id = send_request(opcode, block_);
    intercept_operation("data0")(io_error_);
    EXPECT_EQ(wait_for_reply(request_id).status, kIoError);
    EXPECT_EQ(execute_request(kSync).status, kIoError);
    EXPECT_EQ(execute_request(kSync).status, kIoError);
    reserve_epoch(1);
    EXPECT_EQ(execute_request(kSync).status, kOk);
  }
}

TEST_F(ShelfDiskFailureTest, SyncDoesNotOvertakeAFailingSync) {
  send_request(kSync);
  auto complete_sync = intercept_operation("data0");
  const uint64_t second_sync_id = send_request(kSync);
  run_for(std::chrono::milliseconds(100));
  complete_sync(io_error_);
  EXPECT_EQ(wait_for_reply(second_sync_id).status, kIoError);
}

TEST_F(ShelfDiskFailureTest, SyncFailureDuringAReserveIsReportedUnderTheNewToken) {
  send_request(kSync);
  auto complete_sync = intercept_operation("data0");
  const uint64_t reserve_id = send_reserve(1);
  intercept_operation("log")({});  // The label write shows that the reserve has started.
  complete_sync(io_error_);
  adopt_session(reserve_id);
  EXPECT_EQ(execute_request(kSync).status, kIoError);
}

TEST_F(ShelfDiskFailureTest, FailedMailboxWriteIsOverwrittenBeforeStateIsReported) {
  EXPECT_EQ(execute_request(kWriteMailbox, "durable").status, kOk);
  const uint64_t write_id = send_request(kWriteMailbox, "failed");
  intercept_operation("mailbox")(io_error_);
  EXPECT_EQ(wait_for_reply(write_id).status, kIoError);
  EXPECT_EQ(execute_request(kCheckReservation).status, kIoError);
  const uint64_t inspect_id = send_request(kInspect);
  intercept_operation("mailbox")(io_error_);
  EXPECT_EQ(wait_for_reply(inspect_id).status, kIoError);
  EXPECT_EQ(inspect_shelf().mailbox_record(), "durable");
}

TEST_F(ShelfDiskFailureTest, FailedLabelWriteFailsTheDiskUntilTheNextReserve) {
  const uint64_t reserve_id = send_reserve(2);
  intercept_operation("data0")(io_error_);
  adopt_session(reserve_id);
  EXPECT_EQ(wait_for_state(reserve_id).disks(kFirstDataDiskIndex).failure(), "injected failure");
  EXPECT_EQ(execute_request(kRead).status, kIoError);
  reserve_epoch(2);
  EXPECT_EQ(execute_request(kRead).status, kOk);
}

TEST_F(ShelfDiskFailureTest, FailedLogMarkerEndsTheSessionUntilTheNextReserve) {
  header_.disk_index = kLogDiskIndex;
  for (const std::string role : {"log", "mailbox"}) {
    // The marker is written heartbeat_interval after the write starts, which can precede the reply.
    const uint64_t previous_bytes = server_->get_statistics().log_written_bytes;
    const uint64_t write_id = send_request(kWriteDurable, block_);
    ASSERT_TRUE(
        run_until([&] { return server_->get_statistics().log_written_bytes > previous_bytes; }));
    auto complete_marker_write = intercept_operation(role);
    EXPECT_EQ(wait_for_reply(write_id).status, kOk);
    complete_marker_write(io_error_);
    EXPECT_EQ(execute_request(kCheckReservation).status, kSessionExpired) << role;
    reserve_epoch(1);
    EXPECT_EQ(execute_request(kCheckReservation).status, kOk) << role;
  }
}

TEST_F(ShelfDiskFailureTest, RemovedMailboxDiskFailsEveryControlRequest) {
  std::filesystem::remove(get_disk_path("mailbox"));
  for (const ShelfOpcode opcode : {kWriteMailbox, kCheckReservation, kInspect}) {
    EXPECT_EQ(execute_request(opcode).status, kIoError);
  }
  EXPECT_EQ(wait_for_reply(send_reserve(2)).status, kIoError);
}

TEST_F(ShelfDiskFailureTest, KeepalivesDoNotHideAStalledMailboxDisk) {
  constexpr Duration kTimeout = std::chrono::milliseconds(200);
  const auto stalled_write = start_stalled_request(kTimeout, "mailbox", kWriteMailbox, "record");
  run_for(2 * kTimeout);
  send_request(kKeepalive);
  ASSERT_TRUE(run_until([&] { return close_error_.has_value(); }));
  EXPECT_THAT(close_error_->message, HasSubstr("pool-mailbox.disk has completed no I/O"));
  EXPECT_EQ(close_error_->code, ErrorCode::kTimeout);
  connect_to_server(Service::kShelf);
  EXPECT_EQ(execute_request(kCheckReservation).status, kUnavailable);
}

TEST_F(ShelfDiskFailureTest, ReadOfAStalledDiskIsNoIoError) {
  constexpr Duration kTimeout = std::chrono::milliseconds(200);
  const auto stalled_write = start_stalled_request(kTimeout, "data0", kWrite, block_);
  ASSERT_TRUE(run_until([&] { return close_error_.has_value(); }));
  connect_to_server(Service::kShelf);
  EXPECT_EQ(execute_request(kRead).status, kUnavailable);
}

TEST_F(ShelfDiskFailureTest, ReservationExcludesAStalledDataDiskUntilItsIoHasFinished) {
  constexpr Duration kTimeout = std::chrono::milliseconds(500);
  auto complete_write = start_stalled_request(kTimeout, "data0", kWrite, block_);
  ASSERT_TRUE(run_until([&] { return close_error_.has_value(); }));
  // On a busy machine, the other disks can stall for a moment too.
  const auto try_reserve = [this] {
    connect_to_server(Service::kShelf);
    const uint64_t request_id = send_reserve(2);
    EXPECT_TRUE(run_until([&] { return replies_.contains(request_id) || close_error_; }));
    if (!replies_.contains(request_id) || replies_.at(request_id).status != kOk) return false;
    adopt_session(request_id);
    return true;
  };
  const auto reserve_until_success = [&] {
    for (int count = 0; !try_reserve(); ++count) PAIRSTORE_CHECK(count < 20);
    return wait_for_state(header_.request_id);
  };
  EXPECT_THAT(reserve_until_success().disks(kFirstDataDiskIndex).failure(), HasSubstr("stalled"));
  complete_write({});
  int count = 0;
  while (!reserve_until_success().disks(kFirstDataDiskIndex).failure().empty()) {
    ASSERT_LT(++count, 1000);
    run_for(std::chrono::milliseconds(10));
  }
}

TEST_F(ShelfDiskFailureTest, ReadsDoNotHideAStalledSync) {
  const auto stalled_sync = start_stalled_request(std::chrono::milliseconds(200), "data0", kSync);
  const PeriodicTimer read_timer(*runtime_, std::chrono::milliseconds(5), [this] {
    if (!close_error_) send_request(kRead);
  });
  ASSERT_TRUE(run_until([&] { return close_error_.has_value(); }));
  EXPECT_THAT(close_error_->message, HasSubstr("pool-data0.disk has completed no I/O"));
}

TEST_F(ShelfDiskFailureTest, RemovedDataDiskFailsAndReturnsEmptyWithANewId) {
  const uint64_t old_disk_id = inspect_shelf().disks(kFirstDataDiskIndex).disk_id();
  std::filesystem::remove(data_path_);
  EXPECT_EQ(execute_request(kWriteDurable, block_).status, kIoError);
  restart_server();
  reserve_epoch(1);
  EXPECT_NE(inspect_shelf().disks(kFirstDataDiskIndex).disk_id(), old_disk_id);
  EXPECT_EQ(execute_request(kRead).payload, zero_block_);
}

TEST_F(ShelfDiskFailureTest, InstallReplacesARemovedDiskWithoutARestart) {
  const uint64_t old_disk_id = inspect_shelf().disks(kFirstDataDiskIndex).disk_id();
  std::filesystem::remove(data_path_);
  EXPECT_NE(wait_for_state(send_request(kInstallDisk)).disks(kFirstDataDiskIndex).disk_id(),
            old_disk_id);
  EXPECT_EQ(execute_request(kWrite, block_).status, kSessionExpired);
  reserve_epoch(1);
  EXPECT_EQ(execute_request(kWrite, block_).status, kOk);
}

TEST_F(ShelfDiskFailureTest, TruncatedDiskIsRejected) {
  std::filesystem::resize_file(data_path_, kMiB);
  EXPECT_EQ(execute_request(kRead).status, kIoError);
  expect_data_disk_rejected("its size is 1048576 bytes");
}

TEST_F(ShelfDiskFailureTest, MisplacedDiskIsRejected) {
  std::filesystem::rename(get_disk_path("data1"), data_path_);
  expect_data_disk_rejected("labelled as disk 3");
}

TEST_F(ShelfDiskFailureTest, ForeignDiskWhoseLabelLoadsLateIsNotAdopted) {
  const auto assign_membership = [this](char uuid_byte) {
    proto::Membership membership;
    membership.set_pool_uuid(std::string(16, uuid_byte));
    EXPECT_EQ(execute_request(kAssignMembership, membership.SerializeAsString()).status, kOk);
  };
  assign_membership('f');
  std::filesystem::copy_file(data_path_, get_path("foreign"));
  assign_membership('o');
  server_.reset();
  std::filesystem::rename(get_path("foreign"), data_path_);

  // The label fails to load at the start and at the reserve.
  Callback<Status> complete_sync;
  intercepting_runtime_.intercept_next_operation(data_path_, complete_sync);
  restart_server();
  ASSERT_TRUE(run_until([&] { return complete_sync != nullptr; }));
  complete_sync(io_error_);
  const uint64_t reserve_id = send_reserve(2);
  intercept_operation("data0")(io_error_);
  adopt_session(reserve_id);

  assign_membership('o');
  const proto::DiskInfo disk = inspect_shelf().disks(kFirstDataDiskIndex);
  EXPECT_EQ(disk.membership().pool_uuid(), std::string(16, 'f'));
  EXPECT_THAT(disk.failure(), HasSubstr("another installation"));
}

TEST_F(ShelfDiskFailureTest, DiskWithCorruptLabelsIsRejected) {
  overwrite_data_disk(block_ + block_);
  expect_data_disk_rejected("label is missing or corrupt");
}

TEST_F(ShelfDiskFailureTest, ForeignDataAfterAZeroLabelAreaIsRejected) {
  overwrite_data_disk(std::string(64 * kKiB, '\0') + "superblock");
  expect_data_disk_rejected("label is missing or corrupt");
}

}  // namespace
}  // namespace pairstore
