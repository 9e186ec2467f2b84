// The credentials between clusters. One that this cluster has issued is a host record, and one that
// it has received is a record that every pool stores.
#include <absl/strings/escaping.h>

#include "manager/catalog/request_records.h"
#include "manager/routes/replication_queries.h"
#include "protocol/feature_level.h"
#include "protocol/host_protocol.h"
#include "protocol/host_rules.h"
#include "protocol/principal.h"
#include "replication/remote_site.h"

namespace pairstore {
namespace {

constexpr uint64_t kRemoteFileVersion = 1;
// Leaves space for the other fields of put_manager_record.
constexpr size_t kMaxRemoteRecordSize = kMaxCommandSize - 256;

uint64_t generate_remote_id() { return std::stoull(generate_random_hex(8), nullptr, 16) | 1U; }

Json encode_remote_file(const proto::RemoteSite& site, const std::string& secret) {
  Json pairs = Json::array();
  for (const proto::RemoteSite::Pair& pair : site.pairs()) {
    Json controllers = Json::array();
    for (const auto& controller : pair.controllers()) {
      controllers.push_back(
          {{"name", controller.name()}, {"host", controller.host()}, {"port", controller.port()}});
    }
    pairs.push_back({{"controllers", controllers},
                     {"pools", std::vector(pair.pool_names().begin(), pair.pool_names().end())}});
  }
  return {{"version", kRemoteFileVersion},
          {"host_name", site.host_name()},
          {"credential_id", format_credential_id(site.credential_id())},
          {"secret", secret},
          {"ca_certificate", site.authority_pem()},
          {"pairs", pairs}};
}

// Throws Json::exception if a member is missing or has another type.
Result<proto::RemoteSite> decode_remote_members(const Json& file, std::string_view cluster_secret) {
  const Json known_members = encode_remote_file({}, "");
  for (const auto& member : file.items()) {
    if (known_members.contains(member.key())) continue;
    return make_error(ErrorCode::kInvalidArgument, "member {:?} is unknown", member.key());
  }
  if (file.at("version") != kRemoteFileVersion) {
    return make_error(ErrorCode::kInvalidArgument, "its version is {}, expected {}",
                      format_json(file.at("version")), kRemoteFileVersion);
  }
  const auto credential_id = parse_credential_id(file.at("credential_id").get<std::string>());
  if (!credential_id) return forward_error(credential_id);
  const auto secret = file.at("secret").get<std::string>();
  if (secret.size() % 2 != 0 || !std::ranges::all_of(secret, absl::ascii_isxdigit)) {
    return make_error(ErrorCode::kInvalidArgument, "its secret is not hexadecimal");
  }
  proto::RemoteSite site;
  site.set_host_name(file.at("host_name").get<std::string>());
  site.set_credential_id(*credential_id);
  site.set_masked_key(apply_key_mask(cluster_secret, site, absl::HexStringToBytes(secret)));
  site.set_authority_pem(file.at("ca_certificate").get<std::string>());
  for (const Json& entry : file.at("pairs")) {
    proto::RemoteSite::Pair& pair = *site.add_pairs();
    for (const Json& name : entry.at("pools")) pair.add_pool_names(name.get<std::string>());
    for (const Json& source : entry.at("controllers")) {
      proto::RemoteSite::Controller& controller = *pair.add_controllers();
      controller.set_name(source.at("name").get<std::string>());
      controller.set_host(source.at("host").get<std::string>());
      controller.set_port(std::min<uint64_t>(source.at("port").get<uint64_t>(), UINT32_MAX));
    }
  }
  const Result<ClusterConfig> config = make_remote_config(cluster_secret, site);
  return config ? Result<proto::RemoteSite>(site) : forward_error(config);
}

Result<proto::RemoteSite> decode_remote_file(const Json& file, std::string_view cluster_secret) {
  Result<proto::RemoteSite> site;
  try {
    site = decode_remote_members(file, cluster_secret);
  } catch (const Json::exception& error) {
    site = make_error(ErrorCode::kInvalidArgument, "{}", error.what());
  }
  if (!site) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the credential is not from 'pairstore remote export': {}",
                      site.error().message);
  }
  if (site->ByteSizeLong() > kMaxRemoteRecordSize) {
    return make_error(ErrorCode::kLimitExceeded,
                      "the remote's addresses take {} bytes, and the limit is {}; export fewer "
                      "pairs with --pair",
                      site->ByteSizeLong(), kMaxRemoteRecordSize);
  }
  if (site->masked_key() ==
      apply_key_mask(cluster_secret, *site,
                     derive_host_key(cluster_secret, {site->host_name(), site->credential_id()},
                                     HostKeyUse::kNativeProtocol))) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the credential is for this cluster itself; add it in the other one");
  }
  return site;
}

