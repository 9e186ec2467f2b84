#pragma once

#include <map>
#include <string>

#include "config/cluster_config.h"

namespace pairstore {

inline constexpr char kHostTokenSeparator = '+';

// Returns the bearer token that every holder of principal's handshake key can compute. That of a
// registered host starts with its name and its credential ID.
std::string derive_token(const Principal& principal, std::string_view handshake_key);
// Returns the keys and values of the host file's [host] table that derive from cluster_secret.
std::map<std::string, std::string> derive_host_secrets(std::string_view cluster_secret,
                                                       const Principal& host, bool has_iqn);
// Returns the SHA-256 of token, in hexadecimal.
std::string hash_token(std::string_view token);
std::string generate_random_hex(size_t byte_count);

}  // namespace pairstore
