// Creates every HTTP server and client, including those for etcd.
#pragma once

#include <httplib.h>

#include <memory>

#include "api/credentials.h"

namespace pairstore {

inline constexpr Duration kHttpConnectTimeout = std::chrono::seconds(2);

// With empty tls_files, these use plain HTTP.
Result<std::unique_ptr<httplib::Server>> create_http_server(const TlsFiles& tls_files);
std::unique_ptr<httplib::Client> create_http_client(const Address& address,
                                                    const TlsFiles& tls_files, Duration timeout);

}  // namespace pairstore
