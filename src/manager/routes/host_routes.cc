#include <absl/strings/ascii.h>
#include <absl/time/clock.h>

#include "manager/access/reserved_hosts.h"
#include "manager/catalog/request_records.h"
#include "manager/routes/host_groups.h"
#include "manager/routes/labels.h"
#include "manager/routes/route.h"
#include "protocol/api/credentials.h"
#include "protocol/host_rules.h"
#include "protocol/protection_rules.h"

namespace pairstore {
namespace {

constexpr uint64_t kMaxOverlapSeconds = uint64_t{366} * 24 * 60 * 60;

// Returns a number other than 0 from a string of at least 16 hexadecimal digits.
uint64_t make_id(const std::string& digits) {
  return std::stoull(digits.substr(0, 16), nullptr, 16) | 1U;
}

Json describe_overlap(const proto::HostRecord& host) {
  Json overlap{{"credential_id", format_credential_id(host.aliases().previous_id())}};
  if (const int64_t end_seconds = host.aliases().end_unix_seconds(); end_seconds != 0) {
    overlap["end_time"] = absl::FormatTime(absl::RFC3339_sec, absl::FromUnixSeconds(end_seconds),
                                           absl::UTCTimeZone());
  }
  return overlap;
}

// Requires that host is not deleted.
Json describe_host(const proto::HostRecord& host) {
  const std::vector<CredentialId> credential_ids = list_valid_credentials(host);
  Json description{{"name", host.name()},
                   {"credential_id", format_credential_id(credential_ids.front())},
                   {"nqn", host.nqn()},
                   {"allow_nqn_alone", host.allows_nqn_alone()}};
  if (host.requires_tls()) description["require_tls"] = true;
  for (const std::string& iqn : host.iqns()) description["iqns"].push_back(iqn);
  if (host.allows_multiple_addresses()) description["allow_multiple_addresses"] = true;
  if (!host.group_name().empty()) description["group"] = host.group_name();
  add_label_description(host.labels(), description);
  if (credential_ids.size() > 1) description["overlap"] = describe_overlap(host);
  return description;
}

Result<ApiResponse> respond_with_host(const Result<proto::HostRecord>& host) {
  if (!host) return forward_error(host);
  return make_json_response(describe_host(*host));
}

// Changes only the members that the body has.
void read_initiators(const ApiRequest& request, ObjectReader& body, proto::HostRecord& host) {
  const std::string nqn = body.read_string("nqn");
  if (request.body.contains("nqn")) host.set_nqn(nqn);
  host.set_allows_nqn_alone(body.read_boolean("allow_nqn_alone").value_or(host.allows_nqn_alone()));
  host.set_requires_tls(body.read_boolean("require_tls").value_or(host.requires_tls()));
  if (request.body.contains("iqns")) host.clear_iqns();
  for (const std::string& iqn : body.read_strings("iqns")) {
    const std::string name = absl::AsciiStrToLower(iqn);  // iSCSI names are case-insensitive.
    if (std::ranges::count(host.iqns(), name) == 0) host.add_iqns(name);
  }
  host.set_allows_multiple_addresses(
      body.read_boolean("allow_multiple_addresses").value_or(host.allows_multiple_addresses()));
}

Status check_initiators_supported(Manager& manager, const ApiRequest& request) {
  const auto check_level = [&](const char* refusal) {
    return manager.hosts.check_third_level(refusal, request.timeout / 2);
  };
  const auto is_set = [&](const char* key) {
    return request.body.value(key, Json()) == Json(true);
  };
  if (!request.body.value("iqns", Json()).empty()) return check_level("a host cannot have an IQN");
  if (is_set("require_tls")) return check_level("a host cannot require TLS");
  if (is_set("allow_multiple_addresses"))
    return check_level("a host cannot have multiple addresses");
  return {};
}

Result<ApiResponse> create_host(Manager& manager, const ApiRequest& request) {
  ObjectReader body(request.body);
  proto::HostRecord created;
  created.set_name(body.read_string("name"));
  // From the request ID, so that a repeated request recognizes its own host.
  created.set_registration_id(make_id(request.id + generate_random_hex(8)));
  created.set_credential_id(make_id(generate_random_hex(8)));
  read_initiators(request, body, created);
  Status status = body.check_keys({"name"});
  if (status) status = check_unreserved_host_name(created.name());
  if (status) status = check_initiators_supported(manager, request);
  if (!status) return forward_error(status);
  const auto create = [&created](proto::HostRecord& host) -> Status {
    if (is_host_deleted(host)) host.MergeFrom(created);
    if (host.registration_id() == created.registration_id()) return {};
    return make_error(ErrorCode::kAlreadyExists,
                      "host '{}' already exists; 'pairstore host export' writes its host file",
                      host.name());
  };
  return respond_with_host(
      manager.hosts.update_host(created.name(), create, request.id, request.timeout));
}

Result<ApiResponse> change_host(Manager& manager, const ApiRequest& request,
                                const HostRegistry::Update& update) {
  const auto update_existing = [&update](proto::HostRecord& host) -> Status {
    if (is_host_deleted(host)) return make_missing_host_error(host.name());
    const Status status = check_ordinary_host(host, "cannot be changed");
    return status ? update(host) : status;
  };
  return respond_with_host(manager.hosts.update_host(request.parameters.at("name"), update_existing,
                                                     request.id, request.timeout));
}

// Skips a pool that does not answer. It refuses the writes instead.
Status check_shared_volumes(Manager& manager, const std::string& host_name, Duration timeout) {
  const Result<Membership> membership = manager.catalog.read_membership();
  if (!membership) return forward_error(membership);
  for (const auto& contents :
       manager.pools.query_families(membership->list_member_pools(), "", timeout)) {
    if (!contents) continue;
    for (const proto::VolumeInfo& volume : contents->volumes()) {
      const auto is_conflict = [&host_name](const proto::VolumeAccess::Mapping& mapping) {
        return mapping.host_name() == host_name && !mapping.is_read_only() &&
               !mapping.allows_duplicate_writes();
      };
      if (volume.access().is_shared() &&
          std::ranges::any_of(volume.access().mappings(), is_conflict)) {
        return make_duplicate_write_error(ErrorCode::kFailedPrecondition, volume.name(), host_name);
      }
    }
  }
  return {};
}

Result<ApiResponse> update_host(Manager& manager, const ApiRequest& request) {
  return change_host(manager, request, [&](proto::HostRecord& host) -> Status {
    ObjectReader body(request.body);
    const bool was_stock_host = can_be_stock_host(host);
    read_initiators(request, body, host);
    Status status = body.check_keys();
    if (status) status = check_initiators_supported(manager, request);
    if (!status || was_stock_host || !can_be_stock_host(host)) return status;
    return check_shared_volumes(manager, host.name(), request.timeout / 2);
  });
}

// A pool below feature level 5 would refuse the host's record at every synchronization.
Status check_labels_supported(Manager& manager, Duration timeout) {
  const Result<Membership> membership = manager.catalog.read_membership();
  Status status = membership ? membership->check_pairs_are_configured() : forward_error(membership);
  if (!status) return status;
  const std::vector<PoolLocator> pools = membership->list_member_pools();
  const auto results = manager.pools.query_pools(pools, std::string(kGroupSelector) + ".", timeout);
  for (size_t index = 0; index < pools.size(); ++index) {
    if (!results[index]) return forward_error(results[index]);
    if (results[index]->stores_protection()) continue;
    return make_error(ErrorCode::kFailedPrecondition,
                      "pool {} has no labels or host groups yet; upgrade both controllers of {}",
                      pools[index].get_pool().name, pools[index].get_pair().name);
  }
  return {};
}

Result<ApiResponse> label_host(Manager& manager, const ApiRequest& request) {
  ObjectReader body(request.body);
  const Json members = body.read_object("labels");
  Status status = body.check_keys({"labels"});
  if (status) status = check_labels_supported(manager, request.timeout / 2);
  const Result<LabelList> changes = status ? parse_label_changes(members) : forward_error(status);
  if (!changes) return forward_error(changes);
  return change_host(manager, request, [&changes](proto::HostRecord& host) -> Status {
    const Result<LabelList> labels = merge_labels(host.labels(), *changes);
    if (!labels) return forward_error(labels);
    *host.mutable_labels() = *labels;
    return {};
  });
}

// The former group's volumes go first, because a repetition no longer knows that group afterwards.
Result<ApiResponse> set_host_group(Manager& manager, const ApiRequest& request) {
  ObjectReader body(request.body);
  const std::string group_name = body.read_string("group");
  const bool keeps_mappings = body.read_boolean("keep_mappings").value_or(false);
  const std::string& name = request.parameters.at("name");
  Status status = body.check_keys({"group"});
  if (status && !group_name.empty()) status = validate_volume_name(group_name, "host group");
  if (status && !group_name.empty()) status = check_labels_supported(manager, request.timeout / 2);
  auto host = status ? manager.hosts.find_host(name, request.timeout) : forward_error(status);
  status = host ? check_ordinary_host(*host, "can have no group") : forward_error(host);
  if (!status) return forward_error(status);
  const std::string former_name = host->group_name();
  const std::string update_id = request.id.empty() ? "" : request.id + "/group";
  const Result<std::string> effect = read_request_effect(*manager.store, update_id);
  if (!effect) return forward_error(effect);
  // A later request has superseded an earlier attempt of this one.
  if (!effect->empty() && former_name != group_name) return respond_with_host(host);
  if (!keeps_mappings) status = begin_group_change(manager, request, *host, group_name);
  const auto set_group = [&](proto::HostRecord& record) -> Status {
    if (is_host_deleted(record)) return make_missing_host_error(name);
    if (record.group_name() != former_name) {
      return make_error(ErrorCode::kUnavailable,
                        "another request has changed the group of '{}'; retry", name);
    }
    record.set_group_name(group_name);
    return {};
  };
  host = status ? manager.hosts.update_host(name, set_group, update_id, request.timeout)
                : forward_error(status);
  if (!host) return forward_error(host);
  status = finish_group_change(manager, request, *host, former_name, keeps_mappings);
  return respond_with_host(status ? host : forward_error(status));
}

Result<ApiResponse> rotate_credential(Manager& manager, const ApiRequest& request) {
  return change_host(manager, request, [](proto::HostRecord& host) {
    host.set_credential_id(make_id(generate_random_hex(8)));
    host.clear_aliases();
    return Status();
  });
}

Result<ApiResponse> start_overlap(Manager& manager, const ApiRequest& request) {
  ObjectReader body(request.body);
  const std::optional<uint64_t> duration_seconds = body.read_count("duration_seconds");
  if (const Status status = body.check_keys(); !status) return forward_error(status);
  if (duration_seconds && (*duration_seconds == 0 || *duration_seconds > kMaxOverlapSeconds)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "an overlap of {} s is invalid; use 1 to {} s, or no duration",
                      *duration_seconds, kMaxOverlapSeconds);
  }
  const Status supported =
      manager.hosts.check_third_level("credentials cannot overlap", request.timeout / 2);
  // A pool ends the overlap by its nodes' clocks, also if this machine's is behind.
  const auto start_seconds =
      supported ? manager.hosts.fetch_latest_unix_seconds() : forward_error(supported);
  if (!start_seconds) return forward_error(start_seconds);
  return change_host(manager, request, [&](proto::HostRecord& host) -> Status {
    const std::vector<CredentialId> valid_ids = list_valid_credentials(host);
    if (valid_ids.size() > 1) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "host '{0}' already has two valid credentials; run 'pairstore host "
                        "finish-rotation {0}' first, or get the newer one with 'host export'",
                        host.name());
    }
    proto::CredentialAliases& aliases = *host.mutable_aliases();
    aliases.set_credential_id(host.credential_id());
    aliases.set_current_id(make_id(generate_random_hex(8)));
    aliases.set_previous_id(valid_ids.front());
    const absl::Time end_time = std::max(absl::Now(), absl::FromUnixSeconds(*start_seconds)) +
                                absl::Seconds(duration_seconds.value_or(0) + 1);
    aliases.set_end_unix_seconds(duration_seconds ? absl::ToUnixSeconds(end_time) : 0);
    return {};
  });
}

