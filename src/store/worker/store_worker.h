#pragma once

#include "base/task.h"
#include "shelf/client/shelf_client.h"

namespace pairstore {

// The event loop on which a controller runs a pool's store, and what that loop keeps between
// epochs. It stays connected to the shelves, so that a takeover waits for no handshake.
class StoreWorker {
 public:
  struct State {
    ShelfClients shelves;
    Task<> cache_release_task;
  };

  StoreWorker(std::unique_ptr<WorkerLoop> loop, const PoolLocator& pool) : loop_(std::move(loop)) {
    loop_->post_to_worker([this, pool] {
      state_.shelves = connect_to_shelves(loop_->get_runtime(), pool, std::nullopt);
    });
  }
  StoreWorker(const StoreWorker&) = delete;
  StoreWorker& operator=(const StoreWorker&) = delete;
  ~StoreWorker() {
    loop_->run_on_worker([this] { state_ = {}; });
  }

  [[nodiscard]] WorkerLoop& get_loop() const { return *loop_; }
  // Only for the worker.
  [[nodiscard]] State& get_state() { return state_; }

 private:
  std::unique_ptr<WorkerLoop> loop_;
  State state_;
};

}  // namespace pairstore
