#include "host/gateway/worker_group.h"

#include <list>

#include "host/gateway/export_sockets.h"
#include "runtime/linux/core_count.h"

namespace pairstore {
namespace {

constexpr size_t kMaxWorkerCount = 8;
constexpr size_t kMaxWorkersPerVolume = 4;
// An idle client sends keepalives to its pools, but a request that waits for long can stall the
// other volumes of its client. So volumes share one only beyond this number.
constexpr size_t kMaxClientCount = 16;
// After this time, a connection uses the volume's first worker instead.
constexpr Duration kWorkerStartTimeout = std::chrono::milliseconds(500);

size_t get_max_worker_count(ThreadMode mode) {
  if (mode == ThreadMode::kAlways) return kMaxWorkerCount;
  // Half of the cores are left to the NBD clients.
  return std::clamp<size_t>(count_available_cores() / 2, 1, kMaxWorkerCount);
}

// Export i is export i / n of worker i % n, for n first workers. While the limit allows, a further
// connection to an export starts an additional worker for it.
class WorkerGroup final : public nbd::ConnectionServer {
 public:
  WorkerGroup(UringRuntime& runtime, std::span<const ClaimedVolume> volumes,
              GatewayIdentity identity, const NbdLimits& limits)
      : runtime_(runtime),
        volumes_(volumes.begin(), volumes.end()),
        identity_(std::move(identity)),
        limits_(limits),
        start_condition_(runtime),
        exports_(volumes.size()) {
    for (size_t index = 0; index < volumes_.size(); ++index) {
      volumes_[index].connection_order = exports_[index].sockets;
      volumes_[index].volume.move_history = std::make_shared<MoveHistory>();
    }
  }

  Status start_first_workers(std::vector<MetricSource>& metric_sources) {
    const ThreadMode mode = volumes_.front().volume.pool.get_settings().threads.mode;
    first_worker_count_ = std::min(volumes_.size(), get_max_worker_count(mode));
    max_worker_count_ =
        mode == ThreadMode::kNever ? first_worker_count_ : get_max_worker_count(mode);
    for (size_t worker_index = 0; worker_index < first_worker_count_; ++worker_index) {
      std::vector<ClaimedVolume> volumes;
      for (size_t index = worker_index; index < volumes_.size(); index += first_worker_count_) {
        volumes.push_back(volumes_[index]);
      }
      GatewayWorker::Options options{volumes, identity_, limits_,
                                     kMaxClientCount / first_worker_count_};
      options.limits.total_memory_bytes /= first_worker_count_;
      if (Status status = start_worker(options); !status) return status;
      metric_sources.push_back(workers_.back()->make_metric_source(worker_index));
    }
    for (size_t index = 0; index < volumes_.size(); ++index) {
      exports_[index].routes.push_back({.worker = workers_[index % first_worker_count_].get(),
                                        .export_index = index / first_worker_count_});
    }
    return {};
  }

  void open_sessions() override {
    for (const auto& worker : workers_) worker->open_sessions();
  }

  Task<Status> serve_connection(std::unique_ptr<Stream> stream,
                                nbd::NegotiatedExport negotiated) override {
    Export& volume = exports_[negotiated.export_index];
    // The detachment sends the handshake's last reply, after which the client can write and close.
    auto siblings =
        volume.sockets->add_socket(dynamic_cast<TransportStream&>(*stream).get_socket());
    if (!siblings) co_return forward_error(siblings);
    DetachedStream detached = detach_stream(std::move(stream));
    negotiated.siblings = std::move(*siblings);
    Route* route = &select_route(negotiated.export_index);
    ++route->connection_count;
    bool has_ended = false;
    if (route->state == RouteState::kStarting) {
      const auto has_started = [route] { return route->state != RouteState::kStarting; };
      const auto wait = start_condition_.wait_until(has_started, kWorkerStartTimeout);
      co_await wait;
      // The client may have written through another gateway before the new session existed.
      has_ended = negotiated.siblings->has_hung_up();
    }
    if (route->state != RouteState::kReady || has_ended) {
      --route->connection_count;
      route = &volume.routes.front();
      ++route->connection_count;
    }
    if (is_stopping_) co_return make_error(ErrorCode::kCancelled, "the gateway is stopping");
    negotiated.export_index = route->export_index;
    const auto transmission =
        route->worker->serve_connection(std::move(detached), std::move(negotiated));
    const Status status = co_await transmission;
    --route->connection_count;
    co_return status;
  }

