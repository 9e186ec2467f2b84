// Injects each kind of fault at each step of a move under load. --gtest_repeat=N runs further
// seeds, and --gtest_random_seed=S starts at seed S.
#include "base/test_hooks.h"
#include "simulation/moves/move_cluster.h"

namespace pairstore::simulation {
namespace {

using namespace std::chrono_literals;

struct MoverProcess {
  MoverProcess(World& world, const Move& move)
      : process(world.add_process(fmt::format("mover{}", world.get_machines().size()))),
        task(run_move(process, move)) {}

  Process& process;
  Task<Result<proto::MoveProgress>> task;
};

struct FaultRun {
  explicit FaultRun(uint64_t seed) : cluster(seed) {}

  // Shorter or longer than the hold, the hang timeout and a takeover.
  void run_briefly() {
    world.run_for(random.draw_duration({1ms, random.choose_value({20ms, 300ms, 2500ms})}));
  }
  void kill_owner(size_t pair_index) {
    SimulatedController& owner = cluster.pairs[pair_index].get_owner();
    owner.kill();
    run_briefly();
    owner.start();
  }
  void restart_pair(size_t pair_index) {
    for (SimulatedController& controller : cluster.pairs[pair_index].controllers) controller.kill();
    run_briefly();
    for (SimulatedController& controller : cluster.pairs[pair_index].controllers)
      controller.start();
  }
  void freeze_process(Process& process) {
    process.freeze();
    run_briefly();
    process.resume();
  }
  void kill_mover() {
    movers.front().task = {};
    movers.front().process.kill();
    run_briefly();
  }
  void start_mover() { movers.emplace_back(world, move); }
  // What the first mover has sent arrives after another has taken over.
  void delay_mover(size_t pair_index) {
    world.get_network().set_one_way_cut(movers.front().process.get_machine(),
                                        cluster.pairs[pair_index].get_owner().get_machine(), true);
    world.run_for(2ms);
    start_mover();
    run_briefly();
    world.get_network().restore_all_links();
  }
  // What the source's copier has sent arrives after its partner has taken over.
  void delay_copier() {
    SimulatedController& owner = cluster.pairs[0].get_owner();
    world.get_network().set_one_way_cut(owner.get_machine(),
                                        cluster.pairs[1].get_owner().get_machine(), true);
    world.run_for(2ms);
    freeze_process(owner.get_process());
    world.get_network().restore_all_links();
  }
  // The mover resends the copy jobs that the owner is executing.
  void reset_mover_connections() {
    for (int count = 0; count < 5; ++count) {
      world.get_network().reset_connections(movers.front().process.get_machine(),
                                            cluster.pairs[0].get_owner().get_machine());
      world.run_for(random.draw_duration({100us, 5ms}));
    }
  }
  void cancel() {
    is_cancelled = world.run_task(cancel_move(cluster.operator_process, move, "test")).has_value();
  }

