#pragma once

#include <map>
#include <optional>
#include <string>

namespace pairstore {

struct HttpError {
  int status;
  std::string message;
};

struct HttpRequest {
  // Returns an empty string if the header is absent.
  [[nodiscard]] std::string get_header(std::string_view name) const;

  std::string client_host;
  std::string method;
  std::string path;                            // Percent-encoded.
  std::string query;                           // Percent-encoded, without the '?'.
  std::map<std::string, std::string> headers;  // By lower-case name.
  std::string body;
  // Set if the request is malformed or exceeds a limit. The members above may then be incomplete.
  std::optional<HttpError> error;
};

struct HttpResponse {
  int status = 200;
  std::map<std::string, std::string> headers;
  std::string body;
};

// Adds Content-Length and `Connection: close`.
std::string encode_http_response(const HttpRequest& request, const HttpResponse& response);

}  // namespace pairstore
