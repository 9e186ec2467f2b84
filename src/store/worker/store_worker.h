#pragma once

#include "base/task.h"
#include "shelf/client/shelf_client.h"
#include "store/host_latencies.h"
#include "store/store.h"

namespace pairstore {

// An event loop on which a controller runs part of a pool's store, and what that loop keeps between
// epochs. It stays connected to the shelves, so that a takeover waits for no handshake.
class StoreThread {
 public:
  struct State {
    ShelfClients shelves;
    Task<> cache_release_task;
  };

  StoreThread(std::unique_ptr<WorkerLoop> loop, const PoolLocator& pool,
              ShelfRole role = ShelfRole::kTransfer)
      : loop_(std::move(loop)) {
    loop_->post_to_worker([this, pool, role] {
      state_.shelves = connect_to_shelves(loop_->get_runtime(), pool, std::nullopt, role);
    });
  }
  StoreThread(const StoreThread&) = delete;
  StoreThread& operator=(const StoreThread&) = delete;
  ~StoreThread() {
    loop_->run_on_worker([this] { state_ = {}; });
  }

  [[nodiscard]] WorkerLoop& get_loop() const { return *loop_; }
  // Only for this thread.
  [[nodiscard]] State& get_state() { return state_; }

 private:
  std::unique_ptr<WorkerLoop> loop_;
  State state_;
};

// The thread that writes a pool's checkpoints, and its reader threads. It reads too if it has none.
class StoreWorker : public StoreThread {
 public:
  using StoreThread::StoreThread;

  // Threads are added before any store uses the worker.
  void add_encoder(std::unique_ptr<WorkerLoop> loop, const PoolLocator& pool) {
    encoders_.emplace_back(std::move(loop), pool);
  }
  void add_reader(std::unique_ptr<WorkerLoop> loop, const PoolLocator& pool) {
    readers_.emplace_back(std::move(loop), pool, ShelfRole::kDataReads);
  }
  [[nodiscard]] std::deque<StoreThread>& get_readers() { return readers_; }
  [[nodiscard]] std::deque<StoreThread>& get_encoders() { return encoders_; }
  [[nodiscard]] HostLatencies& get_host_latencies() { return host_latencies_; }

 private:
  HostLatencies host_latencies_;
  std::deque<StoreThread> readers_;
  std::deque<StoreThread> encoders_;
};

}  // namespace pairstore
