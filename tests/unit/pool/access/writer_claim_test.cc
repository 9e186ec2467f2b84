#include "unit/pool/access/access_fixture.h"

namespace pairstore {
namespace {

using enum ErrorCode;
using WriterClaimTest = AccessFixture;

TEST_F(WriterClaimTest, SecondHostIsRefusedUntilTheLastClientOfTheFirstDetaches) {
  const auto gateway = connect_as(alpha_, "gateway");
  const auto library = connect_as(alpha_);
  const auto second = connect_as(beta_);
  EXPECT_TRUE(attach_volume(*gateway));
  EXPECT_EQ(write_sector(*library), kOk);
  cluster_.kill_owner();
  EXPECT_THAT(attach_volume(*second).error().message, testing::HasSubstr("host 'alpha'"));
  EXPECT_TRUE(detach_client(*gateway));
  EXPECT_EQ(write_sector(*second), kReservationConflict);
  EXPECT_EQ(read_sector(*second), kOk);
  EXPECT_TRUE(detach_client(*library));
  EXPECT_EQ(write_sector(*second), kOk);
}

TEST_F(WriterClaimTest, ClaimOutlivesACrashUntilTheRestartedClientDetaches) {
  EXPECT_TRUE(attach_volume(*connect_as(alpha_, "gateway")));
  EXPECT_EQ(write_sector(*connect_as(beta_)), kReservationConflict);
  const auto restarted = connect_as(alpha_, "gateway");
  EXPECT_TRUE(attach_volume(*restarted));
  EXPECT_TRUE(detach_client(*restarted));
  EXPECT_EQ(write_sector(*connect_as(beta_)), kOk);
}

TEST_F(WriterClaimTest, ForcedAttachFencesQueuedAndLaterWritesForGood) {
  const auto first = connect_as(alpha_);
  const auto second = connect_as(beta_);
  Task<Status> queued_write = queue_writes(*first);
  EXPECT_TRUE(attach_volume(*second, /*is_forced=*/true));
  EXPECT_TRUE(detach_client(*second));
  EXPECT_EQ(get_code(cluster_.run_task(std::move(queued_write))), kReservationConflict);
  cluster_.kill_owner();

  const auto restarted = connect_as(alpha_);
  EXPECT_EQ(write_sector(*restarted), kReservationConflict);
  EXPECT_EQ(get_code(attach_volume(*restarted)), kReservationConflict);
  EXPECT_TRUE(lift_fence("alpha"));
  EXPECT_TRUE(attach_volume(*restarted));
  EXPECT_EQ(write_sector(*restarted), kOk);
  EXPECT_EQ(write_sector(*first), kReservationConflict);
  EXPECT_EQ(get_code(attach_volume(*first, /*is_forced=*/true)), kReservationConflict);
}

TEST_F(WriterClaimTest, FencedClientStaysFencedInANewSession) {
  const auto first = connect_as(alpha_);
  EXPECT_EQ(write_sector(*first), kOk);
  const auto second = connect_as(alpha_);
  EXPECT_TRUE(attach_volume(*second, /*is_forced=*/true));

  const ClientId client_id = first->get_statistics().client_id;
  proto::Command close;
  close.mutable_close_session();
  const auto raw = open_raw(get_controller_endpoint(get_pool_as(alpha_), 0), Service::kHost);
  const HostRequest request{
      .client_id = client_id, .sequence_number = 100, .opcode = HostOpcode::kCommand};
  EXPECT_EQ(send_raw(*raw, request, view_as_bytes(close.SerializeAsString())), kOk);

  EXPECT_EQ(write_sector(*first), kReservationConflict);
  EXPECT_NE(first->get_statistics().client_id, client_id);
  EXPECT_EQ(write_sector(*second), kOk);
}

TEST_F(WriterClaimTest, SharedVolumeHasManyWriters) {
  const auto first = connect_as(alpha_);
  const auto second = connect_as(beta_);
  EXPECT_TRUE(attach_volume(*first));
  EXPECT_TRUE(administer([](auto& command) { command.mutable_access()->set_is_shared(true); }));
  EXPECT_TRUE(attach_volume(*second));
  EXPECT_EQ(write_sector(*first), kOk);
  EXPECT_EQ(write_sector(*second), kOk);
  EXPECT_EQ(get_code(attach_volume(*second, /*is_forced=*/true)), kFailedPrecondition);
  EXPECT_TRUE(administer([](auto& command) { command.mutable_access()->set_is_shared(false); }));
  EXPECT_EQ(write_sector(*second), kOk);
  EXPECT_EQ(write_sector(*first), kReservationConflict);
}

TEST_F(WriterClaimTest, OperatorMovesTheClaimBetweenHostsThatNeverAttach) {
  const auto first = connect_as(alpha_);
  EXPECT_EQ(write_sector(*first), kOk);
  for (const proto::HostRecord& host : {beta_, alpha_}) {
    EXPECT_TRUE(administer(
        [&](auto& command) { command.mutable_access()->set_writer_host_name(host.name()); }));
    EXPECT_EQ(write_sector(*first), kReservationConflict);
    EXPECT_EQ(write_sector(*connect_as(host)), kOk);
  }
}

TEST_F(WriterClaimTest, RestoreAndDeleteNeedForceWhileAHostHasTheClaim) {
  proto::Command::SnapshotSet snapshots;
  snapshots.set_name("s");
  snapshots.add_volume_names(kVolumeName);
  EXPECT_TRUE(administer([&](auto& command) { *command.mutable_create_snapshot() = snapshots; }));
  std::array<proto::Command, 2> changes;
  *changes[0].mutable_restore_snapshot() = snapshots;
  changes[1].mutable_delete_volume()->set_name(kVolumeName);
  for (proto::Command& change : changes) {
    const auto client = connect_as(alpha_);
    EXPECT_TRUE(attach_volume(*client));
    EXPECT_EQ(get_code(administer([&](auto& command) { command = change; })), kFailedPrecondition);
    EXPECT_EQ(write_sector(*client), kOk);
    change.set_is_forced(true);
    EXPECT_TRUE(administer([&](auto& command) { command = change; }));
    EXPECT_NE(write_sector(*client), kOk);
    EXPECT_EQ(lift_fence("alpha").has_value(), change.has_restore_snapshot());
  }
}

}  // namespace
}  // namespace pairstore
