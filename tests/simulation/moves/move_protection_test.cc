// Locks, deleted volumes and a schedule under random commands, moves, crashes and clock steps.
#include <gmock/gmock.h>

#include "base/test_hooks.h"
#include "protocol/move_rules.h"
#include "runtime/condition.h"
#include "simulation/moves/move_cluster.h"
#include "simulation/protection/protection_commands.h"

namespace pairstore::simulation {
namespace {

using namespace std::chrono_literals;

constexpr Duration kModelRetention = 15s;
constexpr uint64_t kScheduleLockSeconds = 6;

// The volumes "data" and "log" are a group with a schedule. The model has the earliest true time
// at which each lock may end.
class ProtectedVolumes : public MoveCluster {
 protected:
  explicit ProtectedVolumes(uint64_t seed = 1) : MoveCluster(seed) {
    for (SimulatedPair& pair : pairs) {
      pair.config.settings.protection.deleted_volume_retention = kModelRetention;
    }
    for (const char* name : {"data", "log"}) add_volume(name);
    EXPECT_TRUE(execute_command(0, make_group("db", {"data", "log"})));
  }

  struct ExpectedSnapshot {
    SectorValues contents;
    Duration lock_end{};
  };

  Duration get_true_time() { return operator_process.get_unix_time(); }

  void write_data() {
    const SectorRange range =
        draw_sector_range(world.get_random(), list_volumes(pair_index_, "data").volumes(0).id(),
                          8 * kSectorsPerBlock, kSectorsPerBlock);
    PoolClient& client = *pairs[pair_index_].administrator;
    ASSERT_TRUE(world.run_task(write_sectors(client, range, ++last_value_)));
    std::fill_n(contents_.begin() + static_cast<ptrdiff_t>(range.first_sector), range.sector_count,
                last_value_);
    proto::Command release;
    release.mutable_access()->mutable_release_claims();
    ASSERT_TRUE(execute_command(pair_index_, release));
  }

  // Like a manager, it repeats a command that meets a cutover in the other pool.
  Status execute_anywhere(const proto::Command& command) {
    Status status = execute_command(pair_index_, command);
    for (size_t count = 1; count < 10000 && !status && status.error().code == ErrorCode::kNotFound;
         ++count) {
      world.run_for(10ms);
      status = execute_command((pair_index_ + count) % 2, command);
    }
    return status;
  }

  void create_or_lock_snapshot(const std::string& name, uint64_t lock_seconds) {
    const Duration lock_end = get_true_time() + std::chrono::seconds(lock_seconds);
    const auto [entry, is_new] = snapshots_.try_emplace(name, ExpectedSnapshot{contents_});
    const Status status = execute_anywhere(is_new ? make_snapshot("data", name, lock_seconds)
                                                  : make_lock("data", name, lock_seconds));
    if (status) {
      entry->second.lock_end = std::max(entry->second.lock_end, lock_end);
    } else {
      ASSERT_TRUE(!is_new && status.error().code == ErrorCode::kFailedPrecondition)
          << status.error().message;
    }
  }

  void try_delete_snapshot(const std::string& name) {
    if (!snapshots_.contains(name)) return;
    const Status status = execute_anywhere(make_deletion("data@" + name));
    if (!status) {
      ASSERT_EQ(status.error().code, ErrorCode::kFailedPrecondition) << status.error().message;
      return;
    }
    // A pool's clock has a resolution of 1 ms.
    ASSERT_GE(get_true_time() + 1ms, snapshots_.extract(name).mapped().lock_end) << name;
  }

  void start_move() {
    move_ = begin_move(pair_index_, 1 - pair_index_, {"data", "log"}, 64 * kKiB);
    mover_ = run_until_moved();
  }
  void finish_started_move() {
    const auto progress = world.run_task(std::move(mover_));
    ASSERT_TRUE(progress) << progress.error().message;
    pair_index_ = 1 - pair_index_;
  }
  Task<Result<proto::MoveProgress>> run_until_moved() {
    while (true) {
      auto progress = co_await run_move(operator_process, move_);
      if (!progress && progress.error().code == ErrorCode::kCancelled) co_return progress;
      if (!progress) continue;
      // A destination that has had an outage withholds the volumes until this.
      const Status status = co_await finish_move(operator_process, move_, *progress);
      if (status) co_return progress;
    }
  }

