// Moves of many snapshots and volumes, and moves during which snapshots come and go.
#include <gmock/gmock.h>

#include "base/test_hooks.h"
#include "protocol/move_rules.h"
#include "protocol/volume_rules.h"
#include "simulation/moves/move_cluster.h"

namespace pairstore::simulation {
namespace {

using namespace std::chrono_literals;

constexpr size_t kSmallPairIndex = 2;

enum class Crash : uint8_t { kNone, kSource, kDestination, kMover };

// Moves the volume "data" from the small pair to the first, and has a model of its snapshots.
class SnapshotMove : public MoveCluster {
 public:
  explicit SnapshotMove(uint64_t seed = 1) : MoveCluster(seed, /*last_pair_capacity=*/16 * kMiB) {
    get_test_hooks().probe_counts.clear();
    write_range({volume_id_, 0, kSectorCount}, ++last_value_);
  }

 protected:
  void write_range(SectorRange range, uint64_t value) {
    ASSERT_TRUE(world.run_task(write_sectors(host_, range, value)));
    std::fill_n(expected_["data"].begin() + static_cast<ptrdiff_t>(range.first_sector),
                range.sector_count, value);
  }
  void change_random_range() {
    Random& random = world.get_random();
    const uint64_t end_sector = random.draw_bool() ? 6 * kSectorsPerBlock : kSectorCount;
    write_range(draw_sector_range(random, volume_id_, end_sector, 3 * kSectorsPerBlock),
                random.draw_bool(0.3) ? 0 : ++last_value_);
  }
  // Like a manager, it repeats a command that meets the cutover in the destination.
  void execute_in_current_pool(const proto::Command& command) {
    Status status = execute_command(kSmallPairIndex, command);
    for (int attempt = 0; attempt < 1000 && !status && status.error().code == ErrorCode::kNotFound;
         ++attempt) {
      world.run_for(10ms);
      status = execute_command(0, command);
    }
    ASSERT_TRUE(status) << status.error().message;
  }
  void create_snapshot(const std::string& name) {
    proto::Command command;
    command.mutable_create_snapshot()->set_name(name);
    command.mutable_create_snapshot()->add_volume_names("data");
    execute_in_current_pool(command);
    expected_["data@" + name] = expected_["data"];
  }
  void delete_snapshot(const std::string& name) {
    if (expected_.erase("data@" + name) == 0) return;
    proto::Command command;
    command.mutable_delete_volume()->set_name("data@" + name);
    execute_in_current_pool(command);
  }
  void start_move(uint64_t max_bytes_per_second) {
    move_ = begin_move(kSmallPairIndex, 0, {"data"}, max_bytes_per_second);
    mover_ = run_until_moved();
  }
  void run_until_probe(std::string_view name, uint64_t count = 1) {
    const uint64_t& current_count = get_test_hooks().probe_counts[name];
    ASSERT_TRUE(world.run_until([&] { return current_count >= count; }, 1min)) << name;
  }
  void inject_fault(Crash fault) {
    if (fault == Crash::kSource) pairs[kSmallPairIndex].get_owner().kill();
    if (fault == Crash::kDestination) pairs[0].get_owner().kill();
    if (fault != Crash::kMover) return;
    mover_ = {};
    mover_ = run_until_moved();
  }
  proto::MoveExport get_export() {
    PoolClient& client = *pairs[kSmallPairIndex].administrator;
    return world.run_task(client.query_move(make_list_moves_query(move_.id))).value().exports(0);
  }
  void finish_and_check_move() {
    const auto progress = world.run_task(std::move(mover_));
    ASSERT_TRUE(progress) << progress.error().message;
    ASSERT_TRUE(world.run_task(finish_move(operator_process, move_, *progress)));
    EXPECT_EQ(list_volumes(0).volumes_size(), expected_.size());
    for (const auto& [name, contents] : expected_) {
      ASSERT_TRUE(read_contents(0, name) == contents) << name;
    }
    expect_empty_pool(kSmallPairIndex);
  }

  VolumeId volume_id_ = world
                            .run_task(create_volume(*pairs[kSmallPairIndex].administrator, "data",
                                                    kSectorCount* kSectorSize))
                            .value();
  PoolClient& host_ = add_host(volume_id_, {}, kSmallPairIndex);
  std::map<std::string, SectorValues> expected_{{"data", SectorValues(kSectorCount)}};
  uint64_t last_value_ = 0;
  Move move_;
  Task<Result<proto::MoveProgress>> mover_;

