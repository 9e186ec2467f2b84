#include <gmock/gmock.h>

#include "base/test_hooks.h"
#include "simulation/moves/move_cluster.h"

namespace pairstore::simulation {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

class MoveTest : public testing::Test, public MoveCluster {
 protected:
  MoveTest() : MoveCluster(/*seed=*/1, /*last_pair_capacity=*/16 * kMiB) {
    get_test_hooks().probe_counts.clear();
  }

  void fill_range(PoolClient& client, VolumeId id, uint64_t offset, uint64_t length,
                  uint64_t value) {
    const SectorRange range{id, offset / kSectorSize, static_cast<uint32_t>(length / kSectorSize)};
    ASSERT_TRUE(world.run_task(write_sectors(client, range, value)));
  }
  void run_until_probe(std::string_view name) {
    const uint64_t& count = get_test_hooks().probe_counts[name] = 0;
    ASSERT_TRUE(world.run_until([&] { return count > 0; }, 1min)) << name;
  }
  // Makes the change while the mover is frozen just before its commit, and completes the move.
  void move_with_late_change(const std::function<void()>& make_change) {
    auto task = run_move(mover_, begin_move(0, 1, {"data"}));
    run_until_probe("move.commit_requested");
    mover_.freeze();
    make_change();
    mover_.resume();
    ASSERT_TRUE(world.run_task(std::move(task)));
    EXPECT_GT(get_test_hooks().probe_counts["move.commit_refused"], 0);
  }
  // Attaches by force from a new process of the same host, which fences its older processes.
  PoolClient& force_attach(size_t pair_index) {
    const VolumeId id = list_volumes(pair_index).volumes(0).id();
    PoolClient& client = add_host(id, {}, pair_index);
    EXPECT_TRUE(world.run_task(client.attach_volume(id, /*is_forced=*/true)));
    return client;
  }
  // Returns a new process of that machine, which has attached the volume.
  PoolClient& attach_from_machine(uint64_t machine_id, size_t pair_index) {
    const VolumeId id = list_volumes(pair_index).volumes(0).id();
    const WriterIdentity identity{.machine_name = fmt::format("machine{}", machine_id),
                                  .machine_id = machine_id,
                                  .boot_id = machine_id};
    PoolClient& client = add_host(id, {.identity = identity}, pair_index);
    EXPECT_TRUE(world.run_task(client.attach_volume(id, /*is_forced=*/false)));
    return client;
  }
  void attach_and_release(uint64_t machine_id, size_t pair_index) {
    ASSERT_TRUE(world.run_task(attach_from_machine(machine_id, pair_index).close_session(1s)));
  }
  // Returns the result of a write by a client of machine 1 that was paused during run_scenario.
  Status write_after_pause(const std::function<void()>& run_scenario) {
    return write_after_pause(attach_from_machine(1, 0), run_scenario);
  }
  // The same for the client that was added last.
  Status write_after_pause(PoolClient& client, const std::function<void()>& run_scenario) {
    Process& process = world.get_machines().back().get_processes().front();
    fill_range(client, volume_id_, 0, kSectorSize, 1);
    process.freeze();
    run_scenario();
    process.resume();
    return world.run_task(write_sectors(client, {volume_id_, 0, 1}, 2));
  }
  void set_shared(size_t pair_index, bool is_shared) {
    proto::Command command;
    command.mutable_access()->set_volume_name("data");
    command.mutable_access()->set_is_shared(is_shared);
    ASSERT_TRUE(execute_command(pair_index, command));
  }
  void expect_only_successor_writes(PoolClient& successor) {
    fill_range(successor, volume_id_, 0, kSectorSize, 2);
    const Status status = world.run_task(write_sectors(host_, {volume_id_, 0, 1}, 3));
    ASSERT_FALSE(status);
    EXPECT_EQ(status.error().code, ErrorCode::kReservationConflict);
    EXPECT_FALSE(world.run_task(host_.attach_volume(volume_id_, /*is_forced=*/true)));
    EXPECT_EQ(world.run_task(read_sectors(successor, {volume_id_, 0, 1})).value(), SectorValues{2});
  }

