#pragma once

#include <charconv>
#include <cstdint>
#include <string>

#include "base/error.h"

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

inline std::string format_credential_id(CredentialId id) { return fmt::format("{:016x}", id); }

inline Result<CredentialId> parse_credential_id(std::string_view text) {
  CredentialId id = 0;
  if (std::from_chars(text.begin(), text.end(), id, 16).ptr == text.end() && id != 0) return id;
  return make_error(ErrorCode::kInvalidArgument, "a credential ID has 16 hexadecimal digits");
}

}  // namespace pairstore