 private:
  Task<Result<proto::MoveProgress>> run_until_moved() {
    while (true) {
      auto progress = co_await run_move(operator_process, move_);
      if (progress || progress.error().code == ErrorCode::kCancelled) co_return progress;
    }
  }
};

using JobCase = std::tuple<int, bool, Crash>;  // The kept snapshots, and whether it is live.

class SnapshotJobTest : public testing::TestWithParam<JobCase>, public SnapshotMove {
 protected:
  SnapshotJobTest() : SnapshotMove(1 + GTEST_FLAG_GET(random_seed) + std::get<0>(GetParam())) {}

  // Reuses names, and deletes each snapshot long before its data could be copied.
  void run_job() {
    const int kept_count = std::get<0>(GetParam());
    const std::string name = std::to_string(job_count_++ % std::max(kept_count, 1));
    delete_snapshot(name);
    change_random_range();
    create_snapshot(name);
    change_random_range();
    if (kept_count == 0) delete_snapshot(name);
  }
  // A reservation that does not fit makes the source release the move's snapshots.
  void force_live_copy() {
    run_until_probe("move.image_created");
    proto::Command command;
    command.mutable_create_volume()->set_name("reserved");
    command.mutable_create_volume()->set_size_bytes(15 * kMiB);
    command.mutable_create_volume()->set_is_reserved(true);
    ASSERT_FALSE(execute_command(kSmallPairIndex, command));
    ASSERT_TRUE(get_export().is_live_copy());
  }

