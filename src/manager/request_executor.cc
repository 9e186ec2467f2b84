#include "manager/request_executor.h"

#include "manager/catalog/request_digests.h"
#include "manager/catalog/request_records.h"
#include "manager/routes/request_fence.h"
#include "telemetry/audit/audit_log.h"

namespace pairstore {
namespace {

constexpr int kMinClientErrorStatus = 400;
constexpr int kMinServerErrorStatus = 500;
// Far below etcd's limit on a request. A larger response is computed again for a repetition.
constexpr size_t kMaxRecordedBodySize = 256 * kKiB;
// A pool's checkpoint has kMaxTransientRecordCount of these.
constexpr size_t kMaxReplicatedMessageSize = 400;
constexpr size_t kMaxHandlerCallCount = 8;

// The command of a volume or snapshot has its own digest, and the other routes must work while no
// pool answers.
bool needs_digest_replicas(const Route& route) {
  return std::ranges::any_of(
      std::array{"/v1/hosts", "/v1/tokens", "/v1/moves", "/v1/pairs"},
      [&route](const char* prefix) { return route.path.starts_with(prefix); });
}

// The check of the locks follows the lookup of a recorded response, which it must not contradict.
Result<ApiResponse> call_route(Manager& manager, const Route& route, const ApiRequest& request) {
  if (route.endangers_locked_data != nullptr && route.endangers_locked_data(request)) {
    if (const Status status = check_no_locks_exist(manager, request); !status) {
      return forward_error(status);
    }
  }
  return route.handle(manager, request);
}

std::string encode_response(const ApiResponse& response) {
  return format_json({{"status", response.status}, {"body", response.body}});
}

ApiResponse decode_response(const std::string& encoding) {
  const Json record = Json::parse(encoding);
  return {.status = record.at("status"), .body = record.at("body")};
}

// A recorded response is valid even in a restored store, and `pool create` must work while no pool
// answers. So the responses do not wait for the store to catch up.
class RequestAttempt {
 public:
  RequestAttempt(Manager& manager, const Route& route, const ApiRequest& request)
      : manager_(manager), route_(route), request_(request) {}

  // Returns nullopt if another attempt has interfered, and this must be called again.
  Result<std::optional<ApiResponse>> compute_response() {
    const Result<StoredValue> recorded = manager_.unrecovered_store.read_key(response_key_);
    if (!recorded && route_.is_for_recovery) return call_route(manager_, route_, request_);
    if (!recorded) return forward_error(recorded);
    if (recorded->is_present()) return decode_response(recorded->value);
    if (const auto pending = manager_.refusals.find_refusal(request_.id)) {
      return decode_response(*pending);
    }
    const Result<ApiResponse> response = call_handler();
    if (response) {
      std::optional<ApiResponse> outcome = record_success(*response);
      digest_replicas_.store_digest();
      return outcome;
    }
    if (response.error().code == make_answered_error().error().code) return std::nullopt;
    if (make_error_response(response.error()).status >= kMinServerErrorStatus) {
      return forward_error(response);
    }
    return record_refusal(response.error());
  }

  // Keeps a refused request from running later: by a manager that was frozen in another attempt, or
  // as a repetition after a loss of the store.
  Status finalize_refusal(const ApiResponse& response) {
    if (route_.is_for_recovery) {
      if (route_.fence_attempts != nullptr) route_.fence_attempts(manager_, request_);
      return {};
    }
    Error refusal = parse_response(response).error();
    refusal.message = mask_tokens(refusal.message).substr(0, kMaxReplicatedMessageSize);
    const Status status =
        manager_.refusals.store_refusal(request_.id, encode_response(make_error_response(refusal)),
                                        std::min(request_.timeout, 3 * kDigestTimeout));
    if (status) return {};
    return make_error(ErrorCode::kUnavailable, "{}; this refusal cannot be recorded: {}",
                      refusal.message, status.error().message);
  }

 private:
  Result<ApiResponse> call_handler() {
    const Result<bool> has_digest =
        needs_digest_replicas(route_) ? digest_replicas_.find_digest(request_.timeout) : false;
    if (!has_digest) return forward_error(has_digest);
    if (*has_digest) {
      const Result<std::string> effect = read_request_effect(*manager_.store, request_.id);
      if (!effect) return forward_error(effect);
      if (effect->empty()) return make_lost_response_error();
    }
    return call_route(manager_, route_, request_);
  }

