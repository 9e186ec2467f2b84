#pragma once

#include <optional>

#include "base/types.h"

namespace pairstore {

// Of all CPUs since the machine's boot, in clock ticks.
struct MachineCpuTicks {
  uint64_t busy_count = 0;
  uint64_t stolen_count = 0;  // A virtual CPU was runnable, and the hypervisor did not run it.
};

// Measures how much CPU time the machine gives to this process.
class CpuProbe {
 public:
  virtual ~CpuProbe() = default;

  [[nodiscard]] virtual uint32_t get_core_count() const = 0;
  // Of all threads, since the process started.
  [[nodiscard]] virtual Duration get_process_time() const = 0;
  [[nodiscard]] virtual MachineCpuTicks read_machine_ticks() const = 0;
  // Starts threads that compute for duration. Requires that the last ones have been joined.
  virtual void start_threads(size_t thread_count, Duration duration) = 0;
  // Returns their CPU time once all have ended.
  virtual std::optional<Duration> try_join_threads() = 0;
};

}  // namespace pairstore
