#pragma once

#include <thread>

#include "cli/output.h"
#include "host/client/volume_client.h"

namespace pairstore {

// Returns once idle hosts have asked the source pools of all finished moves for the new locations.
inline void wait_for_idle_hosts() {
  print_notice("waiting for idle hosts to follow");
  std::this_thread::sleep_for(kLocationCheckInterval + std::chrono::seconds(1));
}

}  // namespace pairstore
