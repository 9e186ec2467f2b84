#include "pool/replicas/replication_monitor.h"

#include "config/units.h"
#include "pool/protection/catalog_admission.h"

namespace pairstore {
namespace {

// For a source, whose replica lacks the volumes that were added after its newest point.
bool has_replica_all_volumes(const proto::ReplicationState& state) {
  if (!state.report().has_recovery_unix_milliseconds()) {
    return !state.points().empty() &&
           state.points().rbegin()->images_size() == state.volume_names_size();
  }
  return absl::c_all_of(state.volume_uuids(), [&state](const std::string& uuid) {
    return absl::c_linear_search(state.report().recovery_volume_uuids(), uuid);
  });
}

}  // namespace

Result<proto::ReplicationQueryResult> ReplicationMonitor::answer_query(
    const proto::ReplicationQuery& query, CredentialId credential_id) {
  if (query.has_describe()) return describe_for_sender(query.describe(), credential_id);
  if (credential_id != kAdministratorCredentialId) {
    return make_error(ErrorCode::kPermissionDenied,
                      "this ReplicationQuery needs the cluster secret");
  }
  proto::ReplicationQueryResult result;
  if (query.has_report()) {
    record_report(query.report());
    return result;
  }
  for (const std::string& name : query.list_replications().empty()
                                     ? list_replication_names(state_.get_catalog())
                                     : std::vector{query.list_replications()}) {
    if (auto summary = summarize_replication(name))
      *result.add_replications() = std::move(*summary);
  }
  return result;
}

void ReplicationMonitor::record_command(const proto::ReplicationCommand& command) {
  const std::string& name = command.name();
  if (command.has_create() || command.has_dissolve() || command.has_promote() ||
      command.has_become_replica()) {
    reports_.erase(name);
  }
  if (const auto entry = reports_.find(name); entry != reports_.end() && command.has_demote()) {
    entry->second.clear_obstacle();  // It may be the request for this demotion.
  }
  if (command.has_commit_update())
    std::ignore = summarize_replication(name);  // Observes its point.
  if (command.has_dissolve()) logger_.log_info("replication {} was deleted", name);
  if (command.has_demote()) logger_.log_info("replication {} was demoted", name);
  if (!command.has_promote() && !command.has_become_replica()) return;
  const auto state = describe_replication(state_.get_catalog(), state_.get_access(), name);
  if (!state) return;
  const proto::ReplicationMembership& membership = state->membership();
  if (command.has_promote() && membership.promoted_unix_milliseconds() == 0) {
    logger_.log_warning("replication {} was promoted, which has cancelled its reversal", name);
  } else if (command.has_promote()) {
    logger_.log_warning("replication {} was promoted at its recovery point of {}", name,
                        format_unix_milliseconds(membership.promoted_unix_milliseconds()));
  } else if (membership.diverged_snapshot_name().empty()) {
    logger_.log_info("replication {} is now a replica of {}", name, membership.remote_name());
  } else {
    logger_.log_warning(
        "replication {} is now a replica of {}, which lacks {} of its writes; snapshot {} has them",
        name, membership.remote_name(), format_size(membership.diverged_bytes()),
        membership.diverged_snapshot_name());
  }
}

void ReplicationMonitor::describe_replications(proto::ProtectionStatus& status) const {
  for (const std::string& name : list_replication_names(state_.get_catalog())) {
    const std::optional<proto::ReplicationState> summary = summarize_replication(name);
    if (!summary) continue;
    proto::ReplicationStatus& entry = *status.add_replications();
    entry.set_name(name);
    entry.set_remote_name(summary->membership().remote_name());
    entry.set_role(summary->membership().role());
    entry.set_interval_seconds(summary->membership().interval_seconds());
    entry.set_lag_milliseconds(summary->lag_milliseconds());
    entry.set_volume_count(summary->volume_names_size());
    *entry.mutable_report() = summary->report();
  }
}

std::optional<proto::ReplicationState> ReplicationMonitor::summarize_replication(
    const std::string& name) const {
  auto state = describe_replication(state_.get_catalog(), state_.get_access(), name);
  if (!state) return std::nullopt;
  proto::ReplicationMembership& membership = *state->mutable_membership();
  const auto has_diverged_snapshot = [&](const std::string& volume_name) {
    return state_.get_catalog().find_by_name(
               make_snapshot_name(volume_name, membership.diverged_snapshot_name())) != nullptr;
  };
  if (std::ranges::none_of(state->volume_names(), has_diverged_snapshot)) {
    membership.clear_diverged_snapshot_name();
  }
  int64_t recovery_time = get_newest_point(*state).unix_milliseconds();
  const bool is_replica = membership.role() == proto::ReplicationMembership::REPLICA;
  if (!is_replica) {
    if (const auto entry = reports_.find(name); entry != reports_.end()) {
      *state->mutable_report() = entry->second;
    }
    // Until a new owner's sender has reached the replica, it knows only an earlier point of that.
    recovery_time = state->report().has_recovery_unix_milliseconds()
                        ? state->report().recovery_unix_milliseconds()
                        : get_newest_point(*state).previous_unix_milliseconds();
  }
  const int64_t now = clock_.get_unix_time() / std::chrono::milliseconds(1);
  // After a correction of a source's clock, the hosts' later writes precede such a time.
  if (is_replica || (has_replica_all_volumes(*state) && !is_in_future(recovery_time, now))) {
    state->set_recovery_unix_milliseconds(recovery_time);
  }
  if (recovery_time == 0) recovery_time = membership.start_unix_milliseconds();
  state->set_lag_milliseconds(std::max<int64_t>(
      now - recovery_time, observe_point(name, recovery_time) / std::chrono::milliseconds(1)));
  state->clear_points();
  state->clear_volume_uuids();
  if (state->has_report()) state->mutable_report()->clear_recovery_volume_uuids();
  if (state->has_update()) state->mutable_update()->clear_images();
  return state;
}

Result<proto::ReplicationQueryResult> ReplicationMonitor::describe_for_sender(
    const proto::ReplicationQuery::Describe& query, CredentialId credential_id) const {
  const VolumeCatalog& catalog = state_.get_catalog();
  auto state = describe_replication(catalog, state_.get_access(), query.name());
  proto::ReplicationQueryResult result;
  if (credential_id != kAdministratorCredentialId) {
    const Result<std::string> remote_name = state_.get_access().find_remote_name(credential_id);
    if (!remote_name) return forward_error(remote_name);
    if (state && state->membership().remote_name() != *remote_name) {
      result.set_conflict(fmt::format("has another replication named '{}'", query.name()));
      return result;
    }
  }
  find_uuid_holder(state_, query, result);
  if (result.has_uuid_holder()) {
    result.set_conflict(fmt::format("has the UUID of a replicated volume in its volume '{}'",
                                    result.uuid_holder().name()));
  }
  for (const std::string& name : query.volume_names()) {
    if (state) break;  // Its updates are checked.
    if (catalog.find_by_name(name) != nullptr || catalog.is_name_reserved(name)) {
      result.set_conflict(fmt::format("has a volume named '{}'", name));
    } else if (catalog.get_digest(name).count > 0) {
      result.set_snapshot_holder_name(name);
    }
  }
  // A sender asks every pool after it has begun its update, so of two that create one name, at
  // least one finds the other.
  const absl::flat_hash_set<std::string> names(query.volume_names().begin(),
                                               query.volume_names().end());
  for (const auto& [replication_name, staging_ids] : catalog.get_protection_index().get_updates()) {
    if (state || names.empty()) break;
    for (const VolumeId staging_id : staging_ids) {
      const std::string& name =
          catalog.find_by_id(staging_id)->protection().staging().volume().name();
      if (!names.contains(name)) continue;
      result.set_conflict(fmt::format("has replication '{}', which is copying a volume named '{}'",
                                      replication_name, name));
    }
  }
  if (state) *result.add_replications() = std::move(*state);
  return result;
}

Duration ReplicationMonitor::observe_point(const std::string& name, int64_t recovery_time) const {
  const ProtectionIndex& index = state_.get_catalog().get_protection_index();
  if (observations_.size() > index.get_replications().size() + index.get_updates().size()) {
    std::erase_if(observations_, [&index](const auto& entry) {
      return !index.get_replications().contains(entry.first) &&
             !index.get_updates().contains(entry.first);
    });
  }
  auto& [observed_time, start_time] = observations_[name];
  if (std::exchange(observed_time, recovery_time) != recovery_time) start_time = clock_.get_time();
  return clock_.get_time() - start_time;
}

void ReplicationMonitor::record_report(const proto::ReplicationReport& report) {
  const auto& replications = state_.get_catalog().get_protection_index().get_replications();
  if (reports_.size() > replications.size()) {  // Some have moved.
    std::erase_if(reports_, [&](const auto& entry) { return !replications.contains(entry.first); });
  }
  const auto members = replications.find(report.name());
  if (members == replications.end() ||
      find_membership(state_.get_catalog().find_by_id(*members->second.begin()))->role() !=
          report.role()) {
    return;
  }
  if (report.recovery_unix_milliseconds() != 0) {
    observe_point(report.name(), report.recovery_unix_milliseconds());
  }
  const proto::ReplicationReport previous = std::exchange(reports_[report.name()], report);
  if (!report.obstacle().empty() &&
      (previous.obstacle().empty() || previous.remote_state() != report.remote_state())) {
    logger_.log_warning("replication {} is interrupted: {}", report.name(), report.obstacle());
  } else if (report.obstacle().empty() && !previous.obstacle().empty()) {
    logger_.log_info("replication {} continues", report.name());
  }
}

}  // namespace pairstore
