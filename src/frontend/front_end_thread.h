#pragma once

#include <atomic>
#include <memory>

#include "runtime/worker_loop.h"

namespace pairstore {

// One pool's handle of a thread that serves host connections for all pools of a controller.
struct FrontEndThread {
  std::unique_ptr<WorkerLoop> loop;  // Its parent is the pool's loop.
  std::atomic<int64_t>& load;        // Of all pools. See ConnectionPlacer.
};

}  // namespace pairstore
