#pragma once

#include <set>

#include "base/logger.h"
#include "pool/state/pool_state.h"
#include "runtime/periodic_timer.h"

namespace pairstore {

// A fence that refuses new processes of a writer until an operator lifts it.
struct FencedWriter {
  std::string volume_name;
  std::string writer_name;

  auto operator<=>(const FencedWriter&) const = default;
};

std::set<FencedWriter> list_fenced_writers(const PoolState& state);

// Records an event for each entry that list_fenced_writers() gains or loses.
class FenceReporter {
 public:
  FenceReporter(Clock& clock, const PoolState& state, Logger event_logger);

 private:
  void report_changes();

  const PoolState& state_;
  Logger event_logger_;
  std::set<FencedWriter> reported_fences_;
  PeriodicTimer timer_;
};

}  // namespace pairstore
