#include <absl/time/clock.h>

#include "manager/access/token_record.h"
#include "manager/access/token_revocation.h"
#include "manager/catalog/request_records.h"
#include "manager/routes/route.h"
#include "protocol/host_rules.h"
#include "protocol/protection_rules.h"
#include "protocol/volume_rules.h"

namespace pairstore {
namespace {

constexpr uint64_t kDefaultTokenLifetimeSeconds = uint64_t{90} * 24 * 60 * 60;
constexpr uint64_t kMaxTokenLifetimeSeconds = uint64_t{3660} * 24 * 60 * 60;

// The effect of a request that creates or revokes a token.
struct TokenChange {
  uint64_t version = 0;
  std::string salt;
  // Of the token's key. Empty for a revocation.
  std::string value;
  // The tokens that a revocation ends.
  std::vector<std::string> revoked_names;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(TokenChange, version, salt, value, revoked_names)

// Receives the tokens that are not revoked, and completes a change that has its salt.
using TokenUpdate = std::function<Status(const TokenRecords&, TokenChange&)>;

// Returns the error to report, because `token list` shows the token until the store has space.
std::unexpected<Error> revoke_without_store(Manager& manager, const Revocation& revocation,
                                            const Error& store_error, Duration timeout) {
  const Status status = distribute_unstored_revocation(manager, revocation, timeout / 4);
  return make_error(
      ErrorCode::kIoError, "the revocation is in effect{}, and a manager stores it later: {}",
      status ? "" : fmt::format(" in the pools that answer ({})", status.error().message),
      store_error.message);
}

// Changes the key of the token name, unless an earlier attempt of the request has done so.
Result<TokenChange> commit_token_change(Manager& manager, const ApiRequest& request,
                                        const std::string& name, const TokenUpdate& update) {
  const std::string key = kTokenPrefix + name;
  while (true) {
    Result<StoredValues> stored = manager.store->read_prefix(kTokenPrefix);
    const auto effect =
        stored ? read_request_effect(*manager.store, request.id) : forward_error(stored);
    if (!effect) return forward_error(effect);
    if (!effect->empty()) return nlohmann::json::parse(*effect).get<TokenChange>();
    TokenChange change{.salt = generate_random_hex(16)};
    Status status = update(select_unrevoked_tokens(*stored), change);
    Transaction transaction{.expected_revisions = {{key, (*stored)[name].revision}},
                            .writes = {{key, std::nullopt}}};
    if (!change.value.empty()) transaction.writes[key] = change.value;
    if (status) status = add_record_versions(*manager.store, transaction);
    if (!status) return forward_error(status);
    change.version = std::stoull(transaction.writes[kVersionPrefix + key].value_or(""));
    add_request_effect(transaction, request.id, nlohmann::json(change).dump());
    const Result<bool> is_committed = manager.store->commit_transaction(transaction);
    if (!is_committed && change.value.empty() && manager.unrecovered_store.is_full()) {
      return revoke_without_store(manager, {name, change.version, change.revoked_names},
                                  is_committed.error(), request.timeout);
    }
    if (!is_committed) return forward_error(is_committed);
    if (*is_committed) return change;
  }
}

Status confirm_token_change(Manager& manager, const std::string& name, const TokenChange& change,
                            Duration timeout) {
  proto::ManagerRecord record;
  record.set_name(kTokenPrefix + name);
  record.set_version(change.version);
  record.set_value(change.value);
  return manager.records.confirm_records(timeout, record);
}

Json describe_token(const std::string& name, const TokenRecord& token) {
  const auto describe_time = [](int64_t unix_seconds) {
    return unix_seconds == 0 ? Json() : Json(format_unix_seconds(unix_seconds));
  };
  return {{"name", name},
          {"role", format_role(token.role)},
          {"created", describe_time(token.creation_unix_seconds)},
          {"expires", describe_time(token.expiry_unix_seconds)},
          {"expired", token.has_expired()},
          {"creator", token.creators.empty() ? Json() : Json(token.creators.front().name)}};
}

// A token outlasts neither the revocation nor the expiry of the one that creates it.
Status inherit_limits(const TokenRecords& tokens, const ApiRequest& request, TokenRecord& token) {
  const std::string& name = request.caller.token_name;
  if (name.empty()) return {};
  const auto creator = tokens.find(name);
  if (creator == tokens.end() || creator->second.get_id() != request.token_id) {
    return make_error(ErrorCode::kPermissionDenied, "token '{}' has been revoked", name);
  }
  token.creators = creator->second.creators;
  if (token.creators.size() >= kMaxTokenCreatorCount) {
    return make_error(ErrorCode::kLimitExceeded,
                      "token '{}' descends from {} others, which is the limit; use one of those",
                      name, kMaxTokenCreatorCount);
  }
  token.creators.insert(token.creators.begin(), {name, request.token_id});
  if (const int64_t limit = creator->second.expiry_unix_seconds;
      limit != 0 && (token.expiry_unix_seconds == 0 || token.expiry_unix_seconds > limit)) {
    token.expiry_unix_seconds = limit;
  }
  return {};
}

Result<ApiResponse> create_token(Manager& manager, const ApiRequest& request) {
  ObjectReader body(request.body);
  const std::string name = body.read_string("name");
  const std::string role = body.read_string("role");
  const uint64_t lifetime_seconds =
      body.read_count("lifetime_seconds").value_or(kDefaultTokenLifetimeSeconds);
  Status status = body.check_keys({"name", "role"});
  if (status) status = validate_volume_name(name, "token");
  if (status) status = validate_volume_name(std::string(kTokenHostPrefix) + name, "token's host");
  if (!status) return forward_error(status);
  if (parse_token_role(role) == Role::kAnonymous) {
    return make_error(ErrorCode::kInvalidArgument,
                      "role '{}' is unknown; use read-only, backup, operator or administrator",
                      role);
  }
  if (lifetime_seconds > kMaxTokenLifetimeSeconds) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a lifetime of {} s is too long; use at most {} s, or no expiry",
                      lifetime_seconds, kMaxTokenLifetimeSeconds);
  }
  const std::string& secret = manager.cluster_file.load_config().secret;
  const auto add_token = [&](const TokenRecords& tokens, TokenChange& change) -> Status {
    if (const auto existing = tokens.find(name);
        existing != tokens.end() && !existing->second.has_expired()) {
      return make_error(ErrorCode::kAlreadyExists,
                        "token '{}' already exists; revoke it or choose another name", name);
    }
    TokenRecord token{.role = parse_token_role(role),
                      .hash = hash_token(derive_named_token(secret, name, change.salt)),
                      .creation_unix_seconds = absl::ToUnixSeconds(absl::Now())};
    if (lifetime_seconds != 0) {  // Rounded up.
      token.expiry_unix_seconds =
          token.creation_unix_seconds + static_cast<int64_t>(lifetime_seconds) + 1;
    }
    if (Status inherited = inherit_limits(tokens, request, token); !inherited) return inherited;
    change.value = token.encode();
    return manager.records.check_capacity(kTokenPrefix + name);
  };
  const auto change = commit_token_change(manager, request, name, add_token);
  if (!change) return forward_error(change);
  const std::optional<TokenRecord> token = TokenRecord::decode(change->value);
  if (!token) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "a manager of an earlier release has created token '{}'; revoke it", name);
  }
  // The token is valid, and only this response reveals it. A reconciler retries the copy.
  std::ignore = confirm_token_change(manager, name, *change, request.timeout / 2);
  Json response = describe_token(name, *token);
  response["token"] = derive_named_token(secret, name, change->salt);
  return make_json_response(response);
}

