#pragma once

#include <map>

#include "config/principal.h"

namespace pairstore {

// The credentials of one host that are linked by rotations with an overlap. Every pool that accepts
// one of them has the host's sessions and fences of the others.
class CredentialHistory {
 public:
  // Call when a session that worked under old_id has worked under new_id.
  void record_overlap(CredentialId old_id, CredentialId new_id) {
    const CredentialId old_root_id = find_root(old_id);
    const CredentialId new_root_id = find_root(new_id);
    if (old_root_id != new_root_id) parent_ids_[new_root_id] = old_root_id;
  }

  [[nodiscard]] bool are_linked(CredentialId first_id, CredentialId second_id) const {
    return find_root(first_id) == find_root(second_id);
  }

 private:
  [[nodiscard]] CredentialId find_root(CredentialId credential_id) const {
    while (parent_ids_.contains(credential_id)) credential_id = parent_ids_.at(credential_id);
    return credential_id;
  }

  std::map<CredentialId, CredentialId> parent_ids_;  // A disjoint-set forest.
};

}  // namespace pairstore
