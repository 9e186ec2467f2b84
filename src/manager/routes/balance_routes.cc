#include "manager/admin/activity_report.h"
#include "manager/admin/pair_load.h"
#include "manager/balance_plan.h"
#include "manager/capacity_probe.h"
#include "manager/moves/snapshot_groups.h"
#include "manager/routes/move_contents.h"

namespace pairstore {
namespace {

// Equivalent writes per second that every controller is assumed to carry.
constexpr double kNegligibleLoad = 1000;

// Equivalent writes per second, by volume name.
using VolumeLoads = std::map<std::string, double>;

struct BalanceSamples {
  std::vector<PoolView> views;               // Of all active pools.
  std::map<std::string, VolumeLoads> loads;  // By pool name.
  std::map<std::string, double> capacities;  // By controller name.
};

Task<Result<BalanceSamples>> fetch_balance_samples(std::vector<PoolLocator> pools,
                                                   Runtime& runtime) {
  const Task<Json> activity = fetch_activity_report(runtime, pools, UINT32_MAX);
  BalanceSamples samples;
  samples.views = co_await fetch_pool_views(runtime, pools, kDefaultStatusTimeout);
  const Json report = co_await activity;
  for (const Json& volume : report["volumes"]) {
    samples.loads[volume["pool"]][split_snapshot_name(volume["name"]).first] +=
        count_equivalent_writes(volume["reads_per_second"], volume["read_bytes_per_second"],
                                volume["writes_per_second"], volume["write_bytes_per_second"]);
  }
  co_return samples;
}

// The volumes' loads omit the least busy ones of a large pool, and the status omits the sizes.
double estimate_pair_load(std::span<const PoolView> views, BalanceSamples& samples) {
  double pair_load = 0;
  for (const PoolView& view : views) {
    const proto::PoolLoad& load = view.get_best_reply().load();
    double sum = 0;
    for (const auto& [name, volume_load] : samples.loads[view.pool.get_pool().name])
      sum += volume_load;
    pair_load += std::max(
        sum, count_equivalent_writes(load.reads_per_second(), 0, load.writes_per_second(), 0));
  }
  return pair_load;
}

// Adds the controllers without a measurement to unmeasured_names.
double get_pair_capacity(const PoolLocator& pool, const BalanceSamples& samples,
                         std::vector<std::string>& unmeasured_names) {
  std::optional<double> capacity;
  for (const ControllerConfig& controller : pool.get_pair().controllers) {
    if (const auto entry = samples.capacities.find(controller.name);
        entry != samples.capacities.end()) {
      capacity = std::min(capacity.value_or(entry->second), entry->second);
    } else {
      unmeasured_names.push_back(controller.name);
    }
  }
  return capacity.value_or(pool.get_settings().placement.survivor_writes_per_second);
}

Status add_pool_groups(Manager& manager, const PoolLocator& pool, VolumeLoads volume_loads,
                       double capacity, Duration timeout, BalanceState& state) {
  const Result<proto::QueryResult> contents = query_movable_contents(manager, pool, timeout);
  if (!contents) return forward_error(contents);
  std::map<std::string, uint64_t> sizes;  // By volume name.
  for (const proto::VolumeInfo& info : contents->volumes()) {
    // A pool's taken bytes omit its deleted volumes too.
    if (info.protection().has_deletion()) continue;
    sizes[split_snapshot_name(info.name()).first] += estimate_moved_bytes(info);
  }
  for (const NameSet& names : group_volumes(*contents, GroupScope::kRecordedOrPossible)) {
    BalanceState::Group& group = state.groups.emplace_back();
    group.volume_names.assign(names.begin(), names.end());
    group.pool_index = state.pools.size() - 1;
    for (const std::string& name : names) {
      group.size_bytes += sizes[name];
      group.load += volume_loads[name] / capacity;
    }
  }
  return {};
}

// Returns why the pair takes no part, or an empty string.
Result<std::string> add_pair_state(Manager& manager, std::span<const PoolView> views,
                                   BalanceSamples& samples, double capacity, Duration timeout,
                                   BalanceState& state) {
  const std::string& pair_name = views.front().pool.get_pair().name;
  for (const PoolView& view : views) {
    if (const std::string problem = view.get_redundancy_problem(); !problem.empty()) {
      return fmt::format("{} is left out, because {} {}", pair_name, view.pool.get_pool().name,
                         problem);
    }
  }
  state.pairs.push_back({pair_name, estimate_pair_load(views, samples) / capacity});
  for (const PoolView& view : views) {
    state.pools.push_back({.name = view.pool.get_pool().name,
                           .pair_index = state.pairs.size() - 1,
                           .capacity_bytes = get_capacity_bytes(view),
                           .taken_bytes = get_taken_bytes(view)});
    if (!state.needs_relief(state.pools.back())) continue;
    const Status status = add_pool_groups(
        manager, view.pool, samples.loads[view.pool.get_pool().name], capacity, timeout, state);
    if (!status) return forward_error(status);
  }
  return "";
}

// A copy adds load to both pairs, and its data counts in both pools.
Status check_no_moves(Manager& manager, const std::vector<PoolLocator>& pools, Duration timeout) {
  for (const auto& listing : manager.pools.query_moves(pools, make_list_moves_query(), timeout)) {
    if (!listing || listing->exports().empty()) continue;
    return make_error(ErrorCode::kFailedPrecondition,
                      "volumes are moving, which distorts the load; see `pairstore move list`");
  }
  return {};
}

Result<ApiResponse> describe_balance_plan(Manager& manager, const ApiRequest& request) {
  const Result<Membership> membership = manager.catalog.read_membership();
  if (!membership) return forward_error(membership);
  const Status is_idle = check_no_moves(manager, membership->list_member_pools(),
                                        std::min(request.timeout, kDefaultStatusTimeout));
  auto samples =
      is_idle ? manager.pools.run_task<BalanceSamples>(std::bind_front(
                    fetch_balance_samples, membership->list_member_pools(PairState::kActive)))
              : forward_error(is_idle);
  const auto capacities = samples ? read_capacities(*manager.store) : forward_error(samples);
  if (!capacities) return forward_error(capacities);
  samples->capacities = *capacities;
  BalanceState state;
  Json notes = Json::array();
  Json pairs = Json::array();
  std::vector<std::string> unmeasured_names;
  double max_load = 0;
  for (std::span<const PoolView> rest = samples->views; !rest.empty();) {
    const auto views = rest.first(rest.front().pool.get_pair().pools.size());
    rest = rest.subspan(views.size());
    const double load = estimate_pair_load(views, *samples);
    const double capacity = get_pair_capacity(views.front().pool, *samples, unmeasured_names);
    const Result<std::string> note =
        add_pair_state(manager, views, *samples, capacity, request.timeout, state);
    if (!note) return forward_error(note);
    if (!note->empty()) notes.push_back(*note);
    pairs.push_back({{"name", views.front().pool.get_pair().name},
                     {"writes_per_second", load},
                     {"capacity_writes_per_second", capacity}});
    max_load = std::max(max_load, load);
  }
  if (state.pairs.size() < 2 || max_load <= kNegligibleLoad) unmeasured_names.clear();
  const BalancePlan plan = plan_balance(state);
  Json moves = Json::array();
  for (const BalancePlan::Step& step : plan.steps) {
    const BalanceState::Group& group = state.groups[step.group_index];
    const BalanceState::Pool& source = state.pools[step.source_index];
    moves.push_back({{"volumes", group.volume_names},
                     {"source_pair", state.pairs[source.pair_index].name},
                     {"source", source.name},
                     {"destination", state.pools[step.destination_index].name},
                     {"size_bytes", group.size_bytes},
                     {"survivor_load", group.load},
                     {"reason", step.reason}});
  }
  return make_json_response({{"moves", moves},
                             {"unresolved", plan.unresolved},
                             {"notes", notes},
                             {"pairs", pairs},
                             {"unmeasured_controllers", unmeasured_names}});
}

Result<ApiResponse> measure_controller(Manager& manager, const ApiRequest& request) {
  ObjectReader body(request.body);
  const uint64_t max_seconds = kDefaultProbeDuration / std::chrono::seconds(1);
  const uint64_t seconds = body.read_count("duration_seconds").value_or(max_seconds);
  if (const Status status = body.check_keys(); !status) return forward_error(status);
  if (seconds == 0 || seconds > max_seconds) {
    return make_error(ErrorCode::kInvalidArgument, "duration_seconds is {}; use 1 to {}", seconds,
                      max_seconds);
  }
  const Result<double> capacity =
      measure_capacity(manager, request.parameters.at("name"), std::chrono::seconds(seconds));
  if (!capacity) return forward_error(capacity);
  return make_json_response({{"capacity_writes_per_second", *capacity}});
}

}  // namespace

std::vector<Route> list_balance_routes() {
  return {{"GET", "/v1/balance", Role::kReadOnly, describe_balance_plan},
          {.method = "POST",
           .path = "/v1/controllers/{name}/measure",
           .required_role = Role::kOperator,
           .handle = measure_controller,
           .is_repeatable = true}};
}

}  // namespace pairstore
