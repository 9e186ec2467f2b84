#include <absl/strings/ascii.h>
#include <absl/time/clock.h>

#include "manager/routes/route.h"
#include "protocol/host_rules.h"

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
  if (const Status status = body.check_keys({"name"}); !status) return forward_error(status);
  if (const Status status = check_initiators_supported(manager, request); !status) {
    return forward_error(status);
  }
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
  const auto update_existing = [&update](proto::HostRecord& host) {
    return is_host_deleted(host) ? make_missing_host_error(host.name()) : update(host);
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
  if (!supported) return forward_error(supported);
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
    const absl::Time end_time = absl::Now() + absl::Seconds(duration_seconds.value_or(0) + 1);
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
  const auto mark_deleted = [](proto::HostRecord& host) -> Status {
    if (host.version() == 0) return make_missing_host_error(host.name());
    host.clear_credential_id();
    host.clear_aliases();
    host.clear_nqn();
    host.clear_allows_nqn_alone();
    host.clear_requires_tls();
    host.clear_iqns();
    host.clear_allows_multiple_addresses();
    return {};
  };
  const auto host = manager.hosts.update_host(request.parameters.at("name"), mark_deleted,
                                              request.id, request.timeout);
  return make_status_response(host ? Status() : forward_error(host));
}

Result<ApiResponse> show_host(Manager& manager, const ApiRequest& request) {
  return respond_with_host(manager.hosts.find_host(request.parameters.at("name"), request.timeout));
}

Result<ApiResponse> list_hosts(Manager& manager, const ApiRequest& request) {
  const Result<HostRecords> records = manager.hosts.list_hosts(request.timeout);
  if (!records) return forward_error(records);
  Json hosts = Json::array();
  for (const auto& [name, host] : *records) {
    if (!is_host_deleted(host)) hosts.push_back(describe_host(host));
  }
  return make_json_response({{"hosts", hosts}});
}

}  // namespace

std::vector<Route> list_host_routes() {
  return {
      {"GET", "/v1/hosts", Role::kReadOnly, list_hosts},
      {"POST", "/v1/hosts", Role::kAdministrator, create_host},
      {"GET", "/v1/hosts/{name}", Role::kReadOnly, show_host},
      {"PATCH", "/v1/hosts/{name}", Role::kAdministrator, update_host},
      {"DELETE", "/v1/hosts/{name}", Role::kAdministrator, refuse_options<delete_host>},
      {"POST", "/v1/hosts/{name}/credential", Role::kAdministrator,
       refuse_options<rotate_credential>},
      {"POST", "/v1/hosts/{name}/overlap", Role::kAdministrator, start_overlap},
      {"DELETE", "/v1/hosts/{name}/overlap", Role::kAdministrator, refuse_options<end_overlap>}};
}

}  // namespace pairstore
