#include "manager/api_server.h"

#include <absl/strings/match.h>
#include <absl/strings/str_split.h>

#include "config/units.h"
#include "manager/access/authentication.h"
#include "manager/request_executor.h"
#include "protocol/api/credentials.h"

namespace pairstore {
namespace {

constexpr size_t kThreadCount = 128;
constexpr size_t kMaxConnectionCount = 4096;
constexpr size_t kMaxBodySize = 64 * kKiB;
// Bounds the recursion of code that copies or prints a body.
constexpr int kMaxBodyDepth = 64;
constexpr size_t kMaxRequestIdLength = 128;
constexpr size_t kMaxAuditedTextLength = 512;
constexpr size_t kMaxAuditedCommandLength = 1024;
constexpr Duration kTransferTimeout = std::chrono::seconds(10);
constexpr int kUnauthorizedStatus = 401;
// The console may load only its own files, and cannot turn a string into markup or code.
constexpr const char* kContentSecurityPolicy =
    "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; "
    "base-uri 'none'; form-action 'none'; frame-ancestors 'none'; "
    "require-trusted-types-for 'script'; trusted-types 'none'";

std::map<std::string, std::string> parse_query(std::string query) {
  std::ranges::replace(query, '+', ' ');
  std::map<std::string, std::string> parameters;
  for (const auto parameter : absl::StrSplit(query, '&', absl::SkipEmpty())) {
    const std::pair<std::string, std::string> parts =
        absl::StrSplit(parameter, absl::MaxSplits('=', 1));
    parameters.emplace(decode_url_component(parts.first), decode_url_component(parts.second));
  }
  return parameters;
}

HttpResponse make_http_response(ApiResponse response) {
  HttpResponse message{.status = response.status,
                       .headers = {{"Cache-Control", "no-store"},
                                   {"Content-Security-Policy", kContentSecurityPolicy},
                                   {"Content-Type", response.content_type},
                                   {"X-Content-Type-Options", "nosniff"}},
                       .body = std::move(response.body)};
  if (message.status == kUnauthorizedStatus) message.headers["WWW-Authenticate"] = "Bearer";
  return message;
}

// Replaces the values of the members that can hold a credential, at any depth.
Json mask_credentials(Json body) {
  std::vector<Json*> pending{&body};
  while (!pending.empty()) {
    Json& container = *pending.back();
    pending.pop_back();
    for (auto member = container.begin(); member != container.end(); ++member) {
      if (container.is_object() &&
          (member.key() == "credential" || member.key().ends_with("secret"))) {
        *member = "(masked)";
      }
      if (member->is_structured()) pending.push_back(&*member);
    }
  }
  return body;
}

// One request, from its headers to its audit record.
class Exchange {
 public:
  Exchange(Manager& manager, const HttpRequest& message)
      : manager_(manager),
        message_(message),
        request_{.method = message.method,
                 .path = message.path,
                 .parameters = parse_query(message.query)} {}

  ApiResponse compute_response() try {
    if (message_.error) {
      ApiResponse refusal =
          make_error_response({ErrorCode::kInvalidArgument, message_.error->message});
      refusal.status = message_.error->status;
      return refusal;
    }
    const Result<ApiResponse> response = dispatch_request();
    return response ? *response : make_error_response(response.error());
  } catch (const std::exception& error) {  // For example, a stored record is malformed.
    return make_error_response({ErrorCode::kIoError, error.what()});
  }

  void append_audit_record(const ApiResponse& response, const AuditLog& audit_log) const {
    const bool is_error = response.status >= 400;
    if ((request_.method == "GET" || route_.is_query) && !is_error) return;
    Json record{{"client", message_.client_host},
                {"principal", principal_.name},
                {"role", format_role(principal_.role)},
                {"method", request_.method.substr(0, kMaxAuditedTextLength)},
                {"path", request_.path.substr(0, kMaxAuditedTextLength)},
                {"status", response.status}};
    if (principal_.role >= Role::kBackup && route_.describe_action != nullptr) {
      record["action"] =
          route_.describe_action(manager_, request_).substr(0, kMaxAuditedTextLength);
      const Json body = parse_json_object(response.body).value_or(Json::object());
      if (body.contains("node_error")) record["error"] = body["node_error"];
    } else if (principal_.role >= Role::kBackup ||
               (principal_.role == Role::kReadOnly &&
                message_.body.size() <= kMaxAuditedCommandLength)) {
      record["body"] = mask_credentials(request_.body);
    }
    if (!request_.caller.command.empty()) {
      record["user"] = request_.caller.user;
      record["command"] = request_.caller.command;
    }
    if (is_error) {
      record["error"] = authentication_failure_.value_or(parse_response(response).error().message)
                            .substr(0, kMaxAuditedTextLength);
    }
    audit_log.append_record(record);
  }

 private:
  Result<ApiResponse> dispatch_request() {
    const Result<Route> route = match_route(request_);
    if (!route) return forward_error(route);
    route_ = *route;
    if (route->required_role != Role::kAnonymous) {
      if (const Status status = authenticate_client(*route); !status) return forward_error(status);
    }
    request_.role = principal_.role;
    if (principal_.role == Role::kAnonymous && route->required_role != Role::kAnonymous) {
      return refuse_token();
    }
    const Status parsed = parse_request();  // The audit record of a refusal has the body too.
    Status status = check_role(request_, route->required_role);
    if (status) status = parsed;
    if (!status) return forward_error(status);
    return execute_request(manager_, *route, request_);
  }