  size_t pair_index_ = 0;
  SectorValues contents_ = SectorValues(kSectorCount);
  std::map<std::string, ExpectedSnapshot> snapshots_;
  uint64_t last_value_ = 0;
  Move move_;
  Task<Result<proto::MoveProgress>> mover_;
};

class ProtectedMoveTest : public testing::Test, public ProtectedVolumes {};

TEST_F(ProtectedMoveTest, PoolRefusesToSplitAGroup) {
  const Result<Move> move =
      world.run_task(pairstore::begin_move(operator_process, {.source = pairs[0].get_pool(),
                                                              .destination = pairs[1].get_pool(),
                                                              .volume_names = {"log"}}));
  ASSERT_FALSE(move);
  EXPECT_THAT(move.error().message, testing::HasSubstr("from its group 'db'"));
}

TEST_F(ProtectedMoveTest, LockThatIsSetBetweenTwoRoundsArrives) {
  write_data();
  ASSERT_TRUE(take_snapshot(0, "data", "first"));
  snapshots_["first"] = {contents_};
  start_move();
  const uint64_t& prepared_count = get_test_hooks().probe_counts["move.prepared"] = 0;
  ASSERT_TRUE(world.run_until([&] { return prepared_count > 0; }, 1min));
  mover_ = {};
  create_or_lock_snapshot("first", 3600);
  mover_ = run_until_moved();
  finish_started_move();
  EXPECT_FALSE(execute_command(1, make_deletion("data@first")));
}

TEST_F(ProtectedMoveTest, MoverThatWouldDropALockIsRefused) {
  add_volume("other");
  ASSERT_TRUE(execute_command(0, make_snapshot("other", "first", 60)));
  proto::Command command;
  command.mutable_move()->set_move_id(begin_move(0, 1, {"other"}).id);
  command.mutable_move()->set_round(1);
  command.mutable_move()->set_protocol_version(4);
  command.mutable_move()->mutable_start_round();
  const Status status = execute_command(0, command);
  ASSERT_FALSE(status);
  EXPECT_THAT(status.error().message, testing::HasSubstr("'other@first' has a lock"));
}

TEST_F(ProtectedMoveTest, DeletedVolumeMovesWithItsGroupAndKeepsItsExpiry) {
  write_data();
  ASSERT_TRUE(take_snapshot(0, "data", "first"));
  write_data();
  const std::string uuid = list_volumes(0, "data").volumes(0).identity().uuid();
  const std::string transit_name = make_transit_name(uuid);
  ASSERT_TRUE(execute_command(0, make_deletion("data")));
  world.run_for(5s);

  const Move cancelled = begin_move(0, 1, {transit_name, "data", "log"});
  EXPECT_EQ(list_volumes(0).volumes_size(), 2);
  EXPECT_EQ(list_volumes(0, "/deleted/data").volumes_size(), 1);
  EXPECT_THAT(execute_command(0, make_undeletion(uuid, "data")).error().message,
              testing::HasSubstr("is moving"));
  ASSERT_TRUE(world.run_task(cancel_move(operator_process, cancelled, "test")));
  ASSERT_TRUE(execute_command(0, make_undeletion(uuid, "data")));
  const Duration expiry = get_true_time() + kModelRetention;
  ASSERT_TRUE(execute_command(0, make_deletion("data")));

  ASSERT_TRUE(complete_move(begin_move(0, 1, {transit_name, "data", "log"})));
  expect_empty_pool(0);
  EXPECT_EQ(list_volumes(1).volumes_size(), 2);
  world.run_for(expiry - get_true_time() - 1s);
  ASSERT_TRUE(execute_command(1, make_undeletion(uuid, "data")));
  EXPECT_TRUE(read_contents(1, "data") == contents_);
  EXPECT_EQ(list_volumes(1, "/groups/db").volumes_size(), 2);
}

TEST_F(ProtectedMoveTest, DeletedVolumeMovesWithMoreMappingsThanFitInOneCommand) {
  constexpr int kHostCount = 400;
  for (int index = 1; index <= kHostCount; ++index) {
    proto::Command command;
    command.mutable_access()->set_volume_name("data");
    proto::HostRecord& host = *command.mutable_access()->mutable_map_volume()->mutable_host();
    host.set_name(fmt::format("host{:059}", index));
    host.set_version(1);
    host.set_registration_id(index);
    host.set_credential_id(1000 + index);
    ASSERT_TRUE(execute_command(0, command));
    proto::Command registration;
    *registration.mutable_access()->mutable_put_host() = host;
    ASSERT_TRUE(execute_command(1, registration));
  }
  const std::string uuid = list_volumes(0, "data").volumes(0).identity().uuid();
  ASSERT_TRUE(execute_command(0, make_deletion("data")));

  ASSERT_TRUE(complete_move(begin_move(0, 1, {make_transit_name(uuid), "log"})));
  ASSERT_TRUE(execute_command(1, make_undeletion(uuid, "data")));
  EXPECT_EQ(list_volumes(1, "data").volumes(0).access().mappings_size(), kHostCount);
}

TEST_F(ProtectedMoveTest, RoundThatWouldLoseLabelsIsRefused) {
  add_volume("labelled");
  proto::Command command;
  auto& annotation = *command.mutable_protection()->mutable_annotate_volume();
  annotation.set_name("labelled");
  proto::Label& label = *annotation.add_labels();
  label.set_key("backup");
  label.set_value("nightly");
  ASSERT_TRUE(execute_command(0, command));
  proto::MoveCommand& round = *command.mutable_move();
  round.set_move_id(begin_move(0, 1, {"labelled"}).id);
  round.set_round(1);
  round.set_protocol_version(kMoveProtocolVersion);
  round.mutable_start_round();
  const Status status = execute_command(0, command);
  ASSERT_FALSE(status);
  EXPECT_THAT(status.error().message, testing::HasSubstr("has labels"));
}

TEST_F(ProtectedMoveTest, MemberThatIsDeletedDuringTheMoveKeepsItsGroup) {
  const std::string uuid = list_volumes(0, "data").volumes(0).identity().uuid();
  const Move move = begin_move(0, 1, {"data", "log"});
  ASSERT_TRUE(execute_command(0, make_deletion("data")));
  const auto progress = world.run_task(run_move(operator_process, move));
  ASSERT_FALSE(progress);
  EXPECT_THAT(progress.error().message, testing::HasSubstr("the deleted volume 'data'"));
  ASSERT_TRUE(execute_command(0, make_undeletion(uuid, "data")));
  EXPECT_EQ(list_volumes(0, "/groups/db").volumes_size(), 2);
}

TEST_F(ProtectedMoveTest, DeletedVolumeExpiresDuringOrAfterItsMove) {
  for (const Duration age : {1s, 14s}) {
    const VolumeId volume_id = add_volume("other");
    write_randomly(*pairs[0].administrator, volume_id, 100);
    const std::string uuid = list_volumes(0, "other").volumes(0).identity().uuid();
    ASSERT_TRUE(execute_command(0, make_deletion("other")));
    world.run_for(age);
    ASSERT_TRUE(complete_move(begin_move(0, 1, {make_transit_name(uuid)}, 256 * kKiB)));
    EXPECT_EQ(list_volumes(0, "/deleted/").volumes_size(), 0);
    EXPECT_EQ(list_volumes(1, "/deleted/").volumes_size(), age == 1s ? 1 : 0);
    world.run_for(kModelRetention + 1s);
    expect_empty_pool(1);
  }
}

class ProtectionFaultTest : public testing::TestWithParam<uint64_t>, public ProtectedVolumes {
 protected:
  ProtectionFaultTest() : ProtectedVolumes(GetParam()) {}

