#include "manager/api_server.h"

#include <absl/strings/match.h>

#include "api/http_transport.h"
#include "config/units.h"
#include "manager/route.h"

namespace pairstore {
namespace {

using HandlerResponse = httplib::Server::HandlerResponse;

constexpr size_t kThreadCount = 128;
constexpr size_t kMaxBodySize = 64 * kKiB;
// Bounds the recursion of code that copies or prints a body.
constexpr ptrdiff_t kMaxBodyContainerCount = 64;
constexpr size_t kMaxRequestIdLength = 128;
constexpr size_t kMaxAuditedTextLength = 512;
constexpr Duration kSocketTimeout = std::chrono::seconds(5);
constexpr int kUnauthorizedStatus = 401;
// The console may load only its own files, and cannot turn a string into markup or code.
constexpr const char* kContentSecurityPolicy =
    "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; "
    "base-uri 'none'; form-action 'none'; frame-ancestors 'none'; "
    "require-trusted-types-for 'script'; trusted-types 'none'";

std::string get_encoded_path(const httplib::Request& message) {
  return message.target.substr(0, message.target.find('?'));
}

void write_response(const ApiResponse& response, httplib::Response& message) {
  message.status = response.status;
  message.set_content(response.body, response.content_type);
  message.set_header("Cache-Control", "no-store");
  message.set_header("Content-Security-Policy", kContentSecurityPolicy);
  message.set_header("X-Content-Type-Options", "nosniff");
  if (response.status == kUnauthorizedStatus) message.set_header("WWW-Authenticate", "Bearer");
}

// Otherwise the library answers a browser with Brotli at its highest quality, which takes 5 s for a
// list of 9,000 volumes. It has no option for this, but its own Request object is not const.
void disable_compression(const httplib::Request& message) {
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast)
  const_cast<httplib::Request&>(message).headers.erase("Accept-Encoding");
}

// One request, from its headers to its audit record.
class Exchange {
 public:
  Exchange(Manager& manager, const httplib::Request& message)
      : manager_(manager),
        message_(message),
        request_{.method = message.method,
                 .path = get_encoded_path(message),
                 .parameters = {message.params.begin(), message.params.end()}} {}

  ApiResponse compute_response() try {
    const Result<ApiResponse> response = dispatch_request();
    return response ? *response : make_error_response(response.error());
  } catch (const std::exception& error) {  // For example, a stored record is malformed.
    return make_error_response({ErrorCode::kIoError, error.what()});
  }

  void send_response(const ApiResponse& response, const AuditLog& audit_log,
                     httplib::Response& reply) const {
    write_response(response, reply);
    const bool is_error = response.status >= 400;
    if (request_.method == "GET" && !is_error) return;
    Json record{{"client", message_.remote_addr},
                {"principal", principal_.name},
                {"role", format_role(principal_.role)},
                {"method", request_.method.substr(0, kMaxAuditedTextLength)},
                {"path", request_.path.substr(0, kMaxAuditedTextLength)},
                {"status", response.status}};
    if (principal_.role == Role::kAdministrator) record["body"] = request_.body;
    if (is_error) {
      record["error"] = parse_response(response).error().message.substr(0, kMaxAuditedTextLength);
    }
    audit_log.append_record(record);
  }

 private:
  Result<ApiResponse> dispatch_request() {
    const Result<Route> route = match_route(request_);
    if (!route) return forward_error(route);
    if (route->required_role != Role::kAnonymous) {
      if (const Status status = authenticate_client(); !status) return forward_error(status);
    }
    if (principal_.role < route->required_role) return make_refusal(route->required_role);
    if (const Status parsed = parse_request(); !parsed) return forward_error(parsed);
    request_.token_name = principal_.name;
    request_.token_role = format_role(principal_.role);
    return route->handle(manager_, request_);
  }

  Status authenticate_client() {
    constexpr const char* kScheme = "Bearer ";
    const std::string header = message_.get_header_value("Authorization");
    if (!absl::StartsWithIgnoreCase(header, kScheme)) return {};
    const Result<ApiPrincipal> principal =
        authenticate_token(manager_, header.substr(std::strlen(kScheme)));
    if (!principal) return forward_error(principal);
    principal_ = *principal;
    if (principal_.role == Role::kHost) request_.host_name = principal_.name;
    return {};
  }