  Status authenticate_client(const Route& route) {
    constexpr const char* kScheme = "Bearer ";
    const std::string header = message_.get_header("Authorization");
    if (!absl::StartsWithIgnoreCase(header, kScheme)) return {};
    // Monitoring and recovery must work while every pool is offline.
    const Result<ApiPrincipal> principal =
        authenticate_token(manager_, header.substr(std::strlen(kScheme)), route.is_for_recovery);
    if (!principal) {
      // The cause names pools and nodes.
      authentication_failure_ = principal.error().message;
      return make_error(ErrorCode::kUnavailable,
                        "the bearer token cannot be checked now; retry later, see the cause in "
                        "the manager's audit log, or run the command on a node");
    }
    principal_ = *principal;
    if (principal_.role == Role::kHost) request_.host_name = principal_.name;
    if (principal_.role < Role::kReadOnly) return {};
    const auto read_header = [this](const char* name) {
      return decode_url_component(message_.get_header(name)).substr(0, kMaxAuditedCommandLength);
    };
    request_.token_id = principal_.token_id;
    request_.caller = {.token_name = principal_.token_id.empty() ? "" : principal_.name,
                       .user = make_valid_text(read_header(kUserHeader)),
                       .command = make_valid_text(read_header(kCommandHeader))};
    return {};
  }

  ApiResponse refuse_token() const {
    ++manager_.access_metrics.authentication_failure_count;
    ApiResponse response = make_error_response(
        {ErrorCode::kPermissionDenied,
         principal_.has_expired
             ? fmt::format("token '{}' has expired; get another from `pairstore token create`",
                           principal_.name)
             : "the bearer token is missing, wrong or revoked; check secret_file, or get a token "
               "from `pairstore token create`"});
    response.status = kUnauthorizedStatus;
    return response;
  }

  Status parse_request() {
    if (const std::string text = message_.get_header(kTimeoutHeader); !text.empty()) {
      const Result<Duration> timeout = parse_duration(text);
      if (!timeout) return forward_error(timeout);
      request_.timeout = std::min(*timeout, kMaxApiTimeout);
    }
    const std::string key = message_.get_header(kRequestIdHeader);
    if (key.size() > kMaxRequestIdLength) {
      return make_error(ErrorCode::kInvalidArgument, "{} has {} characters; the limit is {}",
                        kRequestIdHeader, key.size(), kMaxRequestIdLength);
    }
    if (Status parsed = parse_body(); !parsed || key.empty()) return parsed;
    // A key that is reused for a different request must not suppress it.
    request_.id = hash_token(fmt::format("{}\n{} {}\n{}", key, request_.method,
                                         decode_url_component(request_.path),
                                         format_canonical_json(request_.body)));
    return {};
  }

  Status parse_body() {
    if (message_.body.empty()) return {};
    int max_depth = 0;
    const auto discard_value = [&max_depth](int depth, Json::parse_event_t event, Json& /*value*/) {
      max_depth = std::max(max_depth, depth);
      return event == Json::parse_event_t::object_start ||
             event == Json::parse_event_t::array_start;
    };
    std::ignore = Json::parse(message_.body, discard_value, /*allow_exceptions=*/false);
    if (max_depth > kMaxBodyDepth) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the body has more than {} levels of arrays and objects", kMaxBodyDepth);
    }
    Result<Json> body = parse_json_object(message_.body);
    if (!body) return forward_error(body);
    request_.body = std::move(*body);
    return {};
  }

  Manager& manager_;
  const HttpRequest& message_;
  ApiRequest request_;
  Route route_{};
  ApiPrincipal principal_;
  std::optional<std::string> authentication_failure_;
};

}  // namespace

ApiServer::ApiServer(Manager& manager, AuditLog audit_log)
    : manager_(manager), audit_log_(std::move(audit_log)) {}

Status ApiServer::start_listening(const Address& address) {
  auto server = start_http_server(
      address, {.thread_count = kThreadCount,
                .max_connection_count = kMaxConnectionCount,
                .max_body_size = kMaxBodySize,
                .transfer_timeout = kTransferTimeout,
                .handle_request = std::bind_front(&ApiServer::handle_request, this)});
  if (!server) return forward_error(server);
  server_ = std::move(*server);
  return {};
}

void ApiServer::add_metrics(MetricSet& metrics) const {
  for (const size_t digit : {2, 4, 5}) {
    metrics.add_counter("manager_responses_total", "HTTP responses of the REST API.",
                        response_counts_[digit].load(), {{"status", fmt::format("{}xx", digit)}});
  }
  const AccessMetrics& access = manager_.access_metrics;
  metrics.add_counter("manager_authentication_failures_total",
                      "Requests with a missing, wrong, revoked or expired token.",
                      access.authentication_failure_count.load());
  metrics.add_counter("manager_lock_refusals_total",
                      "Requests of tokens that were refused because they endanger locked data.",
                      access.lock_refusal_count.load());
  metrics.add_gauge("manager_etcd_full", "1 if etcd refuses changes because of its space quota.",
                    manager_.unrecovered_store.is_full());
  metrics.add_gauge("manager_tokens", "Valid tokens.", access.valid_token_count.load());
  metrics.add_gauge("manager_expiring_tokens",
                    "Tokens that expire within 14 days, and were created for longer.",
                    access.expiring_token_count.load());
}

HttpResponse ApiServer::handle_request(const HttpRequest& message) {
  Exchange exchange(manager_, message);
  ApiResponse response = exchange.compute_response();
  exchange.append_audit_record(response, audit_log_);
  ++response_counts_.at(response.status / 100);
  return make_http_response(std::move(response));
}

}  // namespace pairstore
