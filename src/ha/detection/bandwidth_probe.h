#pragma once

#include <atomic>

#include "runtime/condition.h"
#include "shelf/client/shelf_client.h"

namespace pairstore {

// Sends padded keepalives at 10 MiB/s to each shelf for 1.5 s, which touch no disk. Returns true if
// a majority keeps up. An idle controller cannot otherwise tell whether its bandwidth is capped.
// The pools of a controller share running_probe_count, and their concurrent probes share that rate.
Task<bool> probe_shelf_bandwidth(Clock& clock, ShelfClients& shelves,
                                 std::atomic<size_t>& running_probe_count);

}  // namespace pairstore
