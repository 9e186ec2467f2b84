#pragma once

#include <array>
#include <cstdint>
#include <string_view>
#include <utility>

namespace pairstore {

// Each role includes the earlier ones. docs/tokens.md lists what each may do.
enum class Role : uint8_t { kAnonymous, kHost, kReadOnly, kBackup, kOperator, kAdministrator };

inline constexpr std::array kTokenRoles{Role::kReadOnly, Role::kBackup, Role::kOperator,
                                        Role::kAdministrator};

constexpr std::string_view format_role(Role role) {
  return std::array{
      "anonymous", "host", "read-only", "backup", "operator", "administrator"}[std::to_underlying(
      role)];
}

// Returns kAnonymous unless name is that of one of kTokenRoles.
constexpr Role parse_token_role(std::string_view name) {
  for (const Role role : kTokenRoles) {
    if (format_role(role) == name) return role;
  }
  return Role::kAnonymous;
}

}  // namespace pairstore
