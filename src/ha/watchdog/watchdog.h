#pragma once

#include <memory>
#include <vector>

#include "config/cluster_config.h"
#include "protocol/process_control.h"
#include "protocol/watchdog.pb.h"
#include "runtime/runtime.h"

namespace pairstore {

struct ControllerObservation {
  // The latest start of the controller that has been observed, or 0 if none has.
  uint64_t incarnation = 0;
  bool is_alive = false;
  // One per event loop. Each changes several times per watchdog.hang_timeout, even when idle.
  std::vector<uint64_t> progress_counters;
};

struct ThreadWaits {
  Duration cpu_wait{};  // The longest time that one thread was runnable without running.
  bool has_uninterruptible_wait = false;
};

// A watchdog's access to its controller. An incarnation is alive only while its event loops are
// meant to run, so mapping the journal at startup and syncing it at shutdown never count as a hang.
class ControllerMonitor {
 public:
  virtual ~ControllerMonitor() = default;

  virtual ControllerObservation observe_controller() = 0;
  // Covers the time since the previous call.
  virtual ThreadWaits measure_thread_waits() { return {}; }
  // Kills the controller and starts it again, if incarnation is still alive. Must not block.
  virtual void reset_controller(uint64_t incarnation) = 0;
};

// Reports the state of one controller to every pool on its partner. Destroying it stops it.
class Watchdog {
 public:
  virtual ~Watchdog() = default;

  // Observes the controller now instead of at the next poll. Call it when the controller exits.
  virtual void check_controller() = 0;
  [[nodiscard]] virtual const proto::WatchdogReport& get_report() const = 0;
};

struct WatchdogOptions {
  const ClusterConfig* cluster = nullptr;
  size_t pair_index = 0;
  size_t controller_index = 0;        // Of the observed controller.
  ProcessControl* process = nullptr;  // Of the watchdog. Optional.
};

// The period at which the watchdog polls the progress counters.
Duration get_progress_interval(const Settings& settings);

// monitor, options.cluster and options.process must outlive the Watchdog.
std::unique_ptr<Watchdog> start_watchdog(Runtime& runtime, ControllerMonitor& monitor,
                                         const WatchdogOptions& options);

}  // namespace pairstore
