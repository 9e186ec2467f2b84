#include <malloc.h>

#include <CLI/CLI.hpp>

#include "simulation/simulator/main/seed_runner.h"
#include "simulation/simulator/mutations.h"
#include "simulation/simulator/simulation.h"
#include "simulation/simulator/trace.h"

namespace pairstore::simulation {
namespace {

struct Options {
  std::optional<uint64_t> seed;
  std::pair<uint64_t, uint64_t> seed_range;
  size_t job_count = 1;
  Mutation mutation = kNoMutation;
  bool prints_probes = false;
};

bool replay_seed(uint64_t seed, Mutation mutation) {
  enable_trace();
  const RunResult result = run_seed(seed, mutation);
  fmt::print("seed {}: {}\n", seed, result.violation.value_or("passed"));
  return !result.violation;
}

bool run_seed_range(const Options& options) {
  const auto [first_seed, end_seed] = options.seed_range;
  if (first_seed >= end_seed) {
    fmt::print(stderr, "--seeds {}:{} is empty; END must exceed FIRST\n", first_seed, end_seed);
    return false;
  }
  const auto [totals, seed_counts_by_probe] =
      run_seeds(first_seed, end_seed, options.job_count, options.mutation);
  if (options.prints_probes) {
    for (const auto& [name, count] : seed_counts_by_probe) fmt::print("{:8} {}\n", count, name);
  }
  fmt::print("{} of {} seeds failed; {} requests, {} faults, {:.1f} simulated hours\n",
             totals.failed_seed_count, end_seed - first_seed, totals.request_count,
             totals.fault_count, to_seconds(totals.simulated_time) / 3600);
  return totals.failed_seed_count == 0;
}

void define_options(CLI::App& app, Options& options) {
  CLI::App* seeds = app.add_option_group("Seeds")->require_option(1);
  seeds->add_option("--seed", options.seed, "Replay one seed and print its trace");
  seeds->add_option("--seeds", options.seed_range, "Run the seeds from FIRST to END - 1")
      ->delimiter(':')
      ->type_name("FIRST:END");
  app.add_option("--jobs", options.job_count, "Number of processes")->check(CLI::Range(1, 1024));
  app.add_flag("--probes", options.prints_probes, "Print how many seeds reached each probe");
  app.add_option_function<std::string>(
         "--without",
         [&](const std::string& name) { options.mutation = *std::ranges::find(kMutations, name); },
         "Remove one safety mechanism")
      ->check(CLI::IsMember(std::vector<std::string>(kMutations.begin(), kMutations.end())));
}

}  // namespace
}  // namespace pairstore::simulation

int main(int argc, char** argv) {
  namespace simulation = pairstore::simulation;
  CLI::App app("Deterministic cluster simulator. See docs/simulator.md.");
  simulation::Options options;
  simulation::define_options(app, options);
  CLI11_PARSE(app, argc, argv);
  // Reusing freed memory avoids page faults in every seed.
  mallopt(M_MMAP_THRESHOLD, 32 * pairstore::kMiB);
  mallopt(M_TRIM_THRESHOLD, 512 * pairstore::kMiB);
  const bool has_passed = options.seed ? simulation::replay_seed(*options.seed, options.mutation)
                                       : simulation::run_seed_range(options);
  return has_passed ? EXIT_SUCCESS : EXIT_FAILURE;
}
