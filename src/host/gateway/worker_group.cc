#include "host/gateway/worker_group.h"

#include <deque>
#include <thread>

#include "base/logger.h"
#include "base/remote_task_runner.h"
#include "host/gateway/peer_write_files.h"
#include "host/nbd/transmission_server.h"
#include "protocol/volume_identity.h"
#include "runtime/linux/core_count.h"

namespace pairstore {
namespace {

constexpr size_t kMaxWorkerCount = 8;
constexpr size_t kCoresPerIoThread = 6;
constexpr size_t kMinIoThreadCount = 2;
constexpr size_t kMaxIoThreadCount = 5;

// I/O threads gain up to half for 4 KiB requests on four connections. They are off by default,
// because they triple the CPU use and slowed other loads. Use them only for a volume with several
// busy connections, on a host with idle cores (journal/1051-gateway-io-threads.md).
IoThreadOptions plan_io_threads(ThreadMode mode, size_t cores_per_worker) {
  if (mode != ThreadMode::kAlways) return {};
  return {.thread_count = std::clamp(cores_per_worker / kCoresPerIoThread, kMinIoThreadCount,
                                     kMaxIoThreadCount),
          .is_forced = true};
}

// Its methods are called on the listener's event loop, and run on its own thread.
class Worker final : public nbd::ConnectionServer {
 public:
  Worker(UringRuntime& listener_runtime, std::unique_ptr<UringRuntime> runtime,
         std::span<const VolumeDescription> volumes, const GatewayIdentity& identity,
         const NbdLimits& limits)
      : runtime_(std::move(runtime)),
        server_(*runtime_, create_exports(volumes, identity), limits),
        task_runner_(std::bind_front(&UringRuntime::post, runtime_.get()),
                     std::bind_front(&UringRuntime::post, &listener_runtime)),
        thread_([this] { runtime_->run(); }) {}

  ~Worker() override { runtime_->stop(); }

  void open_sessions() override {
    runtime_->post([this] { server_.open_sessions(); });
  }

  Task<Status> serve_connection(std::unique_ptr<Stream> stream,
                                nbd::NegotiatedExport negotiated) override {
    return task_runner_.run_task<Status>(
        [this, detached = detach_stream(std::move(stream)), negotiated]() mutable {
          return serve_detached_stream(std::move(detached), negotiated);
        });
  }

  Task<nbd::WriteConfirmations> confirm_write_replies(size_t export_index) override {
    return task_runner_.run_task<nbd::WriteConfirmations>(
        [this, export_index] { return server_.confirm_write_replies(export_index); });
  }

  Task<> shut_down(Duration timeout, bool keeps_claims) override {
    const auto task = task_runner_.run_task<Status>(
        [this, timeout, keeps_claims] { return drain_connections(timeout, keeps_claims); });
    co_await task;
  }

  MetricSource make_metric_source(size_t worker_index) {
    return {.runtime = runtime_.get(),
            .labels = {{"loop", fmt::format("worker{}", worker_index)}},
            .take_snapshot = [this] { return take_metric_snapshot(); }};
  }

 private:
  [[nodiscard]] MetricSnapshot take_metric_snapshot() const {
    std::map<std::string, PoolClientStatistics> totals;
    for (const auto& [pool_name, client] : pool_clients_) {
      const PoolClientStatistics statistics = client->get_statistics();
      totals[pool_name].resend_count += statistics.resend_count;
      totals[pool_name].is_relayed |= statistics.is_relayed;
    }
    return [totals](MetricSet& metrics) {
      for (const auto& [pool_name, total] : totals) {
        metrics.add_gauge("gateway_pool_relayed", "1 if the owner is reached through its partner.",
                          total.is_relayed, {{"pool", pool_name}});
        metrics.add_counter("gateway_resent_requests_total", "Requests sent again after a failure.",
                            total.resend_count, {{"pool", pool_name}});
      }
    };
  }

  std::vector<NbdExport> create_exports(std::span<const VolumeDescription> volumes,
                                        const GatewayIdentity& identity) {
    std::vector<NbdExport> exports;
    for (const VolumeDescription& volume : volumes) {
      // A reader neither fences nor is fenced by a gateway at its path in another mount namespace.
      const ClusterClientOptions options{
          .pool_options = volume.is_read_only ? PoolClientOptions{.identity = identity.writer,
                                                                  .origin = identity.origin}
                                              : make_fencing_options(identity, volume.name)};
      exports.push_back(
          make_export(clients_.emplace_back(*runtime_, *volume.pool.cluster, options), volume));
      pool_clients_.emplace_back(volume.pool.get_pool().name, exports.back().client);
      exports.back().has_io_threads =
          volumes.front().pool.get_settings().threads.mode == ThreadMode::kAlways;
      // A pool of release 0.1.0 reports no identity, and suspends no session.
      if (volume.is_read_only || volume.identity.uuid().empty()) continue;
      if (auto peers = open_peer_write_files(*runtime_, identity.writer.boot_id,
                                             format_volume_uuid(volume.identity))) {
        exports.back().peer_writes = std::move(*peers);
      } else {
        Logger("nbd").log_warning(
            "a write to '{}' that is retried on another gateway can land late: {}", volume.name,
            peers.error().message);
      }
    }
    return exports;
  }

