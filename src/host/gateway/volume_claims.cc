#include "host/gateway/volume_claims.h"

#include <absl/algorithm/container.h>

#include "protocol/volume_identity.h"
#include "protocol/writer_name.h"
#include "runtime/condition.h"
#include "runtime/linux/uring_runtime.h"

namespace pairstore {
namespace {

constexpr int kQueriesPerHostTimeout = 8;

// Calls use_client, and then closes the client's sessions.
Status run_claim_client(const ClaimRequest& request, bool keeps_claims,
                        const std::function<Status(UringRuntime&, ClusterClient&)>& use_client) {
  const auto runtime = UringRuntime::create();
  if (!runtime) return forward_error(runtime);
  ClusterClientOptions options{.locate_volume = request.locate_volume};
  options.pool_options = {.identity = request.gateway.writer,
                          .origin = request.gateway.origin,
                          .request_timeout = options.control_timeout,
                          .keeps_claims = keeps_claims,
                          .is_logging_enabled = false};
  ClusterClient client(**runtime, request.cluster, options);
  Status status = use_client(**runtime, client);
  std::ignore = (*runtime)->run_task(client.close_sessions());
  return status;
}

Status fence_predecessor(const ClaimRequest& request, UringRuntime& runtime,
                         const VolumeDescription& volume) {
  PoolClientOptions options = make_fencing_options(request.gateway, volume.name);
  options.request_timeout = ClusterClientOptions().control_timeout;
  options.is_logging_enabled = false;
  const auto client = create_pool_client(runtime, volume.pool, options);
  return runtime.run_task(client->open_session());
}

// Makes the pool refuse the unanswered writes of a silent writer at this gateway's socket path. It
// may be paused in another mount namespace, so it is suspended rather than fenced if possible.
Status stop_predecessor_writes(const ClaimRequest& request, UringRuntime& runtime,
                               PoolClient& client, const VolumeDescription& volume,
                               WriterIdentity writer) {
  writer.host_name = request.gateway.writer.host_name;  // The pool compares the credentials.
  // A writer without a typed identity may be of release 0.1.0, which cannot be suspended.
  if (writer != request.gateway.writer) return fence_predecessor(request, runtime, volume);
  proto::Command command;
  auto& attachment = *command.mutable_access()->mutable_attach_volume();
  attachment.set_volume_id(volume.id);
  attachment.set_is_resumption(true);  // It joins the writer's claim, and takes no new one.
  const Status status = runtime.run_task(client.execute_command(command));
  // After a refusal, only a fence is certain to stop the writes.
  return status ? status : fence_predecessor(request, runtime, volume);
}

// By writer name, whether a gateway without a visible socket runs.
using GatewayLiveness = std::map<std::string, bool>;

// A running gateway sends several keepalives per host_timeout. Earlier pools report none.
Task<bool> is_gateway_running(Clock& clock, PoolClient& client, const VolumeDescription& volume,
                              std::string writer_name, GatewayLiveness& liveness) {
  if (liveness.contains(writer_name)) co_return liveness[writer_name];
  const Duration period = volume.pool.get_settings().detection.host_timeout;
  std::ignore = co_await client.open_session();  // Its activity is the pool's point of reference.
  proto::Query query;
  query.set_volume_name(volume.name);
  query.set_writer_activity_milliseconds(period / std::chrono::milliseconds(1));
  bool is_active = true;
  for (int index = 0; is_active && index <= kQueriesPerHostTimeout * 3 / 2; ++index) {
    if (index > 0) co_await sleep_for(clock, period / kQueriesPerHostTimeout);
    const auto result = co_await client.execute_query(query);
    if (!result) co_return true;  // The claim reports the error.
    is_active = absl::c_linear_search(result->active_writer_names(), writer_name);
  }
  co_return liveness[writer_name] = is_active;
}

Result<VolumeDescription> claim_volume(const ClaimRequest& request, UringRuntime& runtime,
                                       ClusterClient& client, const std::string& name,
                                       GatewayLiveness& liveness) {
  const auto volume = runtime.run_task(client.find_mapped_volume(name));
  if (!volume) return volume;
  if (!volume->writers.empty() && request.mode == AttachMode::kDefault) {
    // See replaced_writer_names. After a failure, the claim reports the error.
    std::ignore = runtime.run_task(client.get_volume_client(*volume).open_session());
  }
  const auto is_running = [&](const WriterIdentity& writer) {
    return runtime.run_task(is_gateway_running(runtime, client.get_volume_client(*volume), *volume,
                                               format_writer_name(writer), liveness));
  };
  proto::AccessCommand::AttachVolume conditions;
  if (request.resumed_identity) {
    *conditions.mutable_expected_identity() = *request.resumed_identity;
    conditions.set_is_resumption(true);
  }
  const bool is_reader = volume->is_read_only || request.mode == AttachMode::kReadOnly;
  for (const WriterIdentity& writer : volume->writers) {
    if (is_reader) {
      // The unanswered writes of a dead predecessor must not follow this gateway's start.
      if (writer.socket_path == request.gateway.writer.socket_path && !is_running(writer)) {
        const Status status = stop_predecessor_writes(
            request, runtime, client.get_volume_client(*volume), *volume, writer);
        if (!status) return forward_error(status);
      }
    } else if (request.mode == AttachMode::kDefault) {
      const GatewayPresence presence = probe_gateway(request.gateway, writer);
      if (presence == GatewayPresence::kExited ||
          (presence == GatewayPresence::kUnknown && !is_running(writer))) {
        conditions.add_replaced_writer_names(format_writer_name(writer));
      }
    }
  }
  // The pool compares the identity only when it grants a claim, and a reader takes none.
  const Status status =
      check_volume_identity(name, conditions.expected_identity(), volume->identity);
  if (!status) return forward_error(status);
  return runtime.run_task(client.claim_volume(*volume, request.mode, conditions));
}

}  // namespace

ClaimResult claim_volumes(const ClaimRequest& request, const std::set<std::string>& names) {
  ClaimResult result;
  const auto claim_all = [&](UringRuntime& runtime, ClusterClient& client) -> Status {
    GatewayLiveness liveness;
    for (const std::string& name : names) {
      const auto volume = claim_volume(request, runtime, client, name, liveness);
      if (!volume) return forward_error(volume);
      result.volumes.push_back(*volume);
    }
    return {};
  };
  result.status = run_claim_client(request, /*keeps_claims=*/true, claim_all);
  return result;
}

Result<WriterState> query_writer_state(const ClaimRequest& request, const std::string& name) {
  WriterState writers;
  const auto query_volume = [&](UringRuntime& runtime, ClusterClient& client) -> Status {
    const auto volume = runtime.run_task(client.find_mapped_volume(name));
    if (!volume) return forward_error(volume);
    writers =
        make_writer_state(request.gateway.writer, volume->access, volume->writer_change_count);
    return {};
  };
  const Status status = run_claim_client(request, /*keeps_claims=*/true, query_volume);
  if (!status) return forward_error(status);
  return writers;
}

void release_volumes(const ClaimRequest& request, std::span<const VolumeDescription> volumes) {
  // The last session that joins a claim releases it when it closes.
  const auto join_claims = [&](UringRuntime& runtime, ClusterClient& client) {
    for (const VolumeDescription& volume : volumes) {
      if (!runtime.run_task(client.claim_volume(volume, AttachMode::kDefault))) break;
    }
    return Status();
  };
  std::ignore = run_claim_client(request, /*keeps_claims=*/false, join_claims);
}

}  // namespace pairstore
