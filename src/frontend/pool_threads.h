#pragma once

#include <deque>

#include "base/lifetime_guard.h"
#include "frontend/connection_placer.h"
#include "frontend/pool_port.h"
#include "pool/requests/write_preparer.h"
#include "runtime/runtime.h"

namespace pairstore {

// What the connections of all protocols share on one thread, for one pool. Only that thread may use
// the members after thread.
struct alignas(64) ThreadContext {
  Runtime& runtime;
  WorkerLoop* thread;  // Null for the pool's loop.
  std::optional<MemoryBudget> budget;
  WritePreparer preparer;
  std::optional<Epoch> epoch;  // Absent while the pool is not served.
};

// The threads on which a pool's host connections run: the front-end threads, and its loop, which
// the methods are for.
class PoolThreads {
 public:
  // The parts that the port's memory budget must have.
  static size_t get_budget_part_count(size_t thread_count) { return thread_count + 2; }

  // See ConnectionPlacer for is_forced.
  PoolThreads(Runtime& runtime, PoolPort& port, std::vector<FrontEndThread> threads,
              bool is_forced);
  PoolThreads(const PoolThreads&) = delete;
  PoolThreads& operator=(const PoolThreads&) = delete;
  ~PoolThreads();

  [[nodiscard]] bool has_front_end_threads() const { return !threads_.empty(); }
  // One for each front-end thread, and then the loop's.
  std::deque<ThreadContext>& get_contexts() { return contexts_; }
  [[nodiscard]] size_t get_context_index(ConnectionPlacer::Location location) const {
    return location.value_or(threads_.size());
  }
  ConnectionPlacer& get_placer() { return placer_; }

  // Passes the port's write parameters and its epoch to the threads, if they have changed. Call it
  // when serving starts or stops, and after a batch of requests.
  void publish_write_parameters();
  [[nodiscard]] bool is_published_epoch(Epoch epoch) const {
    return parameters_ && parameters_->epoch == epoch;
  }

 private:
  PoolPort& port_;
  std::vector<FrontEndThread> threads_;
  std::deque<ThreadContext> contexts_;
  ConnectionPlacer placer_;
  std::shared_ptr<const WriteParameters> parameters_;
  LifetimeGuard lifetime_;
};

}  // namespace pairstore
