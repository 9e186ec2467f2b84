#include "simulation/simulator/fault_injector.h"

#include <algorithm>

#include "base/test_hooks.h"

namespace pairstore::simulation {
namespace {

using std::chrono_literals::operator""us;
using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""s;

// Outlasts P4's limit, so that the end of the fault cannot be what ends a stall.
constexpr Duration kLongFaultDuration = 19s;

std::vector<FaultType> draw_fault_types(Random& random, const Profile& profile,
                                        size_t shelf_count) {
  const FaultMode mode = profile.fault_mode;
  std::vector<FaultType> all_types;
  for (const auto& types :
       {list_process_faults(), list_network_faults(), list_storage_faults(), list_identity_faults(),
        list_journal_faults(),
        profile.has_local_logs() ? list_local_log_faults() : std::vector<FaultType>()}) {
    std::ranges::copy_if(types, std::back_inserter(all_types), [&](const FaultType& type) {
      return mode != FaultMode::kSingle || type.scope == FaultType::Scope::kSingle;
    });
  }
  if (mode == FaultMode::kSingle) return all_types;

  std::vector<FaultType> types(random.choose_value({2, 4, 8, 30}));
  for (FaultType& type : types) type = random.choose_element(all_types);
  // Every run has a fault that moves the pool.
  const std::string_view name =
      mode == FaultMode::kDisaster
          ? random.choose_value(
                {"power_off_controller", "wipe_journal", "power_off_site", "power_off_machines"})
          : random.choose_value({"kill_controller", "kill_controller", "freeze_controller",
                                 "power_off_controller", "power_off_machines", "send_false_alert",
                                 "hand_over"});
  types.push_back(*std::ranges::find(all_types, name, &FaultType::name));
  if (shelf_count > kQuorumShelfCount && random.draw_bool()) {
    std::ranges::copy(list_shelf_changes(), std::back_inserter(types));
  }
  return types;
}

}  // namespace

FaultInjector::FaultInjector(RunContext& context, Workload& workload)
    : context_(context),
      workload_(workload),
      fault_types_(
          draw_fault_types(context.random, context.profile, context.cluster.get_shelf_count())),
      damage_(context.profile),
      round_end_condition_(context.cluster.get_operator_process()) {
  get_test_hooks().on_probe = std::bind_front(&FaultInjector::handle_probe, this);
}

FaultInjector::~FaultInjector() { get_test_hooks().on_probe = nullptr; }

DamageBudget FaultInjector::run_round() {
  damage_ = DamageBudget(context_.profile);
  has_round_ended_ = false;
  if (context_.profile.fault_mode == FaultMode::kSingle) {
    inject_single_fault();
  } else {
    inject_overlapping_faults();
  }
  has_round_ended_ = true;
  round_end_condition_.notify_all();
  PAIRSTORE_CHECK(context_.world.run_until(
      [this] { return std::ranges::none_of(faults_, &Task<>::is_running); }));
  context_.logger.log_info("all faults have ended");
  return damage_;
}

void FaultInjector::inject_single_fault() {
  context_.world.run_for(context_.random.draw_duration({.max = 1500ms}));
  start_fault_under_load(context_.random.draw_bool() ? kLongFaultDuration : draw_fault_duration());
  context_.world.run_until([this] { return !faults_.back().is_running(); });
}

void FaultInjector::inject_overlapping_faults() {
  Random& random = context_.random;
  is_trigger_by_probe_.clear();
  remaining_trigger_count_ = random.choose_value({0, 3, 8, 16});
  const Duration max_interval = random.choose_value({100ms, 1000ms, 2000ms});
  for (uint64_t count = random.draw_between(2, 10); count > 0 && !context_.violation; --count) {
    context_.world.run_for(random.draw_duration({.max = max_interval}));
    start_fault_under_load(draw_fault_duration());
  }
  context_.world.run_for(random.draw_duration({.max = 3s}));
}

void FaultInjector::start_fault_under_load(Duration duration) {
  Random& random = context_.random;
  workload_.start_burst();
  context_.world.run_for(random.draw_duration({.max = 8 * context_.profile.link.delay.max}));
  const size_t random_index = random.draw_below(kControllerCount);
  const size_t controller_index =
      random.draw_bool(0.3) ? context_.cluster.find_owner().value_or(random_index) : random_index;
  faults_.push_back(run_fault(controller_index, duration));
}

Task<> FaultInjector::run_fault(size_t controller_index, Duration duration) {
  Random& random = context_.random;
  const FaultType& type = random.choose_element(fault_types_);
  const Fault fault{.context = context_,
                    .workload = workload_,
                    .damage = damage_,
                    .round_end_condition = round_end_condition_,
                    .has_round_ended = has_round_ended_,
                    .controller_index = controller_index,
                    .shelf_index = random.draw_below(context_.cluster.get_shelf_count()),
                    .host = random.choose_element(workload_.get_hosts())->get_process(),
                    .duration = duration};
  const size_t fault_number = faults_.size();
  context_.logger.log_info("fault {} starts: {} ({}, {}, {})", fault_number, type.name,
                           fault.get_controller().get_name(), fault.get_shelf().get_name(),
                           fault.host.get_name());
  ++context_.active_fault_count;
  co_await type.inject(fault);
  --context_.active_fault_count;
  context_.last_outage_time = context_.world.get_elapsed_time();
  context_.logger.log_info("fault {} ends: {}", fault_number, type.name);
}

Duration FaultInjector::draw_fault_duration() {
  Random& random = context_.random;
  return random.draw_duration({.max = random.choose_value({5ms, 200ms, 1500ms, 6000ms})});
}

void FaultInjector::handle_probe(std::string_view name) {
  Random& random = context_.random;
  const Process* process = context_.world.find_current_process();
  if (process == nullptr) return;
  context_.logger.log_info("probe {} in {}", name, process->get_name());
  if (has_round_ended_ || remaining_trigger_count_ == 0) return;
  if (!is_trigger_by_probe_.contains(name)) is_trigger_by_probe_[name] = random.draw_bool(0.12);
  if (!is_trigger_by_probe_[name] || random.draw_bool()) return;
  // Otherwise the most frequent probes would use up all triggers.
  is_trigger_by_probe_[name] = random.draw_bool();
  --remaining_trigger_count_;

  const size_t current_index = process == &context_.cluster.get_controller(0).get_process() ? 0 : 1;
  const size_t controller_index = random.draw_bool(0.7) ? current_index : 1 - current_index;
  // Without a delay the fault precedes the process's next callback, and so its next output.
  const Duration round_trip_time =
      (2 * context_.profile.link.delay.max) + context_.profile.disk.latency.max;
  const Duration delay =
      random.draw_bool(0.4) ? 0us : random.draw_duration({.max = 2 * round_trip_time});
  context_.world.schedule_event(delay, [this, controller_index] {
    if (!has_round_ended_) faults_.push_back(run_fault(controller_index, draw_fault_duration()));
  });
}

}  // namespace pairstore::simulation
