// Random faults, promotions and reversals under load. After each, the replica must be a state of
// the source that has every write before its recovery point. --gtest_repeat=N runs further seeds,
// and --gtest_random_seed=S starts at seed S.
#include "base/test_hooks.h"
#include "runtime/condition.h"
#include "simulation/replication/two_sites.h"

namespace pairstore::simulation {
namespace {

using namespace std::chrono_literals;

constexpr int kReplicationSeedCount = 16;
constexpr int kLaneSeedCount = 4;
constexpr int kEventsPerSeed = 12;

class ReplicationFaultRun : public TwoSites {
 public:
  explicit ReplicationFaultRun(uint64_t seed, uint32_t core_count = 0)
      : TwoSites(seed, /*pairs_per_site=*/1, /*capacity_bytes=*/32 * kMiB, core_count) {}

  void run_events() {
    write_randomly(east, 100);
    ASSERT_TRUE(create_replication());
    start_load(east);
    for (int count = 0; count < kEventsPerSeed && !testing::Test::HasFailure(); ++count) {
      wait_for_step();
      const uint64_t choice = random_.draw_below(10);
      if (choice == 0) {
        fail_over();
      } else if (choice == 1) {
        switch_over();
      } else {
        inject_fault();
        check_replica(*replica_, has_rolled_back_ ? nullptr : source_);
      }
    }
    stop_load();
    ASSERT_TRUE(wait_for_update(*replica_));
    EXPECT_TRUE(replica_->read_volumes() == history.get_contents());
    check_space_is_freed();
  }

 private:
  // Faults at random times would rarely meet the ends of an update.
  void wait_for_step() {
    if (random_.draw_bool(0.3)) {
      world.run_for(random_.draw_duration({0ms, 1500ms}));
      return;
    }
    const uint64_t& count = get_test_hooks().probe_counts[random_.choose_value<std::string_view>(
        {"snapshot.applied", "replication.update_begun", "replication.update_copied",
         "replication.update_committed"})] = 0;
    ASSERT_TRUE(world.run_until([&] { return count > 0; }, 1min));
    world.run_for(random_.draw_duration({0us, random_.choose_value<Duration>({300us, 150ms})}));
  }

  // Shorter or longer than the hang timeout, a takeover and the sender's timeout.
  void run_briefly() {
    world.run_for(random_.draw_duration(
        {1ms, random_.choose_value<Duration>({20ms, 300ms, 2500ms, 2500ms, 20s})}));
  }

  void inject_fault() {
    SimulatedSite& site = random_.draw_bool() ? east : west;
    SimulatedPair& pair = site.get_pair();
    SimulatedController& owner = pair.get_owner();
    switch (random_.draw_below(7)) {
      case 0:
        owner.kill();
        run_briefly();
        owner.start();
        break;
      case 1:
        for (SimulatedController& controller : pair.controllers) controller.kill();
        run_briefly();
        for (SimulatedController& controller : pair.controllers) controller.start();
        break;
      case 2:
        owner.get_process().freeze();
        run_briefly();
        owner.get_process().resume();
        break;
      case 3:
        set_sites_cut(true);
        run_briefly();
        set_sites_cut(false);
        break;
      case 4:
        reset_site_connections();
        break;
      case 5:
        delay_sender();
        break;
      default:
        if (may_roll_back_) replica_->roll_back_pool();
        has_rolled_back_ |= may_roll_back_;
    }
    world.run_for(200ms);
    east.wait_until_in_sync();
    west.wait_until_in_sync();
  }

  // What a sender has sent arrives after its successor has continued.
  void delay_sender() {
    SimulatedController& owner = source_->get_pair().get_owner();
    for (SimulatedController& controller : replica_->get_pair().controllers) {
      world.get_network().set_one_way_cut(owner.get_machine(), controller.get_machine(), true);
    }
    world.run_for(random_.draw_duration({0ms, 100ms}));
    owner.kill();
    run_briefly();
    world.get_network().restore_all_links();
    owner.start();
  }

  // The old source goes on serving its hosts, and later becomes the replica.
  void fail_over() {
    if (replica_->summarize_replication().volume_names().empty()) return;
    set_sites_cut(random_.draw_bool());
    ASSERT_TRUE(replica_->promote_replica());
    const int64_t point_time =
        replica_->summarize_replication().membership().promoted_unix_milliseconds();
    const GroupContents promoted = replica_->read_volumes();
    EXPECT_TRUE(history.check_contents(promoted, point_time));
    set_sites_cut(false);
    run_briefly();
    stop_load();
    EXPECT_TRUE(replica_->read_volumes() == promoted);
    const GroupContents abandoned = history.get_contents();
    history.reset_contents(promoted);
    std::swap(source_, replica_);
    start_load(*source_);

    reverse_with_fault(*replica_);
    const std::string kept_name =
        replica_->summarize_replication().membership().diverged_snapshot_name();
    EXPECT_TRUE(kept_name.empty() ? abandoned == promoted
                                  : replica_->read_snapshots(kept_name) == abandoned);
    delete_snapshots(*replica_, kept_name);
    finish_reversal();
  }

