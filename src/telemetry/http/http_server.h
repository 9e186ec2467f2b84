#pragma once

#include <functional>

#include "runtime/network.h"
#include "telemetry/http/http_message.h"

namespace pairstore {

struct HttpServerOptions {
  size_t thread_count = 1;
  // At this count, a new connection replaces the oldest one that does not wait for handle_request.
  size_t max_connection_count = 1;
  size_t max_body_size = 0;
  // For a client to send its whole request, and again to receive the whole response.
  Duration transfer_timeout;
  // Runs on any of the threads, also for a request that has an error.
  std::function<HttpResponse(const HttpRequest&)> handle_request;
};

// Answers one request per connection until it is destroyed. An event loop of its own does all the
// network I/O, so a slow client occupies no thread.
class HttpServer {
 public:
  // Waits for the running calls of handle_request.
  virtual ~HttpServer() = default;
};

// Serves HTTPS if address has TlsOptions.
Result<std::unique_ptr<HttpServer>> start_http_server(const Address& address,
                                                      HttpServerOptions options);

}  // namespace pairstore