  MoveCluster cluster;
  World& world = cluster.world;
  Random& random = world.get_random();
  Move move;
  std::deque<MoverProcess> movers;
  bool is_cancelled = false;
};

struct MoveFault {
  const char* name;
  bool affects_pools;
  void (*inject)(FaultRun& run);
};

constexpr std::array<MoveFault, 13> kFaults{{
    {"source_killed", true, [](FaultRun& run) { run.kill_owner(0); }},
    {"destination_killed", true, [](FaultRun& run) { run.kill_owner(1); }},
    {"source_pair_restarted", true, [](FaultRun& run) { run.restart_pair(0); }},
    {"destination_pair_restarted", true, [](FaultRun& run) { run.restart_pair(1); }},
    {"source_frozen", true,
     [](FaultRun& run) { run.freeze_process(run.cluster.pairs[0].get_owner().get_process()); }},
    {"destination_frozen", true,
     [](FaultRun& run) { run.freeze_process(run.cluster.pairs[1].get_owner().get_process()); }},
    {"mover_killed", false, [](FaultRun& run) { run.kill_mover(); }},
    {"mover_frozen", false, [](FaultRun& run) { run.freeze_process(run.movers.front().process); }},
    {"mover_duplicated", false, [](FaultRun& run) { run.start_mover(); }},
    {"mover_frozen_and_replaced", false,
     [](FaultRun& run) {
       run.start_mover();
       run.freeze_process(run.movers.front().process);
     }},
    {"requests_to_source_delayed", false, [](FaultRun& run) { run.delay_mover(0); }},
    {"requests_to_destination_delayed", false, [](FaultRun& run) { run.delay_mover(1); }},
    {"cancelled", false, [](FaultRun& run) { run.cancel(); }},
}};

constexpr std::array kSteps{"move.round_started",     "move.image_created",
                            "move.changes_submitted", "move.logged_writes_submitted",
                            "move.hold_requested",    "move.commit_requested",
                            "move.commit_applied",    "move.activation_requested"};

void run_move_with_fault(const MoveFault& fault, std::string_view step, uint64_t seed) {
  FaultRun run(seed);
  MoveCluster& cluster = run.cluster;
  std::map<std::string, SectorValues> snapshots;
  std::vector<std::pair<PoolClient*, VolumeId>> hosts;
  for (const std::string name : {"data", "log"}) {
    const VolumeId volume_id = cluster.add_volume(name);
    hosts.emplace_back(&cluster.add_host(volume_id), volume_id);
    hosts.emplace_back(&cluster.add_host(volume_id, {.instance_name = name}), volume_id);
    for (uint64_t index = run.random.draw_below(3); index > 0; --index) {
      cluster.write_randomly(*hosts.back().first, volume_id, 20);
      ASSERT_TRUE(cluster.take_snapshot(0, name, std::to_string(index)));
      const std::string snapshot_name = fmt::format("{}@{}", name, index);
      snapshots[snapshot_name] = cluster.read_contents(0, snapshot_name);
    }
  }
  for (const auto& [client, volume_id] : hosts) {
    cluster.start_load(*client, volume_id, run.random.choose_value({8ms, 40ms}));
  }
  run.move = cluster.begin_move(0, 1, {"data", "log"});
  const uint64_t& step_count = get_test_hooks().probe_counts[step] = 0;
  run.start_mover();
  ASSERT_TRUE(run.world.run_until([&] { return step_count > 0; }, 1min));
  if (run.random.draw_bool()) run.world.run_for(run.random.draw_duration({0us, 400us}));
  fault.inject(run);
  ASSERT_TRUE(run.world.run_until([&] {
    return std::ranges::none_of(run.movers, &decltype(MoverProcess::task)::is_running,
                                &MoverProcess::task);
  }));

  EXPECT_EQ(cluster.complete_move(run.move).has_value(), !run.is_cancelled);
  run.world.run_for(50ms);
  cluster.stop_load_and_check_history();
  EXPECT_TRUE(fault.affects_pools || cluster.longest_pause < 250ms)
      << cluster.longest_pause.count();
  const size_t holder_index = run.is_cancelled ? 0 : 1;
  EXPECT_EQ(cluster.list_volumes(holder_index).volumes_size(), snapshots.size() + 2);
  for (const auto& [name, contents] : snapshots) {
    EXPECT_TRUE(cluster.read_contents(holder_index, name) == contents) << name;
  }
  cluster.expect_empty_pool(1 - holder_index);

  const proto::QueryResult listing = cluster.list_volumes(holder_index);
  for (const proto::VolumeInfo& volume : listing.volumes()) {
    proto::Command command;
    command.mutable_delete_volume()->set_name(volume.name());
    command.set_is_forced(true);
    EXPECT_TRUE(cluster.execute_command(holder_index, command));
  }
  cluster.expect_empty_pool(holder_index);
}

class MoveFaultTest : public testing::TestWithParam<size_t> {};

TEST_P(MoveFaultTest, HistoryIsLinearizableAndNothingIsLeftBehind) {
  static std::array<uint64_t, kFaults.size()> repetition_counts{};
  const uint64_t seed = GTEST_FLAG_GET(random_seed) + repetition_counts.at(GetParam())++;
  for (size_t index = 0; index < kSteps.size(); ++index) {
    SCOPED_TRACE(fmt::format("seed {}, at {}", seed, kSteps[index]));
    run_move_with_fault(kFaults.at(GetParam()), kSteps[index],
                        (((seed * kFaults.size()) + GetParam()) * kSteps.size()) + index);
  }
}

TEST(MoveCopierFaultTest, LateAndResentJobsChangeNothing) {
  constexpr std::array<MoveFault, 2> kCopierFaults{{
      {"copier_delayed", true, [](FaultRun& run) { run.delay_copier(); }},
      {"jobs_resent", false, [](FaultRun& run) { run.reset_mover_connections(); }},
  }};
  static uint64_t repetition_count = 0;
  uint64_t seed = 1000 * (GTEST_FLAG_GET(random_seed) + ++repetition_count);
  for (const MoveFault& fault : kCopierFaults) {
    for (const char* step : std::span(kSteps).subspan(1, 4)) {
      SCOPED_TRACE(fmt::format("{} with seed {}, at {}", fault.name, seed, step));
      run_move_with_fault(fault, step, seed++);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Faults, MoveFaultTest, testing::Range(size_t{0}, kFaults.size()),
                         [](const auto& test) { return kFaults.at(test.param).name; });

}  // namespace
}  // namespace pairstore::simulation
