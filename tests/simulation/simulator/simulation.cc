#include "simulation/simulator/simulation.h"

#include <regex>

#include "manager/admin/disk_operations.h"
#include "manager/admin/pool_check.h"
#include "simulation/simulator/move_simulation.h"
#include "simulation/simulator/stored_records.h"

namespace pairstore::simulation {
namespace {

// How long the operator waits for the pool to return before the next, more drastic, action.
constexpr Duration kOperatorDelay = std::chrono::seconds(8);
constexpr uint64_t kSeedsPerMoveSeed = 10;

}  // namespace

Simulation::Simulation(Profile profile, Mutation mutation)
    : context_(std::move(profile)),
      monitor_(context_),
      workload_(context_),
      injector_(context_, workload_) {
  get_test_hooks().mutation = mutation;
  get_test_hooks().probe_counts.clear();
  trace_scope_.start_trace(context_.world);
  context_.logger.log_info("{}", context_.profile.to_string());
  apply_hardware_profile();
  wait_until_healthy();
  workload_.start_hosts();
  wait_until_healthy();
}

Simulation::~Simulation() { get_test_hooks().mutation = kNoMutation; }

void Simulation::inject_random_faults() {
  for (size_t round = 0; round < context_.profile.round_count; ++round) {
    if (context_.violation || has_accepted_data_loss_) return;
    recover_cluster(injector_.run_round());
  }
}

void Simulation::recover_cluster(const DamageBudget& damage) {
  // The controllers' status is out of date until they have noticed the last fault.
  const Settings::Detection& detection = context_.cluster.get_pool().get_settings().detection;
  // A random fault can give one controller an adaptive timeout.
  const bool may_be_adaptive =
      detection.is_peer_timeout_adaptive || context_.profile.has_random_faults;
  const Duration peer_timeout = may_be_adaptive ? kMaxAdaptiveTimeout : detection.peer_timeout;
  context_.world.run_for(std::max(peer_timeout, detection.shelf_timeout) +
                         (3 * detection.heartbeat_interval));
  restore_service(damage);
  wait_until_healthy();
  context_.may_reads_fail = false;
  if (damage.has_damaged_disks()) {
    scrub_disks();
    wait_until_healthy();
  }
}

RunResult Simulation::finish_run() {
  workload_.stop_hosts();
  workload_.read_back_volumes(is_rollback_allowed_);
  workload_.check_linearizability();
  if (!context_.violation) check_stored_data();
  return {.violation = context_.violation,
          .simulated_time = context_.world.get_elapsed_time(),
          .event_count = context_.world.get_event_count(),
          .request_count = workload_.get_request_count(),
          .fault_count = injector_.get_fault_count(),
          .probe_counts = get_test_hooks().probe_counts};
}

void Simulation::apply_hardware_profile() {
  context_.world.get_network().set_all_conditions(context_.profile.link);
  for (Machine& machine : context_.world.get_machines()) {
    machine.get_storage().get_conditions() = context_.profile.disk;
    for (Process& process : machine.get_processes()) {
      process.get_event_loop().set_wakeup_latency(context_.profile.wakeup_latency);
    }
  }
}

bool Simulation::wait_for_owner() {
  return context_.cluster.poll_until(
      [this] { return context_.violation || context_.cluster.find_owner(); }, kOperatorDelay);
}

std::optional<size_t> Simulation::find_controller_with_torn_tail() {
  for (size_t index = 0; index < kControllerCount; ++index) {
    const std::string obstacle =
        context_.cluster.get_controller(index).get_status().takeover_obstacle();
    std::smatch match;
    // Both controllers are running, so a wait for the other journal must end by itself.
    if (!obstacle.contains("may be in the journal of") &&
        std::regex_search(obstacle, match,
                          std::regex("the disk log is damaged.* at LSN ([0-9]+)")) &&
        !monitor_.has_commit_from(std::stoull(match[1]))) {
      return index;
    }
  }
  return std::nullopt;
}

// With journal.sync, or with both journals intact, the pool must return without an operator. The
// exception is a log disk that is damaged or gone: it can be the only one with a committed
// record.
void Simulation::restore_service(const DamageBudget& damage) {
  const std::set<size_t>& damaged_journals = damage.get_damaged_journals();
  // A flipped bit in an uncommitted record ends the owner's chain early, so a log disk counts too.
  const bool may_need_operator =
      !damaged_journals.empty() || (damage.has_flipped_journal() && damage.has_damaged_shelf());
  if (!may_need_operator || wait_for_owner()) return;
  if (const auto index = find_controller_with_torn_tail();
      index && damage.has_damaged_shelf() && !damaged_journals.empty()) {
    record_probe("simulator.accepted_torn_tail");
    accept_data_loss(*index);  // Every acknowledged write must remain.
    return;
  }
  const bool has_lost_local_log =
      context_.profile.has_local_logs() && damage.count_destroyed_devices() > 0;
  const bool is_first_waiting = is_waiting_for_absent_node(context_.cluster.get_controller(0));
  const bool is_waiting_for_log_disk =
      (damage.has_damaged_shelf() || has_lost_local_log) &&
      (is_first_waiting || is_waiting_for_absent_node(context_.cluster.get_controller(1)));
  const bool has_durable_copy =
      context_.profile.is_journal_synced() &&
      (!context_.profile.has_local_logs() || damage.count_destroyed_devices() < kControllerCount);
  if ((has_durable_copy || damaged_journals.empty()) && !is_waiting_for_log_disk) return;
  // The waiting controller was then restored from a copy, which rules out --from-disk-log.
  if (is_waiting_for_log_disk && has_lost_local_log &&
      damage.count_destroyed_devices() == kControllerCount) {
    is_rollback_allowed_ = true;
    accept_data_loss(is_first_waiting ? 0 : 1);
    return;
  }
  for (size_t index = 0; index < kControllerCount; ++index) {
    const Status status = context_.world.run_task(context_.cluster.take_over_from_disk_log(index));
    if (status) {
      record_probe("simulator.recovered_from_disk_log");
      return;
    }
    context_.logger.log_info("takeover from the disk log failed: {}", status.error().message);
  }
  if (has_durable_copy || wait_for_owner()) return;
  is_rollback_allowed_ = damaged_journals.size() == kControllerCount;
  if (is_rollback_allowed_) accept_data_loss(context_.random.draw_below(kControllerCount));
}

void Simulation::accept_data_loss(size_t controller_index) {
  record_probe("simulator.accepted_data_loss");
  context_.logger.log_info("the operator accepts data loss");
  has_accepted_data_loss_ = true;
  if (is_rollback_allowed_) monitor_.forget_committed_requests();
  for (Host* host : workload_.get_hosts()) host->expect_data_loss();
  const Status status =
      context_.world.run_task(context_.cluster.accept_data_loss(controller_index));
  if (!status) {
    context_.report_violation("liveness: accept_data_loss failed: {}", status.error().message);
  }
}

void Simulation::wait_until_healthy() {
  SimulatedCluster& cluster = context_.cluster;
  if (cluster.poll_until([&] { return context_.violation || cluster.check_health(); })) return;
  for (size_t index = 0; index < kControllerCount; ++index) {
    const SimulatedController& controller = cluster.get_controller(index);
    context_.logger.log_info("takeover obstacle of {}: {}", controller.get_name(),
                             controller.get_status().takeover_obstacle());
  }
  for (size_t index = 0; index < kQuorumShelfCount; ++index) {
    context_.logger.log_info("record on {}: {}", cluster.get_shelf(index).get_name(),
                             describe_record(read_stored_record(cluster.get_shelf(index))));
  }
  context_.report_violation("liveness: the cluster does not recover: {}",
                            cluster.check_health().error().message);
}

// Repairs latent damage, which would otherwise add to that of the next round.
void Simulation::scrub_disks() {
  SimulatedCluster& cluster = context_.cluster;
  proto::PoolStatus status_at_start;
  const bool has_finished = cluster.poll_until([&] {
    const proto::PoolStatus status =
        cluster.get_controller(cluster.find_owner().value_or(0)).get_status();
    if (context_.violation) return true;
    if (!status.is_serving() || status.redundancy().has_scrub()) return false;
    if (status.record().epoch() == status_at_start.record().epoch()) {
      return status.redundancy().completed_scrub_count() >
             status_at_start.redundancy().completed_scrub_count();
    }
    if (context_.world.run_task(start_scrub(cluster.get_operator_process(), cluster.get_pool()))) {
      status_at_start = status;
    }
    return false;
  });
  if (!has_finished) context_.report_violation("liveness: the scrub does not finish");
}

void Simulation::check_stored_data() {
  SimulatedCluster& cluster = context_.cluster;
  for (size_t index = 0; index < kControllerCount; ++index) cluster.get_controller(index).kill();
  context_.world.run_for(std::chrono::seconds(1));  // Their last requests may still be in flight.
  const auto defects = context_.world.run_task(check_pool(
      cluster.get_operator_process(), cluster.get_pool(), [](uint64_t /*read_bytes*/) {}));
  if (!defects) {
    context_.report_violation("store check: {}", defects.error().message);
  } else if (!defects->empty()) {
    context_.report_violation("store check: {}", defects->front());
  }
}

RunResult run_seed(uint64_t seed, Mutation mutation) {
  if (seed % kSeedsPerMoveSeed == kSeedsPerMoveSeed - 1) {
    MoveSimulation simulation(seed, mutation);
    simulation.run_random_moves();
    return simulation.get_result();
  }
  Simulation simulation(generate_profile(seed), mutation);
  simulation.inject_random_faults();
  return simulation.finish_run();
}

}  // namespace pairstore::simulation
