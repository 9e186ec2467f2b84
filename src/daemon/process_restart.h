// The restart of a node's process at an operator's request.
#pragma once

#include <atomic>
#include <mutex>
#include <thread>

#include "base/error.h"
#include "config/cluster_config.h"
#include "protocol/process_control.h"
#include "runtime/process/process_handle.h"

namespace pairstore {

// Fails if the node needs a TLS key, and cannot load it.
Status check_server_key(const ClusterConfig& cluster, const std::string& node_name);

// A child process that runs a node's command with kStartupCheckFlag. Destroying it ends the child.
class StartupCheck {
 public:
  explicit StartupCheck(Result<ProcessCommand> command);
  StartupCheck(const StartupCheck&) = delete;
  StartupCheck& operator=(const StartupCheck&) = delete;
  ~StartupCheck();

  // Returns nullopt if the check has not ended after timeout.
  std::optional<Status> wait_for_result(Duration timeout);

 private:
  Status start_child(ProcessCommand command);

  std::string program_path_;
  FileDescriptor output_;
  std::optional<ProcessHandle> child_;  // Until it is reaped.
  Status result_;
};

class ProcessRestart final : public ProcessControl {
 public:
  ProcessRestart();

  [[nodiscard]] proto::ProcessStatus get_status() const override;
  void begin_restart() override;

  // Returns the command of this process, with the program that is now at its path.
  [[nodiscard]] Result<ProcessCommand> make_command() const;
  // Stops the process without a check. Each loop flushes its output before it stops.
  void stop_for_restart();
  // Call after the stop. Returns only if no restart was requested, or if it fails.
  [[nodiscard]] Status execute_if_requested() const;

 private:
  void check_and_stop(const std::stop_token& stop_token);

  std::string program_path_ = get_executed_path();
  std::atomic<bool> is_requested_ = false;
  mutable std::mutex mutex_;  // Guards the rest.
  proto::ProcessStatus status_;
  bool is_checking_ = false;
  std::jthread checker_;
};

// Calls run_node, which returns once the node has stopped, and then executes a requested restart.
Status run_restartable(const std::function<Status(ProcessRestart&)>& run_node);

}  // namespace pairstore
