#include "protocol/writer_name.h"
#include "runtime/condition.h"
#include "unit/pool/access/access_fixture.h"

namespace pairstore {
namespace {

using enum ErrorCode;

class WriterIdentityTest : public AccessFixture {
 protected:
  std::unique_ptr<PoolClient> connect_from(const std::string& origin,
                                           const std::string& instance_name = "",
                                           bool keeps_claims = false) {
    return create_pool_client(
        cluster_.get_runtime(), fuzz::FuzzCluster::get_pool(),
        {.instance_name = instance_name, .origin = origin, .keeps_claims = keeps_claims});
  }

  std::unique_ptr<PoolClient> connect_from_boot(uint64_t boot_id) {
    return create_pool_client(
        cluster_.get_runtime(), get_pool_as(alpha_),
        {.identity = WriterIdentity{.machine_name = "one", .machine_id = 2, .boot_id = boot_id}});
  }

  // Returns the first result that does not ask for a retry.
  ErrorCode attach_until_decided(PoolClient& client) {
    ErrorCode code = kClaimPending;
    while ((code = get_code(attach_volume(client))) == kClaimPending) {
      std::ignore = cluster_.run_task(sleep_briefly());
    }
    return code;
  }

  Task<Status> sleep_briefly() {
    co_await sleep_for(cluster_.get_runtime(), std::chrono::milliseconds(500));
    co_return Status();
  }

  proto::VolumeInfo query_volume(const std::string& name = kVolumeName) {
    return cluster_.run_task(administrator_->query_volumes(name)).value().volumes(0);
  }

  ErrorCode attach_with(PoolClient& client, proto::AccessCommand::AttachVolume conditions) {
    conditions.set_volume_id(kVolumeId);
    proto::Command command;
    *command.mutable_access()->mutable_attach_volume() = conditions;
    return get_code(cluster_.run_task(client.execute_command(command)));
  }

  ErrorCode restore_snapshot(bool is_forced) {
    proto::Command::SnapshotSet snapshots;
    snapshots.set_name("s");
    snapshots.add_volume_names(kVolumeName);
    std::ignore =
        administer([&](auto& command) { *command.mutable_create_snapshot() = snapshots; });
    return get_code(administer([&](proto::Command& command) {
      *command.mutable_restore_snapshot() = snapshots;
      command.set_is_forced(is_forced);
    }));
  }

  // Evicts the sessions of alpha, which has the same effect as their expiry.
  void expire_sessions() {
    const auto raw = open_raw(get_controller_endpoint(get_pool_as(alpha_), 0), Service::kHost);
    proto::OpenSession request;
    while (request.incarnation() < Settings().connections.max_count_per_host) {
      request.set_incarnation(request.incarnation() + 1);
      EXPECT_EQ(send_raw(*raw, {.opcode = HostOpcode::kOpenSession},
                         view_as_bytes(request.SerializeAsString())),
                kOk);
    }
  }

