#pragma once

#include "simulation/simulator/fault.h"

namespace pairstore::simulation {

// Decides which faults occur, and when. Each run uses a random subset of the fault types, because
// a fault that is always enabled hides the bugs that need its absence.
class FaultInjector {
 public:
  FaultInjector(RunContext& context, Workload& workload);
  FaultInjector(const FaultInjector&) = delete;
  FaultInjector& operator=(const FaultInjector&) = delete;
  ~FaultInjector();

  [[nodiscard]] uint64_t get_fault_count() const { return faults_.size(); }

  // Runs the World while injecting faults, and ends them all. Requires a healthy cluster.
  DamageBudget run_round();

 private:
  void inject_single_fault();
  void inject_overlapping_faults();
  // Lets a burst of requests get under way first.
  void start_fault_under_load(Duration duration);
  Task<> run_fault(size_t controller_index, Duration duration);
  Duration draw_fault_duration();
  void handle_probe(std::string_view name);

  RunContext& context_;
  Workload& workload_;
  std::vector<FaultType> fault_types_;
  DamageBudget damage_;
  Condition round_end_condition_;
  bool has_round_ended_ = true;
  // Whether a probe triggers faults. Drawn when it is first reached in a round.
  std::map<std::string_view, bool> is_trigger_by_probe_;
  size_t remaining_trigger_count_ = 0;
  std::vector<Task<>> faults_;
};

}  // namespace pairstore::simulation
