#pragma once

#include <string>

#include "config/cluster_config.h"

namespace pairstore {

// Paths of PEM files.
struct TlsFiles {
  std::string authority_certificate;
  std::string certificate;  // Optional for a client.
  std::string private_key;

  [[nodiscard]] bool is_enabled() const { return !authority_certificate.empty(); }
};

// Returns the bearer token that every holder of the cluster secret can compute.
std::string derive_administrator_token(const ClusterConfig& config);
// Returns the SHA-256 of token, in hexadecimal.
std::string hash_token(std::string_view token);
std::string generate_random_hex(size_t byte_count);

}  // namespace pairstore