  void switch_over() {
    stop_load();
    reverse_with_fault(*source_);
    EXPECT_EQ(source_->summarize_replication().membership().diverged_snapshot_name(), "");
    // The final point is on the replica's disks.
    if (random_.draw_bool(0.3)) replica_->roll_back_pool();
    ASSERT_TRUE(replica_->promote_replica());
    EXPECT_TRUE(replica_->read_volumes() == history.get_contents());
    std::swap(source_, replica_);
    start_load(*source_);
    finish_reversal();
  }

  void reverse_with_fault(SimulatedSite& site) {
    may_roll_back_ = false;  // It would undo the operator's commands.
    ASSERT_TRUE(site.demote_volumes());
    world.run_for(random_.draw_duration({0ms, 800ms}));
    if (random_.draw_bool(0.7)) inject_fault();
    ASSERT_TRUE(wait_for_role(site, proto::ReplicationMembership::REPLICA));
  }

  void finish_reversal() {
    ASSERT_TRUE(wait_for_update(*replica_));
    replica_->wait_until_in_sync();
    world.run_for(6s);
    may_roll_back_ = true;
    has_rolled_back_ = false;
    check_replica(*replica_, source_);
  }

  static void delete_snapshots(SimulatedSite& site, const std::string& name) {
    if (name.empty()) return;
    proto::Command command;
    command.mutable_delete_snapshot()->set_name(name);
    for (const char* volume_name : kReplicatedNames) {
      command.mutable_delete_snapshot()->add_volume_names(volume_name);
    }
    EXPECT_TRUE(site.execute_command(command));
  }

  // A full copy after the first would have left an ordinary snapshot, and a leak would leave space.
  void check_space_is_freed() {
    proto::ReplicationCommand dissolution;
    dissolution.mutable_dissolve();
    for (SimulatedSite* site : {source_, replica_}) {
      ASSERT_TRUE(site->change_replication(dissolution));
      world.run_for(1s);
      for (const std::string& name : site->list_names()) {
        // A rollback can undo the deletion of the test's own snapshots.
        EXPECT_TRUE(!is_snapshot_name(name) || name.contains("@check")) << name;
        proto::Command command;
        command.mutable_delete_volume()->set_name(name);
        command.set_is_forced(true);
        EXPECT_TRUE(site->execute_command(command));
      }
      EXPECT_TRUE(
          poll_until([&] { return site->get_pair().get_owner().get_status().used_bytes() == 0; }));
    }
  }

  Random& random_ = world.get_random();
  SimulatedSite* source_ = &east;
  SimulatedSite* replica_ = &west;
  bool may_roll_back_ = true;
  bool has_rolled_back_ = false;  // The source may then report a point that the replica has lost.
};

class ReplicationFaultTest : public testing::TestWithParam<int> {};

TEST_P(ReplicationFaultTest, ReplicaIsAlwaysAStateOfTheSource) {
  static std::array<uint64_t, kReplicationSeedCount> repetition_counts{};
  const uint64_t round = GTEST_FLAG_GET(random_seed) + repetition_counts.at(GetParam())++;
  const uint64_t seed = (round * kReplicationSeedCount) + GetParam();
  SCOPED_TRACE(fmt::format("--gtest_random_seed={}", round));
  ReplicationFaultRun(seed).run_events();
}

INSTANTIATE_TEST_SUITE_P(Seeds, ReplicationFaultTest, testing::Range(0, kReplicationSeedCount));

class LaneFaultTest : public testing::TestWithParam<int> {};

TEST_P(LaneFaultTest, ReplicaIsAlwaysAStateOfTheSource) {
  const uint64_t seed =
      (uint64_t{1} << 32U) + (GTEST_FLAG_GET(random_seed) * kLaneSeedCount) + GetParam();
  const uint64_t& copy_count = get_test_hooks().probe_counts["replication.lane_used"] = 0;
  ReplicationFaultRun(seed, /*core_count=*/12).run_events();
  EXPECT_GT(copy_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, LaneFaultTest, testing::Range(0, kLaneSeedCount));

}  // namespace
}  // namespace pairstore::simulation
