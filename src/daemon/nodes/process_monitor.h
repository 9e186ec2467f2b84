#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <thread>

#include "base/logger.h"
#include "daemon/nodes/status_page.h"
#include "daemon/nodes/thread_wait_meter.h"
#include "ha/watchdog/watchdog.h"

namespace pairstore {

// Observes each controller process that runs in one directory, through its StatusPage. Its own
// thread does all that can block. Thread-safe. Destruction waits for a restart in progress.
class ProcessMonitor final : public ControllerMonitor {
 public:
  // on_change is called from the monitor's thread when a controller has appeared or exited.
  // If is_supervised, a reset only kills the controller, and its service manager starts it again.
  ProcessMonitor(std::string node_directory, bool is_supervised, Logger logger,
                 Callback<> on_change);

  ControllerObservation observe_controller() override;
  ThreadWaits measure_thread_waits() override;
  void reset_controller(uint64_t incarnation) override { incarnation_to_reset_ = incarnation; }

 private:
  void monitor_directory(const std::stop_token& stop_token);
  void monitor_incarnation(const std::shared_ptr<StatusPage>& page,
                           const std::stop_token& stop_token);
  Status restart_process(const std::shared_ptr<StatusPage>& page, const std::string& program_path,
                         const std::stop_token& stop_token);
  void publish_state(const std::shared_ptr<StatusPage>& page, bool is_alive);

  const std::string node_directory_;
  const bool is_supervised_;
  const Logger logger_;
  Callback<> on_change_;
  std::atomic<uint64_t> incarnation_to_reset_ = 0;

  std::mutex mutex_;  // Guards page_, is_alive_ and wait_meter_.
  std::shared_ptr<StatusPage> page_;
  bool is_alive_ = false;
  ThreadWaitMeter wait_meter_;

  std::jthread thread_;
};

}  // namespace pairstore
