#include <set>

#include "manager/admin/activity_report.h"
#include "manager/routes/labels.h"
#include "manager/routes/protection_queries.h"
#include "manager/routes/volume_description.h"
#include "manager/routes/volume_listing.h"
#include "protocol/api/volume_locator.h"
#include "protocol/protection_rules.h"

namespace pairstore {
namespace {

// Restricts the pools in which a volume may be created. An empty name is no restriction.
struct Placement {
  std::string controller_name;
  std::string beside_name;  // Of a volume or snapshot in the pool.
  uint64_t size_bytes = 0;
  bool is_reserved = false;
  std::set<std::string> full_pool_names;  // They have refused the volume for a limit.
};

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
  std::erase_if(*candidates, [&placement](const PoolLocator& pool) {
    return placement.full_pool_names.contains(pool.get_pool().name);
  });
  if (candidates->empty()) return make_error(ErrorCode::kLimitExceeded, "every pool has its limit");
  return manager.placer.choose_pool(placement.is_reserved ? manager.placer.select_pools_with_space(
                                                                *candidates, placement.size_bytes)
                                                          : *candidates,
                                    placement.size_bytes);
}

Result<ApiResponse> add_volume(Manager& manager, const ApiRequest& request, const std::string& name,
                               Placement placement, const proto::Command& command) {
  if (const Status valid = validate_volume_name(name); !valid) return forward_error(valid);
  Result<ApiResponse> refusal;
  while (true) {
    std::string pool_name;
    Result<ApiResponse> response = change_volume(
        manager, request,
        {.kind = Change::Kind::kCreation,
         .name = name,
         .command = command,
         .choose_pool = std::bind_front(choose_pool, std::ref(manager), placement, request.timeout),
         .on_target = [&pool_name](const PoolLocator& pool) { pool_name = pool.get_pool().name; }});
    if (response || response.error().code != ErrorCode::kLimitExceeded) return response;
    if (pool_name.empty() || !placement.full_pool_names.insert(pool_name).second) {
      return refusal ? response : refusal;
    }
    refusal = make_error(ErrorCode::kLimitExceeded, "{}: {}", pool_name, response.error().message);
  }
}

Result<ApiResponse> create_volume(Manager& manager, const ApiRequest& request) {
  ObjectReader body(request.body);
  const std::string name = body.read_string("name");
  const Placement placement{.controller_name = body.read_string("controller"),
                            .beside_name = body.read_string("beside"),
                            .size_bytes = body.read_count("size_bytes").value_or(0),
                            .is_reserved = body.read_boolean("reserved").value_or(false)};
  const bool is_shared = body.read_boolean("shared").value_or(false);
  const std::string compression = body.read_string("compression");
  Status status = body.check_keys({"name", "size_bytes"});
  if (status) status = validate_volume_size(placement.size_bytes);
  if (!status) return forward_error(status);
  if (!compression.empty() && compression != "auto" && compression != "off") {
    return make_error(ErrorCode::kInvalidArgument, "compression '{}' is neither 'auto' nor 'off'",
                      compression);
  }
  proto::Command command;
  command.mutable_create_volume()->set_name(name);
  command.mutable_create_volume()->set_size_bytes(placement.size_bytes);
  command.mutable_create_volume()->set_is_shared(is_shared);
  command.mutable_create_volume()->set_is_reserved(placement.is_reserved);
  // Compression frees no capacity in a reserved volume.
  command.mutable_create_volume()->set_is_compressed(compression.empty() ? !placement.is_reserved
                                                                         : compression == "auto");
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

// Refuses before a client copies the snapshot to another pool in vain.
Status check_refresh_source(Manager& manager, const std::string& name,
                            const std::string& source_name, Duration timeout) {
  const Result<LocatedVolume> clone = fetch_volume(manager, name, timeout);
  const auto source = clone ? fetch_volume(manager, source_name, timeout) : forward_error(clone);
  if (!source) return forward_error(source);
  const proto::CloneSource& current = clone->info.protection().clone_source();
  proto::CloneSource next;
  next.set_name(source_name);
  next.set_origin_uuid(source->info.protection().origin_uuid());
  if (is_refresh_source(current, next)) return {};
  return make_refresh_error(name, current, source_name);
}

Result<ApiResponse> refresh_clone(Manager& manager, const ApiRequest& request) {
  ObjectReader body(request.body);
  Change change{.name = request.parameters.at("name")};
  const std::string source_name = body.read_string("from");
  proto::Command::SnapshotSet& refresh = *change.command.mutable_restore_snapshot();
  refresh.add_volume_names(change.name);
  std::tie(*refresh.mutable_source_volume_name(), *refresh.mutable_name()) =
      split_snapshot_name(source_name);
  refresh.set_intermediate_name(body.read_string("through"));
  change.command.set_is_forced(body.read_boolean("force").value_or(false));
  const bool is_dry_run = body.read_boolean("dry_run").value_or(false);
  Status status = body.check_keys({"from"});
  if (status) status = validate_volume_name(change.name);
  if (status) status = validate_volume_or_snapshot_name(source_name);
  if (status && !is_snapshot_name(source_name)) {
    return make_error(ErrorCode::kInvalidArgument, "'{}' is not a snapshot; use VOLUME@SNAPSHOT",
                      source_name);
  }
  if (status && is_dry_run) {
    status = check_refresh_source(manager, change.name, source_name, request.timeout);
    return status ? respond_with_volume(manager, change.name, request.timeout)
                  : forward_error(status);
  }
  if (!status) return forward_error(status);
  return change_volume(manager, request, change);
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
  const bool is_retained = !body.read_boolean("purge").value_or(false);
  change.command.mutable_delete_volume()->set_is_retained(is_retained);
  change.expected_uuid = absl::AsciiStrToLower(body.read_string("uuid"));
  Status status = body.check_keys();
  if (status && (!is_retained || change.command.is_forced())) {
    status = check_role(request, Role::kAdministrator);
  }
  if (!status) return forward_error(status);
  std::optional<PoolLocator> target;
  change.on_target = [&target](const PoolLocator& pool) { target = pool; };
  status = manager.changes.execute_change(change, request.id, request.timeout);
  if (!status) return forward_error(status);

  // The volume is deleted, so a failure to list it or its snapshots is not reported.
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
  Json response{{"remaining_snapshots", snapshot_names}};
  if (target && is_retained) {
    const auto deleted = manager.pools.query_pool(
        *target, std::string(kDeletedVolumeSelector) + change.name, request.timeout);
    if (deleted && !deleted->volumes().empty()) {
      response["retained_until"] =
          format_deadline(deleted->volumes().rbegin()->protection().deletion().expiry());
    }
  }
  return make_json_response(response);
}

Result<ApiResponse> list_volumes(Manager& manager, const ApiRequest& request) {
  const Result<ListingFilter> filter = ListingFilter::parse(request);
  if (!filter) return forward_error(filter);
  const std::string host_name = get_text_parameter(request, "host");
  const std::string scope = get_text_parameter(request, "pool");
  const auto pools = select_pools(manager.cluster_file.load_config(), scope);
  if (!pools) return forward_error(pools);
  std::set<std::string> pool_names;
  for (const PoolLocator& pool : *pools) pool_names.insert(pool.get_pool().name);
  ListingOptions options{.first_name = filter->first_name, .max_count = filter->max_count};
  options.may_be_selected = [&](const std::string& name, const std::string& pool_name) {
    return filter->matches_name(name) && (scope.empty() || pool_names.contains(pool_name));
  };
  options.is_selected = [&](const LocatedVolume& volume) {
    return options.may_be_selected(volume.info.name(), volume.pool.get_pool().name) &&
           filter->matches_labels(volume.info.protection().labels()) &&
           (host_name.empty() || std::ranges::count(volume.info.access().mappings(), host_name,
                                                    &proto::VolumeAccess::Mapping::host_name) != 0);
  };
  return list_pool_contents(manager, request.timeout, options, describe_volume);
}

Result<ApiResponse> label_volume(Manager& manager, const ApiRequest& request) {
  ObjectReader body(request.body);
  const Json members = body.read_object("labels");
  Change change{.name = request.parameters.at("name")};
  Status status = body.check_keys({"labels"});
  if (status) status = validate_volume_name(change.name);
  const Result<LabelList> labels = status ? parse_label_changes(members) : forward_error(status);
  if (!labels) return forward_error(labels);
  auto& annotation = *change.command.mutable_protection()->mutable_annotate_volume();
  annotation.set_name(change.name);
  *annotation.mutable_labels() = *labels;
  return change_volume(manager, request, change);
}

// To the catalog, it is the creation of the new name. The old name's entry is then outdated, which
// a lookup notices, and a reconciler corrects.
Result<ApiResponse> rename_volume(Manager& manager, const ApiRequest& request) {
  ObjectReader body(request.body);
  const std::string& name = request.parameters.at("name");
  Change change{.kind = Change::Kind::kCreation, .name = body.read_string("name")};
  Status status = body.check_keys({"name"});
  if (status) status = validate_volume_name(name);
  if (status) status = validate_volume_name(change.name);
  const Result<bool> is_applied =
      status ? is_request_applied(manager, request) : forward_error(status);
  if (!is_applied) return forward_error(is_applied);
  if (*is_applied) return respond_with_volume(manager, change.name, request.timeout);
  const Result<LocatedVolume> volume = fetch_volume(manager, name, request.timeout);
  if (!volume) return forward_error(volume);
  auto& renaming = *change.command.mutable_protection()->mutable_rename_volume();
  renaming.set_name(name);
  renaming.set_uuid(volume->info.identity().uuid());
  renaming.set_new_name(change.name);
  renaming.set_renames_locked_snapshots(request.token_id.empty());
  change.choose_pool = [&](const Membership&, const std::optional<LocatedFamily>& snapshots) {
    Result<PoolLocator> pool = volume->pool;
    if (snapshots) {
      pool = make_error(ErrorCode::kAlreadyExists, "snapshot '{}' has that name; choose another",
                        snapshots->contents.volumes(0).name());
    }
    return pool;
  };
  Result<ApiResponse> response = change_volume(manager, request, change);
  // The pool refuses a token's rename of a locked snapshot.
  if (!response && response.error().code == ErrorCode::kPermissionDenied) {
    ++manager.access_metrics.lock_refusal_count;
  }
  return response;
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
           .query_parameters = {"match", "label", "pool", "host", "start", "limit"},
           .is_for_recovery = true},
          {"POST", "/v1/volumes", Role::kOperator, create_volume},
          {"GET", "/v1/volumes/{name}", Role::kReadOnly, show_volume},
          {"DELETE", "/v1/volumes/{name}", Role::kOperator, delete_volume},
          {"GET", "/v1/volumes/{name}/location", Role::kHost, locate_volume},
          {"GET", "/v1/locations", Role::kHost, list_locations},
          {"PATCH", "/v1/volumes/{name}/labels", Role::kOperator, label_volume},
          {"POST", "/v1/volumes/{name}/rename", Role::kOperator, rename_volume},
          {"PUT", "/v1/volumes/{name}/size", Role::kOperator, resize_volume},
          {"PATCH", "/v1/volumes/{name}/limits", Role::kOperator, set_volume_limits},
          {"PUT", "/v1/volumes/{name}/reserved", Role::kOperator, set_volume_reserved},
          {"POST", "/v1/volumes/{name}/refresh", Role::kAdministrator, refresh_clone},
          {"POST", "/v1/volumes/{name}/clones", Role::kOperator, clone_volume}};
}

}  // namespace pairstore
