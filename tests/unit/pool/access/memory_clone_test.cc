#include "runtime/condition.h"
#include "unit/pool/access/access_fixture.h"

namespace pairstore {
namespace {

using enum ErrorCode;

class MemoryCloneTest : public AccessFixture {
 protected:
  // The memory of a client process. A copy of it is a clone.
  struct Process {
    ClientId client_id = 0;
    std::vector<uint64_t> tokens;
    std::vector<uint32_t> timestamps;  // Of its writes, from sequence number 1.
  };

  MemoryCloneTest() {
    EXPECT_TRUE(cluster_.run_task(client_->open_session()));
    original_.client_id = client_->get_statistics().client_id;
  }

  std::unique_ptr<RawConnection> connect_to(size_t controller_index) {
    return open_raw(get_controller_endpoint(get_pool_as(alpha_), controller_index), Service::kHost);
  }

  std::optional<ErrorCode> bind_connection(Process& process, RawConnection& connection) {
    proto::ConnectionBinding binding;
    binding.set_token(++token_count_);
    binding.mutable_earlier_tokens()->Add(process.tokens.begin(), process.tokens.end());
    binding.set_last_sequence_number(process.timestamps.size());
    binding.set_first_timestamp_sequence_number(1);
    binding.mutable_timestamps()->Add(process.timestamps.begin(), process.timestamps.end());
    process.tokens.push_back(binding.token());
    return send_raw(connection,
                    {.client_id = process.client_id, .opcode = HostOpcode::kBindConnection},
                    view_as_bytes(binding.SerializeAsString()));
  }

  HostRequest issue_write(Process& process) {
    process.timestamps.push_back(last_timestamp_ += 2);
    return {.client_id = process.client_id,
            .sequence_number = process.timestamps.size(),
            .length = kSectorSize,
            .volume_id = kVolumeId,
            .opcode = HostOpcode::kWrite,
            .flags = last_timestamp_};
  }

  std::optional<ErrorCode> send_write(Process& process, RawConnection& connection) {
    return send_raw(connection, issue_write(process), sector_);
  }

  // Returns a connection of original_ that has carried a write.
  std::unique_ptr<RawConnection> start_original() {
    auto connection = connect_to(0);
    EXPECT_EQ(bind_connection(original_, *connection), kOk);
    EXPECT_EQ(send_write(original_, *connection), kOk);
    return connection;
  }

  // Returns once the partner serves.
  void take_over() {
    cluster_.kill_owner();
    EXPECT_EQ(read_sector(*administrator_), kOk);
  }

