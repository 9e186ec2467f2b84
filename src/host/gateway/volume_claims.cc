#include "host/gateway/volume_claims.h"

#include <absl/algorithm/container.h>

#include "host/nbd/nbd_export.h"
#include "protocol/volume_identity.h"
#include "protocol/writer_change_count.h"
#include "protocol/writer_errors.h"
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
  Epoch epoch = client.get_statistics().epoch;
  for (int index = 0; is_active && index <= kQueriesPerHostTimeout * 3 / 2; ++index) {
    if (index > 0) co_await sleep_for(clock, period / kQueriesPerHostTimeout);
    const auto result = co_await client.execute_query(query);
    if (!result) co_return true;  // The claim reports the error.
    // A new owner counts every session as active.
    if (client.get_statistics().epoch != epoch) index = 0;
    epoch = client.get_statistics().epoch;
    is_active = absl::c_linear_search(result->active_writer_names(), writer_name);
  }
  co_return liveness[writer_name] = is_active;
}

// Claims the volumes of one gateway.
class VolumeClaimer {
 public:
  VolumeClaimer(const ClaimRequest& request, UringRuntime& runtime, ClusterClient& client)
      : request_(request), runtime_(runtime), client_(client) {}

  // Fails before any claim is taken if a volume differs from the socket's record already.
  Result<VolumeDescription> find_volume(const std::string& name) {
    auto volume = runtime_.run_task(client_.find_mapped_volume(name));
    if (!volume) return volume;
    volume->is_read_only |= request_.mode == AttachMode::kReadOnly;
    if (request_.mode == AttachMode::kForced) {
      if (Status status = check_forced_claim(*volume); !status) return forward_error(status);
    }
    // The pool compares the identity only when it grants a claim, and a reader takes none.
    Status status = check_volume_identity(
        name, request_.resumed_identity.value_or(proto::VolumeIdentity()), volume->identity);
    ExportState state = describe_state(*volume, volume->identity, volume->writer_change_count);
    // A device stays writable, and keeps its cache, even if this gateway is read-only.
    if (request_.resumed_identity) {
      state.claim_generation = get_claim_generation(volume->writer_change_count);
    }
    if (status) status = request_.earlier_record.check_export(state, /*may_hold_claim=*/true);
    return status ? volume : forward_error(status);
  }

  // Appends to claimed_volumes once the volume is claimed, even if a later check fails.
  Status claim_volume(const VolumeDescription& volume,
                      std::vector<ClaimedVolume>& claimed_volumes) {
    if (!volume.writers.empty() && request_.mode == AttachMode::kDefault) {
      // See replaced_writer_names. After a failure, the claim reports the error.
      std::ignore = runtime_.run_task(client_.get_volume_client(volume).open_session());
    }
    const auto conditions = volume.is_read_only ? prepare_reader(volume) : prepare_writer(volume);
    if (!conditions) return forward_error(conditions);
    const auto claimed =
        runtime_.run_task(client_.claim_volume(volume, request_.mode, *conditions));
    if (!claimed) return forward_error(claimed);
    ClaimedVolume& result = claimed_volumes.emplace_back(
        volume, describe_state(volume, volume.identity, volume.writer_change_count));
    if (volume.is_read_only) return {};
    result.is_inherited = has_earlier_claim(volume);
    if (conditions->has_gateway_start()) {
      result.start.emplace().set_allows_duplicate_writes(request_.allows_duplicate_writes);
      result.start->set_fences_predecessor(absl::c_any_of(
          volume.writers, std::bind_front(is_same_gateway, std::cref(request_.gateway))));
    }
    return confirm_claim(result);
  }

 private:
  using AttachVolume = proto::AccessCommand::AttachVolume;

  // The pool would refuse these only after the writers of earlier volumes have been fenced.
  static Status check_forced_claim(const VolumeDescription& volume) {
    if (volume.is_read_only) {
      return make_error(ErrorCode::kReadOnly,
                        "'{}' is read-only for this host, so --force cannot claim it; attach it "
                        "without --force",
                        volume.name);
    }
    return volume.access.is_shared() ? make_shared_claim_error(volume.name) : Status();
  }

  // True if the volume's claim was this gateway's, or passes to it without --force.
  [[nodiscard]] bool has_earlier_claim(const VolumeDescription& volume) const {
    return (request_.mode != AttachMode::kForced && !volume.access.writer_host_name().empty()) ||
           absl::c_any_of(volume.writers,
                          std::bind_front(is_same_gateway, std::cref(request_.gateway)));
  }

  [[nodiscard]] ExportState describe_state(const VolumeDescription& volume,
                                           const proto::VolumeIdentity& identity,
                                           uint64_t writer_change_count) const {
    return {.name = volume.name,
            .uuid = format_volume_uuid(identity),
            .content_id = identity.content_id(),
            .claim_generation = volume.is_read_only
                                    ? std::nullopt
                                    : std::optional(get_claim_generation(writer_change_count)),
            .boot_id = request_.gateway.writer.boot_id};
  }

  bool is_running(const VolumeDescription& volume, const WriterIdentity& writer) {
    return runtime_.run_task(is_gateway_running(runtime_, client_.get_volume_client(volume), volume,
                                                format_writer_name(writer), liveness_));
  }