  int job_count_ = 0;
};

TEST_P(SnapshotJobTest, MoveEndsAndHasEverySnapshot) {
  const auto [kept_count, is_live, fault] = GetParam();
  for (int count = 0; count < kept_count / 2; ++count) run_job();
  start_move(/*max_bytes_per_second=*/kMiB);
  if (is_live) force_live_copy();
  const Duration deadline = world.get_elapsed_time() + 15s;
  const int fault_index = job_count_ + static_cast<int>(world.get_random().draw_below(60));
  while (mover_.is_running()) {
    ASSERT_LT(world.get_elapsed_time(), deadline);
    if (job_count_ == fault_index) inject_fault(fault);
    run_job();
    world.run_for(world.get_random().draw_duration({1ms, 60ms}));
  }
  if (fault == Crash::kNone) {
    EXPECT_LE(get_export().round(), is_live ? 2 : 1);
  }
  finish_and_check_move();
  EXPECT_LT(get_settled_used_bytes(0), 3 * kMiB);
}

INSTANTIATE_TEST_SUITE_P(Jobs, SnapshotJobTest,
                         testing::Combine(testing::Values(0, 1, 8), testing::Bool(),
                                          testing::Values(Crash::kNone, Crash::kSource,
                                                          Crash::kDestination, Crash::kMover)));

class SnapshotMoveTest : public testing::Test, public SnapshotMove {};

TEST_F(SnapshotMoveTest, DestinationComparesSnapshotsOnlyAfterTheActivation) {
  create_snapshot("sunday");
  write_range({volume_id_, 0, kSectorCount}, ++last_value_);
  create_snapshot("monday");
  proto::MoveQuery query;
  proto::SnapshotComparison& comparison = *query.mutable_compare_snapshots();
  comparison.set_name("data@monday");
  comparison.set_uuid(list_volumes(kSmallPairIndex, "data@monday").volumes(0).identity().uuid());
  comparison.set_base_name("data@sunday");
  comparison.set_base_uuid(
      list_volumes(kSmallPairIndex, "data@sunday").volumes(0).identity().uuid());
  start_move(/*max_bytes_per_second=*/256 * kKiB);
  run_until_probe("move.image_created", 3);  // The images of both snapshots are complete.
  const auto early_result = world.run_task(pairs[0].administrator->query_move(query));
  ASSERT_FALSE(early_result);
  EXPECT_EQ(early_result.error().code, ErrorCode::kNotFound);

  finish_and_check_move();
  const auto result = world.run_task(pairs[0].administrator->query_move(query));
  ASSERT_TRUE(result);
  EXPECT_THAT(result->changes(0).written_ranges(),
              testing::ElementsAre(0, kSectorCount * kSectorSize));
}

TEST_F(SnapshotMoveTest, CutoverRetainsOnlyTheVolumeOfManySnapshots) {
  constexpr uint64_t kSnapshotCount = 3100;
  constexpr uint64_t kSnapshotsPerChange = 100;
  for (uint64_t index = 0; index < kSnapshotCount; ++index) {
    if (index % kSnapshotsPerChange == 1) {
      write_range({volume_id_, index / kSnapshotsPerChange * kSectorsPerBlock, kSectorsPerBlock},
                  ++last_value_);
    }
    create_snapshot(fmt::format("hour{}", index));
    if (index % kSnapshotsPerChange > 1) expected_.erase(fmt::format("data@hour{}", index));
  }
  const VolumeId snapshot_id = list_volumes(kSmallPairIndex, "data@hour1").volumes(0).id();
  PoolClient& reader = add_host(snapshot_id, {}, kSmallPairIndex);
  start_move(/*max_bytes_per_second=*/0);
  run_until_probe("move.image_created", 1000);
  EXPECT_THAT(list_volumes(0).volumes(), testing::IsEmpty());
  inject_fault(Crash::kDestination);
  run_until_probe("move.image_created", 2000);
  inject_fault(Crash::kSource);
  const auto progress = world.run_task(std::move(mover_));
  ASSERT_TRUE(progress);
  EXPECT_EQ(get_export().source_ids_size(), 1);
  EXPECT_THAT(list_volumes(kSmallPairIndex).volumes(), testing::IsEmpty());
  EXPECT_EQ(list_volumes(0).volumes_size(), kSnapshotCount + 1);
  EXPECT_EQ(list_volumes(0, "data@hour1").volumes(0).access().ByteSizeLong(), 0);

  ASSERT_TRUE(world.run_task(finish_move(operator_process, move_, *progress)));
  for (const auto& [name, contents] : expected_) EXPECT_TRUE(read_contents(0, name) == contents);
  EXPECT_EQ(get_settled_used_bytes(0), align_up(kSectorCount * kSectorSize, kBlockSize) +
                                           (kSnapshotCount / kSnapshotsPerChange * kBlockSize));
  EXPECT_TRUE(world.run_task(read_sectors(reader, {snapshot_id, 0, kSectorCount})).value() ==
              expected_["data@hour1"]);
}

TEST_F(SnapshotMoveTest, ImagesOfSmallSnapshotsShareCheckpoints) {
  constexpr uint64_t kSnapshotCount = 120;
  for (uint64_t index = 0; index < kSnapshotCount; ++index) {
    change_random_range();
    create_snapshot(std::to_string(index));
  }
  start_move(/*max_bytes_per_second=*/0);
  auto& probe_counts = get_test_hooks().probe_counts;
  // Generations accumulate while the destination's store worker is stalled.
  for (const uint64_t image_count : {10, 60}) {
    run_until_probe("move.image_created", image_count);
    pairs[0].get_owner().get_process().stall_worker(0, 200ms);
    run_until_probe("checkpoint.generation_merged",
                    probe_counts["checkpoint.generation_merged"] + 10);
    // The first takeover finds the merged checkpoint uncommitted, and the second committed.
    const char* probe = image_count == 10 ? "checkpoint.written" : "checkpoint.committed";
    run_until_probe(probe, probe_counts[probe] + 1);
    auto& owner = pairs[0].get_owner();
    owner.kill();
    owner.start();
  }
  finish_and_check_move();
}

class WithheldSnapshotTest : public SnapshotMoveTest {
 protected:
  static constexpr uint64_t kSnapshotCount = (2 * kMaxDeletionsPerCommand) + 10;

