#pragma once

#include "config/cluster_config.h"

namespace pairstore {

inline constexpr std::chrono::days kDefaultCertificateLifetime(3650);

// Creates the certificate authority if there is none, and a certificate for each node that lacks a
// valid one for its addresses or is due for renewal. Returns the names of the new certificates.
Result<std::vector<std::string>> create_missing_certificates(
    ClusterConfig config, Duration lifetime = kDefaultCertificateLifetime);

}  // namespace pairstore
