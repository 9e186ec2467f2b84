#include "host/gateway/volume_claims.h"

#include "protocol/volume_identity.h"
#include "protocol/writer_name.h"
#include "runtime/linux/uring_runtime.h"

namespace pairstore {
namespace {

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

proto::AccessCommand::AttachVolume make_claim_conditions(const ClaimRequest& request,
                                                         const VolumeDescription& volume) {
  proto::AccessCommand::AttachVolume conditions;
  if (request.resumed_identity) {
    *conditions.mutable_expected_identity() = *request.resumed_identity;
    conditions.set_is_resumption(true);
  }
  for (const WriterIdentity& writer : volume.writers) {
    if (is_abandoned_gateway(request.gateway, writer)) {
      conditions.add_replaced_writer_names(format_writer_name(writer));
    }
  }
  return conditions;
}

Result<VolumeDescription> claim_volume(const ClaimRequest& request, UringRuntime& runtime,
                                       ClusterClient& client, const std::string& name) {
  const auto volume = runtime.run_task(client.find_mapped_volume(name));
  if (!volume) return volume;
  if (!volume->writers.empty() && request.mode == AttachMode::kDefault) {
    // See replaced_writer_names. After a failure, the claim reports the error.
    std::ignore = runtime.run_task(client.get_volume_client(*volume).open_session());
  }
  const auto conditions = make_claim_conditions(request, *volume);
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
    for (const std::string& name : names) {
      const auto volume = claim_volume(request, runtime, client, name);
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
