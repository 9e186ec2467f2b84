// Plays the checkpointer for the store benchmarks.
#pragma once

#include "cli/bench/fast_random.h"
#include "cli/bench/latency_histogram.h"
#include "runtime/linux/uring_runtime.h"
#include "store/worker/store_proxy.h"

namespace pairstore {

// Prints the error and exits if there is one.
template <typename T>
T get_value_or_exit(Result<T> result) {
  if (!result) {
    fmt::print(stderr, "error: {}\n", result.error().message);
    std::exit(1);
  }
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

Duration get_thread_cpu_time();

// Drives a StoreProxy with its worker and encoder threads, from the caller's event loop.
class StoreDriver {
 public:
  static constexpr VolumeId kVolumeCount = 8;

  struct Options {
    uint64_t block_count = 0;   // The blocks to write to, divided evenly among the volumes.
    uint64_t batch_blocks = 0;  // Before overwrites within a batch are removed.
    uint64_t blocks_per_write = 1;
    size_t encoder_count = 0;
    bool is_skewed = false;
  };

  static ClusterConfig make_cluster_config(uint64_t capacity_bytes, uint64_t batch_blocks,
                                           size_t shelf_count);

  StoreDriver(UringRuntime& runtime, ShelfReservation& reservation, const ClusterConfig& cluster,
              Options options);

  void write_sequentially();
  // Commits one batch of random writes, and returns the count of distinct blocks.
  uint64_t write_random_batch();
  // Returns the stamp in the block's first word.
  Task<uint64_t> read_stamp(uint64_t block_number);

  // Returns the stamp that the block was last written with.
  [[nodiscard]] uint64_t get_recorded_stamp(uint64_t block_number) const {
    return ring_[ring_indexes_[block_number] * (kBlockSize / sizeof(uint64_t))];
  }
  [[nodiscard]] uint64_t get_block_count() const { return options_.block_count; }
  [[nodiscard]] uint64_t get_extra_commit_count() const { return extra_commit_count_; }
  [[nodiscard]] StoreAppendedBytes get_appended_bytes() const {
    return store_->get_usage().appended_bytes;
  }
  // These exclude the time of polling.
  [[nodiscard]] Duration get_worker_busy_time();
  [[nodiscard]] Duration get_encoder_busy_time();

 private:
  [[nodiscard]] BlockRange locate_block(uint64_t block_number) const;
  void write_blocks(std::span<const uint64_t> block_numbers);
  Task<> commit_root(std::string root);

  UringRuntime& runtime_;
  Options options_;
  FastRandom random_{1};
  // Incompressible, and as large as a journal region, so that its blocks are in no CPU cache.
  std::vector<uint64_t> ring_;
  std::vector<uint32_t> ring_checksums_;  // Of each block.
  uint64_t written_block_count_ = 0;
  std::vector<uint64_t> ring_indexes_;  // By block number, of its last write.
  uint64_t extra_commit_count_ = 0;
  StoreWorker worker_;
  std::unique_ptr<Store> store_;
};

}  // namespace pairstore