  Task<Status> serve_detached_stream(DetachedStream detached, nbd::NegotiatedExport negotiated) {
    negotiated.socket_descriptor = detached.socket.get();
    auto stream = runtime_->adopt_stream(std::move(detached));
    if (!stream) co_return forward_error(stream);
    const auto transmission = server_.serve_connection(std::move(*stream), negotiated);
    co_return co_await transmission;
  }

  Task<Status> drain_connections(Duration timeout, bool keeps_claims) {
    co_await server_.shut_down(timeout, keeps_claims);
    co_return Status();
  }

  std::unique_ptr<UringRuntime> runtime_;
  // While thread_ runs, only it uses clients_, pool_clients_ and server_.
  std::deque<ClusterClient> clients_;
  std::vector<std::pair<std::string, const PoolClient*>> pool_clients_;  // With each pool's name.
  nbd::TransmissionServer server_;
  RemoteTaskRunner task_runner_;
  std::jthread thread_;
};

// Export i is export i / n of worker i % n, for n workers.
class WorkerGroup final : public nbd::ConnectionServer {
 public:
  explicit WorkerGroup(std::vector<std::unique_ptr<Worker>> workers)
      : workers_(std::move(workers)) {}

  void open_sessions() override {
    for (const auto& worker : workers_) worker->open_sessions();
  }

  Task<Status> serve_connection(std::unique_ptr<Stream> stream,
                                nbd::NegotiatedExport negotiated) override {
    Worker& worker = *workers_[negotiated.export_index % workers_.size()];
    negotiated.export_index /= workers_.size();
    return worker.serve_connection(std::move(stream), negotiated);
  }

  Task<nbd::WriteConfirmations> confirm_write_replies(size_t export_index) override {
    return workers_[export_index % workers_.size()]->confirm_write_replies(export_index /
                                                                           workers_.size());
  }

  Task<> shut_down(Duration timeout, bool keeps_claims) override {
    std::vector<Task<>> tasks;
    tasks.reserve(workers_.size());
    for (const auto& worker : workers_) tasks.push_back(worker->shut_down(timeout, keeps_claims));
    for (const Task<>& task : tasks) co_await task;
  }

 private:
  std::vector<std::unique_ptr<Worker>> workers_;
};

}  // namespace

NbdExport make_export(ClusterClient& client, const VolumeDescription& volume) {
  return {volume.name, volume.id, &client.get_volume_client(volume), volume.is_read_only};
}

Result<std::unique_ptr<nbd::ConnectionServer>> start_worker_group(
    UringRuntime& listener_runtime, std::span<const VolumeDescription> volumes,
    const GatewayIdentity& identity, NbdLimits limits, std::vector<MetricSource>& metric_sources) {
  remove_stale_peer_write_files();
  // Half of the cores are left to the NBD clients.
  const size_t worker_count =
      std::min(volumes.size(), std::clamp<size_t>(count_available_cores() / 2, 1, kMaxWorkerCount));
  limits.total_memory_bytes /= worker_count;
  std::vector<std::vector<VolumeDescription>> volumes_by_worker(worker_count);
  for (size_t index = 0; index < volumes.size(); ++index) {
    volumes_by_worker[index % worker_count].push_back(volumes[index]);
  }
  const IoThreadOptions io_threads = plan_io_threads(
      volumes.front().pool.get_settings().threads.mode, count_available_cores() / worker_count);
  std::vector<std::unique_ptr<Worker>> workers;
  for (const auto& worker_volumes : volumes_by_worker) {
    auto runtime = UringRuntime::create();
    if (!runtime) return forward_error(runtime);
    (*runtime)->enable_io_threads(io_threads);
    workers.push_back(std::make_unique<Worker>(listener_runtime, std::move(*runtime),
                                               worker_volumes, identity, limits));
    metric_sources.push_back(workers.back()->make_metric_source(workers.size() - 1));
  }
  return std::make_unique<WorkerGroup>(std::move(workers));
}

}  // namespace pairstore
