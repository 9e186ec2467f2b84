// This machine's identity. For processes on Linux only, because it bypasses Runtime.
#pragma once

#include <string>

namespace pairstore {

struct LocalMachine {
  std::string node_name;
  std::string machine_id;  // Empty in a container without /etc/machine-id.

  // Returns PoolClientOptions::origin for a client that is not a gateway.
  [[nodiscard]] std::string get_origin() const;
};

LocalMachine read_local_machine();

}  // namespace pairstore