  // The unanswered writes of a dead predecessor must not follow this gateway's start.
  Result<AttachVolume> prepare_reader(const VolumeDescription& volume) {
    for (const WriterIdentity& writer : volume.writers) {
      if (writer.socket_path != request_.gateway.writer.socket_path || is_running(volume, writer))
        continue;
      const Status status = stop_predecessor_writes(
          request_, runtime_, client_.get_volume_client(volume), volume, writer);
      if (!status) return forward_error(status);
    }
    return AttachVolume();
  }

  Result<AttachVolume> prepare_writer(const VolumeDescription& volume) {
    AttachVolume conditions;
    if (request_.resumed_identity) {
      *conditions.mutable_expected_identity() = *request_.resumed_identity;
      conditions.set_is_resumption(true);
    }
    const bool is_new_socket = !request_.earlier_record.has_writable_export(volume.name);
    if (volume.has_single_writers) {
      conditions.mutable_gateway_start()->set_is_new_socket(is_new_socket);
      conditions.mutable_gateway_start()->set_allows_duplicate_writes(
          request_.allows_duplicate_writes);
    }
    if (request_.mode != AttachMode::kDefault) return conditions;
    for (const WriterIdentity& writer : volume.writers) {
      const GatewayPresence presence = probe_gateway(request_.gateway, writer, volume.name);
      if (is_same_gateway(request_.gateway, writer)) {
        // Its socket may have been removed, or have this path in another mount namespace.
        const bool may_run = request_.has_live_predecessor ||
                             (is_new_socket && presence == GatewayPresence::kUnknown);
        if (may_run && is_running(volume, writer)) {
          return make_rival_error(volume.name, writer);
        }
        // A predecessor from below feature level 3 is a separate writer to the pool.
        if (writer.machine_id == 0)
          conditions.add_replaced_writer_names(format_writer_name(writer));
      } else if (presence == GatewayPresence::kExited ||
                 (presence == GatewayPresence::kUnknown && !is_running(volume, writer))) {
        conditions.add_replaced_writer_names(format_writer_name(writer));
      } else if (!volume.has_single_writers && !volume.access.writer_host_name().empty() &&
                 writer.boot_id == request_.gateway.writer.boot_id) {
        // A claim that check_other_writers() refuses would outdate the holder's record.
        return make_rival_error(volume.name, writer);
      }
    }
    return conditions;
  }

  // Updates claimed.state, which the claim itself can have changed.
  Status confirm_claim(ClaimedVolume& claimed) {
    const VolumeDescription& volume = claimed.volume;
    const NbdExport volume_export{volume.name, volume.id, &client_.get_volume_client(volume)};
    const auto info = runtime_.run_task(query_export(volume_export));
    if (!info) return forward_error(info);
    claimed.state = describe_state(volume, info->identity(), info->writer_change_count());
    const bool holds_claim = !info->access().writer_host_name().empty();
    if (holds_claim) claimed.state.socket_change_count = info->access().socket_change_count();
    Status status = claimed.start ? Status() : check_other_writers(*info);
    if (status) status = check_volume_identity(volume.name, volume.identity, info->identity());
    if (status) status = request_.earlier_record.check_export(claimed.state, holds_claim);
    if (claimed.start) claimed.state.socket_change_count.reset();
    return status;
  }

  // Applies the rules that a pool below feature level 5 lacks. It reports no mapping to a host, so
  // every gateway must state --allow-duplicate-writes itself.
  [[nodiscard]] Status check_other_writers(const proto::VolumeInfo& info) const {
    if (info.access().writer_host_name().empty()) {
      return request_.allows_duplicate_writes
                 ? Status()
                 : make_shared_gateway_error(info.name(), kAdministratorHostName);
    }
    for (const auto& writer : info.access().writers()) {
      const WriterIdentity identity = get_stored_identity(writer, writer.name());
      if (are_rival_writers(identity, request_.gateway.writer)) {
        return make_rival_error(info.name(), identity);
      }
    }
    return {};
  }

  const ClaimRequest& request_;
  UringRuntime& runtime_;
  ClusterClient& client_;
  GatewayLiveness liveness_;
};

}  // namespace

ClaimResult claim_volumes(const ClaimRequest& request, const std::set<std::string>& names) {
  ClaimResult result;
  const auto claim_all = [&](UringRuntime& runtime, ClusterClient& client) -> Status {
    VolumeClaimer claimer(request, runtime, client);
    std::vector<VolumeDescription> volumes;
    for (const std::string& name : names) {
      auto volume = claimer.find_volume(name);
      if (!volume) return forward_error(volume);
      volumes.push_back(std::move(*volume));
    }
    for (const VolumeDescription& volume : volumes) {
      if (Status status = claimer.claim_volume(volume, result.volumes); !status) return status;
    }
    return {};
  };
  result.status = run_claim_client(request, /*keeps_claims=*/true, claim_all);
  return result;
}

void release_volumes(const ClaimRequest& request, std::span<const ClaimedVolume> volumes) {
  // The last session that joins a claim releases it when it closes.
  const auto join_claims = [&](UringRuntime& runtime, ClusterClient& client) {
    for (const ClaimedVolume& claimed : volumes) {
      if (claimed.is_inherited) continue;
      if (!runtime.run_task(client.claim_volume(claimed.volume, AttachMode::kDefault))) break;
    }
    return Status();
  };
  std::ignore = run_claim_client(request, /*keeps_claims=*/false, join_claims);
}

}  // namespace pairstore