  // Repeats what a gateway of release 0.1.0 sends when it starts.
  std::unique_ptr<PoolClient> start_old_gateway(const std::string& node_name) {
    const auto temporary = connect_from("", "", /*keeps_claims=*/true);
    EXPECT_TRUE(attach_volume(*temporary));
    EXPECT_TRUE(detach_client(*temporary));
    auto gateway = connect_from("", "nbd:" + node_name + ":0123456789abcdef:/run/a.sock:v");
    std::ignore = attach_volume(*gateway);
    return gateway;
  }
};

TEST_F(WriterIdentityTest, FenceSurvivesRemappingRotationAndTakeover) {
  EXPECT_TRUE(attach_volume(*connect_as(alpha_, "gateway")));
  const auto second = connect_as(beta_);
  EXPECT_TRUE(attach_volume(*second, /*is_forced=*/true));
  EXPECT_TRUE(detach_client(*second));
  EXPECT_TRUE(
      administer([](auto& command) { command.mutable_access()->set_unmap_host_name("alpha"); }));
  map_volume(alpha_, /*is_read_only=*/false);
  const proto::HostRecord rotated = make_host("alpha", 0xaa, 2);
  put_host(rotated);
  cluster_.kill_owner();

  const auto restarted = connect_as(rotated, "gateway");
  EXPECT_THAT(attach_volume(*restarted).error().message, testing::HasSubstr("volume unfence"));
  EXPECT_EQ(write_sector(*restarted), kReservationConflict);
  EXPECT_EQ(get_code(lift_fence("beta")), kFailedPrecondition);
  EXPECT_TRUE(lift_fence("alpha"));
  EXPECT_EQ(write_sector(*restarted), kOk);
}

TEST_F(WriterIdentityTest, ClusterFileHasOneWritingMachine) {
  const auto gateway = connect_from("one:/a.sock", "a");
  EXPECT_TRUE(attach_volume(*gateway));
  for (const std::string origin : {"two:/a.sock", "two"}) {
    EXPECT_EQ(write_sector(*connect_from(origin)), kReservationConflict) << origin;
  }
  const uint64_t change_count = query_volume().writer_change_count();
  EXPECT_EQ(write_sector(*connect_from("one")), kReservationConflict);
  EXPECT_EQ(write_sector(*connect_from("one:/b.sock")), kReservationConflict);
  EXPECT_EQ(write_sector(*gateway), kOk);
  EXPECT_EQ(query_volume().writer_change_count(), change_count);
}

TEST_F(WriterIdentityTest, ForceFencesAnotherMachineOrTheOtherGatewaysOfItsOwn) {
  const auto take_and_release = [this](const std::string& origin) {
    const auto client = connect_from(origin);
    EXPECT_TRUE(attach_volume(*client, /*is_forced=*/true));
    EXPECT_TRUE(detach_client(*client));
  };
  EXPECT_TRUE(attach_volume(*connect_from("one:/a.sock")));
  take_and_release("one:/b.sock");
  EXPECT_EQ(write_sector(*connect_from("one:/a.sock")), kReservationConflict);
  EXPECT_EQ(write_sector(*connect_from("one:/b.sock")), kOk);
  take_and_release("two:/a.sock");
  EXPECT_EQ(write_sector(*connect_from("one:/c.sock")), kReservationConflict);
  take_and_release("one:/b.sock");
  EXPECT_EQ(write_sector(*connect_from("one:/c.sock")), kOk);
  EXPECT_EQ(write_sector(*connect_from("one:/a.sock")), kReservationConflict);
}

TEST_F(WriterIdentityTest, MachinesWithOneHostNameDifferByTheirMachineIds) {
  EXPECT_EQ(write_sector(*connect_from(make_machine_origin("localhost", "1111111111"))), kOk);
  EXPECT_EQ(write_sector(*connect_from(make_machine_origin("localhost", "2222222222"))),
            kReservationConflict);
}

TEST_F(WriterIdentityTest, NewBootWaitsForTheWholeTimeoutUnderOneOwner) {
  auto original = connect_from_boot(1);
  EXPECT_TRUE(attach_volume(*original));
  EXPECT_EQ(attach_until_decided(*connect_from_boot(2)), kReservationConflict);
  original.reset();
  for (int index = 0; index < 16; ++index) std::ignore = cluster_.run_task(sleep_briefly());
  cluster_.kill_owner();
  const TimePoint takeover_time = cluster_.get_runtime().get_time();
  EXPECT_EQ(attach_until_decided(*connect_from_boot(2)), kOk);
  EXPECT_GE(cluster_.get_runtime().get_time() - takeover_time, std::chrono::seconds(10));
  EXPECT_THAT(attach_volume(*connect_from_boot(1)).error().message, testing::HasSubstr("unfence"));
}

TEST_F(WriterIdentityTest, NamesakesOnTwoMachinesNeverBothWrite) {
  const auto connect = [this](uint64_t machine_id, uint64_t boot_id, const std::string& name) {
    const WriterIdentity identity{
        .machine_name = "one", .machine_id = machine_id, .boot_id = boot_id};
    return create_pool_client(cluster_.get_runtime(), get_pool_as(alpha_),
                              {.instance_name = name, .identity = identity});
  };
  const auto original = connect(2, 1, "database");
  EXPECT_EQ(write_sector(*original), kOk);
  const auto clone = connect(2, 2, "database");
  EXPECT_EQ(write_sector(*clone), kOk);
  cluster_.kill_owner();
  EXPECT_EQ(write_sector(*original), kFenced);

  // Another program keeps the claim on its machine.
  const auto backup = connect(2, 2, "backup");
  EXPECT_EQ(write_sector(*backup), kOk);
  EXPECT_EQ(write_sector(*connect(3, 3, "database")), kReservationConflict);
  EXPECT_EQ(write_sector(*clone), kFenced);
  EXPECT_EQ(write_sector(*backup), kOk);
}

TEST_F(WriterIdentityTest, OnlyItsOwnMachineReplacesAnAbandonedGateway) {
  const auto abandoned = connect_from("one:/a.sock", "a");
  EXPECT_TRUE(attach_volume(*abandoned));
  proto::AccessCommand::AttachVolume conditions;
  conditions.add_replaced_writer_names("administrator@one:/a.sock");
  EXPECT_EQ(attach_with(*connect_from("two:/b.sock"), conditions), kReservationConflict);
  EXPECT_EQ(write_sector(*abandoned), kOk);
  EXPECT_EQ(attach_with(*connect_from("one:/b.sock"), conditions), kOk);
  EXPECT_EQ(write_sector(*abandoned), kReservationConflict);
}

TEST_F(WriterIdentityTest, NamedProgramTakesItsClaimToAnotherMachine) {
  const auto first = connect_from("one", "database");
  EXPECT_TRUE(attach_volume(*first));
  const auto second = connect_from("two", "database");
  EXPECT_TRUE(attach_volume(*second));
  EXPECT_EQ(write_sector(*first), kFenced);
}

TEST_F(WriterIdentityTest, OldGatewaysRestartAndExcludeEachOther) {
  EXPECT_EQ(write_sector(*start_old_gateway("one")), kOk);
  EXPECT_EQ(write_sector(*start_old_gateway("two")), kReservationConflict);
  EXPECT_EQ(write_sector(*start_old_gateway("one")), kOk);
  const auto upgraded = connect_from(
      make_gateway_origin(make_machine_origin("one", "0123456789abcdef"), "/run/a.sock"));
  EXPECT_TRUE(attach_volume(*upgraded));
}

TEST_F(WriterIdentityTest, RestoreCountsAndFencesEveryWriterOfASharedVolume) {
  EXPECT_TRUE(administer([](auto& command) { command.mutable_access()->set_is_shared(true); }));
  const std::array writers{connect_as(alpha_), connect_from("one"), connect_from("")};
  for (const auto& writer : writers) {
    const auto only_writer = connect_as(beta_);
    EXPECT_TRUE(attach_volume(*only_writer));
    EXPECT_EQ(restore_snapshot(/*is_forced=*/false), kFailedPrecondition);
    EXPECT_TRUE(detach_client(*only_writer));
    EXPECT_TRUE(attach_volume(*writer));
    EXPECT_EQ(restore_snapshot(/*is_forced=*/false), kFailedPrecondition);
  }
  EXPECT_EQ(restore_snapshot(/*is_forced=*/true), kOk);
  for (const auto& writer : writers) EXPECT_EQ(write_sector(*writer), kReservationConflict);
  EXPECT_EQ(get_code(attach_volume(*connect_from("one"))), kReservationConflict);
  EXPECT_EQ(restore_snapshot(/*is_forced=*/false), kOk);
}

TEST_F(WriterIdentityTest, ResumptionNeedsTheSameContentsAndTheClaim) {
  proto::AccessCommand::AttachVolume conditions;
  *conditions.mutable_expected_identity() = query_volume().identity();
  conditions.set_is_resumption(true);
  EXPECT_EQ(attach_with(*connect_as(alpha_), conditions), kReservationConflict);
  EXPECT_TRUE(attach_volume(*connect_as(alpha_)));
  cluster_.kill_owner();
  EXPECT_EQ(attach_with(*connect_as(alpha_), conditions), kOk);
  EXPECT_EQ(restore_snapshot(/*is_forced=*/true), kOk);
  EXPECT_EQ(attach_with(*connect_as(alpha_), conditions), kDataLoss);
  *conditions.mutable_expected_identity() =
      query_volume(std::string(kVolumeName) + "@s").identity();
  EXPECT_EQ(attach_with(*connect_as(alpha_), conditions), kNotFound);
}

TEST_F(WriterIdentityTest, DeadProcessesWriteIsRefusedOnceItsSuccessorHasAttached) {
  const auto dead = connect_as(alpha_);
  const auto running = connect_as(alpha_);
  EXPECT_EQ(write_sector(*dead), kOk);
  EXPECT_EQ(write_sector(*running), kOk);
  EXPECT_TRUE(attach_volume(*connect_as(alpha_)));
  cluster_.kill_owner();
  EXPECT_EQ(write_sector(*running), kOk);

  const auto raw = open_raw(get_controller_endpoint(get_pool_as(alpha_), 1), Service::kHost);
  HostRequest request{.client_id = dead->get_statistics().client_id,
                      .sequence_number = 100,
                      .length = kSectorSize,
                      .volume_id = kVolumeId,
                      .opcode = HostOpcode::kWrite};
  EXPECT_EQ(send_raw(*raw, request, sector_), kWritesSuspended);

  // A delayed resumption admits no write that was sent before it.
  proto::Command resume;
  resume.mutable_access()->mutable_resume_writes();
  const HostRequest command{
      .client_id = request.client_id, .sequence_number = 102, .opcode = HostOpcode::kCommand};
  EXPECT_EQ(send_raw(*raw, command, view_as_bytes(resume.SerializeAsString())), kOk);
  request.sequence_number = 101;
  EXPECT_EQ(send_raw(*raw, request, sector_), kWritesSuspended);
}

TEST_F(WriterIdentityTest, ExpiredClientIsFencedOnceAnotherProcessReleasesItsClaim) {
  const auto reader = connect_from_boot(1);
  EXPECT_TRUE(cluster_.run_task(reader->open_session()));
  const auto paused = connect_from_boot(1);
  EXPECT_EQ(write_sector(*paused), kOk);
  expire_sessions();
  const auto sibling = connect_from_boot(1);
  EXPECT_TRUE(attach_volume(*sibling));
  EXPECT_TRUE(detach_client(*sibling));
  const auto other_machine = connect_as(beta_);
  EXPECT_EQ(write_sector(*other_machine), kOk);
  EXPECT_TRUE(detach_client(*other_machine));

  EXPECT_EQ(write_sector(*paused), kReservationConflict);
  cluster_.kill_owner();
  EXPECT_EQ(get_code(attach_volume(*paused)), kReservationConflict);
  EXPECT_EQ(write_sector(*reader), kOk);
}

TEST_F(WriterIdentityTest, ExpiredClientThatHasRejoinedItsClaimIsNotFenced) {
  const auto paused = connect_from_boot(1);
  EXPECT_EQ(write_sector(*paused), kOk);
  expire_sessions();
  EXPECT_EQ(write_sector(*paused), kOk);
  const auto sibling = connect_from_boot(1);
  EXPECT_TRUE(attach_volume(*sibling));
  EXPECT_TRUE(detach_client(*sibling));
  EXPECT_EQ(write_sector(*paused), kOk);
}

TEST_F(WriterIdentityTest, DeadProcessesForcedAttachIsRefusedOnceItsSuccessorHasAttached) {
  const auto successor = connect_as(beta_);
  auto dead = connect_as(alpha_);
  const auto running = connect_as(alpha_);
  for (PoolClient* client : {successor.get(), dead.get(), running.get()}) {
    EXPECT_TRUE(cluster_.run_task(client->open_session()));
  }
  const HostRequest request{.client_id = dead->get_statistics().client_id,
                            .sequence_number = 100,
                            .opcode = HostOpcode::kCommand};
  dead.reset();
  EXPECT_TRUE(attach_volume(*successor));
  cluster_.kill_owner();
  EXPECT_EQ(write_sector(*successor), kOk);

  proto::Command attach;
  attach.mutable_access()->mutable_attach_volume()->set_volume_id(kVolumeId);
  attach.mutable_access()->mutable_attach_volume()->set_is_forced(true);
  const auto raw = open_raw(get_controller_endpoint(get_pool_as(alpha_), 1), Service::kHost);
  EXPECT_EQ(send_raw(*raw, request, view_as_bytes(attach.SerializeAsString())), kWritesSuspended);
  EXPECT_EQ(write_sector(*successor), kOk);
  EXPECT_TRUE(attach_volume(*running, /*is_forced=*/true));
  EXPECT_EQ(write_sector(*successor), kReservationConflict);
}

TEST_F(WriterIdentityTest, ExitOfAClientKeepsTheClaimOfItsIdleSibling) {
  auto sibling = connect_from_boot(1);
  EXPECT_TRUE(attach_volume(*sibling));
  const auto job = connect_from_boot(1);
  EXPECT_TRUE(attach_volume(*job));
  EXPECT_TRUE(detach_client(*job));
  const auto other_host = connect_as(beta_);
  for (int step = 0; step < 60; ++step) {
    if (step == 30) sibling.reset();  // A crash after the exit keeps the claim too.
    std::ignore = cluster_.run_task(sleep_briefly());
    ASSERT_EQ(get_code(attach_volume(*other_host)), kReservationConflict);
  }
}

TEST_F(WriterIdentityTest, CrashBeforeTheNextKeepaliveAfterASiblingsExitKeepsTheClaim) {
  auto sibling = connect_from_boot(1);
  EXPECT_TRUE(attach_volume(*sibling));
  const auto job = connect_from_boot(1);
  EXPECT_TRUE(attach_volume(*job));
  EXPECT_TRUE(detach_client(*job));
  sibling.reset();
  const auto other_host = connect_as(beta_);
  for (int step = 0; step < 30; ++step) {
    std::ignore = cluster_.run_task(sleep_briefly());
    ASSERT_EQ(get_code(attach_volume(*other_host)), kReservationConflict);
  }
}

}  // namespace
}  // namespace pairstore