Result<ApiResponse> end_overlap(Manager& manager, const ApiRequest& request) {
  return change_host(manager, request, [](proto::HostRecord& host) {
    end_credential_overlap(host);
    return Status();
  });
}

Result<ApiResponse> delete_host(Manager& manager, const ApiRequest& request) {
  ObjectReader body(request.body);
  const std::string expected_id = body.read_string("credential_id");
  if (const Status status = body.check_keys(); !status) return forward_error(status);
  const auto mark_deleted = [&expected_id](proto::HostRecord& host) -> Status {
    if (host.version() == 0) return make_missing_host_error(host.name());
    if (!expected_id.empty() && !is_host_deleted(host) &&
        !is_credential_valid(host, parse_credential_id(expected_id).value_or(0))) {
      return make_error(ErrorCode::kNotFound, "host '{}' does not have the credential {}",
                        host.name(), expected_id);
    }
    mark_host_deleted(host);
    return {};
  };
  const auto host = manager.hosts.update_host(request.parameters.at("name"), mark_deleted,
                                              request.id, request.timeout);
  return make_status_response(host ? Status() : forward_error(host));
}

Result<ApiResponse> show_host(Manager& manager, const ApiRequest& request) {
  return respond_with_host(manager.hosts.find_host(request.parameters.at("name"), request.timeout));
}