  Task<> shut_down(Duration timeout, bool keeps_claims) override {
    is_stopping_ = true;
    std::vector<Task<>> tasks;
    tasks.reserve(workers_.size());
    for (const auto& worker : workers_) tasks.push_back(worker->shut_down(timeout, keeps_claims));
    for (const Task<>& task : tasks) co_await task;
  }

 private:
  enum class RouteState : uint8_t { kReady, kStarting, kFailed };

  // A worker that serves an export.
  struct Route {
    GatewayWorker* worker = nullptr;  // Null until its start has created it.
    size_t export_index = 0;          // In worker.
    RouteState state = RouteState::kReady;
    size_t connection_count = 0;
  };

  struct Export {
    std::list<Route> routes;  // That of its first worker is first.
    std::shared_ptr<ExportSockets> sockets = std::make_shared<ExportSockets>();
  };

  Status start_worker(const GatewayWorker::Options& options) {
    auto runtime = UringRuntime::create();
    if (!runtime) return forward_error(runtime);
    workers_.push_back(std::make_unique<GatewayWorker>(runtime_, std::move(*runtime), options));
    return {};
  }

  Route& select_route(size_t export_index) {
    Export& volume = exports_[export_index];
    Route& least_used = *std::ranges::min_element(volume.routes, {}, [](const Route& route) {
      return route.state == RouteState::kFailed ? SIZE_MAX : route.connection_count;
    });
    // The one session of a volume in an earlier pool fences any other of its name.
    const ClaimedVolume& claimed = volumes_[export_index];
    if ((!claimed.volume.is_read_only && !claimed.start) || least_used.connection_count == 0 ||
        volume.routes.size() == kMaxWorkersPerVolume ||
        first_worker_count_ + start_tasks_.size() == max_worker_count_) {
      return least_used;
    }
    Route& route = volume.routes.emplace_back(Route{.state = RouteState::kStarting});
    start_tasks_.push_back(start_route(export_index, route));
    return route;
  }

  // A fence covers only the sessions that exist. So a new one is used only if the first worker's is
  // still unfenced afterwards, and is not even opened if that is fenced already.
  Task<> start_route(size_t export_index, Route& route) {
    const Route& first = exports_[export_index].routes.front();
    Status status = co_await first.worker->confirm_export(first.export_index);
    if (is_stopping_) co_return;
    GatewayWorker::Options options{.volumes = std::span(volumes_).subspan(export_index, 1),
                                   .identity = identity_,
                                   .limits = limits_,
                                   .is_additional = true};
    options.limits.total_memory_bytes /= kMaxWorkerCount;
    if (status) status = start_worker(options);
    if (status) {
      route.worker = workers_.back().get();
      route.worker->open_sessions();
      status = co_await route.worker->confirm_export(route.export_index);
    }
    if (status) status = co_await first.worker->confirm_export(first.export_index);
    route.state = status ? RouteState::kReady : RouteState::kFailed;
    start_condition_.notify_all();
  }

  UringRuntime& runtime_;
  std::vector<ClaimedVolume> volumes_;
  GatewayIdentity identity_;
  NbdLimits limits_;
  size_t first_worker_count_ = 0;
  size_t max_worker_count_ = 0;
  bool is_stopping_ = false;
  Condition start_condition_;
  std::vector<std::unique_ptr<GatewayWorker>> workers_;
  std::vector<Export> exports_;
  std::vector<Task<>> start_tasks_;  // One for each additional worker.
};

}  // namespace

Result<std::unique_ptr<nbd::ConnectionServer>> start_worker_group(
    UringRuntime& listener_runtime, std::span<const ClaimedVolume> volumes,
    const GatewayIdentity& identity, const NbdLimits& limits,
    std::vector<MetricSource>& metric_sources) {
  auto group = std::make_unique<WorkerGroup>(listener_runtime, volumes, identity, limits);
  const Status status = group->start_first_workers(metric_sources);
  if (!status) return forward_error(status);
  return group;
}

}  // namespace pairstore
