// Measures how the block map's costs grow with the mapped size. Data blocks are discarded.
#include <malloc.h>

#include <CLI/CLI.hpp>

#include "config/units.h"
#include "discarding_segment_array.h"
#include "store/log/log_store.h"
#include "store_driver.h"

namespace pairstore {
namespace {

constexpr Duration kReadLatency = std::chrono::microseconds(200);

struct Options {
  std::string mapped_size;
  std::string cache_size;
};

double measure_milliseconds(const std::function<void()>& action) {
  const TimePoint start_time = std::chrono::steady_clock::now();
  action();
  return to_milliseconds(std::chrono::steady_clock::now() - start_time);
}

void measure_writes(StoreDriver& driver, const DiscardingDisks& disks) {
  // The tree's buffers hold about 4% of the entries, so this fills them.
  const uint64_t warmup_batch_count =
      20 + (driver.get_block_count() / 12 / StoreDriver::kBatchBlocks);
  for (uint64_t index = 0; index < warmup_batch_count; ++index) driver.write_random_batch(false);

  const uint64_t initial_reads = disks.metadata_read_count;
  const uint64_t initial_writes = disks.metadata_write_count;
  const Duration initial_cpu_time = get_thread_cpu_time();
  double block_count = 0;
  for (int index = 0; index < 100; ++index) block_count += driver.write_random_batch(false);
  fmt::print("page_writes_per_write={:.3f} page_reads_per_write={:.3f} cpu_us_per_write={:.2f}\n",
             (disks.metadata_write_count - initial_writes) / block_count,
             (disks.metadata_read_count - initial_reads) / block_count,
             1e6 * to_seconds(get_thread_cpu_time() - initial_cpu_time) / block_count);
}

Task<> read_randomly(StoreDriver& driver, uint64_t read_count) {
  FastRandom random(read_count);
  for (uint64_t index = 0; index < read_count; ++index) {
    co_await driver.read_stamp(random.generate_below(driver.get_block_count()));
  }
}

void measure_lookups(UringRuntime& runtime, StoreDriver& driver, const DiscardingDisks& disks) {
  constexpr uint64_t kReadCount = 500'000;
  const uint64_t initial_reads = disks.metadata_read_count;
  const Duration initial_cpu_time = get_thread_cpu_time();
  runtime.run_task(read_randomly(driver, kReadCount));
  fmt::print("page_reads_per_lookup={:.2f} cpu_us_per_lookup={:.2f}\n",
             static_cast<double>(disks.metadata_read_count - initial_reads) / kReadCount,
             1e6 * to_seconds(get_thread_cpu_time() - initial_cpu_time) / kReadCount);
}

void measure_takeover(UringRuntime& runtime, StoreDriver& driver, const DiscardingDisks& disks) {
  const uint64_t initial_reads = disks.metadata_read_count;
  const Duration open_time = driver.reopen_store();
  fmt::print("open_ms={:.2f} open_blocks={} root_bytes={} ", to_milliseconds(open_time),
             disks.metadata_read_count - initial_reads, driver.get_root_size());
  fmt::print("first_read_ms={:.1f} ",
             measure_milliseconds([&] { runtime.run_task(read_randomly(driver, 1)); }));
  fmt::print("first_checkpoint_ms={:.0f}\n",
             measure_milliseconds([&] { driver.write_random_batch(false); }));
}

void measure_memory(StoreDriver& driver, const DiscardingDisks& disks) {
  const size_t warm_heap_bytes = mallinfo2().uordblks;
  fmt::print("close_ms={:.0f} ", measure_milliseconds([&] { driver.destroy_previous_store(); }));
  const size_t index_page_count = std::ranges::count_if(disks.page_addresses, [](const auto& page) {
    return page.first.second > 0 || get_tag_kind(page.first.first) == BlockKind::kOwnershipPage;
  });
  fmt::print("warm_memory={} index_size={} map_size={} segments={}\n",
             format_rounded_size(warm_heap_bytes - mallinfo2().uordblks),
             format_rounded_size(index_page_count * kCachedBlockSize),
             format_rounded_size(disks.page_addresses.size() * kBlockSize),
             disks.written_blocks.size());
}

void measure_volume_operations(StoreDriver& driver) {
  const auto measure_operation = [&](VolumeOperation operation) {
    return measure_milliseconds([&] {
      driver.commit_batch({.volume_operations = {operation}});
      driver.finish_background_work();
    });
  };
  driver.commit_batch({});
  fmt::print("volume_size={} ", format_rounded_size(driver.get_block_count() * kBlockSize /
                                                    StoreDriver::kVolumeCount));
  fmt::print("snapshot_ms={:.1f} ", measure_operation({100, 1}));
  fmt::print("snapshot_deletion_ms={:.0f} ", measure_operation({100, 0}));
  fmt::print("volume_deletion_ms={:.0f}\n", measure_operation({1, 0}));
}

void run_benchmark(const Options& options) {
  const uint64_t mapped_bytes = get_value_or_exit(parse_size(options.mapped_size));
  // The extra capacity takes the random writes without garbage collection.
  ClusterConfig cluster = StoreDriver::make_cluster_config(mapped_bytes + (10 * kGiB));
  cluster.settings.store = {
      .map_cache_size = options.cache_size.empty()
                            ? mapped_bytes / kCapacityPerMapCacheByte
                            : get_value_or_exit(parse_size(options.cache_size)),
      .read_cache_size = 0};
  DiscardingDisks disks;
  const auto create_array = [&](StoreEnvironment& environment) {
    return std::make_unique<DiscardingSegmentArray>(environment, disks);
  };
  const auto create_store = [&](StoreEnvironment environment) {
    return std::make_unique<LogStore>(std::move(environment), TreeShape(), create_array);
  };
  const auto runtime = get_value_or_exit(UringRuntime::create());
  UnusedDiskArray unused_disks;
  StoreDriver driver(*runtime, unused_disks, cluster, create_store, mapped_bytes / kBlockSize);
  driver.write_sequentially();
  measure_writes(driver, disks);
  measure_lookups(*runtime, driver, disks);
  disks.read_latency = kReadLatency;
  measure_takeover(*runtime, driver, disks);
  measure_memory(driver, disks);
  measure_volume_operations(driver);
}

}  // namespace
}  // namespace pairstore

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape)
  pairstore::Options options;
  CLI::App app("Measures the block map at a given size. Needs 0.8% of that size in memory");
  app.add_option("size", options.mapped_size, "Mapped size, such as 100G")->required();
  app.add_option("--cache", options.cache_size,
                 "Map cache size; by default the share of a large pool");
  CLI11_PARSE(app, argc, argv);
  pairstore::run_benchmark(options);
}
