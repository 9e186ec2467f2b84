#include "host/gateway/snapshot_comparison.h"

#include "protocol/volume_rules.h"
#include "runtime/linux/uring_runtime.h"

namespace pairstore {
namespace {

Task<Result<proto::SnapshotComparison>> prepare_comparison(ClusterClient& client,
                                                           VolumeDescription snapshot,
                                                           std::string base_name) {
  if (!is_snapshot_name(base_name)) {
    base_name = make_snapshot_name(split_snapshot_name(snapshot.name).first, base_name);
  }
  const Result<VolumeDescription> base = co_await client.find_mapped_volume(base_name);
  if (!base) co_return forward_error(base);
  proto::MoveQuery query;
  proto::SnapshotComparison& comparison = *query.mutable_compare_snapshots();
  comparison.set_name(snapshot.name);
  comparison.set_uuid(snapshot.identity.uuid());
  comparison.set_base_name(base_name);
  comparison.set_base_uuid(base->identity.uuid());
  // The last sector is enough to get any refusal.
  comparison.set_offset(snapshot.size_bytes - kSectorSize);
  const auto result = co_await client.get_volume_client(snapshot).query_move(query);
  if (result) co_return comparison;
  if (result.error().code != ErrorCode::kInvalidArgument) co_return forward_error(result);
  co_return make_error(ErrorCode::kFailedPrecondition,
                       "pool {} cannot compare snapshots: {}; upgrade its controllers",
                       snapshot.pool.get_pool().name, result.error().message);
}

}  // namespace

Status prepare_comparisons(const ClaimRequest& request, const std::string& base_name,
                           std::span<ClaimedVolume> volumes) {
  const auto runtime = UringRuntime::create();
  if (!runtime) return forward_error(runtime);
  ClusterClientOptions options{.locate_volume = request.locate_volume};
  options.pool_options = {.request_timeout = options.control_timeout, .is_logging_enabled = false};
  ClusterClient client(**runtime, request.cluster, options);
  Status status;
  for (ClaimedVolume& claimed : volumes) {
    const auto comparison =
        (*runtime)->run_task(prepare_comparison(client, claimed.volume, base_name));
    if (!comparison) {
      status = forward_error(comparison);
      break;
    }
    claimed.volume.comparison = *comparison;
  }
  std::ignore = (*runtime)->run_task(client.close_sessions());
  return status;
}

}  // namespace pairstore
