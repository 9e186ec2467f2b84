#pragma once

#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>

#include "base/bytes.h"
#include "telemetry/http/http_message.h"

namespace pairstore {

// Parses one HTTP/1 request incrementally, in bounded memory.
class HttpRequestParser {
 public:
  explicit HttpRequestParser(size_t max_body_size);

  // Returns the consumed size. The next call must pass the rest again. Requires !is_done().
  size_t parse_bytes(ByteSpan data);
  // Whether the request is complete or has an error.
  [[nodiscard]] bool is_done() const { return request_.error || parser_.is_done(); }
  [[nodiscard]] HttpRequest& get_request() { return request_; }

 private:
  void copy_header();
  [[nodiscard]] HttpError describe_error(const boost::beast::error_code& error) const;

  size_t max_body_size_;
  size_t header_size_ = 0;  // As far as it has been consumed.
  boost::beast::http::request_parser<boost::beast::http::string_body> parser_;
  HttpRequest request_;
};

}  // namespace pairstore
