#include "store_driver.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <ctime>
#include <numeric>

#include "base/sector_checksum.h"
#include "cli/bench/traffic_shape.h"
#include "config/topology.h"

namespace pairstore {
namespace {

constexpr size_t kWordsPerBlock = kBlockSize / sizeof(uint64_t);
constexpr uint64_t kBatchesPerRing = 8;

Duration get_busy_time(WorkerLoop& loop) {
  return static_cast<UringRuntime&>(loop.get_runtime()).get_busy_time();
}

}  // namespace

Duration get_thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

ClusterConfig StoreDriver::make_cluster_config(uint64_t capacity_bytes, uint64_t batch_blocks,
                                               size_t shelf_count) {
  ClusterConfig cluster;
  PairConfig& pair = cluster.pairs.emplace_back();
  pair.journal_size_bytes = kBatchesPerRing * batch_blocks * kBlockSize;
  PoolConfig& pool =
      pair.pools.emplace_back(PoolConfig{.name = "pool", .capacity_bytes = capacity_bytes});
  pool.data_disk_size_bytes =
      get_default_data_disk_size(capacity_bytes, pool.data_disks_per_shelf, shelf_count);
  pair.shelves.resize(shelf_count);
  return cluster;
}

StoreDriver::StoreDriver(UringRuntime& runtime, ShelfReservation& reservation,
                         const ClusterConfig& cluster, Options options)
    : runtime_(runtime),
      options_(options),
      ring_(kBatchesPerRing * options.batch_blocks * kWordsPerBlock),
      worker_(get_value_or_exit(runtime.start_worker()), {.cluster = &cluster}) {
  options_.block_count = align_down(options.block_count, kVolumeCount * options.blocks_per_write);
  ring_indexes_.resize(options_.block_count);
  std::ranges::generate(ring_, [this] { return random_.generate_word(); });
  for (ByteSpan rest = std::as_bytes(std::span(ring_)); !rest.empty();
       rest = rest.subspan(kBlockSize)) {
    ring_checksums_.push_back(compute_data_checksum(SectorChecksum::kXxh3, rest.first(kBlockSize)));
  }
  for (size_t index = 0; index < options.encoder_count; ++index) {
    worker_.add_encoder(get_value_or_exit(runtime.start_worker()), {.cluster = &cluster});
  }
  store_ = std::make_unique<StoreProxy>(
      worker_, reservation,
      StoreEnvironment{.runtime = runtime_,
                       .disks = reservation,
                       .pool = {.cluster = &cluster},
                       .logger = Logger("store"),
                       .request_checkpoint = [] {},
                       .commit_root = std::bind_front(&StoreDriver::commit_root, this)});
  get_value_or_exit(runtime_.run_task(store_->open("")));
}

Duration StoreDriver::get_worker_busy_time() { return get_busy_time(worker_.get_loop()); }

Duration StoreDriver::get_encoder_busy_time() {
  Duration total{};
  for (const StoreThread& encoder : worker_.get_encoders())
    total += get_busy_time(encoder.get_loop());
  return total;
}

Task<> StoreDriver::commit_root(std::string /*root*/) {
  ++extra_commit_count_;
  co_return;
}

BlockRange StoreDriver::locate_block(uint64_t block_number) const {
  const uint64_t volume_blocks = get_block_count() / kVolumeCount;
  return {static_cast<VolumeId>(1 + (block_number / volume_blocks)), block_number % volume_blocks,
          1};
}

void StoreDriver::write_sequentially() {
  for (uint64_t first = 0; first < get_block_count(); first += options_.batch_blocks) {
    std::vector<uint64_t> block_numbers(std::min(options_.batch_blocks, get_block_count() - first));
    std::iota(block_numbers.begin(), block_numbers.end(), first);
    write_blocks(block_numbers);
  }
}

uint64_t StoreDriver::write_random_batch() {
  const uint64_t write_size = options_.blocks_per_write;
  const uint64_t position_count = get_block_count() / write_size;
  absl::flat_hash_set<uint64_t> positions;
  for (uint64_t count = 0; count < options_.batch_blocks / write_size; ++count) {
    positions.insert(options_.is_skewed ? pick_skewed_block(position_count, random_)
                                        : random_.generate_below(position_count));
  }
  std::vector<uint64_t> block_numbers;
  for (const uint64_t position : positions) {
    for (uint64_t index = 0; index < write_size; ++index) {
      block_numbers.push_back((position * write_size) + index);
    }
  }
  write_blocks(block_numbers);
  return block_numbers.size();
}

void StoreDriver::write_blocks(std::span<const uint64_t> block_numbers) {
  CheckpointBatch batch;
  batch.writes.reserve(block_numbers.size());
  for (const uint64_t block_number : block_numbers) {
    const uint64_t ring_index = written_block_count_++ % ring_checksums_.size();
    ring_indexes_[block_number] = ring_index;
    const BlockRange block = locate_block(block_number);
    batch.writes.push_back({block.volume_id, block.first_block,
                            view_struct_bytes(ring_[ring_index * kWordsPerBlock]).data(),
                            ring_checksums_[ring_index]});
  }
  get_value_or_exit(runtime_.run_task(store_->write_checkpoint(batch)));
  store_->confirm_checkpoint();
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
