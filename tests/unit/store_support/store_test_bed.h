#pragma once

#include "store/store.h"
#include "unit/store_support/memory_disk_array.h"
#include "unit/store_support/timer_runtime.h"

namespace pairstore {

// Returns incompressible contents that are distinct for each value, and zeros for 0.
MemoryDiskArray::Block make_test_block(uint64_t value);

// A simulated event loop, a cluster with one pool, and that pool's disks in memory.
class StoreTestBed {
 public:
  StoreTestBed(const PoolConfig& pool, uint64_t seed);

  Runtime& get_runtime() { return runtime_; }
  Settings& get_settings() { return cluster_.settings; }
  MemoryDiskArray& get_disks() { return disks_; }
  StoreEnvironment make_environment();
  // Returns whether request_checkpoint has run since the last call.
  bool take_checkpoint_request() { return std::exchange(is_checkpoint_requested_, false); }

  // Runs events until is_done returns true. Returns false if timeout passes first.
  bool run_until(const std::function<bool()>& is_done, Duration timeout = std::chrono::minutes(1));
  void run_for(Duration duration);

  // Aborts if the task does not end within the default timeout.
  template <typename T>
  T run_task(Task<T> task) {
    PAIRSTORE_CHECK(run_until([&] { return !task.is_running(); }));
    return task.take_result();
  }

 private:
  TimerRuntime runtime_;
  ClusterConfig cluster_;
  MemoryDiskArray disks_;
  bool is_checkpoint_requested_ = false;
};

}  // namespace pairstore