  std::unique_ptr<PoolClient> client_ = create_pool_client(
      cluster_.get_runtime(), get_pool_as(alpha_),
      {.identity = WriterIdentity{.machine_name = "one", .machine_id = 2, .boot_id = 1}});
  Process original_;
  uint64_t token_count_ = 0;
  uint32_t last_timestamp_ = 0;
};

TEST_F(MemoryCloneTest, CloneIsRefusedOnceItsOriginalHasWritten) {
  const auto connection = start_original();
  Process clone = original_;
  EXPECT_EQ(send_write(original_, *connection), kOk);
  const auto clone_connection = connect_to(0);
  EXPECT_EQ(bind_connection(clone, *clone_connection), kFenced);
  // The clone's write has the ID of the original's, and must not be taken for its duplicate.
  EXPECT_EQ(send_write(clone, *clone_connection), kUnavailable);
  EXPECT_EQ(bind_connection(clone, *connect_to(0)), kFenced);
  EXPECT_EQ(send_write(original_, *connection), kOk);
}

// An owner that was reverted with its memory has old bindings, and its ownership checks fail.
TEST_F(MemoryCloneTest, OwnerThatCannotConfirmItsOwnershipRefusesNoBinding) {
  const auto connection = start_original();
  const auto next_connection = connect_to(0);
  proto::ConnectionBinding binding;
  binding.set_token(++token_count_);
  const std::string payload = binding.SerializeAsString();
  const HostRequest request{.client_id = original_.client_id,
                            .opcode = HostOpcode::kBindConnection};
  cluster_.set_owner_isolated(true);
  next_connection->connection->send_frame(FrameType::kHostRequest,
                                          {view_struct_bytes(request), view_as_bytes(payload)});
  cluster_.run_task(sleep_for(cluster_.get_runtime(), std::chrono::milliseconds(100)));
  EXPECT_EQ(next_connection->result, std::nullopt);
  cluster_.set_owner_isolated(false);
  cluster_.run_until([&] { return next_connection->result.has_value(); });
  EXPECT_EQ(next_connection->result, kFenced);
}

TEST_F(MemoryCloneTest, OriginalIsRefusedOnceItsCloneHasWrittenAlsoAfterATakeover) {
  const auto connection = start_original();
  Process clone = original_;
  const auto clone_connection = connect_to(0);
  EXPECT_EQ(bind_connection(clone, *clone_connection), kOk);
  EXPECT_EQ(send_write(clone, *clone_connection), kOk);
  EXPECT_EQ(send_write(original_, *connection), kUnavailable);
  take_over();
  const auto next_connection = connect_to(1);
  EXPECT_EQ(send_write(original_, *next_connection), kUnavailable);
  EXPECT_EQ(bind_connection(original_, *next_connection), kFenced);
  EXPECT_EQ(bind_connection(clone, *connect_to(1)), kOk);
}

TEST_F(MemoryCloneTest, CloneWithACollidingWriteIsRefusedAfterATakeover) {
  const auto connection = start_original();
  Process clone = original_;
  EXPECT_EQ(send_write(original_, *connection), kOk);
  const HostRequest colliding_write = issue_write(clone);
  take_over();
  const auto clone_connection = connect_to(1);
  EXPECT_EQ(bind_connection(clone, *clone_connection), kFenced);
  EXPECT_EQ(send_raw(*clone_connection, colliding_write, sector_), kUnavailable);
  const auto next_connection = connect_to(1);
  EXPECT_EQ(bind_connection(original_, *next_connection), kOk);
  EXPECT_EQ(send_write(original_, *next_connection), kOk);
}

TEST_F(MemoryCloneTest, BindingCanListAFullWindowOfChanges) {
  const auto connection = start_original();
  Process clone = original_;
  while (original_.timestamps.size() < kSequenceWindowSize - 2) {
    issue_write(original_);
    issue_write(clone);
  }
  EXPECT_EQ(send_write(original_, *connection), kOk);
  issue_write(clone);
  EXPECT_EQ(bind_connection(clone, *connect_to(0)), kFenced);
  EXPECT_EQ(bind_connection(original_, *connect_to(0)), kOk);
}

TEST_F(MemoryCloneTest, RevertedProcessIsRefusedInANewSession) {
  const auto connection = start_original();
  Process reverted = original_;
  EXPECT_EQ(send_write(original_, *connection), kOk);
  proto::Command command;
  command.mutable_close_session();
  EXPECT_EQ(
      send_raw(
          *connection,
          {.client_id = original_.client_id, .sequence_number = 3, .opcode = HostOpcode::kCommand},
          view_as_bytes(command.SerializeAsString())),
      kOk);
  take_over();

  const auto next_connection = connect_to(1);
  const auto earlier_client = connect_as(beta_);
  EXPECT_TRUE(cluster_.run_task(earlier_client->open_session()));
  proto::OpenSession request;
  request.set_first_client_id(reverted.client_id);
  EXPECT_EQ(send_raw(*next_connection, {.opcode = HostOpcode::kOpenSession},
                     view_as_bytes(request.SerializeAsString())),
            kOk);
  reverted.client_id = earlier_client->get_statistics().client_id + 1;
  EXPECT_EQ(bind_connection(reverted, *next_connection), kFenced);
  EXPECT_EQ(send_write(reverted, *next_connection), kUnavailable);
}

TEST_F(MemoryCloneTest, DelayedBindingDoesNotTakeTheSessionBack) {
  start_original();
  Process earlier_state = original_;
  const auto connection = connect_to(0);
  EXPECT_EQ(bind_connection(original_, *connection), kOk);
  EXPECT_EQ(bind_connection(earlier_state, *connect_to(0)), kFenced);
  EXPECT_EQ(send_write(original_, *connection), kOk);
}

TEST_F(MemoryCloneTest, ClientFailsPermanentlyOnceItsCloneHasWritten) {
  start_original();
  const Status status = cluster_.run_task(start_write(*client_));
  ASSERT_EQ(get_code(status), kFenced);
  EXPECT_THAT(status.error().message, testing::HasSubstr("cloned or reverted"));
  EXPECT_EQ(read_sector(*client_), kFenced);
}

TEST_F(MemoryCloneTest, ClientBindsItsSessionAgainAfterATakeover) {
  EXPECT_EQ(write_sector(*client_), kOk);
  EXPECT_EQ(bind_connection(original_, *connect_to(0)), kFenced);
  Task<Status> unanswered_write = start_write(*client_);
  take_over();
  EXPECT_TRUE(cluster_.run_task(std::move(unanswered_write)));
  EXPECT_EQ(write_sector(*client_), kOk);
}

}  // namespace
}  // namespace pairstore
