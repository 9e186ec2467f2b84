// Moves under NVMe and iSCSI hosts.
#include <gmock/gmock.h>

#include "base/test_hooks.h"
#include "runtime/condition.h"
#include "simulation/moves/move_cluster.h"
#include "simulation/moves/multipath_host.h"

namespace pairstore::simulation {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

// The volume `data` in the first pair, and a host that is connected to that pair.
class InitiatorCluster : public MoveCluster {
 public:
  static constexpr uint64_t kBlocksPerWorker = 8;

  explicit InitiatorCluster(HostProtocol protocol, uint64_t seed = 1)
      : MoveCluster(seed, 64 * kMiB, /*has_portals=*/true), protocol_(protocol) {
    add_volume("first");  // So that the volume's ID differs between the pools.
    add_volume("data");
    host = &add_initiator("alpha");
  }

  MultipathHost& add_initiator(const std::string& name) {
    proto::Command command;
    command.mutable_access()->set_volume_name("data");
    auto& mapping = *command.mutable_access()->mutable_map_volume();
    mapping.set_allows_duplicate_writes(true);
    proto::HostRecord& record = *mapping.mutable_host();
    record.set_name(name);
    record.set_version(1);
    record.set_credential_id(hosts_.size() + 1);
    if (protocol_ == HostProtocol::kIscsi) {
      record.add_iqns("iqn.2027-01.test:" + name);
    } else {
      record.set_nqn("nqn.2027-01.test:" + name);
      record.set_allows_nqn_alone(true);
    }
    EXPECT_TRUE(execute_command(0, command));
    last_host_record = record;
    MultipathHost& added = hosts_.emplace_back(world, protocol_, record, pairs[0].get_pool());
    wait_until([&] { return added.paths[0]->is_usable && added.paths[1]->has_volume; });
    return added;
  }

  void change_access(const std::function<void(proto::AccessCommand&)>& fill_command) {
    proto::Command command;
    command.mutable_access()->set_volume_name("data");
    fill_command(*command.mutable_access());
    EXPECT_TRUE(execute_command(0, command));
  }
  void wait_until(const std::function<bool()>& predicate) {
    ASSERT_TRUE(world.run_until(predicate, 2min));
  }
  BlockResult::Outcome write_block(MultipathHost& writer, uint8_t value) {
    return world.run_task(writer.execute_command({.value = value})).outcome;
  }
  uint8_t read_block_natively(size_t pair_index, uint64_t block = 0) {
    const VolumeId volume_id = list_volumes(pair_index, "data").volumes(0).id();
    const Bytes data = world
                           .run_task(read_volume(*pairs[pair_index].administrator, volume_id,
                                                 block * kBlockSize, kBlockSize))
                           .value();
    return std::to_integer<uint8_t>(data.front());
  }

  // As a manager does. The result is that of the last run_move().
  Task<Result<proto::MoveProgress>> drive_move(Move move) {
    while (true) {
      const auto progress = co_await run_move(operator_process, move);
      if (!progress && progress.error().code == ErrorCode::kCancelled) co_return progress;
      if (!progress) continue;
      const Status status = co_await finish_move(operator_process, move, *progress);
      if (status) co_return progress;
    }
  }
  std::vector<std::string> list_awaited_hosts() {
    const auto listing =
        world.run_task(pairs[0].administrator->query_move(make_list_moves_query()));
    const auto& names = listing.value().exports(0).progress().awaited_host_names();
    return {names.begin(), names.end()};
  }

  // Each worker verifies its own blocks.
  void start_workers(uint64_t count, Duration max_think_time) {
    values_.resize(count * kBlocksPerWorker);
    for (uint64_t index = 0; index < count; ++index) {
      workers_.push_back(run_worker(index * kBlocksPerWorker, max_think_time));
    }
  }
  void stop_workers_and_verify(size_t pair_index) {
    world.run_for(100ms);
    are_workers_stopped_ = true;
    for (Task<>& worker : workers_) world.run_task(std::move(worker));
    for (uint64_t block = 0; block < values_.size(); ++block) {
      EXPECT_EQ(read_block_natively(pair_index, block), values_[block]) << "block " << block;
    }
  }

