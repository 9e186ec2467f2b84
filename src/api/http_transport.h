// Creates every HTTP server and client, including those for etcd.
#pragma once

#include <httplib.h>

#include <memory>

#include "api/credentials.h"

namespace pairstore {

inline constexpr Duration kHttpConnectTimeout = std::chrono::seconds(2);

// These use HTTPS if address has TlsOptions.
Result<std::unique_ptr<httplib::Server>> create_http_server(const Address& address);
std::unique_ptr<httplib::Client> create_http_client(const Address& address, Duration timeout);

std::string describe_http_error(httplib::Error error);

}  // namespace pairstore
