#include "manager/catalog/wall_clock.h"

#include <algorithm>
#include <chrono>

namespace pairstore {
namespace {

const auto kStartWallTime = std::chrono::system_clock::now();
const auto kStartSteadyTime = std::chrono::steady_clock::now();

}  // namespace

int64_t get_earliest_unix_seconds() {
  const auto extrapolated_time =
      kStartWallTime + (std::chrono::steady_clock::now() - kStartSteadyTime);
  return std::chrono::system_clock::to_time_t(
      std::min(std::chrono::system_clock::now(), extrapolated_time));
}

}  // namespace pairstore
