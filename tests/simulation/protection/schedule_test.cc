#include "simulation/protection/protection_fixture.h"

namespace pairstore::simulation {
namespace {

using enum ErrorCode;
using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr uint64_t kIntervalSeconds = 10;
constexpr Duration kInterval = std::chrono::seconds(kIntervalSeconds);

class ScheduleTest : public ProtectionFixture {
 protected:
  ScheduleTest() {
    add_volume("log", kMiB);
    EXPECT_EQ(run_command(make_group("db", {"data", "log"})), kOk);
    run_for(kInterval - (get_true_time() % kInterval) + 1s);
  }

  Duration get_true_time() { return cluster_.get_operator_process().get_unix_time(); }
  void create_schedule(uint32_t keep_count, uint64_t lock_seconds = 0) {
    ASSERT_EQ(run_command(make_schedule("auto", "db", kIntervalSeconds, keep_count, lock_seconds)),
              kOk);
    run_for(1s);
  }
  // Returns the numbers of the periods that the volume's snapshots are named after, from 0.
  std::vector<int> list_periods(const std::string& volume_name) {
    const std::vector<std::string> names = list_names(volume_name + "@");
    std::vector<int> periods;
    for (int period = 0; period < 100; ++period) {
      const std::string name = make_scheduled_snapshot_name(
          "auto", first_period_start_ + (period * static_cast<int64_t>(kIntervalSeconds)));
      if (std::ranges::count(names, make_snapshot_name(volume_name, name)) > 0) {
        periods.push_back(period);
      }
    }
    return periods;
  }
  void run_until_period(int period) {
    run_for(std::chrono::seconds(first_period_start_ + 2) + (period * kInterval) - get_true_time());
  }
  std::string get_first_snapshot_name() const {
    return "data@" + make_scheduled_snapshot_name("auto", first_period_start_);
  }