  MultipathHost* host = nullptr;
  proto::HostRecord last_host_record;

 private:
  Task<> run_worker(uint64_t first_block, Duration max_think_time) {
    Random& random = world.get_random();
    while (!are_workers_stopped_) {
      BlockCommand command{.block = first_block + random.draw_below(kBlocksPerWorker)};
      if (random.draw_bool(0.7)) command.value = ++values_[command.block];
      const BlockResult result = co_await host->execute_command(command);
      EXPECT_EQ(result.outcome, BlockResult::Outcome::kSuccess);
      EXPECT_TRUE(command.value || result.value == values_[command.block]) << command.block;
      const Duration think_time = random.draw_duration({1us, max_think_time});
      co_await sleep_for(operator_process, think_time);
    }
  }

  HostProtocol protocol_;
  std::deque<MultipathHost> hosts_;
  std::vector<uint8_t> values_;  // By block.
  bool are_workers_stopped_ = false;
  std::vector<Task<>> workers_;
};

std::string format_protocol(HostProtocol protocol) {
  return protocol == HostProtocol::kIscsi ? "iscsi" : "nvme";
}

class MoveInitiatorTest : public testing::TestWithParam<HostProtocol>, protected InitiatorCluster {
 protected:
  MoveInitiatorTest() : InitiatorCluster(GetParam()) {}

