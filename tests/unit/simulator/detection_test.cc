// The adaptive timeouts, in simulated time.
#include "unit/simulator/scenario.h"

namespace pairstore::simulation {
namespace {

Profile make_adaptive_profile() {
  Profile profile = make_profile(0);
  enable_adaptive_timeouts(profile.cluster.config.settings);
  return profile;
}

Duration get_peer_timeout(const SimulatedController& controller) {
  return Duration(controller.get_status().peer_timeout_ns());
}

bool has_partner_taken_over_after(Scenario& scenario, Duration duration) {
  scenario.world.run_for(duration);
  return scenario.partner.get_status().record().current_owner() == scenario.partner.get_name();
}

TEST(DetectionTest, ASilentNodeIsReplacedWithin300Ms) {
  for (Duration phase{}; phase < 100ms; phase += 13ms) {
    Scenario scenario(make_adaptive_profile(), kNoMutation);
    scenario.world.run_for(phase);
    scenario.owner.power_off();
    EXPECT_TRUE(has_partner_taken_over_after(scenario, 300ms));
    EXPECT_EQ(scenario.finish_run().violation, std::nullopt);
  }
}

TEST(DetectionTest, AHungControllerIsReplacedWithin200Ms) {
  Scenario scenario(make_adaptive_profile(), kNoMutation);
  scenario.owner.get_process().freeze();
  EXPECT_TRUE(has_partner_taken_over_after(scenario, 200ms));
}

TEST(DetectionTest, ALinkCutInEitherDirectionMakesTheMirrorStaleWithin300Ms) {
  for (const size_t source_index : {0, 1}) {
    Scenario scenario(make_adaptive_profile(), kNoMutation);
    scenario.network.set_one_way_cut(
        scenario.cluster.get_controller(source_index).get_machine(),
        scenario.cluster.get_controller(1 - source_index).get_machine(), true,
        NetworkPlane::kPairLink);
    scenario.world.run_for(300ms);
    EXPECT_EQ(scenario.owner.get_status().record().mirror_state(), proto::MIRROR_STATE_STALE);
    EXPECT_FALSE(has_partner_taken_over_after(scenario, 5s));
  }
}

TEST(DetectionTest, ExplicitTimeoutsApply) {
  Scenario scenario(0, kNoMutation);
  scenario.owner.power_off();
  EXPECT_FALSE(has_partner_taken_over_after(scenario, 900ms));
  EXPECT_TRUE(has_partner_taken_over_after(scenario, 400ms));
}

TEST(DetectionTest, BlockedDatagramsOnlySlowDetectionDown) {
  Scenario scenario(make_adaptive_profile(), kNoMutation);
  scenario.network.set_datagrams_blocked(true);
  EXPECT_FALSE(has_partner_taken_over_after(scenario, 5s));
  EXPECT_EQ(get_test_hooks().probe_counts["mirror.lost"], 0);
  EXPECT_EQ(get_peer_timeout(scenario.partner), 1s);
  scenario.owner.power_off();
  EXPECT_TRUE(has_partner_taken_over_after(scenario, 1300ms));
}

TEST(DetectionTest, AnAbruptDelayLengthensTheTimeoutUntilItEnds) {
  for (const bool does_owner_fail : {false, true}) {
    Scenario scenario(make_adaptive_profile(), kNoMutation);
    scenario.network.set_all_conditions({.delay = {170ms, 190ms}});
    EXPECT_FALSE(has_partner_taken_over_after(scenario, 2s));
    EXPECT_EQ(get_test_hooks().probe_counts["mirror.lost"], 0);
    EXPECT_EQ(get_peer_timeout(scenario.partner), kMaxAdaptiveTimeout);
    scenario.network.set_all_conditions({});
    if (does_owner_fail) {
      scenario.world.run_for(1s);
      scenario.owner.power_off();
      EXPECT_TRUE(has_partner_taken_over_after(scenario, 3s));
    } else {
      EXPECT_FALSE(has_partner_taken_over_after(scenario, 21s));
      EXPECT_EQ(get_peer_timeout(scenario.partner), kMinAdaptivePeerTimeout);
    }
  }
}

TEST(DetectionTest, RestartsOfThePartnerDoNotLengthenTheTimeout) {
  Scenario scenario(make_adaptive_profile(), kNoMutation);
  for (int count = 0; count < 3; ++count) {
    scenario.partner.kill();
    scenario.world.run_for(500ms);
    scenario.partner.start();
    scenario.world.run_for(1s);
    EXPECT_EQ(get_peer_timeout(scenario.owner), kMinAdaptivePeerTimeout);
  }
}

TEST(DetectionTest, AnIdlePoolSendsNoDatagramsUntilARequestOrALateHeartbeat) {
  get_test_hooks().probe_counts.clear();
  SimulatedCluster cluster(make_adaptive_profile().cluster);
  ASSERT_TRUE(cluster.wait_until_healthy());
  World& world = cluster.get_world();
  const SimulatedController& partner = cluster.get_controller(1);
  PoolClient& client = cluster.add_client("host");
  const VolumeId volume_id = world.run_task(create_volume(client, "volume", kMiB)).value();
  const auto expect_idle = [&] {
    world.run_for(40s);
    const uint64_t datagram_count = world.get_network().get_datagram_count();
    EXPECT_TRUE(world.run_task(client.execute_query({})));
    world.run_for(20s);
    EXPECT_EQ(world.get_network().get_datagram_count(), datagram_count);
    EXPECT_EQ(get_peer_timeout(partner), kDefaultPeerTimeout);
  };
  expect_idle();
  EXPECT_TRUE(world.run_task(read_volume(client, volume_id, 0, kBlockSize)));
  world.run_for(200ms);
  EXPECT_EQ(get_peer_timeout(partner), kMinAdaptivePeerTimeout);
  expect_idle();
  // The first step is just below what looks like a failure.
  for (const Duration delay : {85ms, 200ms, 300ms}) {
    world.get_network().set_all_conditions({.delay = {delay, delay}});
    world.run_for(1s);
  }
  world.run_for(30s);
  EXPECT_EQ(get_peer_timeout(partner), kMaxAdaptiveTimeout);
  EXPECT_EQ(get_test_hooks().probe_counts["partner.echo_timeout"], 0);
}

// Calls check_fault for idle pairs, at several phases of their link heartbeats.
void check_idle_pairs(const std::function<void(SimulatedCluster&)>& check_fault) {
  for (Duration phase{}; phase < 100ms; phase += 9ms) {
    SimulatedCluster cluster(make_adaptive_profile().cluster);
    ASSERT_TRUE(cluster.wait_until_healthy());
    cluster.get_world().run_for(25s + phase);
    ASSERT_EQ(get_peer_timeout(cluster.get_controller(1)), kDefaultPeerTimeout);
    get_test_hooks().probe_counts.clear();
    check_fault(cluster);
  }
}

TEST(DetectionTest, TheSilentOwnerOfAnIdlePoolIsReplacedWithin300Ms) {
  check_idle_pairs([](SimulatedCluster& cluster) {
    cluster.get_controller(0).power_off();
    cluster.get_world().run_for(300ms);
    EXPECT_EQ(cluster.find_owner(), 1);
  });
}

TEST(DetectionTest, EachCutLinkOfAnIdlePoolIsDetectedWithin300Ms) {
  check_idle_pairs([](SimulatedCluster& cluster) {
    for (int count = 1; count <= 2; ++count) {
      cluster.set_pair_link_cut(true);
      cluster.get_world().run_for(300ms);
      EXPECT_EQ(get_test_hooks().probe_counts["mirror.stale_is_durable"], count);
      cluster.get_world().run_for(20s);
      cluster.set_pair_link_cut(false);
      cluster.get_world().run_for(40s);
    }
    EXPECT_EQ(get_test_hooks().probe_counts["takeover.started"], 0);
  });
}

TEST(DetectionTest, StalledLinkHeartbeatsOfAnIdlePoolAreNoFailure) {
  check_idle_pairs([](SimulatedCluster& cluster) {
    LinkConditions& link = cluster.get_world().get_network().get_conditions(
        cluster.get_controller(0).get_machine(), cluster.get_controller(1).get_machine(),
        NetworkPlane::kPairLink);
    link.window_size = 0;
    cluster.get_world().run_for(700ms);
    EXPECT_EQ(get_test_hooks().probe_counts["partner.echo_timeout"], 0);
  });
}

// Such a delay can look like a cut link, but makes the mirror stale at most once.
TEST(DetectionTest, AnAbruptDelayMovesNoIdlePool) {
  for (const Duration delay : {100ms, 150ms, 200ms, 300ms}) {
    SCOPED_TRACE(to_milliseconds(delay));
    check_idle_pairs([delay](SimulatedCluster& cluster) {
      cluster.get_world().get_network().set_all_conditions({.delay = {delay, delay}});
      cluster.get_world().run_for(30s);
      if (delay >= 200ms) {
        EXPECT_EQ(get_peer_timeout(cluster.get_controller(1)), kMaxAdaptiveTimeout);
      }
      EXPECT_TRUE(cluster.wait_until_healthy());
      EXPECT_EQ(get_test_hooks().probe_counts["takeover.started"], 0);
      EXPECT_LE(get_test_hooks().probe_counts["mirror.lost"], 1);
    });
  }
}

// To its partner and to itself, an owner that loses all its connections looks like a reverted one.
// Returns true if the partner, whose timeouts have grown, fences it before it serves again.
bool is_possibly_reverted_owner_fenced(bool is_owner_adaptive, bool does_link_pass_datagrams) {
  Profile profile = is_owner_adaptive ? make_adaptive_profile() : make_profile(0);
  profile.cluster.config.settings.journal.sync = false;
  Scenario scenario(std::move(profile), kNoMutation);
  if (!is_owner_adaptive) {
    scenario.partner.toggle_adaptive_timeout();
    scenario.partner.kill();
    scenario.partner.start();
    scenario.world.run_for(2s);
  }
  Machine& owner = scenario.owner.get_machine();
  Machine& partner = scenario.partner.get_machine();
  for (const bool is_cut : {true, false, true, false}) {
    scenario.network.set_two_way_cut(owner, partner, is_cut, NetworkPlane::kPairLink);
    scenario.world.run_for(500ms);
  }
  EXPECT_TRUE(scenario.cluster.wait_until_healthy());

  if (does_link_pass_datagrams) {
    scenario.network.get_conditions(owner, partner, NetworkPlane::kPairLink).window_size = 0;
    scenario.network.get_conditions(partner, owner, NetworkPlane::kPairLink).window_size = 0;
  } else {
    scenario.network.set_two_way_cut(owner, partner, true, NetworkPlane::kPairLink);
  }
  for (size_t index = 0; index < kQuorumShelfCount; ++index) {
    scenario.network.reset_connections(owner, scenario.cluster.get_shelf(index).get_machine());
  }
  return has_partner_taken_over_after(scenario, 15s);
}

TEST(DetectionTest, AnOwnerThatMayBeRevertedOutwaitsEveryTimeoutOfItsPartner) {
  for (const bool is_owner_adaptive : {false, true}) {
    for (const bool passes_datagrams : {false, true}) {
      SCOPED_TRACE(fmt::format("adaptive {}, datagrams {}", is_owner_adaptive, passes_datagrams));
      EXPECT_TRUE(is_possibly_reverted_owner_fenced(is_owner_adaptive, passes_datagrams));
    }
  }
}

}  // namespace
}  // namespace pairstore::simulation
