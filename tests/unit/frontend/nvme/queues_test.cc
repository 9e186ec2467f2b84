#include "frontend/nvme/write_history.h"
#include "unit/frontend/nvme/nvme_fixture.h"

namespace pairstore::nvme {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;
using enum StatusCode;

class NvmeQueuesTest : public NvmeFixture {
 protected:
  // Leaves '2' in the first block, and a write of '1' on path_.io that waits in the pool.
  void submit_waiting_write() {
    limit_request_rate(1);
    ASSERT_EQ(write_block(path_, '2'), kSuccess);
    submit_write(path_, '1');
    world_.run_for(milliseconds(10));
  }

  void expect_waiting_write_cancelled() {
    world_.run_for(seconds(10));
    EXPECT_EQ(read_block_natively(), '2');
  }

  uint64_t read_controller_status() {
    const Capsule capsule{
        make_fabrics_command(FabricsType::kPropertyGet, 0, std::to_underlying(Property::kStatus))};
    const Response response = execute_command(*path_.admin, capsule);
    EXPECT_EQ(response.status, kSuccess);
    return response.result;
  }

  Path path_ = connect_path(0);
};

TEST_F(NvmeQueuesTest, HostGetsAsManyQueuesAsItRequests) {
  constexpr uint16_t kCoreCount = 384;
  EXPECT_EQ(execute_command(*path_.admin, make_set_queue_count(UINT16_MAX)).result,
            (kMaxIoQueueCount - 1U) * 0x10001U);
  EXPECT_EQ(execute_command(*path_.admin, make_set_queue_count(UINT16_MAX + 1)).status,
            kInvalidField);
  EXPECT_EQ(execute_command(*path_.admin, make_set_queue_count(kCoreCount)).result,
            (kCoreCount - 1U) * 0x10001U);
  std::vector<std::unique_ptr<InitiatorQueue>> queues;
  for (uint16_t queue_id = 2; queue_id <= kCoreCount; ++queue_id) {
    queues.push_back(connect_io_queue(path_, queue_id));
  }
  for (const auto& queue : queues) ASSERT_EQ(write_block(*queue, 'a'), kSuccess);
}

TEST_F(NvmeQueuesTest, EndOfOneQueueCancelsOnlyItsOwnCommands) {
  const auto other_queue = connect_io_queue(path_, 2);
  submit_waiting_write();
  const uint16_t other_id =
      other_queue->submit_command(make_write(kVolumeId, kSectorsPerBlock, Bytes(kBlockSize)));
  world_.run_for(milliseconds(10));
  path_.io.reset();
  EXPECT_EQ(wait_for_response(*other_queue, other_id).status, kSuccess);
  expect_waiting_write_cancelled();
}

TEST_F(NvmeQueuesTest, QueueCanBeConnectedAgainAfterTheLastOneHasEnded) {
  for (const char value : {'a', 'b'}) {
    path_.io.reset();
    world_.run_for(seconds(1));
    path_.io = connect_io_queue(path_, 1);
    EXPECT_EQ(write_block(path_, value), kSuccess);
    EXPECT_EQ(read_block_natively(), value);
  }
}

TEST_F(NvmeQueuesTest, QueueReplacesTheOneWithItsId) {
  submit_waiting_write();
  const auto replacement = connect_io_queue(path_, 1);
  EXPECT_EQ(write_block(path_, '1'), kConnectionClosed);
  expect_waiting_write_cancelled();
  EXPECT_EQ(write_block(*replacement, '3'), kSuccess);
}

TEST_F(NvmeQueuesTest, QueueWithAnotherHostIdentifierReplacesNothing) {
  ConnectOptions options = make_connect_options(host_);
  options.queue_id = 1;
  options.controller_id = path_.controller_id;
  options.host_identifier = 1;
  EXPECT_EQ(execute_command(*open_queue(), make_connect(options)).status, kControllerBusy);
  EXPECT_EQ(write_block(path_, 'a'), kSuccess);
}

TEST_F(NvmeQueuesTest, ResetEndsTheIoQueuesAndKeepsTheAdminQueue) {
  submit_waiting_write();
  EXPECT_EQ(execute_command(*path_.admin, make_set_configuration(0)).status, kSuccess);
  EXPECT_EQ(read_controller_status(), 0);
  EXPECT_EQ(write_block(path_, '1'), kConnectionClosed);
  expect_waiting_write_cancelled();

  // Each reset aborts the event request, which must not use up the admin queue.
  for (int count = 0; count < 2 * kMaxQueueSize; ++count) {
    ASSERT_EQ(execute_command(*path_.admin, make_enable()).status, kSuccess);
    path_.admin->submit_command({{.opcode = Opcode::kAsyncEventRequest}});
    ASSERT_EQ(execute_command(*path_.admin, make_set_configuration(0)).status, kSuccess);
  }
  execute_command(*path_.admin, make_enable());
  EXPECT_EQ(read_controller_status(), 1);
  EXPECT_EQ(write_block(*connect_io_queue(path_, 1), '3'), kSuccess);
}

TEST_F(NvmeQueuesTest, DisabledControllerAcceptsNoQueueAndEndsAfterTwoMinutes) {
  execute_command(*path_.admin, make_set_configuration(0));
  ConnectOptions options = make_connect_options(host_);
  options.queue_id = 1;
  options.controller_id = path_.controller_id;
  EXPECT_EQ(execute_command(*open_queue(), make_connect(options)).status, kControllerBusy);
  EXPECT_FALSE(wait_until_closed(*path_.admin, seconds(115)));
  EXPECT_TRUE(wait_until_closed(*path_.admin, seconds(10)));
}

TEST_F(NvmeQueuesTest, AWriteThatMayBeTheOriginalOfARetryMustBeRepeated) {
  const auto other_queue = connect_io_queue(path_, 2);
  ASSERT_EQ(write_block(path_, 'a'), kSuccess);
  ASSERT_EQ(write_block(*other_queue, 'a'), kSuccess);
  ASSERT_EQ(write_block(path_, 'b'), kSuccess);
  EXPECT_EQ(write_block(*other_queue, 'a'), kInternalPathError);
  EXPECT_EQ(read_block_natively(), 'b');
  EXPECT_EQ(write_block(*other_queue, 'a'), kSuccess);
}

TEST_F(NvmeQueuesTest, AnOverflowOfTheHistoryRefusesNoWrite) {
  const auto idle_queue = connect_io_queue(path_, 2);
  ASSERT_EQ(write_block(path_, 'a'), kSuccess);
  for (size_t count = 0; count < WriteHistory::kMaxWriteCount + 1; ++count) {
    ASSERT_EQ(write_block(path_, 'b'), kSuccess);
  }
  EXPECT_EQ(write_block(*idle_queue, 'a'), kSuccess);
  EXPECT_EQ(write_block(*idle_queue, 'c'), kSuccess);
}

}  // namespace
}  // namespace pairstore::nvme