  Task<> inject_faults() {
    Random& random = world.get_random();
    while (true) {
      co_await sleep_for(operator_process, std::chrono::milliseconds(random.draw_below(2500)));
      if (!has_faults_) co_return;
      SimulatedPair& pair = pairs[random.draw_below(2)];
      if (random.draw_bool(0.4)) {
        pair.controllers[random.draw_below(kControllerCount)].get_process().set_wall_clock_offset(
            random.choose_value<Duration>({0s, 0s, -3s, 3s, -10min, 10min}));
      } else if (pair.is_in_sync()) {
        const bool stops_both = random.draw_bool(0.25);
        pair.get_owner().kill();
        for (SimulatedController& controller : pair.controllers) {
          if (stops_both) controller.kill();
        }
        co_await sleep_for(operator_process, std::chrono::milliseconds(random.draw_below(3000)));
        for (SimulatedController& controller : pair.controllers) controller.start();
      }
    }
  }

  void change_snapshot() {
    Random& random = world.get_random();
    const std::string name = fmt::format("s{}", random.draw_below(4));
    if (random.draw_bool(0.6)) {
      try_delete_snapshot(name);
    } else {
      create_or_lock_snapshot(name, random.draw_between(1, 20));
    }
    world.run_for(std::chrono::milliseconds(random.draw_below(800)));
  }

  void delete_and_undelete_data() {
    const std::string uuid = list_volumes(pair_index_, "data").volumes(0).identity().uuid();
    const Duration earliest_expiry = get_true_time() + kModelRetention;
    ASSERT_TRUE(execute_command(pair_index_, make_deletion("data")));
    world.run_for(std::chrono::milliseconds(world.get_random().draw_below(3000)));
    const Status status = execute_command(pair_index_, make_undeletion(uuid, "data"));
    ASSERT_TRUE(status || get_true_time() >= earliest_expiry) << status.error().message;
    has_expired_ = !status;
  }

