#pragma once

#include <cstdint>
#include <string>

namespace pairstore {

using CredentialId = uint64_t;

// Every holder of the cluster secret acts as this one host, which may do everything.
inline constexpr CredentialId kAdministratorCredentialId = 0;
inline constexpr std::string_view kAdministratorHostName = "administrator";

// The authenticated identity of a connection's client.
struct Principal {
  std::string host_name{kAdministratorHostName};
  CredentialId credential_id = kAdministratorCredentialId;

  [[nodiscard]] bool is_administrator() const {
    return credential_id == kAdministratorCredentialId;
  }
};

}  // namespace pairstore
