// Creates every HTTP client, including those for etcd.
#pragma once

#include <httplib.h>

#include <memory>

#include "protocol/api/credentials.h"

namespace pairstore {

inline constexpr Duration kHttpConnectTimeout = std::chrono::seconds(2);

// Uses HTTPS if address has TlsOptions.
std::unique_ptr<httplib::Client> create_http_client(const Address& address, Duration timeout);

std::string describe_http_error(httplib::Error error);

}  // namespace pairstore