  void check_volumes() {
    ASSERT_TRUE(read_contents(pair_index_, "data") == contents_);
    for (const auto& [name, snapshot] : snapshots_) {
      ASSERT_TRUE(read_contents(pair_index_, "data@" + name) == snapshot.contents) << name;
    }
    ASSERT_EQ(list_volumes(pair_index_, "/schedules/auto").volumes_size(), 2);
    // The run that took a snapshot came after the previous listing, which lacked it.
    const Duration listing_time = get_true_time();
    const proto::QueryResult listing = list_volumes(pair_index_, "log@");
    std::map<std::string, Duration> lock_ends;  // By UUID.
    for (const proto::VolumeInfo& snapshot : listing.volumes()) {
      const std::string& uuid = snapshot.identity().uuid();
      const auto known = scheduled_lock_ends_.extract(uuid);
      lock_ends[uuid] =
          known ? known.mapped() : last_listing_time_ + std::chrono::seconds(kScheduleLockSeconds);
    }
    for (const auto& [uuid, lock_end] : std::exchange(scheduled_lock_ends_, lock_ends)) {
      ASSERT_GE(get_true_time() + 1ms, lock_end) << "retention has deleted a locked snapshot";
    }
    last_listing_time_ = listing_time;
  }

  bool has_faults_ = true;
  bool has_expired_ = false;
  std::map<std::string, Duration> scheduled_lock_ends_;
  Duration last_listing_time_{};
};

TEST_P(ProtectionFaultTest, NothingProtectedIsLostAndEveryLockEnds) {
  last_listing_time_ = get_true_time();
  ASSERT_TRUE(execute_command(0, make_schedule("auto", "db", 2, 1, kScheduleLockSeconds)));
  Task<> faults = inject_faults();
  for (int step = 0; step < 40 && !has_expired_; ++step) {
    const uint64_t choice = world.get_random().draw_below(10);
    if (choice < 2) {
      ASSERT_NO_FATAL_FAILURE(write_data());
    } else if (choice < 3) {
      ASSERT_NO_FATAL_FAILURE(delete_and_undelete_data());
    } else if (choice < 4) {
      start_move();
      for (int count = 0; count < 4; ++count) ASSERT_NO_FATAL_FAILURE(change_snapshot());
      ASSERT_NO_FATAL_FAILURE(finish_started_move());
    } else {
      ASSERT_NO_FATAL_FAILURE(change_snapshot());
    }
    if (has_expired_) break;
    ASSERT_NO_FATAL_FAILURE(check_volumes());
  }

  has_faults_ = false;
  world.run_task(std::move(faults));
  for (SimulatedPair& pair : pairs) {
    for (auto& controller : pair.controllers) controller.get_process().set_wall_clock_offset(1h);
  }
  proto::Command command;
  command.mutable_protection()->set_delete_schedule_name("auto");
  ASSERT_TRUE(execute_command(pair_index_, command));
  world.run_for(22s);
  const proto::QueryResult listing = list_volumes(pair_index_);
  for (const proto::VolumeInfo& volume : listing.volumes()) {
    ASSERT_TRUE(execute_command(pair_index_, make_deletion(volume.name()))) << volume.name();
  }
  world.run_for(kModelRetention + 1s);
  for (const size_t index : {0, 1}) expect_empty_pool(index);
}

TEST_P(ProtectionFaultTest, DeletedVolumeIsInOnePoolAfterEachMove) {
  for (SimulatedPair& pair : pairs) pair.config.settings.protection.deleted_volume_retention = 1h;
  Task<> faults = inject_faults();
  for (int count = 0; count < 2; ++count) {
    ASSERT_NO_FATAL_FAILURE(write_data());
    const std::string uuid = list_volumes(pair_index_, "data").volumes(0).identity().uuid();
    ASSERT_TRUE(execute_command(pair_index_, make_deletion("data")));
    move_ = begin_move(pair_index_, 1 - pair_index_, {make_transit_name(uuid), "log"}, 16 * kKiB);
    mover_ = run_until_moved();
    ASSERT_NO_FATAL_FAILURE(finish_started_move());
    EXPECT_EQ(list_volumes(1 - pair_index_, "/deleted/").volumes_size(), 0);
    ASSERT_TRUE(execute_command(pair_index_, make_undeletion(uuid, "data")));
    ASSERT_TRUE(read_contents(pair_index_, "data") == contents_);
  }
  has_faults_ = false;
  world.run_task(std::move(faults));
}

INSTANTIATE_TEST_SUITE_P(Seeds, ProtectionFaultTest, testing::Range<uint64_t>(1, 25));

}  // namespace
}  // namespace pairstore::simulation