  Process& mover_ = world.add_process("mover");
  VolumeId volume_id_ = add_volume("data");
  PoolClient& host_ = add_host(volume_id_);
};

TEST_F(MoveTest, CopyOfACompressedVolumeAndItsSnapshotIsCompressed) {
  const VolumeId id =
      world
          .run_task(create_volume(*pairs[0].administrator, "records", kSectorCount * kSectorSize,
                                  /*is_compressed=*/true))
          .value();
  PoolClient& host = add_host(id);
  write_randomly(host, id, 200);
  ASSERT_TRUE(take_snapshot(0, "records", "first"));
  write_randomly(host, id, 200);
  const SectorValues contents = read_contents(0, "records");
  const SectorValues snapshot_contents = read_contents(0, "records@first");
  ASSERT_TRUE(complete_move(begin_move(0, 1, {"records"})));
  get_settled_used_bytes(1);
  EXPECT_EQ(read_contents(1, "records"), contents);
  EXPECT_EQ(read_contents(1, "records@first"), snapshot_contents);
  const proto::VolumeInfo copy = list_volumes(1, "records").volumes(0);
  EXPECT_TRUE(copy.is_compressed());
  EXPECT_GT(copy.saved_bytes(), copy.used_bytes() / 10);
}

TEST_F(MoveTest, CopiesAndStoresSharedBlocksOnce) {
  fill_range(host_, volume_id_, 0, kMiB, 1);
  ASSERT_TRUE(take_snapshot(0, "data", "old"));
  fill_range(host_, volume_id_, 0, 64 * kKiB, 2);
  fill_range(host_, volume_id_, 512 * kKiB, 128 * kKiB, 0);
  ASSERT_TRUE(take_snapshot(0, "data", "new"));
  fill_range(host_, volume_id_, kMiB, 8 * kKiB, 3);
  proto::Command command;
  command.mutable_clone_volume()->set_name("clone");
  command.mutable_clone_volume()->set_source_name("data");
  ASSERT_TRUE(execute_command(0, command));
  const proto::QueryResult listing = list_volumes(0);
  std::map<std::string, SectorValues> contents;
  for (const auto& volume : listing.volumes())
    contents[volume.name()] = read_contents(0, volume.name());

  const auto progress = complete_move(begin_move(0, 1, {"data", "clone"}));
  EXPECT_EQ(progress.value().copied_bytes(), kMiB + (72 * kKiB));
  EXPECT_EQ(progress->total_bytes(), progress->copied_bytes());
  EXPECT_EQ(get_settled_used_bytes(1), progress->copied_bytes());
  for (const auto& volume : listing.volumes()) {
    EXPECT_EQ(read_contents(1, volume.name()), contents[volume.name()]);
    EXPECT_EQ(list_volumes(1, volume.name()).volumes(0).snapshot_unix_time(),
              volume.snapshot_unix_time());
  }
  expect_empty_pool(0);
}

TEST_F(MoveTest, SkipsTheHolesOfTheLargestVolume) {
  const VolumeId id = add_volume("sparse", kMaxVolumeSize);
  PoolClient& host = add_host(id);
  fill_range(host, id, kMaxVolumeSize - kBlockSize, kBlockSize, 7);
  const Duration start_time = world.get_elapsed_time();
  EXPECT_EQ(complete_move(begin_move(0, 1, {"sparse"})).value().copied_bytes(), kBlockSize);
  EXPECT_LT(world.get_elapsed_time() - start_time, 1s);
  EXPECT_EQ(world.run_task(read_sectors(host, {id, (kMaxVolumeSize / kSectorSize) - 1, 1})).value(),
            SectorValues{7});
}

TEST_F(MoveTest, HostsFollowAChainOfMovesAndAMoveBack) {
  start_load(host_, volume_id_, 5ms);
  start_load(add_host(volume_id_, {.instance_name = "frozen"}), volume_id_, 5ms);
  Process& frozen_host = world.get_machines().back().get_processes().front();
  world.run_for(20ms);
  frozen_host.freeze();
  for (size_t index = 0; index < 4; ++index) {
    ASSERT_TRUE(complete_move(begin_move(index % 3, (index + 1) % 3, {"data"})));
  }
  frozen_host.resume();
  world.run_for(100ms);
  stop_load_and_check_history();
  EXPECT_LT(longest_pause, 50ms);
}

TEST_F(MoveTest, IdleHostNoLongerNeedsTheSource) {
  fill_range(host_, volume_id_, 0, kBlockSize, 1);
  ASSERT_TRUE(complete_move(begin_move(0, 1, {"data"})));
  world.run_for(kLocationCheckInterval);
  for (SimulatedController& controller : pairs[0].controllers) controller.power_off();
  EXPECT_EQ(world.run_task(read_sectors(host_, {volume_id_, 0, 1})).value(), SectorValues{1});
}

TEST_F(MoveTest, QueryAndAllocationMapFollowAMove) {
  fill_range(host_, volume_id_, 0, kBlockSize, 1);
  ASSERT_TRUE(complete_move(begin_move(0, 1, {"data"})));
  EXPECT_EQ(world.run_task(host_.query_volumes("data")).value().volumes(0).id(), volume_id_);
  int extent_count = 0;
  add_host(volume_id_).map_allocation(volume_id_, 0, kMiB, [&](const auto& map) {
    extent_count = map.value().extents_size();
  });
  world.run_for(100ms);
  EXPECT_EQ(extent_count, 1);
}

TEST_F(MoveTest, AppliedPartsOfALargeWriteAreNotAppliedAgain) {
  const VolumeId id = add_volume("large", 8 * kMiB);
  proto::Command command;
  command.mutable_set_volume_limits()->set_name("large");
  command.mutable_set_volume_limits()->mutable_limits()->set_bytes_per_second(4 * kMiB);
  ASSERT_TRUE(execute_command(0, command));
  auto large_write = write_sectors(add_host(id), {id, 0, 8 * kMiB / kSectorSize}, 1);
  Process& writer = world.get_machines().back().get_processes().front();
  world.run_for(200ms);
  writer.freeze();
  PoolClient& other_host = add_host(id);
  ASSERT_EQ(world.run_task(read_sectors(other_host, {id, 0, 1})).value(), SectorValues{1});
  fill_range(other_host, id, 0, kSectorSize, 2);
  ASSERT_TRUE(complete_move(begin_move(0, 1, {"large"})));
  writer.resume();
  ASSERT_TRUE(world.run_task(std::move(large_write)));
  EXPECT_GT(get_test_hooks().probe_counts["client.request_redirected"], 0);

  SectorValues expected(8 * kMiB / kSectorSize, 1);
  expected[0] = 2;
  EXPECT_EQ(world.run_task(read_sectors(other_host, {id, 0, 8 * kMiB / kSectorSize})).value(),
            expected);
}

TEST_F(MoveTest, ReplacedIncarnationCannotFollow) {
  const PoolClientOptions options{.instance_name = "gateway"};
  PoolClient& fenced_in_source = add_host(volume_id_, options);
  fill_range(fenced_in_source, volume_id_, 0, kSectorSize, 1);
  PoolClient& replaced_in_destination = add_host(volume_id_, options);
  fill_range(replaced_in_destination, volume_id_, 0, kSectorSize, 2);
  ASSERT_TRUE(complete_move(begin_move(0, 1, {"data"})));
  const VolumeId new_id = list_volumes(1).volumes(0).id();
  PoolClient& newest = add_host(new_id, options, /*pair_index=*/1);
  fill_range(newest, new_id, 0, kSectorSize, 3);
  world.run_for(2 * kLocationCheckInterval);

  for (PoolClient* client : {&fenced_in_source, &replaced_in_destination}) {
    const Status status = world.run_task(write_sectors(*client, {volume_id_, 0, 1}, 4));
    ASSERT_FALSE(status);
    EXPECT_EQ(status.error().code, ErrorCode::kFenced);
  }
  EXPECT_EQ(world.run_task(read_sectors(newest, {new_id, 0, 1})).value(), SectorValues{3});
}

TEST_F(MoveTest, MappingsClaimsAndFencesAreMoved) {
  proto::Command command;
  command.mutable_access()->set_volume_name("data");
  proto::HostRecord& record = *command.mutable_access()->mutable_map_volume()->mutable_host();
  record.set_name("database");
  record.set_version(1);
  record.set_registration_id(1);
  record.set_credential_id(1234);
  ASSERT_TRUE(execute_command(0, command));
  proto::Command registration;
  *registration.mutable_access()->mutable_put_host() = record;
  ASSERT_TRUE(execute_command(1, registration));
  ASSERT_TRUE(world.run_task(host_.attach_volume(volume_id_, /*is_forced=*/false)));
  command.mutable_access()->set_writer_host_name("database");
  move_with_late_change([&] { ASSERT_TRUE(execute_command(0, command)); });

  const proto::VolumeAccess access = list_volumes(1).volumes(0).access();
  EXPECT_EQ(access.mappings_size(), 1);
  EXPECT_EQ(access.writer_host_name(), "database");
  const Status status = world.run_task(host_.attach_volume(volume_id_, /*is_forced=*/true));
  ASSERT_FALSE(status);
  EXPECT_THAT(status.error().message, HasSubstr("was fenced"));
}

TEST_F(MoveTest, ClientFencedInTheSourceCannotFollow) {
  fill_range(host_, volume_id_, 0, kSectorSize, 1);
  PoolClient& successor = force_attach(0);
  ASSERT_TRUE(complete_move(begin_move(0, 1, {"data"})));
  expect_only_successor_writes(successor);
}

TEST_F(MoveTest, ClientFencedInTheDestinationCannotFollow) {
  fill_range(host_, volume_id_, 0, kSectorSize, 1);
  ASSERT_TRUE(complete_move(begin_move(0, 1, {"data"})));
  expect_only_successor_writes(force_attach(1));
}

TEST_F(MoveTest, ClientFencedInAnIntermediatePoolCannotFollow) {
  fill_range(host_, volume_id_, 0, kSectorSize, 1);
  ASSERT_TRUE(complete_move(begin_move(0, 1, {"data"})));
  PoolClient& successor = force_attach(1);
  ASSERT_TRUE(complete_move(begin_move(1, 2, {"data"})));
  expect_only_successor_writes(successor);
}

TEST_F(MoveTest, PausedWriterCannotFollowOnceAnotherMachineHasHadTheClaim) {
  const Status status = write_after_pause([this] {
    ASSERT_TRUE(complete_move(begin_move(0, 1, {"data"})));
    attach_and_release(/*machine_id=*/1, /*pair_index=*/1);
    attach_and_release(/*machine_id=*/2, /*pair_index=*/1);
    attach_and_release(/*machine_id=*/1, /*pair_index=*/1);
  });
  ASSERT_FALSE(status);
  EXPECT_EQ(status.error().code, ErrorCode::kReservationConflict);
  EXPECT_EQ(read_contents(1, "data").front(), 1);
}

TEST_F(MoveTest, PausedWriterCannotFollowIfTheClaimChangesMachineAfterASecondMove) {
  const Status status = write_after_pause([this] {
    ASSERT_TRUE(complete_move(begin_move(0, 1, {"data"})));
    attach_and_release(/*machine_id=*/1, /*pair_index=*/1);
    ASSERT_TRUE(complete_move(begin_move(1, 2, {"data"})));
    attach_and_release(/*machine_id=*/2, /*pair_index=*/2);
  });
  ASSERT_FALSE(status);
  EXPECT_EQ(status.error().code, ErrorCode::kReservationConflict);
}

TEST_F(MoveTest, PausedWriterOfASharedVolumeCannotFollowOnceAnotherMachineHasHadTheClaim) {
  set_shared(0, true);
  const Status status = write_after_pause([this] {
    ASSERT_TRUE(complete_move(begin_move(0, 1, {"data"})));
    attach_and_release(/*machine_id=*/1, /*pair_index=*/1);
    set_shared(1, false);
    attach_and_release(/*machine_id=*/2, /*pair_index=*/1);
  });
  ASSERT_FALSE(status);
  EXPECT_EQ(status.error().code, ErrorCode::kReservationConflict);
}

TEST_F(MoveTest, PausedWriterFollowsAVolumeThatStaysShared) {
  set_shared(0, true);
  EXPECT_TRUE(write_after_pause([this] {
    ASSERT_TRUE(complete_move(begin_move(0, 1, {"data"})));
    attach_and_release(/*machine_id=*/1, /*pair_index=*/1);
    attach_and_release(/*machine_id=*/2, /*pair_index=*/1);
  }));
}

TEST_F(MoveTest, PausedWriterWithoutAMachineCannotFollowOnceAnotherHasHadTheClaim) {
  const Status status = write_after_pause(add_host(volume_id_), [this] {
    ASSERT_TRUE(complete_move(begin_move(0, 1, {"data"})));
    attach_and_release(/*machine_id=*/2, /*pair_index=*/1);
  });
  ASSERT_FALSE(status);
  EXPECT_EQ(status.error().code, ErrorCode::kReservationConflict);
}

TEST_F(MoveTest, PausedWriterFollowsIfOnlyItsOwnBootHasHadTheClaim) {
  EXPECT_TRUE(write_after_pause([this] {
    ASSERT_TRUE(complete_move(begin_move(0, 1, {"data"})));
    attach_and_release(/*machine_id=*/1, /*pair_index=*/1);
  }));
}

TEST_F(MoveTest, IdleWriterThatNeverAttachedJoinsItsClaimInTheDestination) {
  const WriterIdentity identity{.machine_name = "machine1", .machine_id = 1, .boot_id = 1};
  fill_range(add_host(volume_id_, {.identity = identity}), volume_id_, 0, kSectorSize, 1);
  ASSERT_TRUE(complete_move(begin_move(0, 1, {"data"})));
  world.run_for(6s);  // Longer than kLocationCheckInterval.
  attach_and_release(/*machine_id=*/1, /*pair_index=*/1);
  EXPECT_EQ(list_volumes(1).volumes(0).access().writers_size(), 1);
}

TEST_F(MoveTest, LateSnapshotResizeAndLimitsAreMoved) {
  write_randomly(host_, volume_id_, 20);
  const SectorValues contents = read_contents(0, "data");
  move_with_late_change([this] {
    ASSERT_TRUE(take_snapshot(0, "data", "late"));
    proto::Command command;
    command.mutable_resize_volume()->set_name("data");
    command.mutable_resize_volume()->set_size_bytes(kGiB);
    ASSERT_TRUE(execute_command(0, command));
    command.mutable_set_volume_limits()->set_name("data");
    command.mutable_set_volume_limits()->mutable_limits()->set_weight(7);
    ASSERT_TRUE(execute_command(0, command));
  });
  EXPECT_EQ(read_contents(1, "data@late"), contents);
  EXPECT_EQ(list_volumes(1, "data").volumes(0).size_bytes(), kGiB);
  EXPECT_EQ(list_volumes(1, "data").volumes(0).limits().weight(), 7);
}

TEST_F(MoveTest, LateRestoreIsMoved) {
  write_randomly(host_, volume_id_, 20);
  ASSERT_TRUE(take_snapshot(0, "data", "old"));
  const SectorValues contents = read_contents(0, "data");
  write_randomly(host_, volume_id_, 20);
  // A restore that fenced the host would end the round for that reason alone.
  ASSERT_TRUE(world.run_task(host_.close_session(1s)));
  move_with_late_change([this] {
    proto::Command command;
    command.mutable_restore_snapshot()->set_name("old");
    command.mutable_restore_snapshot()->add_volume_names("data");
    ASSERT_TRUE(execute_command(0, command));
  });
  EXPECT_EQ(read_contents(1, "data"), contents);
}

TEST_F(MoveTest, BaseSnapshotCanBeDeletedDuringTheCopy) {
  fill_range(host_, volume_id_, 0, kMiB, 1);
  ASSERT_TRUE(take_snapshot(0, "data", "old"));
  write_randomly(host_, volume_id_, 20);
  const SectorValues contents = read_contents(0, "data");
  auto task = run_move(mover_, begin_move(0, 1, {"data"}, /*max_bytes_per_second=*/kMiB));
  world.run_for(600ms);
  proto::Command command;
  command.mutable_delete_volume()->set_name("data@old");
  ASSERT_TRUE(execute_command(0, command));
  ASSERT_TRUE(world.run_task(std::move(task)));
  EXPECT_EQ(list_volumes(1).volumes_size(), 1);
  EXPECT_EQ(read_contents(1, "data"), contents);
}

TEST_F(MoveTest, NextMoverKeepsTheCompleteImages) {
  fill_range(host_, volume_id_, 0, 2 * kMiB, 1);
  const Move move = begin_move(0, 1, {"data"});
  auto task = run_move(mover_, move);
  run_until_probe("move.hold_requested");
  task = {};
  pairs[0].get_owner().kill();  // Loses the reported progress.
  EXPECT_EQ(complete_move(move).value().copied_bytes(), 0);
  EXPECT_EQ(std::ranges::count(read_contents(1, "data"), 1), 2 * kMiB / kSectorSize);
}

TEST_F(MoveTest, DataDoesNotPassThroughTheMover) {
  ASSERT_TRUE(world.run_task(write_sectors(host_, {volume_id_, 0, kSectorCount}, 1)));
  for (const size_t index : {0, 1}) {
    Machine& owner = pairs[index].get_owner().get_machine();
    world.get_network().get_conditions(mover_.get_machine(), owner).bytes_per_second = 64 * kKiB;
    world.get_network().get_conditions(owner, mover_.get_machine()).bytes_per_second = 64 * kKiB;
  }
  const Duration start_time = world.get_elapsed_time();
  ASSERT_TRUE(world.run_task(run_move(mover_, begin_move(0, 1, {"data"}))));
  EXPECT_LT(world.get_elapsed_time() - start_time, 5s);
  EXPECT_TRUE(read_contents(1, "data") == SectorValues(kSectorCount, 1));
}

TEST_F(MoveTest, HostsThatOutrunTheCopyAreSlowed) {
  world.get_network()
      .get_conditions(pairs[0].get_owner().get_machine(), pairs[1].get_owner().get_machine())
      .bytes_per_second = 8 * kMiB;
  start_load(host_, volume_id_, 100us);
  world.run_for(100ms);
  ASSERT_TRUE(world.run_task(run_move(mover_, begin_move(0, 1, {"data"}))));
  stop_load_and_check_history();
  EXPECT_GT(get_test_hooks().probe_counts["move.hosts_slowed"], 0);
  EXPECT_LT(longest_pause, 250ms);
}

TEST_F(MoveTest, DestinationWithoutSpaceCancelsTheMove) {
  const VolumeId id = add_volume("large", kGiB);
  fill_range(add_host(id), id, 0, 17 * kMiB, 1);
  const auto progress = complete_move(begin_move(0, 2, {"large"}));
  ASSERT_FALSE(progress);
  EXPECT_THAT(progress.error().message, HasSubstr("the move needs 1048576 more"));
  expect_empty_pool(2);
  EXPECT_EQ(read_contents(0, "large"), SectorValues(kSectorCount, 1));
}

TEST_F(MoveTest, NameInTheDestinationCancelsTheMove) {
  ASSERT_TRUE(world.run_task(create_volume(*pairs[1].administrator, "data", kMiB)));
  const auto progress = complete_move(begin_move(0, 1, {"data"}));
  ASSERT_FALSE(progress);
  EXPECT_THAT(progress.error().message, HasSubstr("already has a volume or snapshot named data"));
  EXPECT_EQ(list_volumes(1).volumes(0).size_bytes(), kMiB);
}

TEST_F(MoveTest, ImportHidesAndReservesItsNames) {
  const auto task = run_move(mover_, begin_move(0, 1, {"data"}));
  run_until_probe("move.hold_requested");
  mover_.freeze();
  EXPECT_THAT(list_volumes(1).volumes(), testing::IsEmpty());
  EXPECT_THAT(list_volumes(1).moving_names(), testing::ElementsAre("data"));
  EXPECT_FALSE(world.run_task(create_volume(*pairs[1].administrator, "data", kMiB)));
}

TEST_F(MoveTest, BeginIsIdempotentAndRefusesConflicts) {
  EXPECT_EQ(begin_move(0, 1, {"data"}).id, begin_move(0, 1, {"data", "data"}).id);
  const auto get_refusal = [this](size_t destination_index, std::vector<std::string> names) {
    const MoveRequest request{pairs[0].get_pool(), pairs[destination_index].get_pool(),
                              std::move(names)};
    const Result<Move> move = world.run_task(pairstore::begin_move(mover_, request));
    return move ? "" : move.error().message;
  };
  EXPECT_THAT(get_refusal(2, {"data"}), HasSubstr("already moving to pool second"));
  EXPECT_THAT(get_refusal(0, {"data"}), HasSubstr("already in pool first"));
  EXPECT_THAT(get_refusal(1, {"absent"}), HasSubstr("does not exist"));
  EXPECT_THAT(get_refusal(1, {"data@old"}), HasSubstr("is invalid"));
  EXPECT_THAT(get_refusal(1, {}), HasSubstr("1 to 200"));
}

}  // namespace
}  // namespace pairstore::simulation