Result<ApiResponse> export_host_secrets(Manager& manager, const ApiRequest& request) {
  const auto host = manager.hosts.find_host(request.parameters.at("name"), request.timeout);
  const Status status = host ? check_ordinary_host(*host, "has no host file") : forward_error(host);
  if (!status) return forward_error(status);
  Json description = describe_host(*host);
  description["secrets"] = derive_host_secrets(
      manager.cluster_file.load_config().secret,
      {host->name(), list_valid_credentials(*host).front()}, !host->iqns().empty());
  return make_json_response(description);
}

Result<ApiResponse> list_hosts(Manager& manager, const ApiRequest& request) {
  const Result<ListingFilter> filter = ListingFilter::parse(request);
  const auto records = filter ? manager.hosts.list_hosts(request.timeout) : forward_error(filter);
  if (!records) return forward_error(records);
  const std::string group_name = get_text_parameter(request, "group");
  Json listing{{"hosts", Json::array()}};
  for (const auto& [name, host] : *records) {
    if (is_host_deleted(host) || name < filter->first_name || !filter->matches_name(name) ||
        !filter->matches_labels(host.labels()) ||
        (!group_name.empty() && host.group_name() != group_name)) {
      continue;
    }
    if (filter->max_count != 0 && listing["hosts"].size() == filter->max_count) {
      listing["next"] = name;
      break;
    }
    listing["hosts"].push_back(describe_host(host));
  }
  return make_json_response(listing);
}

}  // namespace

