// Measures how fast back-to-back checkpoints write random blocks to one pool in steady state.
#include <CLI/CLI.hpp>
#include <filesystem>
#include <numeric>
#include <random>

#include "config/units.h"
#include "local_shelves.h"

namespace pairstore {
namespace {

struct Options {
  std::string directory;
  std::string capacity = "2G";
  uint16_t base_port = 18000;
  uint64_t fill_percent = 50;
  uint64_t overwrite_count = 4;
  bool is_skewed = false;
};

Task<> fill_file_range(DiskFile& file, uint64_t begin, uint64_t end, ByteSpan data) {
  for (uint64_t offset = begin; offset < end; offset += data.size()) {
    Completion<Status> completion;
    file.write(offset, data, Durability::kVolatile, completion.make_callback());
    const Status status = co_await completion;
    get_value_or_exit(status);
  }
  Completion<Status> completion;
  file.sync(completion.make_callback());
  const Status status = co_await completion;
  get_value_or_exit(status);
}

// Writes the file completely, with 16 sequential streams. Returns bytes per second.
double measure_sequential_writes(UringRuntime& runtime, DiskFile& file) {
  std::vector<uint64_t> words(256 * kKiB / sizeof(uint64_t));
  std::ranges::generate(words, std::bind_front(&FastRandom::generate_word, FastRandom(1)));
  const TimePoint start_time = std::chrono::steady_clock::now();
  const uint64_t total_bytes = file.get_size();
  std::vector<Task<>> tasks;
  for (uint64_t begin = 0; begin < total_bytes; begin += total_bytes / 16) {
    tasks.push_back(
        fill_file_range(file, begin, begin + (total_bytes / 16), std::as_bytes(std::span(words))));
  }
  for (Task<>& task : tasks) runtime.run_task(std::move(task));
  return static_cast<double>(total_bytes) /
         to_seconds(std::chrono::steady_clock::now() - start_time);
}

Task<> verify_blocks(StoreDriver& driver, std::vector<uint64_t>& remaining_blocks) {
  while (!remaining_blocks.empty()) {
    const uint64_t block = remaining_blocks.back();
    remaining_blocks.pop_back();
    const uint64_t stamp = co_await driver.read_stamp(block);
    PAIRSTORE_CHECK(stamp == driver.get_recorded_stamp(block));
  }
}

// Reads every block once, in random order.
void measure_reads(UringRuntime& runtime, StoreDriver& driver) {
  std::vector<uint64_t> blocks(driver.get_block_count());
  std::iota(blocks.begin(), blocks.end(), 0);
  std::ranges::shuffle(blocks, std::mt19937_64(runtime.generate_random()));
  const Duration initial_cpu_time = get_thread_cpu_time();
  std::vector<Task<>> readers(64);
  for (Task<>& reader : readers) reader = verify_blocks(driver, blocks);
  for (Task<>& reader : readers) runtime.run_task(std::move(reader));
  const double cpu_seconds = to_seconds(get_thread_cpu_time() - initial_cpu_time);
  fmt::print("verified_blocks={} cpu_us_per_read={:.2f}\n", driver.get_block_count(),
             1e6 * cpu_seconds / driver.get_block_count());
}

void measure_drain(StoreDriver& driver, const LocalShelves& disks, const Options& options) {
  const uint64_t batches_per_overwrite =
      divide_rounding_up(driver.get_block_count(), StoreDriver::kBatchBlocks);
  for (uint64_t index = 0; index < options.overwrite_count * batches_per_overwrite; ++index) {
    driver.write_random_batch(options.is_skewed);
  }
  driver.take_iteration_times();
  const uint64_t initial_bytes = disks.get_written_bytes();
  const uint64_t initial_reads = disks.get_read_count();
  const Duration initial_cpu_time = get_thread_cpu_time();
  const TimePoint start_time = std::chrono::steady_clock::now();
  double block_count = 0;
  for (uint64_t index = 0; index < 2 * batches_per_overwrite; ++index) {
    block_count += driver.write_random_batch(options.is_skewed);
  }
  const double seconds = to_seconds(std::chrono::steady_clock::now() - start_time);
  const double written_bytes = disks.get_written_bytes() - initial_bytes;
  const LatencyHistogram iteration_times = driver.take_iteration_times();
  fmt::print(
      "blocks_per_second={:.0f} disk_mib_per_second={:.0f} write_amplification={:.2f} "
      "reads_per_block={:.2f} cpu_us_per_block={:.2f} iteration_p50_us={:.0f} "
      "iteration_p99_us={:.0f} extra_commits={} ",
      block_count / seconds, written_bytes / kMiB / seconds,
      written_bytes / kBlockSize / block_count,
      (disks.get_read_count() - initial_reads) / block_count,
      1e6 * to_seconds(get_thread_cpu_time() - initial_cpu_time) / block_count,
      1e6 * to_seconds(iteration_times.get_percentile(50)),
      1e6 * to_seconds(iteration_times.get_percentile(99)), driver.get_extra_commit_count());
}

double measure_disk_limit(UringRuntime& runtime, const std::string& path) {
  const auto file = get_value_or_exit(runtime.open_disk_file(path, kGiB));
  measure_sequential_writes(runtime, *file);  // Allocates the file.
  const double bytes_per_second = measure_sequential_writes(runtime, *file);
  std::filesystem::remove(path);
  return bytes_per_second;
}

void run_benchmark(const Options& options, const std::filesystem::path& directory) {
  const uint64_t capacity_bytes = get_value_or_exit(parse_size(options.capacity));
  ClusterConfig cluster = StoreDriver::make_cluster_config(capacity_bytes);
  const auto runtime = get_value_or_exit(UringRuntime::create());
  cluster.secret = std::to_string(runtime->generate_random());
  for (size_t index = 0; index < kShelfCount; ++index) {
    const std::string name = fmt::format("shelf{}", index);
    const auto port = static_cast<uint16_t>(options.base_port + index);
    cluster.pairs[0].shelves[index] = {name, {"127.0.0.1", port}, directory / name};
    std::filesystem::create_directories(directory / name);
  }
  fmt::print("disk_limit_mib_per_second={:.0f} ",
             measure_disk_limit(*runtime, directory / "limit") / kMiB);
  LocalShelves disks(*runtime, {.cluster = &cluster});

  StoreDriver driver(*runtime, disks, cluster,
                     capacity_bytes / kBlockSize * options.fill_percent / 100);
  driver.enable_stamp_recording();
  driver.write_sequentially();
  measure_drain(driver, disks, options);

  const uint64_t initial_reads = disks.get_read_count();
  const Duration open_time = driver.reopen_store();
  fmt::print("open_ms={:.2f} open_reads={} ", to_milliseconds(open_time),
             disks.get_read_count() - initial_reads);
  measure_reads(*runtime, driver);
}

}  // namespace
}  // namespace pairstore

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape)
  pairstore::Options options;
  CLI::App app("Measures checkpoints of random 4 KiB writes to one pool in steady state");
  app.add_option("directory", options.directory, "For the temporary disk files")
      ->required()
      ->check(CLI::ExistingDirectory);
  app.add_option("--capacity", options.capacity, "Usable capacity of the pool");
  app.add_option("--base-port", options.base_port, "First of three loopback ports");
  app.add_option("--fill", options.fill_percent, "Percent of the capacity")
      ->check(CLI::Range(1, 95));
  app.add_option("--overwrites", options.overwrite_count, "Before the measurement");
  app.add_flag("--skewed", options.is_skewed, "1% of the blocks get 32% of the writes");
  CLI11_PARSE(app, argc, argv);
  const std::string directory = fmt::format("{}/store_drain-{}", options.directory, getpid());
  pairstore::run_benchmark(options, directory);
  std::filesystem::remove_all(directory);
}
