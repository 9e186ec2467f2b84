// The journal gets another size under the simulator's workload, with faults at each step.
#include "ha/mailbox/mailbox_quorum.h"
#include "journal/journal_region.h"
#include "unit/simulator/scenario.h"

namespace pairstore::simulation {
namespace {

constexpr uint64_t kFormerJournalSize = 3 * kMiB;

// Acts as the operator, and as each controller's JournalFile.
class ResizeScenario : public Scenario {
 public:
  // The seed selects the direction of the resize, and the kind of log.
  explicit ResizeScenario(uint64_t seed)
      : Scenario(make_resize_profile(seed), kNoMutation),
        resized_config_(make_resized_config(seed % 2 == 0 ? 5 * kMiB + kBlockSize : 2 * kMiB)) {}

  void restart_shelves(size_t count = kQuorumShelfCount, bool awaits_health = true) {
    for (size_t index = 0; index < count; ++index) {
      SimulatedShelf& shelf = cluster.get_shelf(index);
      shelf.kill();
      shelf.set_cluster_config(resized_config_);
      shelf.start();
      world.run_for(1s);
      ASSERT_TRUE(!awaits_health || cluster.wait_until_healthy());
    }
  }
  void restart_controllers() {
    for (size_t index = 0; index < kControllerCount; ++index) {
      SimulatedController& controller = cluster.get_controller(index);
      controller.shut_down();
      controller.set_journal_resize({.capacity_bytes = get_new_capacity(),
                                     .on_sealed = [this, index] { is_sealed[index] = true; }});
      controller.start();
      ASSERT_TRUE(cluster.wait_until_healthy());
    }
    run_burst(300ms);
  }
  void prepare_nodes() {
    restart_shelves();
    restart_controllers();
  }
  Task<Status> request_resize() {
    proto::AdminRequest request;
    request.mutable_resize_journal()->set_capacity_bytes(get_new_capacity());
    return cluster.send_admin_request(cluster.find_owner().value(), request);
  }
  // Returns once the running controllers serve the pool with the new size.
  void complete_resize() {
    Task<Status> request;
    const auto advance_resize = [&] {
      for (size_t index = 0; index < kControllerCount; ++index) replace_sealed_journal(index);
      const std::optional<size_t> server = cluster.find_owner();
      if (server && !is_resized(*server) && !request.is_running()) request = request_resize();
      return server && is_resized(*server) &&
             (is_resized(1 - *server) || !cluster.get_controller(1 - *server).is_running());
    };
    ASSERT_TRUE(cluster.poll_until(advance_resize));
  }
  // Writes several laps of the new ring, and recovers them from the logs.
  void verify_new_journal() {
    ASSERT_TRUE(cluster.wait_until_healthy());
    const auto get_offset = [&] {
      const auto server = cluster.find_owner();
      return server ? cluster.get_controller(*server).get_status().record().committed().offset()
                    : 0;
    };
    const uint64_t end_offset = get_offset() + (2 * get_new_capacity());
    for (int count = 0; count < 200 && get_offset() < end_offset; ++count) run_burst(200ms);
    EXPECT_GE(get_offset(), end_offset);
    owner.kill();
    partner.kill();
    EXPECT_EQ(finish_run().violation, std::nullopt);
  }

  [[nodiscard]] uint64_t get_new_capacity() const {
    return get_journal_capacity({.cluster = &resized_config_});
  }

  std::array<bool, kControllerCount> is_sealed{};

 private:
  static Profile make_resize_profile(uint64_t seed) {
    Profile profile = make_profile(seed);
    ClusterConfig& config = profile.cluster.config;
    config.pairs[0].journal_size_bytes = kFormerJournalSize;
    config.settings.journal.sync = seed % 6 >= 2;
    config.settings.journal.log = seed % 6 >= 4 ? LogLocation::kControllers : LogLocation::kShelves;
    return profile;
  }
  const ClusterConfig& make_resized_config(uint64_t size_bytes) {
    ClusterConfig config = *cluster.get_pool().cluster;
    config.pairs[0].journal_size_bytes = size_bytes;
    return world.retain_value(std::move(config));
  }
  bool is_resized(size_t index) {
    return cluster.get_controller(index).get_status().journal_size_bytes() == get_new_capacity();
  }
  void replace_sealed_journal(size_t index) {
    SimulatedController& controller = cluster.get_controller(index);
    if (!std::exchange(is_sealed[index], false) || !controller.is_running()) return;
    controller.shut_down();
    Process& process = controller.get_process();
    const std::string path = get_journal_path(cluster.get_pool(), index);
    const Bytes header = copy_bytes(process.map_file(path, 0, kBlockSize).value()->get_bytes());
    controller.get_machine().get_storage().remove_file(path);
    {
      const auto region = process.map_file(path, 0, kBlockSize + get_new_capacity()).value();
      copy_resized_header(header, region->get_bytes());
      EXPECT_TRUE(region->sync(kBlockSize));
    }
    controller.set_cluster_config(resized_config_);
    controller.set_journal_resize({});
    controller.start();
  }

