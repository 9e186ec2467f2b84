#pragma once

#include "manager/manager.h"
#include "protocol/api/roles.h"

namespace pairstore {

struct ApiPrincipal {
  std::string name;  // Of the token or the host.
  Role role = Role::kAnonymous;
  std::string token_id;      // Empty unless it is a named token.
  bool has_expired = false;  // The role is then kAnonymous.
};

// An unknown token gives an anonymous principal. An error means that it is unknown whether a token
// has been revoked. That needs the store and a pool, but with is_for_recovery, either a pool or the
// store and a pool's mailbox.
Result<ApiPrincipal> authenticate_token(Manager& manager, const std::string& token,
                                        bool is_for_recovery);

}  // namespace pairstore
