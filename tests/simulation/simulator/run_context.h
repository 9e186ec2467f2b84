#pragma once

#include "base/logger.h"
#include "simulation/simulator/profile.h"

namespace pairstore::simulation {

// What the workloads, the faults and the checks of one run share.
struct RunContext {
  explicit RunContext(Profile run_profile)
      : profile(std::move(run_profile)), cluster(profile.cluster) {}

  // Keeps the first violation, which ends the run.
  template <typename... Args>
  void report_violation(fmt::format_string<Args...> format, Args&&... args) {
    if (violation) return;
    violation = fmt::format(format, std::forward<Args>(args)...);
    logger.log_error("violation: {}", *violation);
  }

  [[nodiscard]] bool is_read_error_expected(const Error& error) const {
    return may_reads_fail &&
           (error.code == ErrorCode::kIoError || error.code == ErrorCode::kCorruption);
  }

  const Profile profile;
  const Logger logger{"simulator"};
  std::optional<std::string> violation;
  // From read errors on more disks than the parity covers until the end of their round.
  bool may_reads_fail = false;
  SimulatedCluster cluster;
  World& world = cluster.get_world();
  Random& random = world.get_random();
};

}  // namespace pairstore::simulation
