#include "host/gateway/gateway.h"

#include <sys/prctl.h>

#include <future>

#include "base/logger.h"
#include "host/gateway/export_connection.h"
#include "host/gateway/worker_group.h"
#include "host/nbd/nbd_server.h"
#include "runtime/condition.h"
#include "runtime/process/process_environment.h"

namespace pairstore {
namespace {

constexpr Duration kShutdownTimeout = std::chrono::seconds(2);
constexpr Duration kSizeQueryInterval = std::chrono::seconds(1);

// A volume never shrinks. After a failed query, the device's own requests report the cause.
Task<> track_volume_size(Clock& clock, const NbdExport& volume, DeviceAttachment& attachment) {
  while (true) {
    co_await sleep_for(clock, kSizeQueryInterval);
    const auto query = query_export(volume);
    const auto info = co_await query;
    if (info) attachment.record_volume_size(info->size_bytes());
  }
}

// Returns earlier_record, with the exports that the connections have used. The clients of an
// earlier gateway may still return, because nothing shows whether they have.
SocketRecord extend_record(SocketRecord earlier_record, std::span<const ClaimedVolume> volumes,
                           std::span<const UnfinishedConnections> connections) {
  for (size_t index = 0; index < volumes.size(); ++index) {
    const ExportState& state = volumes[index].state;
    const auto [named_count, default_count] = connections[index];
    if (named_count + default_count > 0 || earlier_record.exports.contains(state.name)) {
      earlier_record.add_export(state);
    }
    if (default_count > 0) earlier_record.default_name = state.name;
  }
  return earlier_record;
}

// Serves volumes until wait_for_stop, which runs on a thread of its own, has returned.
Status serve_volumes(std::span<const ClaimedVolume> volumes, const GatewayOptions& options,
                     const std::function<Status()>& wait_for_stop,
                     DeviceAttachment* attachment = nullptr) {
  const auto& [socket_path, metrics_address, earlier_record] = options;
  const auto identity = make_gateway_identity(socket_path);
  if (!identity) return forward_error(identity);
  const ProcessEnvironment environment;
  const auto runtime = UringRuntime::create();
  if (!runtime) return forward_error(runtime);
  const NbdLimits limits;
  std::vector<MetricSource> metric_sources{
      {.runtime = runtime->get(), .labels = {{"loop", "listener"}}}};
  auto workers = start_worker_group(**runtime, volumes, *identity, limits, metric_sources);
  if (!workers) return forward_error(workers);

  ClusterClient handshake_client(**runtime, *volumes.front().volume.pool.cluster);
  std::vector<NbdExport> exports;
  for (const ClaimedVolume& claimed : volumes) {
    exports.push_back(make_export(handshake_client, claimed.volume));
  }
  if (attachment != nullptr) exports.front().current_size_bytes = &attachment->get_volume_size();
  const auto metrics_server =
      metrics_address ? start_metrics_server(*metrics_address, metric_sources) : nullptr;
  if (!metrics_server) return forward_error(metrics_server);

  // The record precedes the socket. Only the listener excludes a gateway that starts at the same
  // time, so the record is confirmed afterwards. No connection is accepted until the loop runs.
  const std::vector<UnfinishedConnections> possible_connections(
      volumes.size(), {.named_count = 1, .default_count = volumes.size() == 1 ? 1U : 0U});
  const SocketRecord running_record = extend_record(earlier_record, volumes, possible_connections);
  const bool is_recorded = write_socket_record(socket_path, running_record).has_value();
  const auto server =
      start_nbd_server(**runtime, {.host = socket_path}, exports, limits, std::move(*workers));
  if (!server && is_recorded && !connect_to_gateway(socket_path)) {
    std::ignore = write_socket_record(socket_path, earlier_record);
  }
  if (!server) return forward_error(server);
  if (Status status = write_socket_record(socket_path, running_record); !status) return status;
  Task<> size_task;
  if (attachment != nullptr) size_task = track_volume_size(**runtime, exports.front(), *attachment);

  auto result = std::async(std::launch::async, [&] {
    Status status = wait_for_stop();
    (*runtime)->stop();
    return status;
  });
  (*runtime)->run();
  // A mounted file system would be corrupt if another host wrote before the gateway restarts.
  const bool keeps_claims = attachment != nullptr && attachment->is_attached();
  (*runtime)->run_task((*server)->shut_down(kShutdownTimeout, keeps_claims));
  if (!is_own_socket(socket_path)) return result.get();  // The record may be a successor's.
  const SocketRecord final_record =
      attachment != nullptr && !keeps_claims
          ? SocketRecord()
          : extend_record(earlier_record, volumes, (*server)->list_unfinished_connections());
  if (const Status status = write_socket_record(socket_path, final_record); !status) {
    Logger("nbd").log_warning("the next attach may need --reset: {}", status.error().message);
  }
  return result.get();
}

}  // namespace

Status run_socket_gateway(std::span<const ClaimedVolume> volumes, const GatewayOptions& options,
                          const std::function<void()>& on_listening) {
  return serve_volumes(volumes, options, [&]() -> Status {
    on_listening();
    for (const ClaimedVolume& claimed : volumes) {
      Logger("nbd").log_info("serving nbd+unix:///{}?socket={}", claimed.volume.name,
                             options.socket_path);
    }
    wait_for_stop_signal();
    return {};
  });
}

Status run_device_gateway(const ClaimedVolume& claimed, const GatewayOptions& options,
                          DeviceAttachment& attachment, const std::function<void()>& on_listening) {
  // Otherwise an allocation here could wait for writeback to the device. Threads inherit the flag.
  if (prctl(PR_SET_IO_FLUSHER, 1UL, 0UL, 0UL, 0UL) != 0) {
    return make_error(ErrorCode::kPermissionDenied, "cannot serve {}: {}; run as root",
                      attachment.get_device_path(), describe_errno());
  }
  const auto use_device = [&] {
    on_listening();
    if (Status status = attachment.attach_device(claimed.volume.identity); !status) return status;
    wait_for_stop_signal();
    return attachment.release_device();
  };
  return serve_volumes({&claimed, 1}, options, use_device, &attachment);
}

}  // namespace pairstore
