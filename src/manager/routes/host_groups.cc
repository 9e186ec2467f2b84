#include "manager/routes/host_groups.h"

#include "manager/routes/volume_queries.h"
#include "protocol/host_rules.h"

namespace pairstore {
namespace {

using GroupVolume = std::pair<proto::VolumeInfo, proto::HostGroupMapping>;

Result<std::vector<GroupVolume>> fetch_group_volumes(Manager& manager,
                                                     const std::string& group_name,
                                                     Duration timeout) {
  std::vector<GroupVolume> volumes;
  if (group_name.empty()) return volumes;
  const Result<Membership> membership = manager.catalog.read_membership();
  if (!membership) return forward_error(membership);
  for (const auto& contents :
       manager.pools.query_families(membership->list_member_pools(), "", timeout)) {
    if (!contents) return forward_error(contents);
    if (!contents->moving_names().empty()) {
      return make_error(ErrorCode::kUnavailable, "volume '{}' is in the cutover of a move; retry",
                        contents->moving_names(0));
    }
    for (const proto::VolumeInfo& volume : contents->volumes()) {
      for (const proto::HostGroupMapping& mapping : volume.protection().host_groups()) {
        if (mapping.group_name() == group_name) volumes.emplace_back(volume, mapping);
      }
    }
  }
  return volumes;
}

Result<std::vector<proto::HostRecord>> list_group_hosts(Manager& manager,
                                                        const std::string& group_name,
                                                        Duration timeout) {
  const Result<HostRecords> records = manager.hosts.list_hosts(timeout);
  if (!records) return forward_error(records);
  std::vector<proto::HostRecord> hosts;
  for (const auto& [name, host] : *records) {
    if (!is_host_deleted(host) && host.group_name() == group_name) hosts.push_back(host);
  }
  return hosts;
}

// Unmaps host if mapping is null.
Status change_host_mapping(Manager& manager, const ApiRequest& request,
                           const std::string& volume_name, const proto::HostRecord& host,
                           const proto::HostGroupMapping* mapping) {
  Change change{.name = volume_name};
  proto::AccessCommand& command = *change.command.mutable_access();
  command.set_volume_name(volume_name);
  if (mapping == nullptr) {
    command.set_unmap_host_name(host.name());
  } else {
    *command.mutable_map_volume()->mutable_host() = host;
    command.mutable_map_volume()->set_is_read_only(mapping->is_read_only());
    command.mutable_map_volume()->set_allows_duplicate_writes(mapping->allows_duplicate_writes());
  }
  const std::string id =
      request.id.empty()
          ? ""
          : fmt::format("{}/{}-{}", request.id, mapping == nullptr ? "unmap" : "map", host.name());
  const Status status = manager.changes.execute_change(change, id, request.timeout);
  if (status || status.error().code == ErrorCode::kCancelled) return status;
  return make_error(status.error().code, "volume '{}' and host '{}': {}", volume_name, host.name(),
                    status.error().message);
}

Status change_volume_group(Manager& manager, const ApiRequest& request,
                           const proto::HostGroupMapping* mapping) {
  const std::string& group_name = request.parameters.at("group");
  Change change{.name = request.parameters.at("name")};
  auto& annotation = *change.command.mutable_protection()->mutable_annotate_volume();
  annotation.set_name(change.name);
  if (mapping == nullptr) {
    annotation.set_remove_host_group_name(group_name);
  } else {
    *annotation.mutable_put_host_group() = *mapping;
  }
  Status status = validate_volume_name(change.name);
  if (status) status = validate_volume_name(group_name, "host group");
  auto hosts =
      status ? list_group_hosts(manager, group_name, request.timeout) : forward_error(status);
  const auto volume =
      hosts ? fetch_volume(manager, change.name, request.timeout) : forward_error(hosts);
  if (!volume) return forward_error(volume);
  // A misspelled name must not look like a successful revocation.
  if (hosts->empty() && std::ranges::count(volume->info.protection().host_groups(), group_name,
                                           &proto::HostGroupMapping::group_name) == 0) {
    const Result<bool> is_applied =
        manager.changes.is_change_applied(change.name, request.id, request.timeout);
    if (!is_applied) return forward_error(is_applied);
    if (!*is_applied) {
      return make_error(
          ErrorCode::kNotFound,
          "no host is in the group '{0}'; add one with `pairstore host set-group HOST {0}`",
          group_name);
    }
  }
  status = manager.changes.execute_change(change, request.id, request.timeout);
  hosts = status ? list_group_hosts(manager, group_name, request.timeout) : forward_error(status);
  if (!hosts) return forward_error(hosts);
  for (const proto::HostRecord& host : *hosts) {
    if (status) status = change_host_mapping(manager, request, change.name, host, mapping);
  }
  return status;
}

Result<ApiResponse> map_host_group(Manager& manager, const ApiRequest& request) {
  ObjectReader body(request.body);
  proto::HostGroupMapping mapping;
  mapping.set_group_name(request.parameters.at("group"));
  mapping.set_is_read_only(body.read_boolean("read_only").value_or(false));
  mapping.set_allows_duplicate_writes(body.read_boolean("allow_duplicate_writes").value_or(false));
  const Status status = body.check_keys();
  return make_status_response(status ? change_volume_group(manager, request, &mapping) : status);
}

Result<ApiResponse> unmap_host_group(Manager& manager, const ApiRequest& request) {
  return make_status_response(change_volume_group(manager, request, nullptr));
}

}  // namespace

Status unmap_group_volumes(Manager& manager, const ApiRequest& request,
                           const proto::HostRecord& host, const std::string& group_name) {
  const auto volumes = fetch_group_volumes(manager, group_name, request.timeout);
  if (!volumes) return forward_error(volumes);
  Status status;
  for (const auto& [volume, mapping] : *volumes) {
    const bool is_mapped = std::ranges::count(volume.access().mappings(), host.name(),
                                              &proto::VolumeAccess::Mapping::host_name) != 0;
    // An unmapping fences the host, which must keep a volume that its new group has too.
    const bool is_kept = std::ranges::count(volume.protection().host_groups(), host.group_name(),
                                            &proto::HostGroupMapping::group_name) != 0;
    if (status && is_mapped && !is_kept) {
      status = change_host_mapping(manager, request, volume.name(), host, nullptr);
    }
  }
  return status;
}

Status map_group_volumes(Manager& manager, const ApiRequest& request,
                         const proto::HostRecord& host) {
  const auto volumes = fetch_group_volumes(manager, host.group_name(), request.timeout);
  if (!volumes) return forward_error(volumes);
  Status status;
  for (const auto& [volume, mapping] : *volumes) {
    if (status) status = change_host_mapping(manager, request, volume.name(), host, &mapping);
  }
  return status;
}

std::vector<Route> list_host_group_routes() {
  return {{"PUT", "/v1/volumes/{name}/host-groups/{group}", Role::kOperator, map_host_group},
          {"DELETE", "/v1/volumes/{name}/host-groups/{group}", Role::kOperator,
           refuse_options<unmap_host_group>}};
}

}  // namespace pairstore
