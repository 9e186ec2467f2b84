// Runs directed fault sequences under the simulator's workload and checks. Unlike a seed, a
// scenario keeps its meaning when the code changes.
#pragma once

#include <gmock/gmock.h>

#include "simulation/simulator/simulation.h"

namespace pairstore::simulation {

using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""s;

inline constexpr uint64_t kVariantCount = 4;

inline Profile make_profile(uint64_t seed) {
  Profile profile{.cluster = {.seed = seed}, .has_read_only_host = true, .has_access_host = false};
  profile.cluster.config.settings.giveback.automatic = false;
  return profile;
}

// Starts with controller 0 as the owner of an in_sync pool.
struct Scenario {
  Scenario(uint64_t seed, Mutation mutation) : Scenario(make_profile(seed), mutation) {}
  Scenario(Profile profile, Mutation mutation) : simulation(std::move(profile), mutation) {
    world.run_for(2s);
  }

  // Returns directly after the callback that reaches the probe.
  void run_until_probe(std::string_view name) {
    const uint64_t& count = get_test_hooks().probe_counts[name];
    EXPECT_TRUE(world.run_until([&, initial = count] { return count > initial; }, 20s)) << name;
  }

  void run_burst(Duration duration) {
    for (Host* host : simulation.get_workload().get_hosts()) host->start_burst();
    world.run_for(duration);
  }

  void cut_path_to_shelf(SimulatedController& controller, size_t shelf_index) {
    network.set_one_way_cut(controller.get_machine(), cluster.get_shelf(shelf_index).get_machine(),
                            true);
  }

  void set_checkpoints_blocked(bool are_blocked) {
    for (size_t index = 0; index < kQuorumShelfCount; ++index) {
      cluster.get_shelf(index).set_data_write_limit(are_blocked ? kKiB : 0);
    }
  }

  void set_shelf_conditions(const DiskConditions& conditions) {
    for (size_t index = 0; index < kQuorumShelfCount; ++index) {
      cluster.get_shelf(index).get_storage().get_conditions() = conditions;
    }
  }

  void erase_journal(size_t controller_index) {
    ASSERT_TRUE(damage.try_destroy_journal_device(controller_index));
    cluster.get_controller(controller_index).power_off();
    cluster.get_controller(controller_index).get_machine().get_storage().remove_all_files();
  }

  // Ends the faults, lets the cluster recover and runs the final checks.
  RunResult finish_run() {
    network.restore_all_links();
    owner.power_on();
    partner.power_on();
    simulation.recover_cluster(damage);
    return simulation.finish_run();
  }

  Simulation simulation;
  SimulatedCluster& cluster = simulation.get_context().cluster;
  World& world = cluster.get_world();
  SimulatedNetwork& network = world.get_network();
  SimulatedController& owner = cluster.get_controller(0);
  SimulatedController& partner = cluster.get_controller(1);
  DamageBudget damage{simulation.get_context().profile};
};

using InjectFaults = void (*)(Scenario&);

inline RunResult run_scenario(InjectFaults inject_faults, uint64_t seed = 0,
                              Mutation mutation = kNoMutation) {
  Scenario scenario(seed, mutation);
  inject_faults(scenario);
  return scenario.finish_run();
}

inline std::string find_first_violation(InjectFaults inject_faults, Mutation mutation) {
  for (uint64_t seed = 0; seed < kVariantCount; ++seed) {
    if (auto violation = run_scenario(inject_faults, seed, mutation).violation) return *violation;
  }
  return "";
}

inline void expect_violation_only_with(Mutation mutation, const std::string& violation_pattern,
                                       InjectFaults inject_faults) {
  EXPECT_EQ(find_first_violation(inject_faults, kNoMutation), "");
  EXPECT_THAT(find_first_violation(inject_faults, mutation),
              testing::ContainsRegex(violation_pattern));
}

inline void expect_pass_with_probe(std::string_view probe, InjectFaults inject_faults) {
  RunResult result = run_scenario(inject_faults);
  EXPECT_EQ(result.violation, std::nullopt);
  EXPECT_GT(result.probe_counts[probe], 0) << probe;
}

// For a scenario in which the requests in flight decide whether the probe is reached.
inline void expect_variants_pass_with_probe(std::string_view probe, InjectFaults inject_faults) {
  uint64_t probe_count = 0;
  for (uint64_t seed = 0; seed < kVariantCount; ++seed) {
    RunResult result = run_scenario(inject_faults, seed);
    EXPECT_EQ(result.violation, std::nullopt) << "seed " << seed;
    probe_count += result.probe_counts[probe];
  }
  EXPECT_GT(probe_count, 0) << probe;
}

inline constexpr const char* kLostWritePattern =
    "^lost commit|^wrong read|lacks acknowledged writes";

}  // namespace pairstore::simulation
