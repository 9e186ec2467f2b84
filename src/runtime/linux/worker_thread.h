#pragma once

#include "runtime/linux/uring_runtime.h"

namespace pairstore {

// Runs worker on a new thread.
Result<std::unique_ptr<WorkerLoop>> start_worker_thread(UringRuntime& parent,
                                                        std::unique_ptr<UringRuntime> worker);

// Implements Runtime::share_worker() for the loop parent.
std::unique_ptr<WorkerLoop> share_worker_thread(UringRuntime& parent, UringRuntime& worker);

}  // namespace pairstore