// A pool below feature level 5 would refuse the host record at every synchronization.
Status check_remotes_supported(Manager& manager, const std::vector<PoolLocator>& pools,
                               Duration timeout) {
  const auto results = manager.pools.query_pools(pools, std::string(kGroupSelector) + ".", timeout);
  for (size_t index = 0; index < pools.size(); ++index) {
    if (!results[index]) return forward_error(results[index]);
    if (results[index]->stores_protection()) continue;
    return make_error(ErrorCode::kFailedPrecondition,
                      "pool {} cannot replicate yet; upgrade both controllers of {}",
                      pools[index].get_pool().name, pools[index].get_pair().name);
  }
  return {};
}

// A pool below feature level 6 would refuse the host record at every synchronization.
Status check_pair_names_supported(Manager& manager, const std::vector<PoolLocator>& pools,
                                  Duration timeout) {
  const auto results = manager.pools.query_moves(pools, make_list_moves_query(), timeout);
  for (size_t index = 0; index < pools.size(); ++index) {
    if (!results[index]) return forward_error(results[index]);
    if (supports_feature(results[index]->feature_level(), Feature::kStrictReplication)) continue;
    return make_error(
        ErrorCode::kFailedPrecondition,
        "pool {} cannot restrict a remote to --pair yet; upgrade both controllers of {}",
        pools[index].get_pool().name, pools[index].get_pair().name);
  }
  return {};
}

Result<std::vector<PoolLocator>> select_exported_pools(const Membership& membership,
                                                       const std::vector<std::string>& pair_names) {
  std::vector<PoolLocator> pools = membership.list_member_pools();
  for (const std::string& name : pair_names) {
    if (membership.get_state(name) != PairState::kUnused) continue;
    return make_error(ErrorCode::kNotFound, "the cluster has no pair '{}'", name);
  }
  std::erase_if(pools, [&pair_names](const PoolLocator& pool) {
    return !pair_names.empty() && std::ranges::count(pair_names, pool.get_pair().name) == 0;
  });
  return pools;
}

Result<ApiResponse> export_remote(Manager& manager, const ApiRequest& request) {
  const std::string& name = request.parameters.at("name");
  ObjectReader body(request.body);
  const bool is_rotation = body.read_boolean("rotate").value_or(false);
  const std::vector<std::string> pair_names = body.read_strings("pairs");
  const std::optional<uint64_t> quota_bytes = body.read_count("quota_bytes");
  Status status = body.check_keys();
  if (status) status = validate_replication_name(name, "remote");
  const auto membership = status ? manager.catalog.read_membership() : forward_error(status);
  const auto pools =
      membership ? select_exported_pools(*membership, pair_names) : forward_error(membership);
  if (!pools) return forward_error(pools);
  status = check_remotes_supported(manager, membership->list_member_pools(), request.timeout / 2);
  if (status && !pair_names.empty()) {
    status =
        check_pair_names_supported(manager, membership->list_member_pools(), request.timeout / 2);
  }
  if (!status) return forward_error(status);

  const auto register_remote = [&](proto::HostRecord& host) -> Status {
    if (quota_bytes) host.set_quota_bytes(*quota_bytes);
    host.mutable_replica_pair_names()->Assign(pair_names.begin(), pair_names.end());
    if (is_host_deleted(host)) {
      host.set_registration_id(generate_remote_id());
    } else if (!host.is_remote()) {
      return make_error(ErrorCode::kAlreadyExists, "a host is named '{}'; choose another name",
                        host.name());
    } else if (!is_rotation) {
      return {};
    }
    host.set_is_remote(true);
    host.set_credential_id(generate_remote_id());
    host.clear_aliases();
    return {};
  };
  const auto host = manager.hosts.update_host(make_remote_host_name(name), register_remote,
                                              request.id, request.timeout);
  if (!host) return forward_error(host);
  const Principal principal{host->name(), list_valid_credentials(*host).front()};
  proto::RemoteSite site = describe_site(*membership->config, *pools);
  site.set_host_name(principal.host_name);
  site.set_credential_id(principal.credential_id);
  return make_json_response(
      encode_remote_file(site, derive_handshake_key(membership->config->secret, principal)));
}

