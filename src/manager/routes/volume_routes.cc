#include "config/topology.h"
#include "manager/routes/volume_listing.h"
#include "protocol/api/volume_locator.h"
#include "protocol/persistent_reservation_rules.h"
#include "protocol/volume_identity.h"
#include "protocol/volume_rules.h"
#include "protocol/writer_name.h"

namespace pairstore {
namespace {

// Restricts the pools in which a volume may be created. An empty name is no restriction.
struct Placement {
  std::string controller_name;
  std::string beside_name;  // Of a volume or snapshot in the pool.
  uint64_t size_bytes = 0;
  bool is_reserved = false;
};

Json describe_persistent_reservation(const proto::PersistentReservation& reservation) {
  Json registrations = Json::array();
  for (const auto& registration : reservation.registrations()) {
    const proto::Registrant& registrant = registration.registrant();
    registrations.push_back(
        {{"host", registrant.host_name()},
         {"key", fmt::format("{:#x}", registration.key())},
         {"initiator", registrant.initiator_id() == kNvmeInitiatorId
                           ? "nvme"
                           : fmt::format("{} on port {}", registrant.initiator_port_name(),
                                         registrant.target_port_id())},
         {"holder", registration.is_holder()}});
  }
  return {{"type", format_reservation_type(reservation.type())},
          {"generation", reservation.generation()},
          {"registrations", registrations}};
}

Json describe_volume(const LocatedVolume& volume) {
  const proto::VolumeLimits& limits = volume.info.limits();
  const proto::VolumeAccess& access = volume.info.access();
  Json hosts = Json::array();
  for (const proto::VolumeAccess::Mapping& mapping : access.mappings()) {
    hosts.push_back({{"name", mapping.host_name()}, {"read_only", mapping.is_read_only()}});
    if (mapping.allows_duplicate_writes()) hosts.back()["allow_duplicate_writes"] = true;
    if (mapping.has_lun()) hosts.back()["lun"] = mapping.lun();
    if (mapping.needs_remap()) hosts.back()["needs_remap"] = true;
  }
  Json writers = Json::array();
  for (const proto::VolumeAccess::Writer& writer : access.writers()) {
    const std::string name = format_holder_name(get_stored_identity(writer, writer.name()));
    if (writers.empty() || writers.back() != name) writers.push_back(name);
  }
  Json fences = Json::array();
  for (const proto::VolumeAccess::Fence& fence : access.fences()) {
    if (!fence.is_lifted()) fences.push_back(fence.host_name());
  }
  return {
      {"name", volume.info.name()},
      {"uuid", format_volume_uuid(volume.info.identity())},
      {"size_bytes", volume.info.size_bytes()},
      {"used_bytes", volume.info.used_bytes()},
      {"reserved", limits.is_reserved()},
      {"pool", volume.pool.get_pool().name},
      {"home_owner", get_home_owner(volume.pool)},
      {"hosts", hosts},
      {"shared", access.is_shared()},
      {"writer", access.writer_host_name()},
      {"writers", writers},
      {"fences", fences},
      {"persistent_reservation", describe_persistent_reservation(access.persistent_reservation())},
      {"limits",
       {{"iops", limits.requests_per_second()},
        {"bytes_per_second", limits.bytes_per_second()},
        {"weight", get_volume_weight(limits)}}}};
}

Result<ApiResponse> respond_with_volume(Manager& manager, const std::string& name,
                                        Duration timeout) {
  const Result<LocatedVolume> volume = fetch_volume(manager, name, timeout);
  if (!volume) return forward_error(volume);
  return make_json_response(describe_volume(*volume));
}

Result<ApiResponse> change_volume(Manager& manager, const ApiRequest& request,
                                  const Change& change) {
  const Status status = manager.changes.execute_change(change, request.id, request.timeout);
  if (!status) return forward_error(status);
  return respond_with_volume(manager, change.name, request.timeout);
}

// Returns false if candidates does not contain pool.
bool restrict_candidates(std::vector<PoolLocator>& candidates, const PoolLocator& pool) {
  std::erase_if(candidates, [&](const PoolLocator& candidate) {
    return candidate.get_pool().name != pool.get_pool().name;
  });
  return !candidates.empty();
}

Result<PoolLocator> choose_pool(Manager& manager, const Placement& placement, Duration timeout,
                                const Membership& membership,
                                const std::optional<LocatedFamily>& snapshots) {
  auto candidates = list_candidate_pools(membership, placement.controller_name);
  if (!candidates) return forward_error(candidates);
  if (!placement.beside_name.empty()) {
    const Result<LocatedVolume> beside = fetch_volume(manager, placement.beside_name, timeout);
    if (!beside) return forward_error(beside);
    const std::string& pair_name = beside->pool.get_pair().name;
    if (membership.get_state(pair_name) != PairState::kActive) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "'{}' is on {}, which is draining; retry once it has been moved",
                        placement.beside_name, pair_name);
    }
    if (!restrict_candidates(*candidates, beside->pool)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the home owner of '{}' is not {}; omit --controller",
                        placement.beside_name, placement.controller_name);
    }
  }
  if (snapshots && !restrict_candidates(*candidates, snapshots->pool)) {
    return make_error(ErrorCode::kAlreadyExists,
                      "snapshot '{}' of a deleted volume is in pool {}; use that pool "
                      "or another name, or delete the snapshot",
                      snapshots->contents.volumes(0).name(), snapshots->pool.get_pool().name);
  }
  return manager.placer.choose_pool(placement.is_reserved ? manager.placer.select_pools_with_space(
                                                                *candidates, placement.size_bytes)
                                                          : *candidates,
                                    placement.size_bytes);
}

