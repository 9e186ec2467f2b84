// Bearer tokens. A named token is NAME~RANDOM, and only its hash is stored.
#pragma once

#include "catalog/key_value_store.h"

namespace pairstore {

// Each role includes the earlier ones.
enum class Role : uint8_t { kAnonymous, kReadOnly, kAdministrator };

std::string_view format_role(Role role);

struct ApiPrincipal {
  std::string name;  // Of the token.
  Role role = Role::kAnonymous;
};

// An unknown token gives an anonymous principal. An error means that store is unavailable.
Result<ApiPrincipal> authenticate_token(const ClusterConfig& config, KeyValueStore& store,
                                        const std::string& token);

}  // namespace pairstore