std::vector<Route> list_host_routes() {
  return {
      {"GET",
       "/v1/hosts",
       Role::kReadOnly,
       list_hosts,
       {"match", "label", "group", "start", "limit"}},
      {"PATCH", "/v1/hosts/{name}/labels", Role::kOperator, label_host},
      {"PUT", "/v1/hosts/{name}/group", Role::kOperator, set_host_group},
      {"POST", "/v1/hosts", Role::kOperator, create_host},
      {"GET", "/v1/hosts/{name}", Role::kReadOnly, show_host},
      {"PATCH", "/v1/hosts/{name}", Role::kOperator, update_host},
      {"DELETE", "/v1/hosts/{name}", Role::kAdministrator, delete_host},
      {"POST", "/v1/hosts/{name}/credential", Role::kOperator, refuse_options<rotate_credential>},
      {.method = "POST",
       .path = "/v1/hosts/{name}/secrets",
       .required_role = Role::kOperator,
       .handle = refuse_options<export_host_secrets>,
       .has_secret_response = true,
       .is_repeatable = true},
      {"POST", "/v1/hosts/{name}/overlap", Role::kOperator, start_overlap},
      {"DELETE", "/v1/hosts/{name}/overlap", Role::kOperator, refuse_options<end_overlap>}};
}

}  // namespace pairstore