Result<ApiResponse> add_volume(Manager& manager, const ApiRequest& request, const std::string& name,
                               const Placement& placement, const proto::Command& command) {
  if (const Status valid = validate_volume_name(name); !valid) return forward_error(valid);
  return change_volume(
      manager, request,
      {.kind = Change::Kind::kCreation,
       .name = name,
       .command = command,
       .choose_pool = std::bind_front(choose_pool, std::ref(manager), placement, request.timeout)});
}

Result<ApiResponse> create_volume(Manager& manager, const ApiRequest& request) {
  ObjectReader body(request.body);
  const std::string name = body.read_string("name");
  const Placement placement{.controller_name = body.read_string("controller"),
                            .beside_name = body.read_string("beside"),
                            .size_bytes = body.read_count("size_bytes").value_or(0),
                            .is_reserved = body.read_boolean("reserved").value_or(false)};
  const bool is_shared = body.read_boolean("shared").value_or(false);
  Status status = body.check_keys({"name", "size_bytes"});
  if (status) status = validate_volume_size(placement.size_bytes);
  if (!status) return forward_error(status);
  proto::Command command;
  command.mutable_create_volume()->set_name(name);
  command.mutable_create_volume()->set_size_bytes(placement.size_bytes);
  command.mutable_create_volume()->set_is_shared(is_shared);
  command.mutable_create_volume()->set_is_reserved(placement.is_reserved);
  return add_volume(manager, request, name, placement, command);
}

Result<ApiResponse> clone_volume(Manager& manager, const ApiRequest& request) {
  ObjectReader body(request.body);
  const std::string name = body.read_string("name");
  const std::string& source_name = request.parameters.at("name");
  Status status = body.check_keys({"name"});
  if (status) status = validate_volume_or_snapshot_name(source_name);
  if (!status) return forward_error(status);
  proto::Command command;
  command.mutable_clone_volume()->set_name(name);
  command.mutable_clone_volume()->set_source_name(source_name);
  return add_volume(manager, request, name, {.beside_name = source_name}, command);
}

Result<ApiResponse> resize_volume(Manager& manager, const ApiRequest& request) {
  ObjectReader body(request.body);
  Change change{.name = request.parameters.at("name")};
  change.command.mutable_resize_volume()->set_name(change.name);
  change.command.mutable_resize_volume()->set_size_bytes(body.read_count("size_bytes").value_or(0));
  if (const Status status = body.check_keys({"size_bytes"}); !status) return forward_error(status);
  return change_volume(manager, request, change);
}

Result<ApiResponse> set_volume_limits(Manager& manager, const ApiRequest& request) {
  ObjectReader body(request.body);
  Change change{.name = request.parameters.at("name")};
  change.command.mutable_set_volume_limits()->set_name(change.name);
  proto::VolumeLimits& limits = *change.command.mutable_set_volume_limits()->mutable_limits();
  if (const auto value = body.read_count("iops")) limits.set_requests_per_second(*value);
  if (const auto value = body.read_count("bytes_per_second")) limits.set_bytes_per_second(*value);
  if (const auto value = body.read_count("weight")) limits.set_weight(*value);
  if (const Status status = body.check_keys(); !status) return forward_error(status);
  return change_volume(manager, request, change);
}