  WithheldSnapshotTest() {
    for (uint64_t index = 0; index < kSnapshotCount; ++index)
      create_snapshot(std::to_string(index));
    start_move(/*max_bytes_per_second=*/0);
  }
  uint64_t get_withheld_count(size_t pair_index) {
    PoolClient& client = *pairs[pair_index].administrator;
    return world.run_task(client.query_move(make_list_moves_query())).value().withheld_count();
  }
  // Stops the mover after the first deletion, and causes a takeover.
  void interrupt_deletion(auto& task, size_t pair_index) {
    run_until_probe("move.withheld_items_deleted");
    task = {};
    get_settled_used_bytes(pair_index);
    pairs[pair_index].get_owner().kill();
    EXPECT_EQ(get_withheld_count(pair_index), kSnapshotCount - kMaxDeletionsPerCommand);
  }
};

TEST_F(WithheldSnapshotTest, SourceDeletesThemInStepsAndRedirectsTheirReaders) {
  const VolumeId snapshot_id = list_volumes(kSmallPairIndex, "data@0").volumes(0).id();
  PoolClient& reader = add_host(snapshot_id, {}, kSmallPairIndex);
  const auto progress = world.run_task(std::move(mover_));
  Task<Status> finish = finish_move(operator_process, move_, progress.value());
  interrupt_deletion(finish, kSmallPairIndex);
  EXPECT_TRUE(world.run_task(read_sectors(reader, {snapshot_id, 0, kSectorCount})).value() ==
              expected_["data"]);

  ASSERT_TRUE(complete_move(move_));
  EXPECT_EQ(get_test_hooks().probe_counts["move.withheld_items_deleted"], 2);
  EXPECT_EQ(list_volumes(0).volumes_size(), kSnapshotCount + 1);
  expect_empty_pool(kSmallPairIndex);
}

TEST_F(WithheldSnapshotTest, DestinationOfACancelledMoveDeletesThemInSteps) {
  run_until_probe("move.prepared");
  mover_ = {};
  ASSERT_TRUE(world.run_task(cancel_move(operator_process, move_, "test")));
  mover_ = run_move(operator_process, move_);
  interrupt_deletion(mover_, 0);

  EXPECT_FALSE(complete_move(move_));
  EXPECT_EQ(get_test_hooks().probe_counts["move.withheld_items_deleted"], 2);
  EXPECT_EQ(list_volumes(kSmallPairIndex).volumes_size(), kSnapshotCount + 1);
  expect_empty_pool(0);
}

// An NBD handshake sends this query, and refuses the export if the result is empty.
class AttachedSnapshotTest : public SnapshotMoveTest {
 protected:
  AttachedSnapshotTest() {
    create_snapshot("first");
    const proto::VolumeInfo snapshot = list_volumes(kSmallPairIndex, "data@first").volumes(0);
    snapshot_id_ = snapshot.id();
    reader_ = &add_host(snapshot_id_, {}, kSmallPairIndex,
                        {.name = snapshot.name(), .identity = snapshot.identity()});
    start_move(/*max_bytes_per_second=*/0);
  }
  void expect_snapshot(Task<Result<proto::QueryResult>> query) {
    const auto result = world.run_task(std::move(query));
    ASSERT_TRUE(result) << result.error().message;
    ASSERT_EQ(result->volumes_size(), 1);
    EXPECT_EQ(result->volumes(0).id(), snapshot_id_);
    EXPECT_TRUE(world.run_task(read_sectors(*reader_, {snapshot_id_, 0, kSectorCount})).value() ==
                expected_["data@first"]);
  }
  void abort_import_after_commit() {
    run_until_probe("move.commit_applied");
    mover_ = {};
    proto::Command abort;
    abort.mutable_move()->set_move_id(move_.id);
    abort.mutable_move()->mutable_abort_import();
    ASSERT_TRUE(execute_command(0, abort));
  }

