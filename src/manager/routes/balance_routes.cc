#include "manager/admin/activity_report.h"
#include "manager/admin/pair_load.h"
#include "manager/balance_plan.h"
#include "manager/moves/snapshot_groups.h"
#include "manager/routes/move_contents.h"

namespace pairstore {
namespace {

struct BalanceSamples {
  std::vector<PoolView> views;  // Of all active pools.
  Json activity;
};

Task<Result<BalanceSamples>> fetch_balance_samples(std::vector<PoolLocator> pools,
                                                   Runtime& runtime) {
  const Task<Json> activity = fetch_activity_report(runtime, pools, UINT32_MAX);
  BalanceSamples samples;
  samples.views = co_await fetch_pool_views(runtime, pools, kDefaultStatusTimeout);
  samples.activity = co_await activity;
  co_return samples;
}

// Returns the part of its pair's survivor load that each volume of view causes, by name.
std::map<std::string, double> estimate_volume_loads(const PoolView& view,
                                                    std::span<const PoolView> pair_views,
                                                    const Json& activity) {
  const SurvivorLoad load = measure_survivor_load(pair_views);
  const bool is_write_bound = load.write_fraction >= load.busy_fraction;
  double pair_total = 0;
  for (const PoolView& other : pair_views) {
    const proto::PoolLoad& other_load = other.get_best_reply().load();
    pair_total += is_write_bound ? other_load.writes_per_second() : other_load.busy_fraction();
  }
  std::map<std::string, double> loads;
  for (const Json& volume : activity["volumes"]) {
    if (volume["pool"] != view.pool.get_pool().name || pair_total == 0) continue;
    const double amount = is_write_bound ? volume["writes_per_second"].get<double>()
                                         : volume["pool_share"].get<double>() *
                                               view.get_best_reply().load().busy_fraction();
    loads[split_snapshot_name(volume["name"]).first] += load.get_value() * amount / pair_total;
  }
  return loads;
}

Status add_pool_groups(Manager& manager, const PoolLocator& pool,
                       std::map<std::string, double> volume_loads, Duration timeout,
                       BalanceState& state) {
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
      group.load += volume_loads[name];
    }
  }
  return {};
}

// Returns why the pair takes no part, or an empty string.
Result<std::string> add_pair_state(Manager& manager, std::span<const PoolView> views,
                                   const Json& activity, Duration timeout, BalanceState& state) {
  const std::string& pair_name = views.front().pool.get_pair().name;
  for (const PoolView& view : views) {
    if (const std::string problem = view.get_redundancy_problem(); !problem.empty()) {
      return fmt::format("{} is left out, because {} {}", pair_name, view.pool.get_pool().name,
                         problem);
    }
  }
  state.pairs.push_back({pair_name, estimate_survivor_load(views)});
  for (const PoolView& view : views) {
    state.pools.push_back({.name = view.pool.get_pool().name,
                           .pair_index = state.pairs.size() - 1,
                           .capacity_bytes = get_capacity_bytes(view),
                           .taken_bytes = get_taken_bytes(view)});
    if (!state.needs_relief(state.pools.back())) continue;
    const Status status = add_pool_groups(
        manager, view.pool, estimate_volume_loads(view, views, activity), timeout, state);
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
  const auto samples =
      is_idle ? manager.pools.run_task<BalanceSamples>(std::bind_front(
                    fetch_balance_samples, membership->list_member_pools(PairState::kActive)))
              : forward_error(is_idle);
  if (!samples) return forward_error(samples);
  BalanceState state;
  Json notes = Json::array();
  for (std::span views(samples->views); !views.empty();) {
    const size_t pool_count = views.front().pool.get_pair().pools.size();
    const Result<std::string> note =
        add_pair_state(manager, views.first(pool_count), samples->activity, request.timeout, state);
    if (!note) return forward_error(note);
    if (!note->empty()) notes.push_back(*note);
    views = views.subspan(pool_count);
  }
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
  return make_json_response({{"moves", moves}, {"unresolved", plan.unresolved}, {"notes", notes}});
}

}  // namespace

std::vector<Route> list_balance_routes() {
  return {{"GET", "/v1/balance", Role::kReadOnly, describe_balance_plan}};
}

}  // namespace pairstore
