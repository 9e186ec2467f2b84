// The file of `pairstore apply`. docs/apply.md describes it.
#pragma once

#include "protocol/api/json.h"

namespace pairstore {

// Each object has the members of the API's description that the file gives, and so a "name". A
// volume's "hosts" and "host_groups" are its mappings.
struct Manifest {
  std::vector<Json> hosts;
  std::vector<Json> volumes;
  std::vector<Json> groups;
  std::vector<Json> schedules;
};

Result<Manifest> load_manifest(const std::string& path);

}  // namespace pairstore
