#pragma once

#include <sched.h>

#include <array>
#include <cstdint>

#include "base/error.h"

namespace pairstore {

// Unlike std::thread::hardware_concurrency(), this respects the calling thread's CPU affinity.
inline uint32_t count_available_cores() {
  // Linux supports up to 8,192 CPUs, and refuses a shorter mask than it uses.
  std::array<cpu_set_t, 8> mask{};
  PAIRSTORE_CHECK(sched_getaffinity(0, sizeof(mask), mask.data()) == 0);
  return CPU_COUNT_S(sizeof(mask), mask.data());
}

}  // namespace pairstore