  ApiResponse make_refusal(Role required_role) const {
    if (principal_.role != Role::kAnonymous) {
      return make_error_response(
          {ErrorCode::kPermissionDenied,
           fmt::format("token '{}' is {}, but this request needs the role {}", principal_.name,
                       format_role(principal_.role), format_role(required_role))});
    }
    ApiResponse response = make_error_response(
        {ErrorCode::kPermissionDenied,
         "the bearer token is missing, wrong or revoked; check secret_file, or get a token from "
         "`pairstore token create`"});
    response.status = kUnauthorizedStatus;
    return response;
  }

  Status parse_request() {
    if (message_.has_header(kTimeoutHeader)) {
      const Result<Duration> timeout = parse_duration(message_.get_header_value(kTimeoutHeader));
      if (!timeout) return forward_error(timeout);
      request_.timeout = std::min(*timeout, kMaxApiTimeout);
    }
    const std::string key = message_.get_header_value(kRequestIdHeader);
    if (key.size() > kMaxRequestIdLength) {
      return make_error(ErrorCode::kInvalidArgument, "{} has {} characters; the limit is {}",
                        kRequestIdHeader, key.size(), kMaxRequestIdLength);
    }
    // A key that is reused for a different request must not suppress it.
    if (!key.empty()) {
      request_.id = hash_token(
          fmt::format("{}\n{} {}\n{}", key, request_.method, request_.path, message_.body));
    }
    if (message_.body.empty()) return {};
    if (std::ranges::count(message_.body, '[') + std::ranges::count(message_.body, '{') >
        kMaxBodyContainerCount) {
      return make_error(ErrorCode::kInvalidArgument, "the body has more than {} arrays and objects",
                        kMaxBodyContainerCount);
    }
    Result<Json> body = parse_json_object(message_.body);
    if (!body) return forward_error(body);
    request_.body = std::move(*body);
    return {};
  }

  Manager& manager_;
  const httplib::Request& message_;
  ApiRequest request_;
  ApiPrincipal principal_;
};

}  // namespace

ApiServer::ApiServer(Manager& manager, AuditLog audit_log)
    : manager_(manager), audit_log_(std::move(audit_log)) {}

ApiServer::~ApiServer() = default;

Status ApiServer::start_listening(const Address& address) {
  auto server = create_http_server(address);
  if (!server) return forward_error(server);
  server_ = std::move(*server);
  server_->set_payload_max_length(kMaxBodySize);
  install_handlers();
  auto thread = start_http_server(*server_, address, kThreadCount, kSocketTimeout);
  if (!thread) return forward_error(thread);
  accept_thread_ = std::move(*thread);
  return {};
}

void ApiServer::add_metrics(MetricSet& metrics) const {
  for (const size_t digit : {2, 4, 5}) {
    metrics.add_counter("manager_responses_total", "HTTP responses of the REST API.",
                        response_counts_[digit].load(), {{"status", fmt::format("{}xx", digit)}});
  }
}

void ApiServer::install_handlers() {
  server_->set_logger([this](const httplib::Request&, const httplib::Response& reply) {
    ++response_counts_.at(reply.status / 100);
  });
  const auto handle_request = [this](const httplib::Request& message, httplib::Response& reply) {
    disable_compression(message);
    Exchange exchange(manager_, message);
    exchange.send_response(exchange.compute_response(), audit_log_, reply);
  };
  // Runs before the body is read. The library does not bound a chunked or compressed body, and
  // without Content-Length it would wait for the end of the connection.
  server_->set_pre_routing_handler([=](const httplib::Request& message, httplib::Response& reply) {
    if (message.has_header("Transfer-Encoding") || message.has_header("Content-Encoding")) {
      reply.status = 411;
    } else if (message.method == "GET" || !message.has_header("Content-Length")) {
      handle_request(message, reply);
    } else {
      return HandlerResponse::Unhandled;
    }
    return HandlerResponse::Handled;
  });
  const httplib::Server::Handler handler = handle_request;
  server_->Post(".*", handler).Put(".*", handler).Patch(".*", handler).Delete(".*", handler);

  const httplib::Server::HandlerWithResponse explain_error = [this](const httplib::Request& message,
                                                                    httplib::Response& reply) {
    if (!reply.body.empty()) return HandlerResponse::Unhandled;
    ApiResponse response = make_error_response(
        {ErrorCode::kInvalidArgument,
         fmt::format("malformed HTTP request; a body needs a Content-Length of at most {} and "
                     "no encoding",
                     kMaxBodySize)});
    response.status = reply.status;
    Exchange(manager_, message).send_response(response, audit_log_, reply);
    return HandlerResponse::Handled;
  };
  server_->set_error_handler(explain_error);
}

}  // namespace pairstore
