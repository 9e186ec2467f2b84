// PeerWrites over one file for each gateway and volume, in the user's directory in /dev/shm.
#pragma once

#include <memory>
#include <string_view>

#include "base/error.h"
#include "host/nbd/peer_writes.h"
#include "runtime/clock.h"

namespace pairstore {

// The peers are the gateways with equal boot_id and volume_uuid. clock is CLOCK_MONOTONIC.
Result<std::unique_ptr<nbd::PeerWrites>> open_peer_write_files(Clock& clock, uint64_t boot_id,
                                                               std::string_view volume_uuid);

// Removes the files that killed gateways have left, for all volumes.
void remove_stale_peer_write_files();

}  // namespace pairstore
