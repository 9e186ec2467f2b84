// This machine's identity. For processes on Linux only, because it bypasses Runtime.
#pragma once

#include <string>

#include "protocol/writer_identity.h"

namespace pairstore {

struct LocalMachine {
  std::string node_name;
  std::string machine_id;  // Confidential. Empty in a container without /etc/machine-id.
  std::string boot_id;

  // These return the PoolClientOptions of a client that is not a gateway.
  [[nodiscard]] WriterIdentity get_identity() const;
  [[nodiscard]] std::string get_origin() const;
};

// Reads the machine once per process, so that all clients of a process have one identity.
const LocalMachine& read_local_machine();

}  // namespace pairstore
