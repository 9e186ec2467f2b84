// Chooses the moves that relieve nearly full pools and overloaded pairs.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace pairstore {

// A source is relieved from above the first value of a kind down to the second, and no destination
// is taken above the second. So while the load is steady, no move causes another.
inline constexpr double kBalanceUsedTrigger = 0.8;
inline constexpr double kBalanceUsedTarget = 0.75;
inline constexpr double kBalanceLoadTrigger = 0.9;
inline constexpr double kBalanceLoadTarget = 0.8;

// The online pools of the active pairs.
struct BalanceState {
  struct Pair {
    std::string name;
    double survivor_load = 0;  // As a fraction of its slower controller's capacity.
  };
  struct Pool {
    std::string name;
    size_t pair_index = 0;
    uint64_t capacity_bytes = 1;
    uint64_t taken_bytes = 0;
  };
  // Volumes that move together.
  struct Group {
    std::vector<std::string> volume_names;
    size_t pool_index = 0;
    uint64_t size_bytes = 0;
    double load = 0;  // Its part of survivor_load.
  };

  // True if the pool's groups can be moved.
  [[nodiscard]] bool needs_relief(const Pool& pool) const;

  std::vector<Pair> pairs;
  std::vector<Pool> pools;
  std::vector<Group> groups;
};

struct BalancePlan {
  struct Step {
    size_t group_index;
    size_t source_index;  // Both in BalanceState::pools.
    size_t destination_index;
    std::string reason;
  };

  std::vector<Step> steps;
  // Each describes a pool or pair that stays above its trigger.
  std::vector<std::string> unresolved;
};

// Changes state to what it is after the moves.
BalancePlan plan_balance(BalanceState& state);

}  // namespace pairstore
