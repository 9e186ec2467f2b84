#pragma once

#include <deque>

#include "config/cluster_config.h"
#include "frontend/front_end_thread.h"
#include "runtime/runtime.h"

namespace pairstore {

// The threads that all pools of a controller share. They run from its start, so a new owner starts
// none. The acceptor accepts and authenticates native connections, and the front-end threads serve
// those of hosts. The methods are for any of the pools' loops.
class SharedThreads {
 public:
  static Result<std::shared_ptr<SharedThreads>> start(Runtime& runtime, size_t front_end_count);

  [[nodiscard]] size_t get_front_end_count() const { return front_ends_.size(); }
  // The results are for the loop of runtime, and must not outlive this object.
  std::unique_ptr<WorkerLoop> share_acceptor(Runtime& runtime) const {
    return runtime.share_worker(*acceptor_);
  }
  // Each pool's list starts at another thread, because its first ones are the first to get load.
  std::vector<FrontEndThread> share_front_ends(Runtime& runtime, const PoolLocator& pool);

 private:
  struct FrontEnd {
    std::atomic<int64_t> load = 0;
    std::unique_ptr<WorkerLoop> loop;
  };

  std::deque<FrontEnd> front_ends_;
  std::unique_ptr<WorkerLoop> acceptor_;
};

}  // namespace pairstore
