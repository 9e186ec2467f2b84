#include "host/gateway/gateway.h"

#include <sys/prctl.h>

#include <algorithm>
#include <future>

#include "base/logger.h"
#include "host/gateway/reconnect_guard.h"
#include "host/gateway/worker_group.h"
#include "host/nbd/nbd_server.h"
#include "runtime/condition.h"
#include "runtime/process/process_environment.h"

namespace pairstore {
namespace {

constexpr Duration kShutdownTimeout = std::chrono::seconds(2);
constexpr Duration kSizeQueryInterval = std::chrono::seconds(1);

// A volume never shrinks. After a failed query, the device's own requests report the cause.
Task<> track_volume_size(Clock& clock, const NbdExport& volume, const WriterIdentity& gateway,
                         nbd::ConnectionServer& server, DeviceAttachment& attachment) {
  while (true) {
    co_await sleep_for(clock, kSizeQueryInterval);
    const auto query = query_export(volume);
    const auto info = co_await query;
    if (!info) continue;
    attachment.record_volume_size(info->size_bytes());
    if (!is_only_writer(gateway, info->access())) continue;
    const auto confirmation = server.confirm_write_replies(/*export_index=*/0);
    const nbd::WriteConfirmations connections = co_await confirmation;
    if (!connections.empty() &&
        std::ranges::all_of(connections, &nbd::WriteConfirmations::value_type::second)) {
      attachment.update_writer_state({.change_count = info->writer_change_count()});
    }
  }
}

// Serves volumes until wait_for_stop, which runs on a thread of its own, has returned.
Status serve_volumes(std::span<const VolumeDescription> volumes, const std::string& socket_path,
                     const std::optional<Address>& metrics_address,
                     const std::function<Status()>& wait_for_stop,
                     DeviceAttachment* attachment = nullptr) {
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

  ClusterClient handshake_client(**runtime, *volumes.front().pool.cluster);
  std::vector<NbdExport> exports;
  for (const VolumeDescription& volume : volumes) {
    exports.push_back(make_export(handshake_client, volume));
  }
  if (attachment != nullptr) exports.front().current_size_bytes = &attachment->get_volume_size();
  nbd::ConnectionServer& worker_group = **workers;
  const auto server = start_nbd_server(
      **runtime, {.host = socket_path}, exports, limits,
      create_reconnect_guard(**runtime, std::move(*workers), exports, identity->writer, socket_path,
                             (*runtime)->get_boot_id()));
  if (!server) return forward_error(server);
  Task<> size_task;
  if (attachment != nullptr) {
    size_task =
        track_volume_size(**runtime, exports.front(), identity->writer, worker_group, *attachment);
  }
  const auto metrics_server =
      metrics_address ? start_metrics_server(*metrics_address, metric_sources) : nullptr;
  if (!metrics_server) return forward_error(metrics_server);

  auto result = std::async(std::launch::async, [&] {
    Status status = wait_for_stop();
    (*runtime)->stop();
    return status;
  });
  (*runtime)->run();
  // A mounted file system would be corrupt if another host wrote before the gateway restarts.
  const bool keeps_claims = attachment != nullptr && attachment->is_attached();
  (*runtime)->run_task((*server)->shut_down(kShutdownTimeout, keeps_claims));
  return result.get();
}

}  // namespace

Status run_socket_gateway(std::span<const VolumeDescription> volumes,
                          const std::string& socket_path,
                          const std::optional<Address>& metrics_address) {
  return serve_volumes(volumes, socket_path, metrics_address, [&]() -> Status {
    for (const VolumeDescription& volume : volumes) {
      Logger("nbd").log_info("serving nbd+unix:///{}?socket={}", volume.name, socket_path);
    }
    wait_for_stop_signal();
    return {};
  });
}

Status run_device_gateway(const VolumeDescription& volume, DeviceAttachment& attachment,
                          const std::optional<Address>& metrics_address) {
  // Otherwise an allocation here could wait for writeback to the device. Threads inherit the flag.
  if (prctl(PR_SET_IO_FLUSHER, 1UL, 0UL, 0UL, 0UL) != 0) {
    return make_error(ErrorCode::kPermissionDenied, "cannot serve {}: {}; run as root",
                      attachment.get_device_path(), describe_errno());
  }
  const auto use_device = [&] {
    if (Status status = attachment.attach_device(volume.identity); !status) return status;
    wait_for_stop_signal();
    return attachment.release_device();
  };
  return serve_volumes({&volume, 1}, attachment.get_socket_path(), metrics_address, use_device,
                       &attachment);
}

}  // namespace pairstore
