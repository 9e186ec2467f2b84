#include "manager/routes/group_mappings.h"

#include <absl/functional/function_ref.h>

#include "manager/host_replicas.h"
#include "protocol/host_buckets.h"
#include "protocol/host_rules.h"

namespace pairstore {
namespace {

// Completes the command for the current volume and host, or returns false if none is needed.
using MappingRule = absl::FunctionRef<bool(const proto::VolumeInfo&, const proto::HostRecord&,
                                           proto::AccessCommand&)>;

// Returns host, or the pool's record of it if that is newer.
Result<proto::HostRecord> fetch_current_host(Manager& manager, const PoolLocator& pool,
                                             const proto::HostRecord& host, Duration timeout) {
  const proto::Query query = make_host_query({}, {get_host_bucket(host.name())});
  const auto replica = manager.pools.execute_queries({pool}, query, timeout).front();
  if (!replica) return forward_error(replica);
  for (const proto::HostRecord& record : replica->hosts()) {
    if (record.name() == host.name() && record.version() > host.version()) return record;
  }
  return host;
}

Status apply_mapping_rule(Manager& manager, const ApiRequest& request,
                          const std::string& volume_name, const proto::HostRecord& host,
                          MappingRule rule) {
  Change change{.name = volume_name};
  change.prepare_command = [&](const LocatedFamily& family,
                               proto::Command& command) -> Result<bool> {
    const auto current = fetch_current_host(manager, family.pool, host, request.timeout);
    if (!current) return forward_error(current);
    if (is_host_deleted(*current) || current->registration_id() != host.registration_id()) {
      return false;
    }
    command.mutable_access()->set_volume_name(volume_name);
    return rule(*find_volume_info(family.contents, volume_name), *current,
                *command.mutable_access());
  };
  // A repetition applies the rule again. The prefix ends an attempt whose request has been
  // answered.
  const std::string id = request.id.empty() ? "" : request.id + "/" + generate_random_hex(8);
  const Status status = manager.changes.execute_change(change, id, request.timeout);
  if (status || status.error().code == ErrorCode::kCancelled) return status;
  return make_error(status.error().code, "volume '{}' and host '{}': {}", volume_name, host.name(),
                    status.error().message);
}

}  // namespace

const proto::HostGroupMapping* find_group_mapping(const proto::VolumeInfo& volume,
                                                  const std::string& group_name) {
  const auto& mappings = volume.protection().host_groups();
  const auto entry = std::ranges::find(mappings, group_name, &proto::HostGroupMapping::group_name);
  return entry == mappings.end() ? nullptr : &*entry;
}

bool has_host_mapping(const proto::VolumeInfo& volume, const std::string& host_name) {
  return std::ranges::count(volume.access().mappings(), host_name,
                            &proto::VolumeAccess::Mapping::host_name) != 0;
}

Status grant_group_mapping(Manager& manager, const ApiRequest& request,
                           const std::string& volume_name, const proto::HostRecord& host) {
  const auto map_member = [](const proto::VolumeInfo& volume, const proto::HostRecord& current,
                             proto::AccessCommand& command) {
    const proto::HostGroupMapping* mapping = find_group_mapping(volume, current.group_name());
    if (mapping == nullptr) return false;
    *command.mutable_map_volume()->mutable_host() = current;
    command.mutable_map_volume()->set_is_read_only(mapping->is_read_only());
    command.mutable_map_volume()->set_allows_duplicate_writes(mapping->allows_duplicate_writes());
    return true;
  };
  return apply_mapping_rule(manager, request, volume_name, host, map_member);
}

Status revoke_group_mapping(Manager& manager, const ApiRequest& request,
                            const std::string& volume_name, const proto::HostRecord& host,
                            const std::optional<std::string>& assumed_group_name) {
  const auto unmap_other = [&](const proto::VolumeInfo& volume, const proto::HostRecord& current,
                               proto::AccessCommand& command) {
    command.set_unmap_host_name(current.name());
    const bool is_assumed = assumed_group_name && current.group_name() == host.group_name();
    const std::string group_name = is_assumed ? *assumed_group_name : current.group_name();
    return has_host_mapping(volume, current.name()) &&
           find_group_mapping(volume, group_name) == nullptr;
  };
  return apply_mapping_rule(manager, request, volume_name, host, unmap_other);
}

}  // namespace pairstore
