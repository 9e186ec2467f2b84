#include "telemetry/http/http_message.h"

#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include <boost/beast/http/status.hpp>

namespace pairstore {

std::string HttpRequest::get_header(std::string_view name) const {
  const auto entry = headers.find(absl::AsciiStrToLower(std::string(name)));
  return entry == headers.end() ? "" : entry->second;
}

std::string encode_http_response(const HttpRequest& request, const HttpResponse& response) {
  std::string text = fmt::format(
      "HTTP/1.1 {} {}\r\nConnection: close\r\nContent-Length: {}\r\n", response.status,
      obsolete_reason(boost::beast::http::int_to_status(response.status)), response.body.size());
  for (const auto& [name, value] : response.headers) text += fmt::format("{}: {}\r\n", name, value);
  text += "\r\n";
  if (request.method != "HEAD") text += response.body;
  return text;
}

}  // namespace pairstore
