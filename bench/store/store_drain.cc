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
  size_t shelf_count = kQuorumShelfCount;
  uint64_t fill_percent = 70;
  uint64_t overwrite_count = 4;
  std::string map_cache_size = "0";
  StoreDriver::Options driver{.batch_blocks = 8192, .blocks_per_write = 2, .encoder_count = 3};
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
void verify_all_blocks(UringRuntime& runtime, StoreDriver& driver) {
  std::vector<uint64_t> blocks(driver.get_block_count());
  std::iota(blocks.begin(), blocks.end(), 0);
  std::ranges::shuffle(blocks, std::mt19937_64(runtime.generate_random()));
  std::vector<Task<>> readers(64);
  for (Task<>& reader : readers) reader = verify_blocks(driver, blocks);
  for (Task<>& reader : readers) runtime.run_task(std::move(reader));
  fmt::print("verified_blocks={}\n", driver.get_block_count());
}

void measure_drain(StoreDriver& driver, const Options& options) {
  const uint64_t batch_blocks = options.driver.batch_blocks;
  const uint64_t batches_per_overwrite = divide_rounding_up(driver.get_block_count(), batch_blocks);
  for (uint64_t index = 0; index < options.overwrite_count * batches_per_overwrite; ++index) {
    driver.write_random_batch();
  }
  const StoreAppendedBytes initial_bytes = driver.get_appended_bytes();
  const Duration initial_worker_time = driver.get_worker_busy_time();
  const Duration initial_encoder_time = driver.get_encoder_busy_time();
  const TimePoint start_time = std::chrono::steady_clock::now();
  const uint64_t batch_count = 2 * batches_per_overwrite;
  double block_count = 0;
  for (uint64_t index = 0; index < batch_count; ++index) block_count += driver.write_random_batch();
  const double seconds = to_seconds(std::chrono::steady_clock::now() - start_time);
  const StoreAppendedBytes bytes = driver.get_appended_bytes();
  fmt::print(
      "blocks_per_second={:.0f} checkpoint_ms={:.1f} moves_per_block={:.2f} pages_per_block={:.2f} "
      "worker_us_per_block={:.2f} encoder_us_per_block={:.2f} extra_commits={} ",
      block_count / seconds, 1e3 * seconds / batch_count,
      static_cast<double>(bytes.relocated_data - initial_bytes.relocated_data) / kBlockSize /
          block_count,
      static_cast<double>(bytes.metadata - initial_bytes.metadata) / kBlockSize / block_count,
      1e6 * to_seconds(driver.get_worker_busy_time() - initial_worker_time) / block_count,
      1e6 * to_seconds(driver.get_encoder_busy_time() - initial_encoder_time) / block_count,
      driver.get_extra_commit_count());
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
  ClusterConfig cluster = StoreDriver::make_cluster_config(
      capacity_bytes, options.driver.batch_blocks, options.shelf_count);
  cluster.settings.store.map_cache_size = get_value_or_exit(parse_size(options.map_cache_size));
  const auto runtime = get_value_or_exit(UringRuntime::create());
  cluster.secret = std::to_string(runtime->generate_random());
  for (size_t index = 0; index < options.shelf_count; ++index) {
    const std::string name = fmt::format("shelf{}", index);
    const auto port = static_cast<uint16_t>(options.base_port + index);
    cluster.pairs[0].shelves[index] = {name, {"127.0.0.1", port}, directory / name};
    std::filesystem::create_directories(directory / name);
  }
  fmt::print("disk_limit_mib_per_second={:.0f} ",
             measure_disk_limit(*runtime, directory / "limit") / kMiB);
  LocalShelves disks(*runtime, {.cluster = &cluster});

  StoreDriver::Options driver_options = options.driver;
  driver_options.block_count = capacity_bytes / kBlockSize * options.fill_percent / 100;
  StoreDriver driver(*runtime, disks.get_reservation(), cluster, driver_options);
  driver.write_sequentially();
  measure_drain(driver, options);
  verify_all_blocks(*runtime, driver);
}

}  // namespace
}  // namespace pairstore

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape)
  pairstore::Options options;
  CLI::App app("Measures checkpoints of random writes to one pool in steady state");
  app.add_option("directory", options.directory, "For the temporary disk files")
      ->required()
      ->check(CLI::ExistingDirectory);
  app.add_option("--capacity", options.capacity, "Usable capacity of the pool");
  app.add_option("--base-port", options.base_port, "Loopback port of the first shelf");
  app.add_option("--shelves", options.shelf_count, "Number of shelves")
      ->check(CLI::Range(pairstore::kQuorumShelfCount, pairstore::kMaxShelfCount));
  app.add_option("--fill", options.fill_percent, "Percent of the capacity")
      ->check(CLI::Range(1, 95));
  app.add_option("--overwrites", options.overwrite_count, "Before the measurement");
  app.add_option("--map-cache", options.map_cache_size, "Its size; 0 selects the default");
  app.add_option("--encoders", options.driver.encoder_count, "Threads")->check(CLI::Range(0, 16));
  app.add_option("--batch-blocks", options.driver.batch_blocks, "Of 4 KiB, in each checkpoint")
      ->check(CLI::Range(256, 65536));
  app.add_option("--write-blocks", options.driver.blocks_per_write, "Of 4 KiB, in each write")
      ->check(CLI::Range(1, 256));
  app.add_flag("--skewed", options.driver.is_skewed, "1% of the blocks get 32% of the writes");
  CLI11_PARSE(app, argc, argv);
  const std::string directory = fmt::format("{}/store_drain-{}", options.directory, getpid());
  pairstore::run_benchmark(options, directory);
  std::filesystem::remove_all(directory);
}
