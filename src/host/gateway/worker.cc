#include "host/gateway/worker.h"

namespace pairstore {

NbdExport make_export(ClusterClient& client, const VolumeDescription& volume) {
  return {.name = volume.name,
          .volume_id = volume.id,
          .client = &client.get_volume_client(volume),
          .is_read_only = volume.is_read_only,
          .comparison = volume.comparison};
}

GatewayWorker::GatewayWorker(UringRuntime& listener_runtime, std::unique_ptr<UringRuntime> runtime,
                             const Options& options)
    : runtime_(std::move(runtime)),
      server_(*runtime_, create_exports(options), options.limits),
      task_runner_(std::bind_front(&UringRuntime::post, runtime_.get()),
                   std::bind_front(&UringRuntime::post, &listener_runtime)),
      thread_([this] { runtime_->run(); }) {}

void GatewayWorker::open_sessions() {
  runtime_->post([this] { server_.open_sessions(); });
}

Task<Status> GatewayWorker::confirm_export(size_t export_index) {
  return task_runner_.run_task<Status>(
      [this, export_index] { return server_.confirm_export(export_index); });
}

Task<Status> GatewayWorker::serve_connection(DetachedStream stream,
                                             nbd::NegotiatedExport negotiated) {
  return task_runner_.run_task<Status>(
      [this, stream = std::move(stream), negotiated = std::move(negotiated)]() mutable {
        return serve_detached_stream(std::move(stream), std::move(negotiated));
      });
}

Task<> GatewayWorker::shut_down(Duration timeout, bool keeps_claims) {
  const auto task = task_runner_.run_task<Status>(
      [this, timeout, keeps_claims] { return drain_connections(timeout, keeps_claims); });
  co_await task;
}

MetricSource GatewayWorker::make_metric_source(size_t worker_index) {
  return {.runtime = runtime_.get(),
          .labels = {{"loop", fmt::format("worker{}", worker_index)}},
          .take_snapshot = [this] { return take_metric_snapshot(); }};
}

MetricSnapshot GatewayWorker::take_metric_snapshot() const {
  std::map<std::string, PoolClientStatistics> totals;
  for (const auto& [key, client] : pool_clients_) {
    const std::string& pool_name = key.first;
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

std::vector<NbdExport> GatewayWorker::create_exports(const Options& options) {
  const GatewayIdentity& identity = options.identity;
  std::vector<NbdExport> exports;
  std::vector<ClusterClient*> shared_clients(options.max_client_count);
  for (const ClaimedVolume& claimed : options.volumes) {
    const VolumeDescription& volume = claimed.volume;
    // A pool below feature level 5 fences a predecessor only by the name of a volume's session.
    const bool needs_name = !volume.is_read_only && !claimed.start;
    ClusterClient*& shared_client = shared_clients[exports.size() % shared_clients.size()];
    ClusterClient* client = needs_name ? nullptr : shared_client;
    if (client == nullptr) {
      const ClusterClientOptions client_options{
          .pool_options = needs_name ? make_fencing_options(identity, volume.name)
                                     : PoolClientOptions{.identity = identity.writer,
                                                         .origin = identity.origin}};
      client = &clients_.emplace_back(*runtime_, *volume.pool.cluster, client_options);
      if (!needs_name) shared_client = client;
    }
    exports.push_back(make_export(*client, volume));
    pool_clients_.try_emplace({volume.pool.get_pool().name, client}, exports.back().client);
    if (!options.is_additional) exports.back().gateway_start = claimed.start;
    exports.back().claim_generation = claimed.state.claim_generation;
    exports.back().connection_order = claimed.connection_order;
  }
  return exports;
}

Task<Status> GatewayWorker::serve_detached_stream(DetachedStream detached,
                                                  nbd::NegotiatedExport negotiated) {
  auto stream = runtime_->adopt_stream(std::move(detached));
  if (!stream) co_return forward_error(stream);
  const auto transmission = server_.serve_connection(std::move(*stream), negotiated);
  co_return co_await transmission;
}

Task<Status> GatewayWorker::drain_connections(Duration timeout, bool keeps_claims) {
  co_await server_.shut_down(timeout, keeps_claims);
  co_return Status();
}

}  // namespace pairstore
