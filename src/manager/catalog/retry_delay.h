#pragma once

#include <algorithm>
#include <random>
#include <thread>

#include "base/types.h"

namespace pairstore {

// Commands without a manager fence each other, and would do so forever if they retried in step.
inline void wait_before_retry(size_t attempt_count,
                              std::chrono::steady_clock::duration attempt_duration) {
  constexpr Duration kMaxRetryDelay = std::chrono::seconds(1);
  const auto max_delay = std::min<std::chrono::steady_clock::duration>(
      attempt_duration * (1U << std::min<size_t>(attempt_count, 6)), kMaxRetryDelay);
  std::random_device device;
  std::this_thread::sleep_for(max_delay * std::uniform_real_distribution<double>()(device));
}

}  // namespace pairstore
