#include "manager/routes/host_groups.h"

#include <absl/functional/function_ref.h>

#include <set>

#include "manager/routes/group_mappings.h"
#include "manager/routes/uuid_conflicts.h"
#include "manager/routes/volume_queries.h"
#include "protocol/host_rules.h"
#include "protocol/protection_rules.h"

namespace pairstore {
namespace {

// For a first attempt, so that an offline pool delays the unmappings in the others only briefly.
constexpr Duration kFirstListingTimeout = std::chrono::seconds(1);
constexpr size_t kMaxListingCount = 4;

struct GroupVolumes {
  std::vector<proto::VolumeInfo> volumes;
  Status completeness;  // The first reason for which a volume may be missing.
};

void keep_first_error(Status& first_error, const Status& status) {
  if (first_error) first_error = status;
}

GroupVolumes fetch_group_volumes(Manager& manager, const std::string& group_name,
                                 Duration timeout) {
  const Result<Membership> membership = manager.catalog.read_membership();
  if (!membership) return {.completeness = forward_error(membership)};
  GroupVolumes group{.completeness = membership->check_pairs_are_configured()};
  std::set<std::string> listed_names;
  std::set<std::string> moving_names;
  for (const auto& contents :
       manager.pools.query_families(membership->list_member_pools(), "", timeout)) {
    if (!contents) {
      keep_first_error(group.completeness, forward_error(contents));
      continue;
    }
    moving_names.insert(contents->moving_names().begin(), contents->moving_names().end());
    for (const proto::VolumeInfo& volume : contents->volumes()) {
      listed_names.insert(split_snapshot_name(volume.name()).first);
      if (find_group_mapping(volume, group_name) != nullptr) group.volumes.push_back(volume);
    }
  }
  // The source lists a volume until its cutover, for which fetch_volume() waits.
  for (const std::string& name : moving_names) {
    if (!group.completeness || listed_names.contains(name) || parse_transit_name(name)) continue;
    const Result<LocatedVolume> volume = fetch_volume(manager, name, timeout);
    if (!volume && volume.error().code != ErrorCode::kNotFound) {
      group.completeness = forward_error(volume);
    } else if (volume && find_group_mapping(volume->info, group_name) != nullptr) {
      group.volumes.push_back(volume->info);
    }
  }
  return group;
}

// Calls change_volume for each volume of the group that it can list, and returns the first error.
// Starts again if a volume has been renamed or deleted since the listing.
Status change_group_volumes(Manager& manager, const std::string& group_name, Duration timeout,
                            absl::FunctionRef<Status(const proto::VolumeInfo&)> change_volume) {
  Status status;
  for (size_t count = 0; count < kMaxListingCount && !group_name.empty(); ++count) {
    const GroupVolumes group = fetch_group_volumes(
        manager, group_name, count == 0 ? std::min(kFirstListingTimeout, timeout) : timeout);
    status = {};
    for (const proto::VolumeInfo& volume : group.volumes) {
      if (status) status = change_volume(volume);
    }
    if (!status && status.error().code == ErrorCode::kNotFound) continue;
    if (!status || group.completeness) return status;
    status = group.completeness;
    if (count > 0) break;
  }
  return status;
}

Status fence_member_pools(Manager& manager, Duration timeout) {
  const Result<Membership> membership = manager.catalog.read_membership();
  if (!membership) return forward_error(membership);
  proto::Command fence;
  fence.mutable_advance_catalog_generation();
  Status first_error = membership->check_pairs_are_configured();
  for (const Status& status :
       manager.pools.execute_commands(membership->list_member_pools(), fence, timeout)) {
    keep_first_error(first_error, status);
  }
  return first_error;
}

// One request that maps a volume to a host group, or unmaps it.
class VolumeGroupChange {
 public:
  VolumeGroupChange(Manager& manager, const ApiRequest& request)
      : manager_(manager), request_(request) {}

