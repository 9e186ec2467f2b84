#include <absl/strings/str_split.h>

#include "manager/catalog/request_records.h"
#include "manager/routes/route.h"
#include "protocol/host_rules.h"
#include "protocol/volume_rules.h"

namespace pairstore {
namespace {

constexpr char kTokenSeparator = '~';
// Not a valid token name.
constexpr const char* kClusterSecretPrincipal = "(cluster secret)";

// For each query of the pools. ReplicaSampler bounds how often an offline pool delays a request.
constexpr Duration kRevocationCheckTimeout = std::chrono::milliseconds(250);

Role parse_role(std::string_view name) {
  for (const Role role : {Role::kReadOnly, Role::kAdministrator}) {
    if (format_role(role) == name) return role;
  }
  return Role::kAnonymous;
}

// The effect of a request that creates or revokes a token.
struct TokenChange {
  uint64_t version = 0;
  std::string salt;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(TokenChange, version, salt)

// Receives the salt of the change, and returns the key's new value. An empty one deletes it.
using TokenEncoder = std::function<std::string(const std::string&)>;

// Changes key if check accepts its value, unless an earlier attempt of the request has done so.
Result<TokenChange> commit_token_change(Manager& manager, const ApiRequest& request,
                                        const std::string& key, const TokenEncoder& encode_value,
                                        const std::function<Status(const StoredValue&)>& check) {
  while (true) {
    const Result<StoredValue> stored = manager.store->read_key(key);
    const auto effect =
        stored ? read_request_effect(*manager.store, request.id) : forward_error(stored);
    if (!effect) return forward_error(effect);
    if (!effect->empty()) return nlohmann::json::parse(*effect).get<TokenChange>();
    TokenChange change{.salt = generate_random_hex(16)};
    Transaction transaction{.expected_revisions = {{key, stored->revision}},
                            .writes = {{key, std::nullopt}}};
    if (const std::string value = encode_value(change.salt); !value.empty())
      transaction.writes[key] = value;
    Status status = check(*stored);
    if (status) status = add_record_versions(*manager.store, transaction);
    if (!status) return forward_error(status);
    change.version = std::stoull(transaction.writes[kVersionPrefix + key].value_or(""));
    add_request_effect(transaction, request.id, nlohmann::json(change).dump());
    const Result<bool> is_committed = manager.store->commit_transaction(transaction);
    if (!is_committed) return forward_error(is_committed);
    if (*is_committed) return change;
  }
}

Status confirm_token_change(Manager& manager, const std::string& key, const TokenChange& change,
                            const TokenEncoder& encode_value, Duration timeout) {
  proto::ManagerRecord record;
  record.set_name(key);
  record.set_version(change.version);
  record.set_value(encode_value(change.salt));
  // Any one pool must be able to refuse a revoked token.
  return manager.records.confirm_records(timeout, record,
                                         /*needs_every_pool=*/record.value().empty());
}

Result<ApiResponse> create_token(Manager& manager, const ApiRequest& request) {
  ObjectReader body(request.body);
  const std::string name = body.read_string("name");
  const std::string role = body.read_string("role");
  Status status = body.check_keys({"name", "role"});
  if (status) status = validate_volume_name(name, "token");
  if (!status) return forward_error(status);
  if (parse_role(role) == Role::kAnonymous) {
    return make_error(ErrorCode::kInvalidArgument,
                      "role '{}' is unknown; use administrator or read-only", role);
  }
  const std::string key = kTokenPrefix + name;
  // A repetition of the request derives the same token, which is stored nowhere.
  const auto make_token = [&](const std::string& salt) {
    const Bytes digest = compute_hmac_sha256(manager.cluster_file.load_config().secret,
                                             view_as_bytes("pairstore named token v1 " + salt));
    return name + kTokenSeparator + hash_token(view_as_text(digest));
  };
  const TokenEncoder encode_value = [&](const std::string& salt) {
    return format_json({{"role", role}, {"sha256", hash_token(make_token(salt))}});
  };
  const auto check_is_new = [&](const StoredValue& stored) -> Status {
    if (!stored.is_present()) return manager.records.check_capacity(key);
    return make_error(ErrorCode::kAlreadyExists,
                      "token '{}' already exists; revoke it or choose another name", name);
  };
  const auto change = commit_token_change(manager, request, key, encode_value, check_is_new);
  if (!change) return forward_error(change);
  // The token is valid, and only this response reveals it. A reconciler retries the copy.
  std::ignore = confirm_token_change(manager, key, *change, encode_value, request.timeout / 2);
  return make_json_response({{"name", name}, {"role", role}, {"token", make_token(change->salt)}});
}

Result<ApiResponse> list_tokens(Manager& manager, const ApiRequest&) {
  const Result<StoredValues> records = manager.store->read_prefix(kTokenPrefix);
  if (!records) return forward_error(records);
  Json tokens = Json::array();
  for (const auto& [name, record] : *records) {
    tokens.push_back({{"name", name}, {"role", Json::parse(record.value).at("role")}});
  }
  return make_json_response({{"tokens", tokens}});
}

Result<ApiResponse> revoke_token(Manager& manager, const ApiRequest& request) {
  const std::string& name = request.parameters.at("name");
  const std::string key = kTokenPrefix + name;
  const TokenEncoder encode_value = [](const std::string&) { return ""; };
  const auto check_exists = [&name](const StoredValue& stored) -> Status {
    if (stored.is_present()) return {};
    return make_error(ErrorCode::kNotFound,
                      "token '{}' does not exist; `pairstore token list` shows the names", name);
  };
  const auto change = commit_token_change(manager, request, key, encode_value, check_exists);
  if (!change) return forward_error(change);
  return make_status_response(
      confirm_token_change(manager, key, *change, encode_value, request.timeout));
}

Result<ApiPrincipal> match_token(const Result<StoredValue>& stored, const std::string& name,
                                 const std::string& hash) {
  if (!stored) return forward_error(stored);
  const Json record = parse_json_object(stored->value).value_or(Json::object());
  ObjectReader reader(record);
  if (reader.read_string("sha256") != hash) return ApiPrincipal();
  return ApiPrincipal{name, parse_role(reader.read_string("role"))};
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

std::string_view format_role(Role role) {
  return std::array{"anonymous", "host", "read-only", "administrator"}[std::to_underlying(role)];
}

// Only hashes are compared, so the time of a comparison reveals nothing about a token.
Result<ApiPrincipal> authenticate_token(Manager& manager, const std::string& token,
                                        bool needs_pool) {
  const std::string hash = hash_token(token);
  const std::string& secret = manager.cluster_file.load_config().secret;
  if (token.contains(kHostTokenSeparator)) return authenticate_host(manager, secret, token);
  if (hash == hash_token(derive_token(Principal(), secret))) {
    return ApiPrincipal{kClusterSecretPrincipal, Role::kAdministrator};
  }
  const std::string name = token.substr(0, token.find(kTokenSeparator));
  if (name == token || !validate_volume_name(name)) return ApiPrincipal();
  const std::string key = kTokenPrefix + name;
  // The first check keeps the pools free of the requests of unknown tokens.
  Result<ApiPrincipal> principal = match_token(manager.store->read_key(key), name, hash);
  if (!principal || principal->role == Role::kAnonymous) return principal;
  return match_token(manager.records.read_current_record(key, kRevocationCheckTimeout, needs_pool),
                     name, hash);
}

std::vector<Route> list_token_routes() {
  return {{"GET", "/v1/tokens", Role::kAdministrator, list_tokens},
          {.method = "POST",
           .path = "/v1/tokens",
           .required_role = Role::kAdministrator,
           .handle = create_token,
           .has_secret_response = true},
          {"DELETE", "/v1/tokens/{name}", Role::kAdministrator, refuse_options<revoke_token>}};
}

}  // namespace pairstore
