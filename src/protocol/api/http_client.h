// The HTTP client, for the managers' API and for etcd.
#pragma once

#include <map>
#include <memory>
#include <string>

#include "base/error.h"
#include "base/types.h"
#include "runtime/network.h"

namespace pairstore {

// One blocking HTTP/1.1 connection, which carries any number of requests in turn. After an error
// it must be destroyed. Not thread-safe.
class HttpClient {
 public:
  struct Request {
    std::string method = "GET";
    std::string target;  // The percent-encoded path and query.
    std::map<std::string, std::string> headers;
    std::string body;
  };
  struct Response {
    int status = 0;
    std::string body;
    bool keeps_connection = false;  // Whether the server accepts another request on it.
  };

  // Uses HTTPS if address has TlsOptions, and then presents the certificate of identity, if any.
  static Result<std::unique_ptr<HttpClient>> connect(const Address& address, Duration timeout,
                                                     const TlsOptions* identity = nullptr);
  virtual ~HttpClient() = default;

  // Fails unless the whole response arrives within the timeout that connect() was given.
  virtual Result<Response> send_request(Request request) = 0;
};

// Sends request on a connection of its own.
Result<HttpClient::Response> send_http_request(const Address& address, Duration timeout,
                                               HttpClient::Request request);

}  // namespace pairstore
