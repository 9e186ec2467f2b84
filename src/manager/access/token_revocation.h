// Makes the revocation of a token effective in every node.
#pragma once

#include "manager/manager.h"

namespace pairstore {

struct Revocation {
  std::string token_name;
  uint64_t version = 0;                  // Of the deletion of the token's key.
  std::vector<std::string> ended_names;  // token_name and its descendants.
};

// For a revocation that the store has. Applies it at once in the pools that answer, and succeeds
// once it has applied it in all.
Status distribute_revocation(Manager& manager, const Revocation& revocation, Duration timeout);

// For a revocation that the store cannot take, because it is full. The pools restore it to the
// store later. Returns the first error of a pool, after it has applied it in all others.
Status distribute_unstored_revocation(Manager& manager, const Revocation& revocation,
                                      Duration timeout);

}  // namespace pairstore
