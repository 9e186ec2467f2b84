#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "base/audit.h"
#include "base/logger.h"
#include "daemon/daemon_options.h"
#include "runtime/linux/uring_runtime.h"
#include "runtime/process/node_directory.h"
#include "runtime/process/process_environment.h"
#include "runtime/tls/server_certificate.h"
#include "telemetry/metrics/metrics_server.h"

namespace pairstore {

// The life cycle that controllers, shelves and watchdogs share. The main thread calls the methods
// in the order of their declarations, and may use the runtimes directly while no loop runs.
class DaemonProcess {
 public:
  explicit DaemonProcess(DaemonOptions options);
  ~DaemonProcess();

  [[nodiscard]] const Logger& get_logger() const { return logger_; }

  // Keeps lock until the runtimes have finished their I/O and the pid file is removed.
  Status hold_lock(Result<FileDescriptor> lock);
  // Writes the audit events of this process to a log in node_directory.
  Status open_audit_log(const std::string& node_directory);

  // Creates loop_count runtimes and calls start_service for each, then writes the pid file. No loop
  // runs yet, so a failure leaves the cluster undisturbed.
  Status start_services(size_t loop_count,
                        const std::function<Status(UringRuntime&, size_t)>& start_service);
  UringRuntime& get_runtime(size_t loop_index) { return *runtimes_[loop_index]; }

  struct Hooks {
    std::string marker_directory;  // Empty if the node has no fault markers.
    // Runs on each loop's thread, before the loop starts and after each SIGUSR1.
    std::function<void(size_t, const FaultMarkers&)> apply_markers = [](size_t, const auto&) {};
    // Runs on the main thread once no loop runs a handler any more, possibly during shut_down.
    std::function<void()> on_stop = [] {};
    // Runs on each loop's thread after the loop has stopped.
    std::function<Status(size_t)> shut_down = [](size_t) { return Status(); };
    Address metrics_address;
    std::vector<MetricSource> metric_sources;
    ServerCertificate* certificate = nullptr;  // For its metric.
  };
  // Runs each loop on its own thread until SIGTERM or SIGINT.
  Status run_until_stopped(const Hooks& hooks);

 private:
  Status announce_startup();
  // Returns nullptr if the address is unavailable, which must not keep a node from serving.
  [[nodiscard]] std::unique_ptr<MetricsServer> serve_metrics(const Hooks& hooks) const;
  [[nodiscard]] FaultMarkers load_markers(const std::string& node_directory) const;

  const ProcessEnvironment environment_;
  const DaemonOptions options_;
  const Logger logger_;
  std::vector<FileDescriptor> locks_;
  std::unique_ptr<AuditSink> audit_writer_;
  std::vector<std::unique_ptr<UringRuntime>> runtimes_;
  bool has_pid_file_ = false;
};

}  // namespace pairstore
