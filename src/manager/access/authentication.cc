#include "manager/access/authentication.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <cstring>

#include "base/audit.h"
#include "config/topology.h"
#include "manager/access/revocation_witness.h"
#include "manager/access/token_record.h"
#include "protocol/api/messages.h"
#include "protocol/host_rules.h"
#include "protocol/manager_record_rules.h"
#include "protocol/volume_rules.h"

namespace pairstore {
namespace {

// For each query of the pools. ReplicaSampler bounds how often an offline pool delays a request.
constexpr Duration kRevocationCheckTimeout = std::chrono::milliseconds(250);

// By key, as the pools store them.
using VersionedRecords = std::map<std::string, proto::ManagerRecord>;

// Returns the records of a token and of its creators.
Result<VersionedRecords> read_token_chain(KeyValueStore& store, const std::string& name) {
  VersionedRecords records;
  const auto read_records = [&](const std::vector<TokenReference>& tokens) -> Status {
    std::vector<std::string> keys;
    for (const TokenReference& token : tokens) {
      keys.push_back(kTokenPrefix + token.name);
      keys.push_back(kVersionPrefix + keys.back());
    }
    const auto values = store.read_keys(keys);
    if (!values) return forward_error(values);
    for (size_t index = 0; index < keys.size(); index += 2) {
      uint64_t version = 0;
      std::ignore = absl::SimpleAtoi((*values)[index + 1].value, &version);
      records[keys[index]].set_value((*values)[index].value);
      records[keys[index]].set_version(version);
    }
    return {};
  };
  Status status = read_records({{name}});
  const auto record = TokenRecord::decode(records[kTokenPrefix + name].value());
  if (status && record && !record->creators.empty()) status = read_records(record->creators);
  if (!status) return forward_error(status);
  return records;
}

// Only hashes are compared, so the time of a comparison reveals nothing about a token.
ApiPrincipal match_token(VersionedRecords records, const std::string& name,
                         const std::string& hash) {
  const auto record = TokenRecord::decode(records[kTokenPrefix + name].value());
  if (!record || record->hash != hash) return {};
  StoredValues chain{{name, {records[kTokenPrefix + name].value()}}};
  for (const TokenReference& creator : record->creators) {
    chain[creator.name].value = records[kTokenPrefix + creator.name].value();
  }
  if (!select_unrevoked_tokens(chain).contains(name)) return {};
  if (record->has_expired()) return {.name = name, .has_expired = true};
  return {name, record->role, record->get_id()};
}

// Like match_token(), for the newest records that the store and the pools can give.
ApiPrincipal accept_token(const Manager& manager, VersionedRecords records, const std::string& name,
                          const std::string& hash) {
  for (auto& [key, record] : records) {
    if (key.starts_with(kTokenPrefix) &&
        manager.known_revocations.is_revoked(key.substr(std::strlen(kTokenPrefix)),
                                             record.version())) {
      record.clear_value();
    }
  }
  return match_token(std::move(records), name, hash);
}

Result<ApiPrincipal> authenticate_with_catalog(Manager& manager, const std::string& name,
                                               const std::string& hash) {
  Result<VersionedRecords> records = read_token_chain(*manager.store, name);
  if (!records) return forward_error(records);
  // This check keeps the pools free of the requests of unknown tokens.
  if (ApiPrincipal principal = match_token(*records, name, hash);
      principal.role == Role::kAnonymous) {
    return principal;
  }
  const Result<bool> has_restored =
      manager.records.restore_outdated_records(*records, kRevocationCheckTimeout);
  if (!has_restored) return forward_error(has_restored);
  if (*has_restored) records = read_token_chain(*manager.store, name);
  if (!records) return forward_error(records);
  return accept_token(manager, *records, name, hash);
}

// Each member pool has every revocation that has succeeded. A removed pair's pools do not, but
// they no longer count their own pair as active.
Result<ApiPrincipal> authenticate_with_pools(Manager& manager, const std::string& name,
                                             const std::string& hash, const Error& store_error) {
  const ClusterConfig& config = manager.cluster_file.load_config();
  const std::vector<PoolLocator> pools = list_pools(config);
  const auto replicas =
      manager.pools.query_pools(pools, kManagerRecordSelector, kRevocationCheckTimeout);
  VersionedRecords records = select_newest_records(replicas);
  const Membership membership = Membership::decode(
      config, {records[kMembershipKey].value(), records[kMembershipKey].version()});
  for (size_t index = 0; index < pools.size(); ++index) {
    if (replicas[index] && replicas[index]->stores_manager_records() &&
        membership.get_state(pools[index].get_pair().name) == PairState::kActive) {
      // A pool can lack a new token.
      if (!records.contains(kTokenPrefix + name)) break;
      return accept_token(manager, std::move(records), name, hash);
    }
  }
  return std::unexpected(store_error);
}

// Does not wait for the store to catch up, which needs pools.
Result<ApiPrincipal> authenticate_for_recovery(Manager& manager, const std::string& name,
                                               const std::string& token) {
  const std::string hash = hash_token(token);
  KeyValueStore& store = manager.unrecovered_store;
  Result<VersionedRecords> records = read_token_chain(store, name);
  if (!records) {
    if (!is_derived_token(manager.cluster_file.load_config().secret, token)) {
      return forward_error(records);
    }
    return authenticate_with_pools(manager, name, hash, records.error());
  }
  if (match_token(*records, name, hash).role == Role::kAnonymous) {
    return authenticate_with_catalog(manager, name, hash);
  }
  const Result<Membership> membership =
      Catalog(manager.cluster_file, store, manager.pools).read_membership();
  if (!membership) return forward_error(membership);
  const std::vector<PoolLocator> pools = membership->list_member_pools();
  const auto replicas = manager.records.sample_replicas(pools, kRevocationCheckTimeout);
  if (!replicas) {
    if (const Status status = check_store_has_revocations(manager, pools); !status) {
      return forward_error(status);
    }
  }
  for (auto& [key, replica] : replicas.value_or(VersionedRecords())) {
    if (replica.version() > (*records)[key].version()) (*records)[key] = std::move(replica);
  }
  return accept_token(manager, std::move(*records), name, hash);
}

Result<ApiPrincipal> authenticate_host(Manager& manager, const std::string& secret,
                                       const std::string& token) {
  const std::vector<std::string> parts = absl::StrSplit(token, kHostTokenSeparator);
  const Principal host{parts[0], parse_credential_id(parts[1]).value_or(0)};
  if (hash_token(token) != hash_token(derive_token(host, derive_handshake_key(secret, host)))) {
    return ApiPrincipal();
  }
  const Result<proto::HostRecord> record =
      manager.hosts.find_host(host.host_name, kDefaultApiTimeout);
  if (!record && record.error().code != ErrorCode::kNotFound) return forward_error(record);
  if (!record || !is_credential_valid(*record, host.credential_id)) return ApiPrincipal();
  return ApiPrincipal{host.host_name, Role::kHost};
}

}  // namespace

Result<ApiPrincipal> authenticate_token(Manager& manager, const std::string& token,
                                        bool is_for_recovery) {
  const std::string hash = hash_token(token);
  const std::string& secret = manager.cluster_file.load_config().secret;
  if (token.contains(kHostTokenSeparator)) return authenticate_host(manager, secret, token);
  if (hash == hash_token(derive_token(Principal(), secret))) {
    return ApiPrincipal{kClusterSecretPrincipal, Role::kAdministrator};
  }
  const std::string name = token.substr(0, token.find(kTokenSeparator));
  if (name == token || !validate_volume_name(name)) return ApiPrincipal();
  return is_for_recovery ? authenticate_for_recovery(manager, name, token)
                         : authenticate_with_catalog(manager, name, hash);
}

}  // namespace pairstore
