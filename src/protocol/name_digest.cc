#include "protocol/name_digest.h"

#include <xxhash.h>

namespace pairstore {

uint64_t compute_name_digest(std::string_view volume_name) {
  return XXH3_64bits(volume_name.data(), volume_name.size());
}

}  // namespace pairstore
