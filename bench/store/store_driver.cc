#include "store_driver.h"

#include <algorithm>
#include <ctime>
#include <numeric>

#include "cli/bench/traffic_shape.h"
#include "config/topology.h"
#include "store/log/log_store.h"

namespace pairstore {
namespace {

constexpr size_t kWordsPerBlock = kBlockSize / sizeof(uint64_t);

}  // namespace

Duration get_thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

ClusterConfig StoreDriver::make_cluster_config(uint64_t capacity_bytes) {
  ClusterConfig cluster;
  PairConfig& pair = cluster.pairs.emplace_back();
  pair.journal_size_bytes = 8 * kBatchBlocks * kBlockSize;
  PoolConfig& pool =
      pair.pools.emplace_back(PoolConfig{.name = "pool", .capacity_bytes = capacity_bytes});
  pool.data_disk_size_bytes = get_default_data_disk_size(capacity_bytes, pool.data_disks_per_shelf);
  return cluster;
}

StoreDriver::StoreDriver(UringRuntime& runtime, DiskArray& disks, const ClusterConfig& cluster,
                         uint64_t block_count)
    : runtime_(runtime),
      disks_(disks),
      cluster_(cluster),
      block_count_(align_down(block_count, kVolumeCount)),
      payload_(kBatchBlocks * kWordsPerBlock) {
  std::ranges::generate(payload_, [this] { return random_.generate_word(); });
  reopen_store();
}

Duration StoreDriver::reopen_store() {
  previous_store_ = std::move(store_);
  const auto start_time = std::chrono::steady_clock::now();
  store_ = std::make_unique<LogStore>(
      StoreEnvironment{.runtime = runtime_,
                       .disks = disks_,
                       .pool = {.cluster = &cluster_},
                       .logger = Logger("store"),
                       .request_checkpoint = [this] { is_checkpoint_requested_ = true; },
                       .commit_root = std::bind_front(&StoreDriver::commit_root, this)});
  get_value_or_exit(runtime_.run_task(store_->open(root_)));
  return std::chrono::steady_clock::now() - start_time;
}

Task<> StoreDriver::commit_root(std::string root) {
  ++extra_commit_count_;
  root_ = std::move(root);
  co_return;
}

BlockRange StoreDriver::locate_block(uint64_t block_number) const {
  const uint64_t volume_blocks = block_count_ / kVolumeCount;
  return {static_cast<VolumeId>(1 + (block_number / volume_blocks)), block_number % volume_blocks,
          1};
}

void StoreDriver::write_sequentially() {
  for (uint64_t first = 0; first < block_count_; first += kBatchBlocks) {
    std::vector<uint64_t> block_numbers(std::min(kBatchBlocks, block_count_ - first));
    std::iota(block_numbers.begin(), block_numbers.end(), first);
    write_blocks(block_numbers);
  }
}

uint64_t StoreDriver::write_random_batch(bool is_skewed) {
  std::vector<uint64_t> block_numbers(kBatchBlocks);
  std::ranges::generate(block_numbers, [&] {
    return is_skewed ? pick_skewed_block(block_count_, random_)
                     : random_.generate_below(block_count_);
  });
  std::ranges::sort(block_numbers);
  block_numbers.erase(std::ranges::unique(block_numbers).begin(), block_numbers.end());
  write_blocks(block_numbers);
  return block_numbers.size();
}

void StoreDriver::write_blocks(std::span<const uint64_t> block_numbers) {
  CheckpointBatch batch;
  batch.writes.reserve(block_numbers.size());
  for (const uint64_t block_number : block_numbers) {
    uint64_t& stamp = payload_[batch.writes.size() * kWordsPerBlock];
    stamp = random_.generate_word();
    if (!stamps_.empty()) stamps_[block_number] = stamp;
    const BlockRange block = locate_block(block_number);
    batch.writes.push_back({block.volume_id, block.first_block, view_struct_bytes(stamp).data()});
  }
  commit_batch(batch);
}

void StoreDriver::commit_batch(const CheckpointBatch& batch) {
  Duration iteration_start = get_thread_cpu_time();
  Task<Result<std::string>> checkpoint = store_->write_checkpoint(batch);
  runtime_.run_until([&] {
    const Duration now = get_thread_cpu_time();
    iteration_times_.add_sample(now - std::exchange(iteration_start, now));
    return !checkpoint.is_running();
  });
  root_ = get_value_or_exit(checkpoint.take_result());
  store_->confirm_checkpoint();
}

void StoreDriver::finish_background_work() {
  while (std::exchange(is_checkpoint_requested_, false)) commit_batch({});
}

Task<uint64_t> StoreDriver::read_stamp(uint64_t block_number) {
  std::array<uint64_t, kWordsPerBlock> words;
  Completion<Status> completion;
  store_->read_blocks(locate_block(block_number), std::as_writable_bytes(std::span(words)),
                      completion.make_callback());
  const Status status = co_await completion;
  get_value_or_exit(status);
  co_return words[0];
}

}  // namespace pairstore
