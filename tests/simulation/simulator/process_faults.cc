// Crashes, freezes, clock errors, false alerts and operator actions.
#include "simulation/simulator/fault.h"

namespace pairstore::simulation {
namespace {

Task<> kill_controller(Fault fault) {
  fault.get_controller().kill();
  co_await fault.wait_until_end();
  fault.get_controller().start();
}

Task<> kill_both_controllers(Fault fault) {
  fault.get_partner().kill();
  co_await kill_controller(fault);
  if (fault.context.random.draw_bool()) co_await fault.wait_until_end();
  fault.get_partner().start();
}

// A run with journal.sync relies on it, and may destroy both journals at any time.
Task<> toggle_journal_sync(Fault fault) {
  if (!fault.context.profile.is_journal_synced()) fault.get_controller().toggle_journal_sync();
  return kill_controller(fault);
}

Task<> toggle_adaptive_timeout(Fault fault) {
  fault.get_controller().toggle_adaptive_timeout();
  return kill_controller(fault);
}

Task<> reboot_controller_cleanly(Fault fault) {
  if (!fault.get_controller().is_running()) co_return;
  fault.get_controller().shut_down();
  fault.get_controller().power_off();
  co_await fault.wait_until_end();
  fault.get_controller().power_on();
}

Task<> kill_watchdog(Fault fault) {
  fault.get_controller().kill_watchdog();
  co_await fault.wait_until_end();
  fault.get_controller().start_watchdog();
}

Task<> kill_shelf(Fault fault) {
  fault.get_shelf().kill();
  co_await fault.wait_until_end();
  fault.get_shelf().start();
}

Task<> restart_host(Fault fault) {
  fault.workload.restart_random_host();
  co_return;
}

// Worker 0 is the store's. The front-end threads, the acceptor and the encoders follow. A longer
// stall would be a hang.
Task<> stall_thread(Fault fault) {
  constexpr size_t kMaxWorkerCount = 8;
  const Duration duration = std::min(
      fault.duration, fault.context.cluster.get_pool().get_settings().watchdog.hang_timeout);
  fault.get_controller().get_process().stall_worker(
      fault.context.random.draw_below(kMaxWorkerCount), duration);
  co_return;
}

Task<> freeze_process(Fault fault, Process& process) {
  process.freeze();
  co_await fault.wait_until_end();
  process.resume();
}

Task<> freeze_controller(Fault fault) {
  return freeze_process(fault, fault.get_controller().get_process());
}

Task<> freeze_watchdog(Fault fault) {
  return freeze_process(fault, fault.get_controller().get_watchdog_process());
}

Task<> freeze_controller_machine(Fault fault) {
  const Task<> watchdog_freeze = freeze_watchdog(fault);
  co_await freeze_controller(fault);
  co_await watchdog_freeze;
}

Task<> freeze_shelf(Fault fault) { return freeze_process(fault, fault.get_shelf().get_process()); }

Task<> freeze_host(Fault fault) { return freeze_process(fault, fault.host); }

Task<> change_clock_rate(Fault fault) {
  Random& random = fault.context.random;
  Process* process = random.choose_value({&fault.get_controller().get_process(),
                                          &fault.get_controller().get_watchdog_process(),
                                          &fault.get_shelf().get_process(), &fault.host});
  const int percent = random.choose_value({20, 50, 90, 110, 200, 500});
  fault.context.logger.log_info("the clock of {} runs at {}%", process->get_name(), percent);
  process->get_event_loop().set_clock_rate(percent);
  co_await fault.wait_until_end();
  process->get_event_loop().set_clock_rate(100);
}

Task<> send_false_alert(Fault fault) {
  fault.get_controller().set_false_observation(
      fault.context.random.draw_bool() ? FalseObservation::kHung : FalseObservation::kExited);
  co_await fault.wait_until_end();
  fault.get_controller().set_false_observation(FalseObservation::kNone);
}

// The pool may refuse any operator request.
Task<> await_operator_request(Fault fault, Task<Status> request) {
  co_await fault.wait_until_end();
  if (request.is_running()) co_return;
  const Status status = request.take_result();
  if (!status) fault.context.logger.log_info("request refused: {}", status.error().message);
}

Task<> hand_over(Fault fault) {
  SimulatedCluster& cluster = fault.context.cluster;
  return await_operator_request(
      fault, cluster.hand_over(cluster.find_owner().value_or(fault.controller_index)));
}

Task<> take_over_from_disk_log(Fault fault) {
  return await_operator_request(
      fault, fault.context.cluster.take_over_from_disk_log(1 - fault.controller_index));
}

}  // namespace

std::vector<FaultType> list_process_faults() {
  using enum FaultType::Scope;
  return {{"kill_controller", kill_controller},
          {"kill_both_controllers", kill_both_controllers, kMultiple},
          {"toggle_journal_sync", toggle_journal_sync},
          {"toggle_adaptive_timeout", toggle_adaptive_timeout},
          {"reboot_controller_cleanly", reboot_controller_cleanly},
          {"kill_watchdog", kill_watchdog},
          {"stall_thread", stall_thread},
          {"kill_shelf", kill_shelf},
          {"restart_host", restart_host},
          {"freeze_controller", freeze_controller},
          {"freeze_watchdog", freeze_watchdog},
          {"freeze_controller_machine", freeze_controller_machine},
          {"freeze_shelf", freeze_shelf},
          {"freeze_host", freeze_host, kMultiple},
          {"change_clock_rate", change_clock_rate},
          {"send_false_alert", send_false_alert},
          {"hand_over", hand_over},
          {"take_over_from_disk_log", take_over_from_disk_log}};
}

}  // namespace pairstore::simulation