  VolumeId snapshot_id_ = 0;
  PoolClient* reader_ = nullptr;
};

TEST_F(AttachedSnapshotTest, IsFoundWhileTheSourceWithholdsIt) {
  ASSERT_TRUE(world.run_task(std::move(mover_)));
  expect_snapshot(reader_->query_volumes("data@first"));
}

TEST_F(AttachedSnapshotTest, IsFoundIfTheMoverStopsAtTheCommit) {
  run_until_probe("move.commit_applied");
  mover_ = {};
  expect_snapshot(reader_->query_volumes("data@first"));
}

TEST_F(AttachedSnapshotTest, IsFoundInTheSourceAfterAnAbortedImport) {
  abort_import_after_commit();
  auto query = reader_->query_volumes("data@first");
  world.run_for(1s);
  EXPECT_FALSE(complete_move(move_));
  expect_snapshot(std::move(query));
}

TEST_F(AttachedSnapshotTest, IsFoundWhileASecondMoveWithholdsIt) {
  finish_and_check_move();
  ASSERT_TRUE(world.run_task(run_move(operator_process, begin_move(0, 1, {"data"}))));
  expect_snapshot(reader_->query_volumes("data@first"));
}

TEST_F(AttachedSnapshotTest, ItsVolumeIsFoundInTheSourceAfterAnAbortedImport) {
  abort_import_after_commit();
  auto query = host_.query_volumes("data");
  world.run_for(1s);
  EXPECT_FALSE(complete_move(move_));
  const auto result = world.run_task(std::move(query));
  ASSERT_TRUE(result) << result.error().message;
  EXPECT_EQ(result->volumes_size(), 1);
}

TEST_F(SnapshotMoveTest, PinnedSnapshotIsReadOnlyAndFreedByACancellation) {
  create_snapshot("first");
  change_random_range();
  create_snapshot("second");
  const VolumeId snapshot_id = list_volumes(kSmallPairIndex, "data@second").volumes(0).id();
  start_move(/*max_bytes_per_second=*/0);
  run_until_probe("move.prepared");
  mover_ = {};
  delete_snapshot("second");
  EXPECT_GT(get_test_hooks().probe_counts["move.snapshot_pinned"], 0);
  PoolClient& client = *pairs[kSmallPairIndex].administrator;
  const Status status = world.run_task(write_sectors(client, {snapshot_id, 0, 1}, 1));
  EXPECT_EQ(status ? ErrorCode::kOk : status.error().code, ErrorCode::kReadOnly);

  ASSERT_TRUE(world.run_task(cancel_move(operator_process, move_, "test")));
  EXPECT_FALSE(complete_move(move_));
  EXPECT_FALSE(world.run_task(read_sectors(client, {snapshot_id, 0, 1})));
  expect_empty_pool(0);
}

TEST_F(SnapshotMoveTest, SnapshotThatIsMappedLateKeepsItsMapping) {
  create_snapshot("old");
  proto::Command command;
  command.mutable_access()->set_volume_name("data@old");
  command.mutable_access()->mutable_map_volume()->set_is_read_only(true);
  proto::HostRecord& host = *command.mutable_access()->mutable_map_volume()->mutable_host();
  host.set_name("backup");
  host.set_version(1);
  host.set_registration_id(1);
  host.set_credential_id(1234);
  proto::Command registration;
  *registration.mutable_access()->mutable_put_host() = host;
  ASSERT_TRUE(execute_command(0, registration));
  start_move(/*max_bytes_per_second=*/0);
  run_until_probe("move.prepared");
  ASSERT_TRUE(execute_command(kSmallPairIndex, command));
  finish_and_check_move();
  EXPECT_EQ(get_export().round(), 1);
  EXPECT_EQ(list_volumes(0, "data@old").volumes(0).access().mappings_size(), 1);
}

TEST(LargeGroupMoveTest, NamesArePagedAndAConflictInALaterPageLeavesNothing) {
  MoveCluster cluster;
  std::vector<std::string> names;
  for (uint64_t index = 0; index < 450; ++index) {
    names.push_back(fmt::format("{:0{}}", index, kMaxVolumeNameLength));
    cluster.add_volume(names.back());
  }
  // Two overlapping groups, because a command has no room for all names.
  for (const size_t first_index : {0, 224}) {
    proto::Command command;
    command.mutable_create_snapshot()->set_name(std::to_string(first_index));
    for (size_t index = first_index; index < first_index + 226; ++index) {
      command.mutable_create_snapshot()->add_volume_names(names[index]);
    }
    ASSERT_TRUE(cluster.execute_command(0, command));
  }
  PoolClient& other_pool = *cluster.pairs[2].administrator;
  ASSERT_TRUE(cluster.world.run_task(create_volume(other_pool, names.back(), kMiB)));
  EXPECT_FALSE(cluster.complete_move(cluster.begin_move(0, 2, names)));
  EXPECT_THAT(cluster.list_volumes(2).moving_names(), testing::IsEmpty());

  const VolumeId volume_id = cluster.list_volumes(0, names.back()).volumes(0).id();
  cluster.start_load(cluster.add_host(volume_id), volume_id, 20ms);
  ASSERT_TRUE(cluster.complete_move(cluster.begin_move(0, 1, names)));
  cluster.stop_load_and_check_history();
  EXPECT_EQ(cluster.list_volumes(1).volumes_size(), 450 + (2 * 226));
  cluster.expect_empty_pool(0);
}

}  // namespace
}  // namespace pairstore::simulation
