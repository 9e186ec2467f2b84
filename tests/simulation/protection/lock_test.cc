#include "simulation/protection/protection_fixture.h"

namespace pairstore::simulation {
namespace {

using enum ErrorCode;
using namespace std::chrono_literals;

class LockTest : public ProtectionFixture {
 protected:
  LockTest() { EXPECT_EQ(run_command(make_snapshot("data", "locked", 30)), kOk); }

  ErrorCode delete_snapshot() { return run_command(make_deletion("data@locked", false)); }
};

TEST_F(LockTest, NoCommandDeletesALockedSnapshot) {
  add_volume("log", kMiB);
  ASSERT_EQ(run_command(make_snapshot("log", "locked")), kOk);
  EXPECT_EQ(delete_snapshot(), kFailedPrecondition);
  EXPECT_EQ(execute_command([](proto::Command& command) {
              *command.mutable_delete_snapshot() = make_snapshot("log", "locked").create_snapshot();
              command.mutable_delete_snapshot()->add_volume_names("data");
              command.set_is_forced(true);
            }),
            kFailedPrecondition);
  const VolumeId snapshot_id = query_volume("data@locked").id();
  EXPECT_EQ(execute_command([&](proto::Command& command) {
              command.mutable_protection()->mutable_purge_volumes()->add_volume_ids(snapshot_id);
            }),
            kOk);
  ASSERT_EQ(run_command(make_deletion("data", /*is_retained=*/false)), kOk);
  EXPECT_THAT(list_names(""), testing::ElementsAre("data@locked", "log", "log@locked"));
  run_for(29s);
  EXPECT_EQ(delete_snapshot(), kFailedPrecondition);
  run_for(2s);
  EXPECT_EQ(delete_snapshot(), kOk);
}

TEST_F(LockTest, LockGrowsUpToTheMaximumAndNeverShrinks) {
  EXPECT_EQ(run_command(make_lock("data", "locked", 20)), kFailedPrecondition);
  EXPECT_EQ(run_command(make_lock("data", "locked", 0)), kInvalidArgument);
  EXPECT_EQ(run_command(make_lock("data", "locked", 91 * 24 * 3600)), kInvalidArgument);
  EXPECT_EQ(run_command(make_lock("data", "locked", UINT64_MAX)), kInvalidArgument);
  EXPECT_EQ(run_command(make_snapshot("data", "other", UINT64_MAX)), kInvalidArgument);
  set_wall_clock_offset(1h);
  EXPECT_EQ(run_command(make_lock("data", "locked", 1)), kFailedPrecondition);
  set_wall_clock_offset({});
  EXPECT_EQ(run_command(make_lock("data", "locked", 40)), kOk);
  run_for(39s);
  EXPECT_EQ(delete_snapshot(), kFailedPrecondition);
  run_for(2s);
  EXPECT_EQ(delete_snapshot(), kOk);
}

TEST_F(LockTest, ForwardStepsAndOutagesDoNotShortenIt) {
  set_wall_clock_offset(std::chrono::days(1000));
  run_for(10s);
  restart_owner();
  stop_pool_for(60s);
  EXPECT_EQ(delete_snapshot(), kFailedPrecondition);
  // The time before the takeovers counts, except for that since the last record.
  run_for(25s);
  EXPECT_EQ(delete_snapshot(), kOk);
}

TEST_F(LockTest, RunningTimeAloneDoesNotEndIt) {
  set_wall_clock_offset(-20s);
  run_for(45s);
  EXPECT_EQ(delete_snapshot(), kFailedPrecondition);
  run_for(6s);
  EXPECT_EQ(delete_snapshot(), kOk);
}

TEST_F(LockTest, FullPoolRefusesWritesAndKeepsTheSnapshot) {
  ASSERT_EQ(write_range(data_id_, 0, 4 * kMiB), kOk);
  ASSERT_EQ(run_command(make_snapshot("data", "full", 30)), kOk);
  ASSERT_EQ(run_command(make_deletion("data")), kOk);
  const VolumeId filler_id = add_volume("filler", kGiB);
  for (uint64_t offset = 0; offset < 12 * kMiB; offset += 4 * kMiB) {
    ASSERT_EQ(write_range(filler_id, offset, 4 * kMiB), kOk);
  }
  EXPECT_EQ(write_range(filler_id, 12 * kMiB, kBlockSize), kNoSpace);
  EXPECT_EQ(world_.run_task(read_volume(client_, query_volume("data@full").id(), 0, kMiB)),
            Bytes(kMiB, std::byte{1}));
}

}  // namespace
}  // namespace pairstore::simulation
