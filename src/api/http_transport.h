// Creates every HTTP server and client, including those for etcd.
#pragma once

#include <httplib.h>

#include <memory>
#include <thread>

#include "api/credentials.h"

namespace pairstore {

inline constexpr Duration kHttpConnectTimeout = std::chrono::seconds(2);

// These use HTTPS if address has TlsOptions.
Result<std::unique_ptr<httplib::Server>> create_http_server(const Address& address);
std::unique_ptr<httplib::Client> create_http_client(const Address& address, Duration timeout);

std::string describe_http_error(httplib::Error error);

// Listens on address and answers one request per connection. Destroying the returned thread stops
// server, which must outlive it.
Result<std::jthread> start_http_server(httplib::Server& server, const Address& address,
                                       size_t thread_count, Duration socket_timeout);

}  // namespace pairstore