  const ClusterConfig& resized_config_;
};

// --gtest_repeat=N runs further seeds.
uint64_t draw_resize_seed() {
  static std::map<std::string, uint64_t> seeds;
  return seeds[testing::UnitTest::GetInstance()->current_test_info()->name()]++;
}

TEST(JournalResizeTest, JournalGrowsAndShrinksWithEachKindOfLog) {
  for (int count = 0; count < 6; ++count) {
    const uint64_t seed = draw_resize_seed();
    SCOPED_TRACE(seed);
    ResizeScenario scenario(seed);
    scenario.prepare_nodes();
    scenario.complete_resize();
    scenario.verify_new_journal();
  }
}

TEST(JournalResizeTest, CrashAtEachStepLosesNothing) {
  for (const char* step :
       {"checkpoint.written", "takeover.reserved", "resize.seal_started", "resize.sealed"}) {
    for (const bool has_partner_crash : {false, true}) {
      const uint64_t seed = 5 * draw_resize_seed();
      SCOPED_TRACE(fmt::format("seed {}, at {}", seed, step));
      ResizeScenario scenario(seed);
      scenario.prepare_nodes();
      SimulatedController& server =
          scenario.cluster.get_controller(scenario.cluster.find_owner().value());
      const Task<Status> request = scenario.request_resize();
      scenario.run_until_probe(step);
      scenario.world.run_for(scenario.world.get_random().draw_duration({0ms, 1ms}));
      server.kill();
      if (has_partner_crash)
        (&server == &scenario.owner ? scenario.partner : scenario.owner).kill();
      scenario.world.run_for(500ms);
      scenario.owner.start();
      scenario.partner.start();
      scenario.complete_resize();
      scenario.verify_new_journal();
    }
  }
}

TEST(JournalResizeTest, PowerLossOfEveryMachineAfterTheSealLosesNothing) {
  ResizeScenario scenario(draw_resize_seed() + 4);
  scenario.prepare_nodes();
  const Task<Status> request = scenario.request_resize();
  scenario.run_until_probe("resize.sealed");
  scenario.owner.power_off();
  scenario.partner.power_off();
  for (size_t index = 0; index < kQuorumShelfCount; ++index) {
    scenario.cluster.get_shelf(index).power_off();
    scenario.cluster.get_shelf(index).power_on();
  }
  scenario.is_sealed = {};
  scenario.owner.power_on();
  scenario.partner.power_on();
  scenario.complete_resize();
  scenario.verify_new_journal();
}

TEST(JournalResizeTest, SealOnOneShelfIsConfirmedBeforeAnyJournalIsReplaced) {
  ResizeScenario scenario(draw_resize_seed());
  scenario.prepare_nodes();
  SimulatedController& server =
      scenario.cluster.get_controller(scenario.cluster.find_owner().value());
  const Task<Status> request = scenario.request_resize();
  scenario.run_until_probe("resize.seal_started");
  for (const size_t index : {1, 2}) scenario.cluster.get_shelf(index).kill();
  scenario.world.run_for(20ms);
  server.power_off();
  for (const size_t index : {1, 2}) scenario.cluster.get_shelf(index).start();
  scenario.world.run_for(500ms);
  EXPECT_THAT(scenario.is_sealed, testing::Each(false));
  scenario.run_until_probe("resize.seal_confirmed");
  server.power_on();
  scenario.complete_resize();
  scenario.verify_new_journal();
}

TEST(JournalResizeTest, ControllerReturnsWithTheFormerSize) {
  ResizeScenario scenario(draw_resize_seed());
  scenario.prepare_nodes();
  SimulatedController& server =
      scenario.cluster.get_controller(scenario.cluster.find_owner().value());
  const Task<Status> request = scenario.request_resize();
  scenario.run_until_probe("resize.sealed");
  server.kill();
  scenario.complete_resize();
  scenario.run_burst(1s);
  server.start();
  scenario.complete_resize();
  scenario.verify_new_journal();
}

TEST(JournalResizeTest, ShelfReturnsWithALogDiskOfTheFormerSize) {
  const uint64_t seed = draw_resize_seed();
  ResizeScenario scenario((6 * seed) + 2);  // The journal grows, and the shelves log.
  SimulatedShelf& shelf = scenario.cluster.get_shelf(seed % kQuorumShelfCount);
  scenario.prepare_nodes();
  scenario.complete_resize();
  ASSERT_TRUE(scenario.cluster.wait_until_healthy());
  shelf.kill();
  shelf.get_storage().remove_file(shelf.get_disk_path("log"));
  shelf.set_cluster_config(*scenario.cluster.get_pool().cluster);
  shelf.start();
  for (int count = 0; count < 4; ++count) {
    scenario.run_burst(3s);
    SimulatedController& server =
        scenario.cluster.get_controller(scenario.cluster.find_owner().value());
    server.kill();
    server.start();
  }
  scenario.restart_shelves(/*count=*/kQuorumShelfCount, /*awaits_health=*/false);
  scenario.verify_new_journal();
}

TEST(JournalResizeTest, SmallLogDiskPreventsTheResize) {
  ResizeScenario scenario(0);
  scenario.restart_shelves(2);
  scenario.restart_controllers();
  const Status status = scenario.world.run_task(scenario.request_resize());
  ASSERT_FALSE(status);
  EXPECT_THAT(status.error().message, testing::ContainsRegex("log disk of .* has only 3M"));
  EXPECT_EQ(scenario.finish_run().violation, std::nullopt);
}

TEST(JournalResizeTest, NothingIsSealedWhileWritesAreOnlyInTheJournal) {
  ResizeScenario scenario(draw_resize_seed());
  scenario.prepare_nodes();
  scenario.set_checkpoints_blocked(true);
  scenario.run_burst(200ms);
  {
    const Task<Status> request = scenario.request_resize();
    scenario.world.run_for(500ms);
    EXPECT_TRUE(request.is_running());
  }
  scenario.world.run_for(100ms);
  scenario.set_checkpoints_blocked(false);
  EXPECT_EQ(scenario.finish_run().violation, std::nullopt);
  EXPECT_THAT(scenario.is_sealed, testing::Each(false));
}

}  // namespace
}  // namespace pairstore::simulation
