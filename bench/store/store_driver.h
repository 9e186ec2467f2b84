// Plays the checkpointer for the store benchmarks.
#pragma once

#include "cli/bench/fast_random.h"
#include "cli/bench/latency_histogram.h"
#include "runtime/linux/uring_runtime.h"
#include "store/store.h"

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

class StoreDriver {
 public:
  static constexpr uint64_t kBatchBlocks = 8192;
  static constexpr VolumeId kVolumeCount = 8;

  static ClusterConfig make_cluster_config(uint64_t capacity_bytes);

  // The driver writes to block_count blocks, which are divided evenly among the volumes.
  StoreDriver(UringRuntime& runtime, DiskArray& disks, const ClusterConfig& cluster,
              uint64_t block_count);

  // Opens the last root in a new store, and returns the time that this takes. The previous store
  // stays allocated: as in a takeover, the new one must not pay for the freeing of its memory.
  Duration reopen_store();
  void destroy_previous_store() { previous_store_.reset(); }
  void write_sequentially();
  // Commits one batch of kBatchBlocks random writes, and returns the count of distinct blocks.
  uint64_t write_random_batch(bool is_skewed);
  void commit_batch(const CheckpointBatch& batch);
  // Commits empty batches while the store requests them.
  void finish_background_work();
  // Returns the stamp in the block's first word.
  Task<uint64_t> read_stamp(uint64_t block_number);

  // Makes the driver record the stamp that each block was last written with.
  void enable_stamp_recording() { stamps_.resize(block_count_); }
  [[nodiscard]] uint64_t get_recorded_stamp(uint64_t block_number) const {
    return stamps_[block_number];
  }
  // Returns the CPU times of the event loop iterations in checkpoints since the previous call.
  LatencyHistogram take_iteration_times() { return std::exchange(iteration_times_, {}); }
  [[nodiscard]] uint64_t get_block_count() const { return block_count_; }
  [[nodiscard]] size_t get_root_size() const { return root_.size(); }
  [[nodiscard]] uint64_t get_extra_commit_count() const { return extra_commit_count_; }

 private:
  [[nodiscard]] BlockRange locate_block(uint64_t block_number) const;
  void write_blocks(std::span<const uint64_t> block_numbers);
  Task<> commit_root(std::string root);

  UringRuntime& runtime_;
  DiskArray& disks_;
  const ClusterConfig& cluster_;
  uint64_t block_count_;
  FastRandom random_{1};
  std::vector<uint64_t> payload_;  // Incompressible.
  std::vector<uint64_t> stamps_;
  std::string root_;
  LatencyHistogram iteration_times_;
  bool is_checkpoint_requested_ = false;
  uint64_t extra_commit_count_ = 0;
  std::unique_ptr<Store> previous_store_;
  std::unique_ptr<Store> store_;
};

}  // namespace pairstore
