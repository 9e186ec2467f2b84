#include "telemetry/http/request_parser.h"

#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include "base/types.h"

namespace pairstore {
namespace {

using ParseError = boost::beast::http::error;

constexpr size_t kMaxHeaderSize = 16 * kKiB;  // With the request line.

}  // namespace

HttpRequestParser::HttpRequestParser(size_t max_body_size) : max_body_size_(max_body_size) {
  parser_.header_limit(kMaxHeaderSize);
  parser_.body_limit(max_body_size);
}

size_t HttpRequestParser::parse_bytes(ByteSpan data) {
  boost::beast::error_code error;
  size_t consumed_size = 0;
  if (!parser_.is_header_done()) {
    // The library applies its limit to each call, and not to their sum.
    const size_t max_size = kMaxHeaderSize - header_size_;
    consumed_size =
        parser_.put(boost::asio::const_buffer(data.data(), std::min(data.size(), max_size)), error);
    header_size_ += consumed_size;
    if (error == ParseError::need_more && data.size() >= max_size) error = ParseError::header_limit;
    if (error != ParseError::need_more) copy_header();
  }
  if (const ByteSpan body = data.subspan(consumed_size); !error && !is_done() && !body.empty()) {
    consumed_size += parser_.put(boost::asio::const_buffer(body.data(), body.size()), error);
  }
  if (error && error != ParseError::need_more) request_.error = describe_error(error);
  if (parser_.is_done()) request_.body = std::move(parser_.get().body());
  return consumed_size;
}

void HttpRequestParser::copy_header() {
  const auto& message = parser_.get();
  const std::string_view target = message.target();
  request_.method = message.method_string();
  request_.path = target.substr(0, target.find('?'));
  if (target.contains('?')) request_.query = target.substr(request_.path.size() + 1);
  for (const auto& field : message) {
    request_.headers.emplace(absl::AsciiStrToLower(std::string(field.name_string())),
                             field.value());
  }
  if (request_.headers.contains("transfer-encoding") ||
      request_.headers.contains("content-encoding")) {
    request_.error = {411, "a body needs a Content-Length and no encoding"};
  }
}

HttpError HttpRequestParser::describe_error(const boost::beast::error_code& error) const {
  if (error == ParseError::header_limit) {
    return {431, fmt::format("the request line and headers exceed {} bytes", kMaxHeaderSize)};
  }
  if (error == ParseError::body_limit) {
    return {413, fmt::format("the body exceeds {} bytes", max_body_size_)};
  }
  return {400, "malformed HTTP request: " + error.message()};
}

}  // namespace pairstore
