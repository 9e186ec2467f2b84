#include "daemon/daemon_process.h"

#include <pthread.h>

#include <future>
#include <latch>
#include <thread>

#include "telemetry/audit/audit_writer.h"

namespace pairstore {
namespace {

// The io_uring of a killed predecessor releases its sockets and files after the process has exited.
Status retry_startup(const std::function<Status()>& start) {
  constexpr Duration kRetryInterval = std::chrono::milliseconds(10);
  const auto deadline = std::chrono::steady_clock::now() + kLockTimeout;
  Status status = start();
  while (!status && status.error().is_retryable() && std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(kRetryInterval);
    status = start();
  }
  return status;
}

void add_certificate_metric(ServerCertificate& certificate, MetricSource& source) {
  source.take_snapshot = [&certificate, take_snapshot = std::move(source.take_snapshot)] {
    return [&certificate, snapshot = take_snapshot()](MetricSet& metrics) {
      if (certificate.get_expiry_time() != 0) certificate.reload_files();
      metrics.add_gauge("certificate_expiry_timestamp_seconds",
                        "Expiry of the node's certificate, or 0 without TLS.",
                        certificate.get_expiry_time());
      snapshot(metrics);
    };
  };
}

}  // namespace

DaemonProcess::DaemonProcess(DaemonOptions options)
    : options_(std::move(options)), logger_(options_.node_name) {}

DaemonProcess::~DaemonProcess() {
  runtimes_.clear();
  if (has_pid_file_) unlink(options_.pid_file.c_str());
}

Status DaemonProcess::hold_lock(Result<FileDescriptor> lock) {
  if (!lock) return forward_error(lock);
  locks_.push_back(std::move(*lock));
  return {};
}

Status DaemonProcess::open_audit_log(const std::string& node_directory) {
  const Result<AuditLog> log = AuditLog::open(node_directory);
  if (!log) return forward_error(log);
  audit_writer_ = std::make_unique<AuditWriter>(*log);
  return {};
}

Status DaemonProcess::start_services(
    size_t loop_count, const std::function<Status(UringRuntime&, size_t)>& start_service) {
  for (size_t index = 0; index < loop_count; ++index) {
    auto runtime = UringRuntime::create();
    if (!runtime) return forward_error(runtime);
    runtimes_.push_back(std::move(*runtime));
    Status started = retry_startup([&] { return start_service(get_runtime(index), index); });
    if (!started) return started;
  }
  return announce_startup();
}

Status DaemonProcess::announce_startup() {
  if (!options_.pid_file.empty()) {
    if (Status written = write_pid_file(options_.pid_file); !written) return written;
    has_pid_file_ = true;
  }
  logger_.log_info("started as process {}", getpid());
  return {};
}

Status DaemonProcess::run_until_stopped(const Hooks& hooks) {
  const FaultMarkers initial_markers = load_markers(hooks.marker_directory);
  std::latch running_loops(std::ssize(runtimes_));
  std::vector<std::future<Status>> loop_results(runtimes_.size());
  for (size_t index = 0; index < runtimes_.size(); ++index) {
    loop_results[index] = std::async(std::launch::async, [&, index] {
      pthread_setname_np(pthread_self(), fmt::format("loop{}", index).c_str());
      hooks.apply_markers(index, initial_markers);
      get_runtime(index).run();
      running_loops.count_down();
      return hooks.shut_down(index);
    });
  }

  const std::unique_ptr<MetricsServer> metrics_server = serve_metrics(hooks);
  while (wait_for_signal() == SignalRequest::kReloadMarkers) {
    const FaultMarkers markers = load_markers(hooks.marker_directory);
    for (size_t index = 0; index < runtimes_.size(); ++index) {
      get_runtime(index).post([&hooks, index, markers] { hooks.apply_markers(index, markers); });
    }
  }

  logger_.log_info("stopping");
  for (const auto& runtime : runtimes_) runtime->stop();
  running_loops.wait();
  hooks.on_stop();
  Status first_error;
  for (auto& loop_result : loop_results) {
    Status status = loop_result.get();
    if (first_error) first_error = std::move(status);
  }
  return first_error;
}

std::unique_ptr<MetricsServer> DaemonProcess::serve_metrics(const Hooks& hooks) const {
  std::vector<MetricSource> sources = hooks.metric_sources;
  if (hooks.certificate != nullptr) add_certificate_metric(*hooks.certificate, sources.front());
  Result<std::unique_ptr<MetricsServer>> server;
  const Status started = retry_startup([&] {
    server = start_metrics_server(hooks.metrics_address, sources);
    return server ? Status() : forward_error(server);
  });
  if (started) return std::move(*server);
  logger_.log_error("running without metrics: {}", started.error().message);
  return nullptr;
}

FaultMarkers DaemonProcess::load_markers(const std::string& node_directory) const {
  if (!options_.allows_fault_injection || node_directory.empty()) return {};
  const auto markers = read_fault_markers(node_directory);
  if (!markers) {
    logger_.log_error("ignoring the fault markers: {}", markers.error().message);
    return {};
  }
  if (markers->is_link_cut) logger_.log_warning("fault injection: the pair link is cut");
  if (markers->write_limit_bytes_per_second != 0) {
    logger_.log_warning("fault injection: data disk writes are limited to {} bytes per second",
                        markers->write_limit_bytes_per_second);
  }
  return *markers;
}

}  // namespace pairstore