Result<ApiResponse> set_volume_reserved(Manager& manager, const ApiRequest& request) {
  ObjectReader body(request.body);
  Change change{.name = request.parameters.at("name")};
  auto& operation = *change.command.mutable_set_volume_limits();
  operation.set_name(change.name);
  operation.mutable_limits()->set_is_reserved(body.read_boolean("reserved").value_or(false));
  Status status = body.check_keys({"reserved"});
  if (status) status = validate_volume_name(change.name);
  if (!status) return forward_error(status);
  return change_volume(manager, request, change);
}

Result<ApiResponse> delete_volume(Manager& manager, const ApiRequest& request) {
  Change change{.kind = Change::Kind::kDeletion, .name = request.parameters.at("name")};
  change.command.mutable_delete_volume()->set_name(change.name);
  ObjectReader body(request.body);
  change.command.set_is_forced(body.read_boolean("force").value_or(false));
  Status status = body.check_keys();
  if (status) status = manager.changes.execute_change(change, request.id, request.timeout);
  if (!status) return forward_error(status);

  // The volume is deleted, so a failure to list its snapshots is not reported.
  Json snapshot_names = Json::array();
  const auto entry = manager.store->read_key(kVolumePrefix + change.name).value_or(StoredValue());
  if (const auto pool = manager.catalog.find_member_pool(entry.value)) {
    const auto family =
        manager.pools.query_pool(*pool, make_family_selector(change.name), request.timeout)
            .value_or(proto::QueryResult());
    for (const proto::VolumeInfo& info : family.volumes()) {
      if (is_snapshot_name(info.name())) snapshot_names.push_back(info.name());
    }
  }
  return make_json_response({{"remaining_snapshots", snapshot_names}});
}

Result<ApiResponse> list_volumes(Manager& manager, const ApiRequest& request) {
  return list_pool_contents(manager, request.timeout, {}, describe_volume);
}

Result<ApiResponse> show_volume(Manager& manager, const ApiRequest& request) {
  return respond_with_volume(manager, request.parameters.at("name"), request.timeout);
}

Result<ApiResponse> locate_mapped_volume(Manager& manager, const ApiRequest& request) {
  const std::string& name = request.parameters.at("name");
  const Result<LocatedVolume> volume = fetch_volume(manager, name, request.timeout);
  if (!volume) return forward_error(volume);
  for (const proto::VolumeAccess::Mapping& mapping : volume->info.access().mappings()) {
    if (mapping.host_name() == request.host_name) {
      return make_json_response(describe_location(volume->pool));
    }
  }
  return make_missing_volume_error(name);
}

Result<ApiResponse> locate_volume(Manager& manager, const ApiRequest& request) {
  if (!request.host_name.empty()) return locate_mapped_volume(manager, request);
  const auto pool = manager.catalog.locate_volume(request.parameters.at("name"), request.timeout);
  if (!pool) return forward_error(pool);
  return make_json_response(describe_location(*pool));
}

Result<ApiResponse> list_locations(Manager& manager, const ApiRequest&) {
  const Result<Membership> membership = manager.catalog.read_membership();
  if (!membership) return forward_error(membership);
  Json locations = Json::array();
  for (const PoolLocator& pool : membership->list_member_pools())
    locations.push_back(describe_location(pool));
  return make_json_response({{"locations", locations}});
}

}  // namespace

std::vector<Route> list_volume_routes() {
  return {{.method = "GET",
           .path = "/v1/volumes",
           .required_role = Role::kReadOnly,
           .handle = list_volumes,
           .is_for_recovery = true},
          {"POST", "/v1/volumes", Role::kAdministrator, create_volume},
          {"GET", "/v1/volumes/{name}", Role::kReadOnly, show_volume},
          {"DELETE", "/v1/volumes/{name}", Role::kAdministrator, delete_volume},
          {"GET", "/v1/volumes/{name}/location", Role::kHost, locate_volume},
          {"GET", "/v1/locations", Role::kHost, list_locations},
          {"PUT", "/v1/volumes/{name}/size", Role::kAdministrator, resize_volume},
          {"PATCH", "/v1/volumes/{name}/limits", Role::kAdministrator, set_volume_limits},
          {"PUT", "/v1/volumes/{name}/reserved", Role::kAdministrator, set_volume_reserved},
          {"POST", "/v1/volumes/{name}/clones", Role::kAdministrator, clone_volume}};
}

}  // namespace pairstore