  void move_volume(size_t source_index, size_t destination_index) {
    ASSERT_TRUE(world.run_task(drive_move(begin_move(source_index, destination_index, {"data"}))));
  }
  Move begin_move_ignoring_paths() {
    const MoveRequest request{pairs[0].get_pool(), pairs[1].get_pool(), {"data"}, 0, 0, {}, true};
    return world.run_task(pairstore::begin_move(operator_process, request)).value();
  }
  proto::StandbyAttributes::Entry read_standby_attributes(const Move& move) {
    proto::MoveQuery query;
    query.set_move_id(move.id);
    query.mutable_list_standby_attributes();
    const auto result = world.run_task(pairs[1].administrator->query_move(query));
    return result.value().standby_attributes().entries().at(0);
  }
  // The volume's first sector changes from 0 to 1, and the host abandons that path.
  void leave_comparison_unacknowledged() {
    ASSERT_TRUE(world.run_task(host->paths[0]->compare_and_write(0, 1)));
    host->paths[0]->delay_write({.block = 1, .value = 1});
  }
  void expect_cancellation_by_comparison(const Move& move) {
    const auto result = world.run_task(drive_move(move));
    ASSERT_FALSE(result);
    EXPECT_THAT(result.error().message,
                testing::HasSubstr("'alpha' has not acknowledged a COMPARE AND WRITE of 'data'"));
    EXPECT_EQ(read_block_natively(0), 1);
  }
};

TEST_P(MoveInitiatorTest, HostFollowsToTwoPoolsAndBack) {
  start_workers(4, 20ms);
  const std::string identity = host->paths[0]->volume_identity;
  host->connect_pool(pairs[1].get_pool());
  host->connect_pool(pairs[2].get_pool());
  for (size_t source = 0; source < 3; ++source) {
    const size_t destination = (source + 1) % 3;
    const std::set former_ids{host->paths[2 * source]->group_id,
                              host->paths[(2 * source) + 1]->group_id};
    move_volume(source, destination);
    world.run_for(2s);
    for (size_t index = 0; index < host->paths.size(); ++index) {
      const MultipathPath& path = *host->paths[index];
      ASSERT_EQ(path.has_volume, index / 2 == destination) << index;
      EXPECT_TRUE(!path.has_volume || path.volume_identity == identity) << index;
      EXPECT_TRUE(!path.has_volume || !former_ids.contains(path.group_id)) << index;
    }
  }
  stop_workers_and_verify(0);
  EXPECT_LT(host->longest_latency, 250ms);
}

TEST_P(MoveInitiatorTest, CutoverWaitsForEachHostAndNamesIt) {
  change_access([](proto::AccessCommand& command) { command.set_is_shared(true); });
  MultipathHost& second = add_initiator("beta");
  start_workers(2, 100ms);
  auto mover = drive_move(begin_move(0, 1, {"data"}));
  world.run_for(70s);
  EXPECT_THAT(list_awaited_hosts(), ElementsAre("alpha", "beta"));
  host->connect_pool(pairs[1].get_pool());
  world.run_for(10s);
  EXPECT_THAT(list_awaited_hosts(), ElementsAre("beta"));
  second.connect_pool(pairs[1].get_pool());
  ASSERT_TRUE(world.run_task(std::move(mover)));
  stop_workers_and_verify(1);
  EXPECT_LT(host->longest_latency, 250ms);
  EXPECT_EQ(write_block(second, 1), BlockResult::Outcome::kSuccess);
}

TEST_P(MoveInitiatorTest, OperatorCanIgnoreAHostWithoutAPath) {
  ASSERT_TRUE(world.run_task(drive_move(begin_move_ignoring_paths())));
  host->connect_pool(pairs[1].get_pool());
  EXPECT_EQ(write_block(*host, 1), BlockResult::Outcome::kSuccess);
  EXPECT_EQ(read_block_natively(1), 1);
}

TEST_P(MoveInitiatorTest, HostThatOutrunsTheCopyIsSlowed) {
  world.get_network()
      .get_conditions(pairs[0].get_owner().get_machine(), pairs[1].get_owner().get_machine())
      .bytes_per_second = 2 * kMiB;
  host->connect_pool(pairs[1].get_pool());
  const uint64_t& slowdown_count = get_test_hooks().probe_counts["move.hosts_slowed"] = 0;
  start_workers(48, 20ms);
  move_volume(0, 1);
  stop_workers_and_verify(1);
  EXPECT_GT(slowdown_count, 0);
  EXPECT_LT(host->longest_latency, 1s);
}

// The host has tried the destination's path before the cutover, and then the source's.
TEST_P(MoveInitiatorTest, DestinationRefusesAWriteFromBeforeTheCutover) {
  host->connect_pool(pairs[1].get_pool());
  const uint64_t& hold_count = get_test_hooks().probe_counts["move.hold_requested"] = 0;
  const Move move = begin_move(0, 1, {"data"});
  EXPECT_EQ(write_block(*host, 2), BlockResult::Outcome::kSuccess);
  auto mover = drive_move(move);
  wait_until([&] { return hold_count > 0; });
  host->paths[2]->delay_write({.value = 1});
  ASSERT_TRUE(world.run_task(std::move(mover)));
  host->paths[2]->deliver_delayed_write();
  world.run_for(3s);
  EXPECT_EQ(read_block_natively(1), 2);
}

TEST_P(MoveInitiatorTest, SourceRefusesAWriteThatArrivesAfterTheCommit) {
  host->connect_pool(pairs[1].get_pool());
  const uint64_t& hold_count = get_test_hooks().probe_counts["move.hold_requested"] = 0;
  const Move move = begin_move(0, 1, {"data"});
  auto mover = run_move(operator_process, move);
  wait_until([&] { return hold_count > 0; });
  host->paths[0]->delay_write({.value = 1});
  host->paths[0]->is_usable = false;
  ASSERT_TRUE(world.run_task(std::move(mover)));
  EXPECT_EQ(write_block(*host, 2), BlockResult::Outcome::kSuccess);
  host->paths[0]->deliver_delayed_write();
  world.run_for(1s);
  ASSERT_TRUE(complete_move(move));
  EXPECT_EQ(read_block_natively(1), 2);
}

TEST_P(MoveInitiatorTest, ClaimAndFenceMove) {
  MultipathHost& second = add_initiator("beta");
  EXPECT_EQ(write_block(*host, 1), BlockResult::Outcome::kSuccess);
  change_access([](proto::AccessCommand& command) { command.set_writer_host_name("beta"); });
  EXPECT_EQ(write_block(second, 2), BlockResult::Outcome::kSuccess);
  for (MultipathHost* other : {host, &second}) other->connect_pool(pairs[1].get_pool());
  move_volume(0, 1);
  EXPECT_EQ(write_block(*host, 3), BlockResult::Outcome::kConflict);
  EXPECT_EQ(write_block(second, 4), BlockResult::Outcome::kSuccess);
  proto::Command release;
  release.mutable_access()->set_volume_name("data");
  release.mutable_access()->set_writer_host_name("");
  ASSERT_TRUE(execute_command(1, release));
  EXPECT_EQ(write_block(*host, 5), BlockResult::Outcome::kConflict);
  EXPECT_EQ(read_block_natively(1), 4);
}

TEST_P(MoveInitiatorTest, CompareAndWriteWorksAcrossAMove) {
  host->connect_pool(pairs[1].get_pool());
  ASSERT_TRUE(world.run_task(host->paths[0]->compare_and_write(0, 1)));
  // This host sends no keep-alive, which would acknowledge the status too.
  if (GetParam() == HostProtocol::kNvme) world.run_task(host->execute_command({.block = 1}));
  move_volume(0, 1);
  wait_until([&] { return host->paths[2]->is_usable; });
  EXPECT_FALSE(world.run_task(host->paths[2]->compare_and_write(0, 2)));
  EXPECT_TRUE(world.run_task(host->paths[2]->compare_and_write(1, 3)));
  EXPECT_EQ(read_block_natively(1), 3);
}

TEST_P(MoveInitiatorTest, UnacknowledgedCompareAndWriteCancelsTheMove) {
  host->connect_pool(pairs[1].get_pool());
  leave_comparison_unacknowledged();
  expect_cancellation_by_comparison(begin_move(0, 1, {"data"}));
  // This NVMe host does not reconnect an abandoned path by itself.
  if (GetParam() == HostProtocol::kNvme) host->connect_pool(pairs[0].get_pool());
  EXPECT_EQ(write_block(*host, 3), BlockResult::Outcome::kSuccess);
}

TEST_P(MoveInitiatorTest, UnacknowledgedCompareAndWriteCancelsAMoveThatIgnoresPaths) {
  leave_comparison_unacknowledged();
  expect_cancellation_by_comparison(begin_move_ignoring_paths());
}

TEST_P(MoveInitiatorTest, CompareAndWriteOfAnUnmappedHostCancelsMovesUntilItIsDeleted) {
  leave_comparison_unacknowledged();
  change_access([](proto::AccessCommand& command) { command.set_unmap_host_name("alpha"); });
  expect_cancellation_by_comparison(begin_move(0, 1, {"data"}));
  change_access([](proto::AccessCommand& command) {
    command.mutable_put_host()->set_name("alpha");
    command.mutable_put_host()->set_version(2);
  });
  move_volume(0, 1);
  EXPECT_EQ(read_block_natively(1), 1);
}

TEST_P(MoveInitiatorTest, HeartbeatWithoutOtherCommandsDoesNotCancelTheMove) {
  host->connect_pool(pairs[1].get_pool());
  ASSERT_TRUE(world.run_task(host->paths[0]->compare_and_write(0, 1)));
  host->paths[0]->may_lose_volume = true;
  const auto mover = drive_move(begin_move(0, 1, {"data"}));
  uint8_t value = 1;
  while (!world.run_until([&] { return !mover.is_running(); }, 2900ms)) {
    if (!world.run_task(host->paths[0]->compare_and_write(value, value + 1))) break;
    ++value;
  }
  wait_until([&] { return !mover.is_running(); });
  ASSERT_EQ(list_volumes(1, "data").volumes_size(), 1);
  EXPECT_EQ(read_block_natively(1), value);
}

TEST_P(MoveInitiatorTest, StandbyMappingFollowsChangesDuringASlowRound) {
  const Move move = begin_move(0, 1, {"data"}, /*max_bytes_per_second=*/16 * kKiB);
  auto mover = drive_move(move);
  world.run_for(10s);
  ASSERT_THAT(list_awaited_hosts(), ElementsAre("alpha"));
  for (uint64_t block = 0; block < 256; ++block) {
    world.run_task(host->execute_command({.block = block, .value = 1}));
  }
  proto::Command resize;
  resize.mutable_resize_volume()->set_name("data");
  for (const uint64_t size_bytes : {4 * kMiB, 8 * kMiB}) {
    resize.mutable_resize_volume()->set_size_bytes(size_bytes);
    ASSERT_TRUE(execute_command(0, resize));
    world.run_for(1s);
    EXPECT_EQ(read_standby_attributes(move).size_bytes(), size_bytes);
  }
  change_access([this](proto::AccessCommand& command) {
    *command.mutable_map_volume()->mutable_host() = last_host_record;
    command.mutable_map_volume()->set_is_read_only(true);
  });
  world.run_for(1s);
  EXPECT_TRUE(read_standby_attributes(move).is_read_only());
  host->connect_pool(pairs[1].get_pool());
  ASSERT_TRUE(world.run_task(std::move(mover)));
  EXPECT_EQ(list_volumes(1, "data").volumes(0).size_bytes(), 8 * kMiB);
}

INSTANTIATE_TEST_SUITE_P(Protocols, MoveInitiatorTest,
                         testing::Values(HostProtocol::kIscsi, HostProtocol::kNvme),
                         [](const auto& test) { return format_protocol(test.param); });

TEST(MovePathTest, SlowScanIsNoPathCheck) {
  InitiatorCluster cluster(HostProtocol::kIscsi);
  auto mover = cluster.drive_move(cluster.begin_move(0, 1, {"data"}));
  cluster.world.run_for(5s);
  cluster.host->connect_pool(cluster.pairs[1].get_pool());
  auto& path = dynamic_cast<IscsiMultipathPath&>(*cluster.host->paths[2]);
  const iscsi::CommandRequest read_capacity{.cdb = "25", .read_size = 8};
  for (int count = 0; count < 10; ++count) {
    cluster.world.run_for(4s);
    cluster.world.run_task(path.execute_request(read_capacity));
  }
  ASSERT_TRUE(mover.is_running());
  EXPECT_TRUE(cluster.world.run_task(std::move(mover)));
}

TEST(MovePathTest, PathWithoutTheMovedSubsystemVetoesAHandover) {
  InitiatorCluster cluster(HostProtocol::kNvme);
  const PoolLocator destination = cluster.pairs[1].get_pool();
  cluster.host->connect_pool(destination);
  cluster.host->paths[3]->delay_write({});  // It never connects again.
  ASSERT_TRUE(cluster.world.run_task(cluster.drive_move(cluster.begin_move(0, 1, {"data"}))));
  proto::HostRecord record = cluster.last_host_record;
  record.set_name("alpha-own-subsystem");  // Only names the simulated machine.
  const MultipathHost own_subsystem(cluster.world, HostProtocol::kNvme, record, destination);
  const auto get_veto = [&cluster] {
    return cluster.pairs[1].get_owner().get_status().handover_veto();
  };
  cluster.world.run_for(60s);
  EXPECT_THAT(get_veto(), testing::HasSubstr("still probing"));
  cluster.host->connect_pool(destination);
  cluster.world.run_for(10s);
  EXPECT_EQ(get_veto(), "");
}

// A clone has its own NVMe Host Identifier.
class MoveCloneTest : public testing::Test, protected InitiatorCluster {
 protected:
  MoveCloneTest() : InitiatorCluster(HostProtocol::kNvme) {}

