#include "pool/replicas/replica_placement.h"

#include <absl/algorithm/container.h>

#include <nlohmann/json.hpp>

#include "protocol/manager_record_rules.h"
#include "protocol/replication_rules.h"

namespace pairstore {
namespace {

// Each recovery point takes one ID for each volume at both sites, and no ID is reused. The last
// sixteenth remains for volumes, snapshots, deletions and moves.
constexpr VolumeId kMaxRecoveryPointVolumeId = UINT32_MAX - (UINT32_MAX / 16);

bool is_pair_excluded(const PoolState& state, const PoolLocator& pool, CredentialId credential_id) {
  const proto::HostRecord* host = state.get_access().get_hosts().find_by_credential(credential_id);
  return host != nullptr && !host->replica_pair_names().empty() &&
         !absl::c_linear_search(host->replica_pair_names(), pool.get_pair().name);
}

bool has_ids_for_points(const PoolState& state) {
  return state.get_catalog().get_last_volume_id() < kMaxRecoveryPointVolumeId;
}

void add_membership(const PoolState& state, proto::ReplicaPlacement& placement) {
  const auto& records = state.get_manager_records().get_records();
  const auto record = records.find(kMembershipRecordName);
  if (record == records.end()) return;
  const auto states =
      nlohmann::json::parse(record->second.value(), nullptr, /*allow_exceptions=*/false);
  if (!states.is_object()) return;
  placement.set_membership_version(record->second.version());
  for (const auto& entry : states.items()) {
    placement.add_member_pair_names(entry.key());
    if (entry.value() == "draining") placement.add_draining_pair_names(entry.key());
  }
}

proto::ReplicaPlacement describe_placement(const PoolState& state, const PoolLocator& pool,
                                           CredentialId credential_id) {
  proto::ReplicaPlacement placement;
  placement.set_pair_name(pool.get_pair().name);
  add_membership(state, placement);
  if (is_pair_excluded(state, pool, credential_id)) {
    placement.set_refusal("is outside the --pair options of 'pairstore remote export'");
  } else if (!is_pair_active(placement, placement.pair_name())) {
    placement.set_refusal(kInactivePairRefusal);
  } else if (!has_ids_for_points(state)) {
    placement.set_refusal("has no volume IDs left for recovery points");
  }
  return placement;
}

}  // namespace

void add_replica_placement(const PoolState& state, const PoolLocator& pool,
                           CredentialId credential_id,
                           const proto::ReplicationQuery::Describe& query,
                           proto::MoveQueryResult& result) {
  proto::ReplicationQueryResult& answer = *result.mutable_replication();
  // A sender names no volumes while it knows the replica's pool.
  if (query.volume_names().empty()) return;
  proto::ReplicaPlacement& placement = *answer.mutable_placement();
  placement = describe_placement(state, pool, credential_id);
  // A sender of release 0.2.0 chooses by that alone.
  if (!placement.refusal().empty()) result.clear_free_bytes();
  if (is_pair_excluded(state, pool, credential_id)) {
    answer.clear_conflict();
    answer.clear_snapshot_holder_name();
    return;
  }
  const absl::flat_hash_set<std::string> names(query.volume_names().begin(),
                                               query.volume_names().end());
  const auto is_requested = [&names](const std::string& name) { return names.contains(name); };
  for (const proto::MoveExport& move : state.get_exports().get_exports()) {
    const std::string& destination_name = move.destination().pool_name();
    if (move.state() != proto::MoveExport::CANCELLED &&
        absl::c_any_of(move.volume_names(), is_requested) &&
        !absl::c_linear_search(placement.move_destination_names(), destination_name)) {
      placement.add_move_destination_names(destination_name);
    }
  }
}

Status check_replica_admission(const PoolState& state, const PoolLocator& pool,
                               CredentialId credential_id, const proto::Command& command) {
  const proto::ReplicationCommand& replication = command.protection().replication();
  const proto::RecoveryPoint& point = replication.has_begin_update()
                                          ? replication.begin_update().point()
                                          : command.create_snapshot().recovery_point();
  if (point.id() != 0 && !point.is_final() && !has_ids_for_points(state)) {
    return make_error(ErrorCode::kLimitExceeded,
                      "pool {} has issued its {} volume IDs for recovery points; move the "
                      "replicated volumes to another pool",
                      pool.get_pool().name, kMaxRecoveryPointVolumeId);
  }
  if (!replication.has_begin_update() ||
      state.get_catalog().get_protection_index().get_replications().contains(replication.name())) {
    return {};
  }
  const std::string refusal = describe_placement(state, pool, credential_id).refusal();
  if (refusal.empty()) return {};
  return make_error(ErrorCode::kFailedPrecondition, "its pool {} {}, and takes no new replica",
                    pool.get_pool().name, refusal);
}

}  // namespace pairstore