// Returns the key's new version. An earlier attempt of the request may have written it.
Result<std::string> commit_remote_record(Manager& manager, const ApiRequest& request,
                                         const std::string& name, const std::string& value) {
  const std::string key = kRemotePrefix + name;
  while (true) {
    const Result<StoredValues> records = read_remote_records(manager, request.timeout);
    Result<std::string> effect =
        records ? read_request_effect(*manager.store, request.id) : forward_error(records);
    if (!effect || !effect->empty()) return effect;
    const auto stored = records->find(name);
    if (stored == records->end() && value.empty()) return make_missing_set_error("remote", name);
    Transaction transaction{
        .expected_revisions = {{key, stored == records->end() ? 0 : stored->second.revision}},
        .writes = {{key, value.empty() ? std::nullopt : std::optional(value)}}};
    Status status = manager.records.check_capacity(key);
    if (status) status = add_record_versions(*manager.store, transaction);
    if (!status) return forward_error(status);
    const std::string version = transaction.writes[kVersionPrefix + key].value_or("");
    add_request_effect(transaction, request.id, version);
    const Result<bool> is_committed = manager.store->commit_transaction(transaction);
    if (!is_committed) return forward_error(is_committed);
    if (*is_committed) return version;
  }
}

// An empty value deletes the record.
Result<ApiResponse> write_remote_record(Manager& manager, const ApiRequest& request,
                                        const std::string& value) {
  const std::string& name = request.parameters.at("name");
  const Status status = validate_replication_name(name, "remote");
  const auto version =
      status ? commit_remote_record(manager, request, name, value) : forward_error(status);
  if (!version) return forward_error(version);
  proto::ManagerRecord record;
  record.set_name(kRemotePrefix + name);
  record.set_version(std::stoull(*version));
  record.set_value(value);
  return make_status_response(manager.records.confirm_records(request.timeout, record));
}

Result<ApiResponse> add_remote(Manager& manager, const ApiRequest& request) {
  const auto site = decode_remote_file(request.body, manager.cluster_file.load_config().secret);
  if (!site) return forward_error(site);
  return write_remote_record(manager, request, site->SerializeAsString());
}

Result<ApiResponse> forget_remote(Manager& manager, const ApiRequest& request) {
  return write_remote_record(manager, request, "");
}

Result<ApiResponse> revoke_remote(Manager& manager, const ApiRequest& request) {
  const std::string& name = request.parameters.at("name");
  const auto mark_deleted = [&name](proto::HostRecord& record) -> Status {
    if (!record.is_remote()) return make_missing_set_error("remote", name);
    proto::HostRecord deleted;
    deleted.set_name(record.name());
    deleted.set_registration_id(record.registration_id());
    record = deleted;
    return {};
  };
  const auto host = manager.hosts.update_host(make_remote_host_name(name), mark_deleted, request.id,
                                              request.timeout);
  return make_status_response(host ? Status() : forward_error(host));
}

Result<ApiResponse> list_remotes(Manager& manager, const ApiRequest& request) {
  const auto records = read_remote_records(manager, request.timeout);
  const auto hosts = records ? manager.hosts.list_hosts(request.timeout) : forward_error(records);
  if (!hosts) return forward_error(hosts);
  std::map<std::string, Json> remotes;
  const auto get_entry = [&remotes](const std::string& name) -> Json& {
    const Json entry{{"name", name},     {"can_send_here", false}, {"can_receive", false},
                     {"quota_bytes", 0}, {"tls", nullptr},         {"pools", Json::array()}};
    return remotes.try_emplace(name, entry).first->second;
  };
  for (const auto& [name, host] : *hosts) {
    if (!host.is_remote()) continue;
    Json& entry = get_entry(name.substr(kRemoteHostPrefix.size()));
    entry["can_send_here"] = true;
    entry["quota_bytes"] = host.quota_bytes();
  }
  for (const auto& [name, record] : *records) {
    proto::RemoteSite site;
    site.ParseFromString(record.value);
    Json& entry = get_entry(name);
    entry["can_receive"] = true;
    entry["tls"] = !site.authority_pem().empty();
    for (const auto& pair : site.pairs()) {
      for (const std::string& pool_name : pair.pool_names()) entry["pools"].push_back(pool_name);
    }
  }
  Json entries = Json::array();
  for (const auto& [name, entry] : remotes) entries.push_back(entry);
  return make_json_response({{"remotes", entries}});
}

}  // namespace

std::vector<Route> list_remote_routes() {
  return {{"GET", "/v1/remotes", Role::kReadOnly, list_remotes},
          {"PUT", "/v1/remotes/{name}", Role::kAdministrator, add_remote},
          {"DELETE", "/v1/remotes/{name}", Role::kAdministrator, refuse_options<forget_remote>},
          {"DELETE", "/v1/remotes/{name}/credential", Role::kAdministrator,
           refuse_options<revoke_remote>},
          {.method = "POST",
           .path = "/v1/remotes/{name}/credential",
           .required_role = Role::kAdministrator,
           .handle = export_remote,
           .has_secret_response = true}};
}

}  // namespace pairstore
