// The restart of a controller's process at an operator's request.
#pragma once

#include <atomic>

#include "base/task.h"
#include "config/cluster_config.h"
#include "runtime/clock.h"
#include "runtime/process/process_handle.h"

namespace pairstore {

// Fails if that controller's keys, certificate or journal would end its startup. Changes nothing.
Status check_controller_startup(const ClusterConfig& cluster, size_t pair_index,
                                size_t controller_index);

class ProcessRestart {
 public:
  // Stops the process if the program at its path has passed the startup check, and the key files of
  // cluster unwrap wrapped_pool_key, unless that is empty. Each loop flushes its output before it
  // stops.
  Task<Status> request_restart(Clock& clock, const ClusterConfig& cluster,
                               std::string wrapped_pool_key);
  // Call after the stop. Returns only if no restart was requested, or if it fails.
  [[nodiscard]] Status execute_if_requested() const;

 private:
  [[nodiscard]] Result<ProcessCommand> make_command() const;

  std::string program_path_ = get_executed_path();
  std::atomic<bool> is_requested_ = false;
};

}  // namespace pairstore
