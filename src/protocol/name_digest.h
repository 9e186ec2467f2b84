// Lets a manager compare its catalog with a pool without listing the pool's volumes.
#pragma once

#include <cstdint>
#include <string_view>

namespace pairstore {

// As Query.volume_name, selects only QueryResult.name_digest and moving_names.
inline constexpr const char* kNameDigestSelector = "/name-digest";

// A pool's digest is the XOR of those of the volumes that it lists, or of which it lists a
// snapshot.
uint64_t compute_name_digest(std::string_view volume_name);

}  // namespace pairstore
