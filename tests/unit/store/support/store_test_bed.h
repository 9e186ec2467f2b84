#pragma once

#include "simulation/runtime/world.h"
#include "store/store.h"
#include "unit/store/support/memory_disk_array.h"

namespace pairstore {

// Returns incompressible contents that are distinct for each value, and zeros for 0.
MemoryDiskArray::Block make_test_block(uint64_t value);
// Only the first random_size bytes are those of make_test_block().
MemoryDiskArray::Block make_compressible_block(uint64_t value, size_t random_size);
// Its size after compression is anything from a few bytes to a whole block, depending on value.
MemoryDiskArray::Block make_mixed_block(uint64_t value);

inline constexpr VolumeId kTestLineageId = 77;

// Lists the volumes of all writes as compressed.
inline void compress_all_volumes(CheckpointBatch& batch) {
  for (const BlockWrite& write : batch.writes)
    batch.compressed_volumes[write.volume_id] = kTestLineageId;
  for (const CheckpointBatch& later : batch.later_batches) {
    for (const BlockWrite& write : later.writes)
      batch.compressed_volumes[write.volume_id] = kTestLineageId;
  }
}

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
  // Applies to later environments.
  void enable_encryption();
  // Returns block as the journal would hold it.
  MemoryDiskArray::Block encrypt_block(MemoryDiskArray::Block block, uint64_t block_index);
  // Returns whether request_checkpoint has run since the last call.
  bool take_checkpoint_request() { return std::exchange(is_checkpoint_requested_, false); }

 private:
  Runtime& runtime_ = add_process("controller");
  ClusterConfig cluster_;
  MemoryDiskArray disks_;
  std::vector<std::unique_ptr<WorkerLoop>> threads_;
  EncoderThreads encoder_threads_;
  CipherFactory make_cipher_;
  std::unique_ptr<DataCipher> cipher_;
  bool is_checkpoint_requested_ = false;
};

}  // namespace pairstore