  [[nodiscard]] MultipathHost create_clone() {
    return {world,
            HostProtocol::kNvme,
            last_host_record,
            pairs[0].get_pool(),
            /*host_identifier=*/1,
            has_own_address_};
  }

  // The clone connects to the destination first, and the writer after delay.
  void move_with_clone(Duration delay, bool is_clone_admitted) {
    start_workers(1, 100ms);  // The source would take a silent writer for a stopped one.
    world.run_for(2s);
    auto mover = drive_move(begin_move(0, 1, {"data"}));
    MultipathHost clone = create_clone();
    clone.connect_pool(pairs[1].get_pool());
    world.run_for(delay);
    EXPECT_EQ(clone.paths[2]->has_volume, is_clone_admitted);
    ASSERT_TRUE(mover.is_running());
    host->connect_pool(pairs[1].get_pool());
    ASSERT_TRUE(world.run_task(std::move(mover)));
    stop_workers_and_verify(1);
    EXPECT_FALSE(clone.paths[2]->is_usable);
  }

  bool has_own_address_ = false;  // Of the clone.
};

TEST_F(MoveCloneTest, WriterDisplacesACloneThatReachedTheDestinationFirst) {
  move_with_clone(12s, /*is_clone_admitted=*/true);
}

TEST_F(MoveCloneTest, DestinationRefusesACloneWithItsOwnAddressAndHostIdentifier) {
  has_own_address_ = true;
  move_with_clone(60s, /*is_clone_admitted=*/false);
}

TEST_F(MoveCloneTest, DestinationAdmitsTheMachineThatHasReplacedTheWriter) {
  world.run_task(host->execute_command({.block = 0, .value = 1}));
  host->get_process().kill();
  has_own_address_ = true;
  MultipathHost replacement = create_clone();
  world.run_for(60s);
  ASSERT_TRUE(replacement.paths[0]->is_usable);
  const auto mover = drive_move(begin_move(0, 1, {"data"}));
  replacement.connect_pool(pairs[1].get_pool());
  ASSERT_TRUE(world.run_until([&] { return !mover.is_running(); }, 60s));
  EXPECT_EQ(list_volumes(1, "data").volumes_size(), 1);
}

TEST_F(MoveCloneTest, DestinationAdmitsAnotherHostIdentifierOfAHostWithMultipleAddresses) {
  last_host_record.set_version(2);
  last_host_record.set_allows_multiple_addresses(true);
  change_access(
      [this](proto::AccessCommand& command) { *command.mutable_put_host() = last_host_record; });
  world.run_for(5s);
  move_with_clone(12s, /*is_clone_admitted=*/true);
}

TEST(MoveReservationTest, NewSessionsTakeOverTheRegistrations) {
  enum Action : uint8_t { kRegister = 0, kReserve = 1, kPreempt = 4 };
  InitiatorCluster cluster(HostProtocol::kIscsi);
  cluster.change_access([](proto::AccessCommand& command) { command.set_is_shared(true); });
  MultipathHost& first = *cluster.host;
  MultipathHost& second = cluster.add_initiator("beta");
  const auto change_reservation = [&cluster](MultipathPath& path, Action action, uint64_t key,
                                             uint64_t action_key) {
    scsi::DataBuilder list;
    list.append_field(8, key).append_field(8, action_key).append_field(8, 0);
    // The type is Write Exclusive.
    const iscsi::CommandRequest request{
        .cdb = fmt::format("5f{:02x}0100000000001800", std::to_underlying(action)),
        .data = copy_bytes(list.get_bytes())};
    return cluster.world.run_task(dynamic_cast<IscsiMultipathPath&>(path).execute_request(request))
        .value()
        .status;
  };
  ASSERT_EQ(change_reservation(*first.paths[0], kRegister, 0, 1), scsi::StatusCode::kGood);
  ASSERT_EQ(change_reservation(*second.paths[0], kRegister, 0, 2), scsi::StatusCode::kGood);
  ASSERT_EQ(change_reservation(*first.paths[0], kReserve, 1, 0), scsi::StatusCode::kGood);
  for (MultipathHost* host : {&first, &second}) host->connect_pool(cluster.pairs[1].get_pool());
  ASSERT_TRUE(cluster.world.run_task(cluster.drive_move(cluster.begin_move(0, 1, {"data"}))));

  EXPECT_EQ(cluster.write_block(first, 1), BlockResult::Outcome::kSuccess);
  EXPECT_EQ(cluster.write_block(second, 2), BlockResult::Outcome::kConflict);
  // The other host's key gives no access, and its own does on a path of another controller.
  EXPECT_EQ(change_reservation(*second.paths[3], kPreempt, 1, 1),
            scsi::StatusCode::kReservationConflict);
  EXPECT_EQ(change_reservation(*second.paths[3], kPreempt, 2, 1), scsi::StatusCode::kGood);
  EXPECT_EQ(cluster.write_block(second, 3), BlockResult::Outcome::kSuccess);
  EXPECT_EQ(cluster.write_block(first, 4), BlockResult::Outcome::kConflict);
  EXPECT_EQ(cluster.read_block_natively(1), 3);
}

enum class InitiatorFault : uint8_t { kSourceKilled, kDestinationKilled, kMoverKilled, kCancelled };

constexpr std::array kInitiatorSteps{
    "move.round_started",        "move.standby_mappings_updated", "move.host_path_awaited",
    "move.hold_requested",       "move.commit_requested",         "move.commit_applied",
    "move.activation_requested", "move.path_release_requested",   "move.finished"};

void run_move_under_initiator(HostProtocol protocol, InitiatorFault fault, std::string_view step,
                              uint64_t seed) {
  InitiatorCluster cluster(protocol, seed);
  World& world = cluster.world;
  cluster.host->connect_pool(cluster.pairs[1].get_pool());
  cluster.start_workers(4, 40ms);
  const Move move = cluster.begin_move(0, 1, {"data"});
  const uint64_t& step_count = get_test_hooks().probe_counts[step] = 0;
  auto mover = cluster.drive_move(move);
  cluster.wait_until([&] { return step_count > 0; });
  if (world.get_random().draw_bool()) world.run_for(world.get_random().draw_duration({0us, 400us}));
  bool is_cancelled = false;
  if (fault == InitiatorFault::kCancelled) {
    is_cancelled = world.run_task(cancel_move(cluster.operator_process, move, "test")).has_value();
  } else if (fault == InitiatorFault::kMoverKilled) {
    mover = {};
    world.run_for(4s);  // Longer than the source holds commands.
    mover = cluster.drive_move(move);
  } else {
    SimulatedController& owner =
        cluster.pairs[fault == InitiatorFault::kSourceKilled ? 0 : 1].get_owner();
    owner.kill();
    world.run_for(3s);
    owner.start();
  }
  EXPECT_EQ(world.run_task(std::move(mover)).has_value(), !is_cancelled);
  world.run_for(3s);
  const size_t holder_index = is_cancelled ? 0 : 1;
  cluster.stop_workers_and_verify(holder_index);
  for (size_t index = 0; index < cluster.host->paths.size(); ++index) {
    // The host cannot rescan a subsystem that a restarted controller no longer has.
    const MultipathPath& path = *cluster.host->paths[index];
    EXPECT_TRUE(path.has_volume == (index / 2 == holder_index) || !path.is_usable) << index;
  }
  // A failed iSCSI path returns at its next check, and a cutover needs a mover.
  const Duration max_latency = fault == InitiatorFault::kCancelled     ? 250ms
                               : fault == InitiatorFault::kMoverKilled ? 5500ms
                                                                       : 2500ms;
  EXPECT_LT(cluster.host->longest_latency, max_latency);
}

class MoveInitiatorFaultTest
    : public testing::TestWithParam<std::tuple<HostProtocol, InitiatorFault>> {};

// --gtest_repeat=N runs further seeds.
TEST_P(MoveInitiatorFaultTest, NoRequestFailsAndNoWriteIsLost) {
  static std::map<ParamType, uint64_t> seeds;
  for (const char* step : kInitiatorSteps) {
    const uint64_t seed = ++seeds[GetParam()];
    SCOPED_TRACE(fmt::format("seed {}, at {}", seed, step));
    run_move_under_initiator(std::get<0>(GetParam()), std::get<1>(GetParam()), step, seed);
  }
}

std::string format_fault_case(
    const testing::TestParamInfo<MoveInitiatorFaultTest::ParamType>& test) {
  constexpr std::array kNames{"source_killed", "destination_killed", "mover_killed", "cancelled"};
  return fmt::format("{}_{}", format_protocol(std::get<0>(test.param)),
                     kNames.at(std::to_underlying(std::get<1>(test.param))));
}

INSTANTIATE_TEST_SUITE_P(
    Faults, MoveInitiatorFaultTest,
    testing::Combine(testing::Values(HostProtocol::kIscsi, HostProtocol::kNvme),
                     testing::Values(InitiatorFault::kSourceKilled,
                                     InitiatorFault::kDestinationKilled,
                                     InitiatorFault::kMoverKilled, InitiatorFault::kCancelled)),
    format_fault_case);

}  // namespace
}  // namespace pairstore::simulation
