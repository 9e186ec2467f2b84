#pragma once

#include <future>

#include "base/error.h"
#include "runtime/condition.h"

namespace pairstore {

// Runs call on a thread of its own, while the event loop of clock continues. Cancelling the task
// waits for that thread. purpose completes the error message "cannot ...". Not for protocol code,
// because the simulator does not control the thread.
template <typename T>
Task<Result<T>> run_blocking_call(Clock& clock, const char* purpose,
                                  std::function<Result<T>()> call) try {
  constexpr Duration kPollInterval = std::chrono::microseconds(500);
  auto result = std::async(std::launch::async, std::move(call));
  while (result.wait_for(Duration::zero()) != std::future_status::ready) {
    co_await sleep_for(clock, kPollInterval);
  }
  co_return result.get();
} catch (const std::exception& error) {  // No thread can start, or call has thrown.
  co_return make_error(ErrorCode::kUnavailable, "cannot {}: {}", purpose, error.what());
}

}  // namespace pairstore