  int64_t first_period_start_ =
      ((get_true_time() / kInterval) + 1) * static_cast<int64_t>(kIntervalSeconds);
};

TEST_F(ScheduleTest, EachPeriodHasOneRunThroughTakeovers) {
  create_schedule(100);
  for (int period = 1; period < 6; ++period) {
    // Just before, during and after the run.
    run_for(std::chrono::seconds(first_period_start_) + (period * kInterval) +
            ((period - 2) * 50ms) - get_true_time());
    restart_owner();
  }
  run_until_period(6);
  EXPECT_THAT(list_periods("data"), ElementsAre(0, 1, 2, 3, 4, 5, 6));
  EXPECT_EQ(list_periods("log"), list_periods("data"));
  EXPECT_EQ(query_volume(get_first_snapshot_name()).snapshot_group_size(), 2);
  EXPECT_EQ(get_owner_status().protection().missed_run_count(), 0);
}

TEST_F(ScheduleTest, DeletedSnapshotIsNotTakenAgainInItsPeriod) {
  create_schedule(3);
  ASSERT_EQ(run_command(make_deletion(get_first_snapshot_name())), kOk);
  restart_owner();
  run_until_period(1);
  EXPECT_THAT(list_periods("data"), ElementsAre(1));
}

TEST_F(ScheduleTest, RetentionSparesLockedMappedAndManualSnapshots) {
  create_schedule(2);
  ASSERT_EQ(
      run_command(make_lock("log", split_snapshot_name(get_first_snapshot_name()).second, 45)),
      kOk);
  ASSERT_EQ(execute_command([&](proto::Command& command) {
              command.mutable_access()->set_volume_name(get_first_snapshot_name());
              auto& host = *command.mutable_access()->mutable_map_volume()->mutable_host();
              host.set_name("backup");
              host.set_version(1);
              host.set_registration_id(7);
              host.set_credential_id(7);
            }),
            kOk);
  ASSERT_EQ(run_command(make_snapshot("data", "auto-19990101T000000Z")), kOk);
  run_until_period(4);
  EXPECT_THAT(list_periods("log"), ElementsAre(0, 3, 4));
  run_until_period(5);
  EXPECT_THAT(list_periods("log"), ElementsAre(4, 5));
  EXPECT_THAT(list_periods("data"), ElementsAre(0, 4, 5));
  EXPECT_EQ(list_names("data@auto-19990101T000000Z").size(), 1);
}

TEST_F(ScheduleTest, ClockStepsNeitherRepeatAPeriodNorStopTheScheduleNorEndLocks) {
  create_schedule(1, /*lock_seconds=*/25);
  set_wall_clock_offset(-kInterval);
  run_until_period(1);
  EXPECT_EQ(list_names("data@").size(), 2);  // With the volume.
  for (int day = 1; day <= 3; ++day) {
    set_wall_clock_offset(std::chrono::days(day));
    run_for(1s);
  }
  EXPECT_THAT(list_periods("data"), ElementsAre(0));
  set_wall_clock_offset({});
  run_until_period(3);
  EXPECT_THAT(list_periods("data"), ElementsAre(1, 2, 3));
}

TEST_F(ScheduleTest, OutageCountsAsMissedRuns) {
  create_schedule(10);
  stop_pool_for(3 * kInterval);
  run_for(1s);
  EXPECT_THAT(list_periods("data"), ElementsAre(0, 3));
  EXPECT_EQ(get_owner_status().protection().missed_run_count(), 2);
}

TEST_F(ScheduleTest, RunWithoutSpaceIsOverdueUntilItSucceeds) {
  ASSERT_EQ(write_range(data_id_, 0, 4 * kMiB), kOk);
  for (const auto& [name, size_bytes] : {std::pair("data", 0 * kMiB), {"filler", 10 * kMiB}}) {
    if (size_bytes > 0) add_volume(name, size_bytes);
    proto::Command command;
    command.mutable_set_volume_limits()->set_name(name);
    command.mutable_set_volume_limits()->mutable_limits()->set_is_reserved(true);
    ASSERT_EQ(run_command(command), kOk);
  }
  create_schedule(10);
  run_until_period(2);
  EXPECT_THAT(list_periods("log"), IsEmpty());
  const proto::ProtectionStatus status = get_owner_status().protection();
  ASSERT_EQ(status.overdue_schedule_count(), 1);
  EXPECT_THAT(status.overdue_schedules(0).reason(), testing::HasSubstr("would reserve"));
  ASSERT_EQ(run_command(make_deletion("filler")), kOk);
  run_for(6s);
  EXPECT_THAT(list_periods("log"), ElementsAre(2));
  EXPECT_EQ(get_owner_status().protection().overdue_schedule_count(), 0);
}

TEST_F(ScheduleTest, ScheduleFollowsItsGroupAndReturnsWithUndeletedVolumes) {
  create_schedule(10);
  add_volume("index", kMiB);
  proto::Command change;
  *change.mutable_protection()->mutable_add_to_group() =
      make_group("db", {"index"}).protection().create_group();
  ASSERT_EQ(run_command(change), kOk);
  *change.mutable_protection()->mutable_remove_from_group() =
      make_group("db", {"log"}).protection().create_group();
  ASSERT_EQ(run_command(change), kOk);
  run_until_period(1);
  EXPECT_THAT(list_periods("index"), ElementsAre(1));
  EXPECT_THAT(list_periods("log"), ElementsAre(0));
  change.mutable_protection()->set_delete_group_name("db");
  EXPECT_EQ(run_command(change), kFailedPrecondition);

  const std::string index_uuid = query_volume("index").identity().uuid();
  for (const char* name : {"data", "index"}) ASSERT_EQ(run_command(make_deletion(name)), kOk);
  EXPECT_THAT(list_names(kScheduleSelector), IsEmpty());
  ASSERT_EQ(run_command(make_undeletion(data_uuid_, "data")), kOk);
  run_until_period(2);
  EXPECT_THAT(list_periods("data"), ElementsAre(0, 1, 2));
  change.mutable_protection()->set_delete_schedule_name("auto");
  ASSERT_EQ(run_command(change), kOk);
  ASSERT_EQ(run_command(make_undeletion(index_uuid, "index")), kOk);
  EXPECT_THAT(list_names(kScheduleSelector), IsEmpty());
  EXPECT_EQ(list_names("/groups/db").size(), 2);
}

TEST_F(ScheduleTest, RecreatedScheduleSnapshotsAllOfItsVolumesAtOnePoint) {
  create_schedule(10);
  proto::Command deletion;
  deletion.mutable_protection()->set_delete_schedule_name("auto");
  ASSERT_EQ(run_command(deletion), kOk);
  create_schedule(10);
  EXPECT_EQ(list_names("data@").size(), 2);  // The volume, and the snapshot that is adopted.

  ASSERT_EQ(run_command(deletion), kOk);
  add_volume("index", kMiB);
  proto::Command addition;
  *addition.mutable_protection()->mutable_add_to_group() =
      make_group("db", {"index"}).protection().create_group();
  ASSERT_EQ(run_command(addition), kOk);
  create_schedule(10);
  const proto::QueryResult family = query_volumes("index@");
  ASSERT_EQ(family.volumes_size(), 2);
  EXPECT_EQ(family.volumes(1).snapshot_group_size(), 3);
}

TEST_F(ScheduleTest, PeriodThatAWrongClockHasAnticipatedGetsAnotherSnapshot) {
  create_schedule(10);
  set_wall_clock_offset(50 * kInterval);
  run_for(1s);
  set_wall_clock_offset({});
  run_until_period(1);
  ASSERT_THAT(list_periods("data"), ElementsAre(0, 1, 50));
  const size_t count = list_names("data@").size();
  set_wall_clock_offset(49 * kInterval);
  run_for(3s);
  EXPECT_EQ(list_names("data@").size(), count + 1);
}

TEST_F(ScheduleTest, FailedRunStillPrunesSnapshotsWhoseLocksHaveEnded) {
  create_schedule(1, /*lock_seconds=*/25);
  run_until_period(1);
  ASSERT_THAT(list_periods("log"), ElementsAre(0, 1));
  for (int period = 2; period < 5; ++period) {
    const int64_t start = first_period_start_ + (period * static_cast<int64_t>(kIntervalSeconds));
    ASSERT_EQ(run_command(make_snapshot("data", make_scheduled_snapshot_name("auto", start))), kOk);
  }
  run_until_period(4);
  EXPECT_THAT(list_periods("log"), ElementsAre(1));
}

// A pool's share of 20,000 volumes on 30 pairs, each with a schedule of its own.
TEST_F(ScheduleTest, HundredsOfSchedulesRunInOnePeriodBesideWrites) {
  constexpr int kScheduleCount = 340;
  for (int index = 0; index < kScheduleCount; ++index) {
    const std::string name = fmt::format("v{}", index);
    add_volume(name, kMiB);
    proto::Command command = make_schedule(name, "", kIntervalSeconds, 2);
    command.mutable_protection()->mutable_create_schedule()->add_volume_names(name);
    ASSERT_EQ(run_command(command), kOk);
  }
  const Duration end_time = std::chrono::seconds(first_period_start_ + 5) + (3 * kInterval);
  while (get_true_time() < end_time) {
    ASSERT_EQ(write_range(data_id_, 0, kBlockSize), kOk);
    run_for(5ms);
  }
  EXPECT_EQ(list_names("").size(), 2 + (3 * kScheduleCount));
  EXPECT_EQ(get_owner_status().protection().missed_run_count(), 0);
}

}  // namespace
}  // namespace pairstore::simulation
