#pragma once

#include "simulation/runtime/world.h"
#include "store/store.h"
#include "unit/store/support/memory_disk_array.h"

namespace pairstore {

// Returns incompressible contents that are distinct for each value, and zeros for 0.
MemoryDiskArray::Block make_test_block(uint64_t value);

// A simulated event loop, a cluster with one pool, and that pool's disks in memory.
class StoreTestBed : public simulation::World {
 public:
  StoreTestBed(const PoolConfig& pool, uint64_t seed, size_t shelf_count = kQuorumShelfCount);

  Runtime& get_runtime() { return runtime_; }
  Settings& get_settings() { return cluster_.settings; }
  MemoryDiskArray& get_disks() { return disks_; }
  // Later environments have this many encoder threads.
  void start_encoder_threads(size_t count);
  [[nodiscard]] size_t get_shelf_count() const { return cluster_.pairs[0].shelves.size(); }
  // Lists one more shelf in the cluster, installs its empty disks, and returns its index.
  size_t install_shelf();
  StoreEnvironment make_environment();
  // Returns whether request_checkpoint has run since the last call.
  bool take_checkpoint_request() { return std::exchange(is_checkpoint_requested_, false); }

 private:
  Runtime& runtime_ = add_process("controller");
  ClusterConfig cluster_;
  MemoryDiskArray disks_;
  std::vector<std::unique_ptr<WorkerLoop>> threads_;
  EncoderThreads encoder_threads_;
  bool is_checkpoint_requested_ = false;
};

}  // namespace pairstore