  Status map_group(const proto::HostGroupMapping& mapping) {
    const Result<bool> is_complete = begin_request();
    if (!is_complete) return forward_error(is_complete);
    if (*is_complete) return {};
    proto::ProtectionCommand::AnnotateVolume annotation;
    *annotation.mutable_put_host_group() = mapping;
    std::set<std::string> member_names;
    for (const auto& [name, host] : members_) member_names.insert(name);
    Status status = check_hosts_lack_uuid(manager_, volume_name_, member_names, request_.timeout);
    if (status) status = annotate_volume(annotation);
    for (const auto& [name, host] : members_) {
      if (status) status = grant_group_mapping(manager_, request_, volume_name_, host);
    }
    return status ? record_completion() : status;
  }

  // The members go first: one that leaves the group later no longer finds the volume in it.
  Status unmap_group(bool keeps_mappings) {
    const Result<bool> is_complete = begin_request();
    if (!is_complete) return forward_error(is_complete);
    if (*is_complete) return {};
    Status status = keeps_mappings || is_annotated_ ? Status() : unmap_members("");
    proto::ProtectionCommand::AnnotateVolume annotation;
    annotation.set_remove_host_group_name(group_name_);
    if (status) status = annotate_volume(annotation);
    if (status && !keeps_mappings) status = unmap_members(std::nullopt);
    return status ? record_completion() : status;
  }

 private:
  // Returns true if an earlier attempt has completed the request.
  Result<bool> begin_request() {
    Status status = validate_volume_name(volume_name_);
    if (status) status = validate_volume_name(group_name_, "host group");
    Result<bool> is_complete = status ? is_change_applied(completion_id_) : forward_error(status);
    if (!is_complete || *is_complete) return is_complete;
    const Result<bool> is_annotated = is_change_applied(request_.id);
    status = is_annotated ? add_members() : forward_error(is_annotated);
    if (!status) return forward_error(status);
    is_annotated_ = *is_annotated;
    if (is_annotated_ || !members_.empty()) return false;
    const Result<LocatedVolume> volume = fetch_volume(manager_, volume_name_, request_.timeout);
    if (!volume) return forward_error(volume);
    if (find_group_mapping(volume->info, group_name_) != nullptr) return false;
    // A misspelled name must not look like a successful revocation.
    return make_error(
        ErrorCode::kNotFound,
        "no host is in the group '{0}'; add one with `pairstore host set-group HOST {0}`",
        group_name_);
  }

  // Unlike ChangeExecutor::is_change_applied(), asks the pool too, in case etcd has lost change_id.
  Result<bool> is_change_applied(const std::string& change_id) {
    bool is_applied = true;
    Change probe{.name = volume_name_};
    probe.prepare_command = [&is_applied](const LocatedFamily&, proto::Command&) -> Result<bool> {
      is_applied = false;
      return false;
    };
    const Status status = manager_.changes.execute_change(probe, change_id, request_.timeout);
    if (!status) return forward_error(status);
    return is_applied;
  }

  Status add_members() {
    const Result<HostRecords> records = manager_.hosts.list_hosts(request_.timeout);
    if (!records) return forward_error(records);
    for (const auto& [name, host] : *records) {
      if (!is_host_deleted(host) && host.group_name() == group_name_) members_[name] = host;
    }
    return {};
  }

  // Not a Change: the fences of concurrent requests would refuse each other.
  Status fence_pool() {
    const Result<LocatedVolume> volume = fetch_volume(manager_, volume_name_, request_.timeout);
    if (!volume) return forward_error(volume);
    return manager_.catalog.fence_pool(volume->pool, request_.timeout);
  }

  // Stores completion_id_ with an empty annotation, which refuses no other request's command.
  Status record_completion() {
    Change change{.name = volume_name_};
    change.command.mutable_protection()->mutable_annotate_volume()->set_name(volume_name_);
    return manager_.changes.execute_change(change, completion_id_, request_.timeout);
  }

  // Also adds the hosts that have joined the group meanwhile.
  Status annotate_volume(proto::ProtectionCommand::AnnotateVolume annotation) {
    annotation.set_name(volume_name_);
    Change change{.name = volume_name_};
    *change.command.mutable_protection()->mutable_annotate_volume() = std::move(annotation);
    Status status = manager_.changes.execute_change(change, request_.id, request_.timeout);
    if (status) status = fence_pool();
    return status ? add_members() : status;
  }

