// Bearer tokens. A named token is NAME~RANDOM, and only its hash is stored.
#pragma once

#include "manager/manager.h"

namespace pairstore {

// Each role includes the earlier ones.
enum class Role : uint8_t { kAnonymous, kHost, kReadOnly, kAdministrator };

std::string_view format_role(Role role);

struct ApiPrincipal {
  std::string name;  // Of the token or the host.
  Role role = Role::kAnonymous;
};

// An unknown token gives an anonymous principal. An error means that the store is unavailable,
// or that needs_pool is true and no pool can confirm a named token.
Result<ApiPrincipal> authenticate_token(Manager& manager, const std::string& token,
                                        bool needs_pool);

}  // namespace pairstore