  // If the response is not recorded, the request's effect still keeps it from running again.
  std::optional<ApiResponse> record_success(const ApiResponse& response) {
    if (route_.has_secret_response || response.body.size() > kMaxRecordedBodySize) return response;
    if (!record_response(response, {}).value_or(true)) return std::nullopt;
    return response;
  }

  // Another attempt may have applied the request since the handler looked, or be about to.
  Result<std::optional<ApiResponse>> record_refusal(Error refusal) {
    const Result<StoredValue> effect = manager_.unrecovered_store.read_key(effect_key_);
    if (!effect) return forward_error(effect);
    const Result<bool> has_changed_volume =
        effect->is_present() ? manager_.changes.resolve_request(request_.id, request_.timeout)
                             : false;
    if (!has_changed_volume) return forward_error(has_changed_volume);
    const bool has_effect = *has_changed_volume || !effect->value.empty();
    if (has_effect && !std::exchange(has_seen_effect_, true)) return std::nullopt;
    if (*has_changed_volume) refusal.message.insert(0, "the request has had an effect, but now ");
    const ApiResponse response = make_error_response(refusal);
    Transaction conditions{.expected_revisions = {{effect_key_, effect->revision}}};
    const Result<bool> is_only_attempt =
        route_.fence_attempts != nullptr ? exclude_other_attempts(manager_, request_, conditions)
                                         : true;
    if (!is_only_attempt) {
      return make_error(ErrorCode::kUnavailable, "{}; this refusal is not final: {}",
                        refusal.message, is_only_attempt.error().message);
    }
    if (!*is_only_attempt) return std::nullopt;
    const Result<bool> is_recorded = record_response(
        {.status = response.status, .body = mask_tokens(response.body)}, std::move(conditions));
    if (!is_recorded) return forward_error(is_recorded);
    if (!*is_recorded) return std::nullopt;
    return response;
  }

  Result<bool> record_response(const ApiResponse& response, Transaction transaction) {
    transaction.expected_revisions[response_key_] = 0;
    transaction.writes[response_key_] = encode_response(response);
    transaction.writes[effect_key_] = std::nullopt;
    if (route_.fence_attempts != nullptr) {
      transaction.writes[kRequestAttemptPrefix + request_.id] = std::nullopt;
    }
    return manager_.unrecovered_store.commit_transaction(transaction);
  }

  Manager& manager_;
  const Route& route_;
  const ApiRequest& request_;
  const std::string response_key_ = make_response_key(request_.id);
  const std::string effect_key_ = kRequestEffectPrefix + request_.id;
  DigestReplicas digest_replicas_{manager_.catalog, manager_.pools, request_.id};
  bool has_seen_effect_ = false;  // Before the last call of the handler.
};

}  // namespace

Result<ApiResponse> execute_request(Manager& manager, const Route& route, ApiRequest request) {
  if (request.method == "GET") return route.handle(manager, request);
  if (request.id.empty() || route.is_repeatable) {
    // No client can repeat it, but the manager repeats a transaction whose reply is lost.
    request.id = generate_random_hex(16);
    return call_route(manager, route, request);
  }
  request.attempt_id = generate_random_hex(8);
  RequestAttempt attempt(manager, route, request);
  for (size_t count = 0; count < kMaxHandlerCallCount; ++count) {
    const Result<std::optional<ApiResponse>> response = attempt.compute_response();
    if (!response) return forward_error(response);
    if (!response->has_value()) continue;
    if ((*response)->status >= kMinClientErrorStatus) {
      if (const Status status = attempt.finalize_refusal(**response); !status) {
        return forward_error(status);
      }
    } else if (!route.is_for_recovery) {
      // The request may have created what an earlier refusal did not find.
      manager.refusals.flush_refusals();
    }
    return **response;
  }
  return make_error(ErrorCode::kUnavailable,
                    "other attempts with the same {} keep interrupting the request; retry later",
                    kRequestIdHeader);
}

Result<Json> execute_own_request(Manager& manager, std::string method, std::string path,
                                 Json body) {
  ApiRequest request{.method = std::move(method), .path = std::move(path), .body = std::move(body)};
  const Result<Route> route = match_route(request);
  const auto response = route ? execute_request(manager, *route, request) : forward_error(route);
  return response ? parse_response(*response) : forward_error(response);
}

}  // namespace pairstore