  Status unmap_members(const std::optional<std::string>& assumed_group_name) {
    const Result<LocatedVolume> volume = fetch_volume(manager_, volume_name_, request_.timeout);
    if (!volume) return forward_error(volume);
    for (const auto& [name, host] : members_) {
      if (!has_host_mapping(volume->info, name)) continue;
      Status status =
          revoke_group_mapping(manager_, request_, volume_name_, host, assumed_group_name);
      if (!status) return status;
    }
    return {};
  }

  Manager& manager_;
  const ApiRequest& request_;
  const std::string& volume_name_ = request_.parameters.at("name");
  const std::string& group_name_ = request_.parameters.at("group");
  const std::string completion_id_ = request_.id.empty() ? "" : request_.id + "/complete";
  bool is_annotated_ = false;  // By an earlier attempt.
  HostRecords members_;
};

Result<ApiResponse> map_host_group(Manager& manager, const ApiRequest& request) {
  ObjectReader body(request.body);
  proto::HostGroupMapping mapping;
  mapping.set_group_name(request.parameters.at("group"));
  mapping.set_is_read_only(body.read_boolean("read_only").value_or(false));
  mapping.set_allows_duplicate_writes(body.read_boolean("allow_duplicate_writes").value_or(false));
  if (const Status status = body.check_keys(); !status) return forward_error(status);
  return make_status_response(VolumeGroupChange(manager, request).map_group(mapping));
}

Result<ApiResponse> unmap_host_group(Manager& manager, const ApiRequest& request) {
  ObjectReader body(request.body);
  const bool keeps_mappings = body.read_boolean("keep_mappings").value_or(false);
  if (const Status status = body.check_keys(); !status) return forward_error(status);
  return make_status_response(VolumeGroupChange(manager, request).unmap_group(keeps_mappings));
}

Status unmap_group_volumes(Manager& manager, const ApiRequest& request,
                           const proto::HostRecord& host, const std::string& group_name,
                           const std::optional<std::string>& assumed_group_name) {
  return change_group_volumes(
      manager, group_name, request.timeout, [&](const proto::VolumeInfo& volume) {
        return has_host_mapping(volume, host.name())
                   ? revoke_group_mapping(manager, request, volume.name(), host, assumed_group_name)
                   : Status();
      });
}

}  // namespace

Status begin_group_change(Manager& manager, const ApiRequest& request,
                          const proto::HostRecord& host, const std::string& next_group_name) {
  if (host.group_name() == next_group_name) return {};
  const Status status =
      unmap_group_volumes(manager, request, host, host.group_name(), next_group_name);
  if (status || !status.error().is_retryable()) return status;
  return make_error(
      status.error().code,
      "host '{}' is still in the group '{}', and has lost only the volumes that could "
      "be reached; repeat the command: {}",
      host.name(), host.group_name(), status.error().message);
}

Status finish_group_change(Manager& manager, const ApiRequest& request,
                           const proto::HostRecord& host, const std::string& former_group_name,
                           bool keeps_mappings) {
  Status status = fence_member_pools(manager, request.timeout);
  if (status && !keeps_mappings && former_group_name != host.group_name()) {
    status = unmap_group_volumes(manager, request, host, former_group_name, std::nullopt);
  }
  if (!status) return status;
  const auto map_volume = [&](const proto::VolumeInfo& volume) {
    if (keeps_mappings && has_host_mapping(volume, host.name())) return Status();
    const Status check =
        check_hosts_lack_uuid(manager, volume.name(), {host.name()}, request.timeout);
    return check ? grant_group_mapping(manager, request, volume.name(), host) : check;
  };
  return change_group_volumes(manager, host.group_name(), request.timeout, map_volume);
}

std::vector<Route> list_host_group_routes() {
  return {{"PUT", "/v1/volumes/{name}/host-groups/{group}", Role::kOperator, map_host_group},
          {"DELETE", "/v1/volumes/{name}/host-groups/{group}", Role::kOperator, unmap_host_group}};
}

}  // namespace pairstore