Result<ApiResponse> list_tokens(Manager& manager, const ApiRequest&) {
  const Result<TokenRecords> records = read_unrevoked_tokens(*manager.store);
  if (!records) return forward_error(records);
  Json tokens = Json::array();
  for (const auto& [name, record] : *records) tokens.push_back(describe_token(name, record));
  return make_json_response({{"tokens", tokens}});
}

Result<ApiResponse> revoke_token(Manager& manager, const ApiRequest& request) {
  const std::string& name = request.parameters.at("name");
  const auto remove_token = [&name](const TokenRecords& tokens, TokenChange& change) -> Status {
    if (!tokens.contains(name)) {
      return make_error(ErrorCode::kNotFound,
                        "token '{}' does not exist; `pairstore token list` shows the names", name);
    }
    change.revoked_names = {name};
    for (const auto& [other_name, other] : tokens) {
      if (std::ranges::count(other.creators, name, &TokenReference::name) != 0) {
        change.revoked_names.push_back(other_name);
      }
    }
    return {};
  };
  const auto change = commit_token_change(manager, request, name, remove_token);
  if (!change) return forward_error(change);
  const Status status = distribute_revocation(
      manager, {name, change->version, change->revoked_names}, request.timeout);
  if (!status) return forward_error(status);
  return make_json_response({{"revoked", change->revoked_names}});
}

}  // namespace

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
