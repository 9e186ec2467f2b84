#include "manager/balance_plan.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <optional>

#include "base/types.h"

namespace pairstore {
namespace {

using BalancedGroup = BalanceState::Group;
using BalancedPool = BalanceState::Pool;

// What a move costs beside its data, so that small idle groups are not free.
constexpr double kMoveOverheadBytes = 256 * kMiB;
// A group that gives less than this part of the needed relief is not worth its move.
constexpr double kMinLoadReliefFraction = 0.01;

double get_used_fraction(const BalancedPool& pool, uint64_t added_bytes = 0) {
  return static_cast<double>(pool.taken_bytes + added_bytes) /
         static_cast<double>(pool.capacity_bytes);
}

class BalancePlanner {
 public:
  explicit BalancePlanner(BalanceState& state) : state_(state), has_moved_(state.groups.size()) {}

  // A full pool refuses writes, whereas an overloaded pair is slow only after a takeover.
  BalancePlan make_plan() {
    for (size_t index = 0; index < state_.pools.size(); ++index) {
      if (get_used_fraction(state_.pools[index]) > kBalanceUsedTrigger) relieve_pool(index);
    }
    for (size_t index = 0; index < state_.pairs.size(); ++index) {
      if (state_.pairs[index].survivor_load > kBalanceLoadTrigger) relieve_pair(index);
    }
    return std::move(plan_);
  }

 private:
  // Returns the value of moving a group, or 0 if it must stay.
  using Scorer = std::function<double(const BalancedGroup&)>;

  void relieve_pool(size_t pool_index) {
    const BalancedPool& pool = state_.pools[pool_index];
    while (get_used_fraction(pool) > kBalanceUsedTarget) {
      const double excess_bytes =
          (get_used_fraction(pool) - kBalanceUsedTarget) * static_cast<double>(pool.capacity_bytes);
      const auto score_group = [&](const BalancedGroup& group) {
        const auto size = static_cast<double>(group.size_bytes);
        return group.pool_index == pool_index
                   ? std::min(size, excess_bytes) / (size + kMoveOverheadBytes)
                   : 0;
      };
      const std::string reason =
          fmt::format("pool {} is {:.0f}% full", pool.name, 100 * get_used_fraction(pool));
      if (try_move_best_group(score_group, reason, /*must_leave_pair=*/false)) continue;
      if (get_used_fraction(pool) > kBalanceUsedTrigger) add_unresolved(reason);
      return;
    }
  }

  void relieve_pair(size_t pair_index) {
    const BalanceState::Pair& pair = state_.pairs[pair_index];
    const double min_load = kMinLoadReliefFraction * (pair.survivor_load - kBalanceLoadTarget);
    while (pair.survivor_load > kBalanceLoadTarget) {
      const auto score_group = [&](const BalancedGroup& group) {
        return state_.pools[group.pool_index].pair_index == pair_index && group.load >= min_load
                   ? std::min(group.load, pair.survivor_load - kBalanceLoadTarget) /
                         (static_cast<double>(group.size_bytes) + kMoveOverheadBytes)
                   : 0;
      };
      const std::string reason = fmt::format("a survivor of {} would have a load of {:.0f}%",
                                             pair.name, 100 * pair.survivor_load);
      if (try_move_best_group(score_group, reason, /*must_leave_pair=*/true)) continue;
      if (pair.survivor_load > kBalanceLoadTrigger) add_unresolved(reason);
      return;
    }
  }

  void add_unresolved(const std::string& reason) {
    plan_.unresolved.push_back(reason + ", and no other pool can take enough of it");
  }

  bool try_move_best_group(const Scorer& score_group, const std::string& reason,
                           bool must_leave_pair) {
    std::optional<BalancePlan::Step> best;
    double best_score = 0;
    for (size_t index = 0; index < state_.groups.size(); ++index) {
      const BalancedGroup& group = state_.groups[index];
      const double score = has_moved_[index] ? 0 : score_group(group);
      if (score <= best_score) continue;
      if (const std::optional<size_t> destination = find_destination(group, must_leave_pair)) {
        best = {index, group.pool_index, *destination, reason};
        best_score = score;
      }
    }
    if (best) apply_step(std::move(*best));
    return best.has_value();
  }

  [[nodiscard]] std::optional<size_t> find_destination(const BalancedGroup& group,
                                                       bool must_leave_pair) const {
    std::optional<size_t> best_index;
    double best_cost = 0;
    for (size_t index = 0; index < state_.pools.size(); ++index) {
      const BalancedPool& pool = state_.pools[index];
      const bool is_same_pair = pool.pair_index == state_.pools[group.pool_index].pair_index;
      const double used_fraction = get_used_fraction(pool, group.size_bytes);
      const double load =
          state_.pairs[pool.pair_index].survivor_load + (is_same_pair ? 0 : group.load);
      if (index == group.pool_index || used_fraction > kBalanceUsedTarget ||
          (is_same_pair ? must_leave_pair : load > kBalanceLoadTarget) ||
          (best_index && used_fraction + load >= best_cost)) {
        continue;
      }
      best_index = index;
      best_cost = used_fraction + load;
    }
    return best_index;
  }

  void apply_step(BalancePlan::Step step) {
    BalancedGroup& group = state_.groups[step.group_index];
    BalancedPool& source = state_.pools[step.source_index];
    BalancedPool& destination = state_.pools[step.destination_index];
    source.taken_bytes -= std::min(source.taken_bytes, group.size_bytes);
    destination.taken_bytes += group.size_bytes;
    state_.pairs[source.pair_index].survivor_load -= group.load;
    state_.pairs[destination.pair_index].survivor_load += group.load;
    group.pool_index = step.destination_index;
    has_moved_[step.group_index] = true;
    plan_.steps.push_back(std::move(step));
  }

  BalanceState& state_;
  std::vector<bool> has_moved_;  // By group index.
  BalancePlan plan_;
};

}  // namespace

bool BalanceState::needs_relief(const Pool& pool) const {
  return get_used_fraction(pool) > kBalanceUsedTrigger ||
         pairs[pool.pair_index].survivor_load > kBalanceLoadTrigger;
}

BalancePlan plan_balance(BalanceState& state) { return BalancePlanner(state).make_plan(); }

}  // namespace pairstore
