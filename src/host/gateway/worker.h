#pragma once

#include <deque>
#include <thread>

#include "base/remote_task_runner.h"
#include "host/gateway/volume_claims.h"
#include "host/nbd/transmission_server.h"
#include "runtime/linux/uring_runtime.h"
#include "telemetry/metrics/metrics_server.h"

namespace pairstore {

NbdExport make_export(ClusterClient& client, const VolumeDescription& volume);

// An event loop thread with its own sessions, which serves connections to some volumes. Its methods
// are called on the listener's event loop. An export index is an index into Options::volumes.
class GatewayWorker {
 public:
  struct Options {
    std::span<const ClaimedVolume> volumes;
    const GatewayIdentity& identity;
    NbdLimits limits;
    size_t max_client_count = 1;  // Further volumes share a ClusterClient.
    bool is_additional = false;   // Another worker has started the gateway for its volumes.
  };

  GatewayWorker(UringRuntime& listener_runtime, std::unique_ptr<UringRuntime> runtime,
                const Options& options);
  GatewayWorker(const GatewayWorker&) = delete;
  GatewayWorker& operator=(const GatewayWorker&) = delete;
  ~GatewayWorker() { runtime_->stop(); }

  // See nbd::TransmissionServer for these four.
  void open_sessions();
  Task<Status> confirm_export(size_t export_index);
  Task<Status> serve_connection(DetachedStream stream, nbd::NegotiatedExport negotiated);
  Task<> shut_down(Duration timeout, bool keeps_claims);

  MetricSource make_metric_source(size_t worker_index);

 private:
  [[nodiscard]] MetricSnapshot take_metric_snapshot() const;
  std::vector<NbdExport> create_exports(const Options& options);
  Task<Status> serve_detached_stream(DetachedStream detached, nbd::NegotiatedExport negotiated);
  Task<Status> drain_connections(Duration timeout, bool keeps_claims);

  std::unique_ptr<UringRuntime> runtime_;
  // While thread_ runs, only it uses clients_, pool_clients_ and server_.
  std::deque<ClusterClient> clients_;
  // One export's client for each session, by the pool's name.
  std::map<std::pair<std::string, const ClusterClient*>, const PoolClient*> pool_clients_;
  nbd::TransmissionServer server_;
  RemoteTaskRunner task_runner_;
  std::jthread thread_;
};

}  // namespace pairstore
