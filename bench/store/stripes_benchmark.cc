// Measures one pool's SegmentArray on one event loop, against three shelves on loopback TCP.
#include <absl/strings/numbers.h>

#include <filesystem>
#include <random>

#include "local_shelves.h"
#include "runtime/condition.h"
#include "runtime/linux/uring_runtime.h"
#include "store/stripes/segment_array.h"

namespace pairstore {
namespace {

constexpr size_t kBlockCount = 2 * kGiB / kBlockSize;
constexpr size_t kSourceBlockCount = 256 * kMiB / kBlockSize;  // Larger than the CPU's caches.
constexpr size_t kBlocksPerAppend = 64;
constexpr size_t kBlocksPerRead = 2;
constexpr size_t kReaderCount = 128;
constexpr size_t kReadsPerReader = 1000;

class Benchmark {
 public:
  Benchmark(UringRuntime& runtime, const PoolLocator& pool)
      : runtime_(runtime),
        shelves_{std::make_unique<ShelfThread>(pool, 0), std::make_unique<ShelfThread>(pool, 1),
                 std::make_unique<ShelfThread>(pool, 2)},
        clients_(connect_to_shelves(runtime, pool, std::nullopt)),
        disks_(clients_, make_reservation(),
               {.on_shelf_change = [this](size_t index) { handle_shelf_change(index); }}),
        environment_{runtime, disks_, pool, Logger("benchmark"), [] {}},
        array_(create_segment_array(environment_)),
        source_(kSourceBlockCount * kBlockSize / sizeof(uint64_t)) {
    std::ranges::generate(source_, std::ref(random_));
    disks_.reserve_shelves();
  }

  void run_phases() {
    runtime_.run_until(
        [this] { return disks_.is_voting(0) && disks_.is_voting(1) && disks_.is_voting(2); });
    PAIRSTORE_CHECK(array_->restore_state(""));
    array_->finish_restore();
    measure_phase("first write", &Benchmark::write_blocks);
    measure_phase("overwrite", &Benchmark::write_blocks);
    measure_phase("8 KiB reads", &Benchmark::read_blocks);
    shelves_[0]->freeze_loop(std::chrono::seconds(1));
    measure_phase("the same, shelf frozen", &Benchmark::read_blocks);

    shelves_[0].reset();
    const std::string& directory = environment_.pool.get_pair().shelves[0].directory;
    std::filesystem::remove_all(directory);
    std::filesystem::create_directory(directory);
    shelves_[0] = std::make_unique<ShelfThread>(environment_.pool, 0);
    runtime_.run_until([this] { return !disks_.is_voting(0); });
    measure_phase("rebuild of a shelf", &Benchmark::wait_for_rebuild);
  }

 private:
  static proto::Reservation make_reservation() {
    proto::Reservation reservation;
    reservation.set_epoch(1);
    return reservation;
  }

  void handle_shelf_change(size_t shelf_index) {
    if (disks_.get_shelf_state(shelf_index)) disks_.grant_vote(shelf_index);
    array_->handle_disk_state_change();
  }

  // run_phase returns the data bytes that it has processed.
  void measure_phase(std::string_view name, Task<uint64_t> (Benchmark::*run_phase)()) {
    latencies_.clear();
    const TimePoint start_time = runtime_.get_time();
    const Duration start_cpu_time = get_thread_cpu_time();
    const double gigabytes = static_cast<double>(runtime_.run_task((this->*run_phase)())) / 1e9;
    fmt::print("{:24}{:5.2f} GB/s, {:.2f} CPU s/GB", name,
               gigabytes / to_seconds(runtime_.get_time() - start_time),
               to_seconds(get_thread_cpu_time() - start_cpu_time) / gigabytes);
    if (!latencies_.empty()) {
      std::ranges::sort(latencies_);
      fmt::print(", per call: median {:.3f} ms, maximum {:.3f} ms",
                 to_milliseconds(latencies_[latencies_.size() / 2]),
                 to_milliseconds(latencies_.back()));
    }
    fmt::print("\n");
  }

  Task<uint64_t> write_blocks() {
    while (last_segment_id_ > 0) array_->delete_segment(last_segment_id_--);
    pointers_.clear();
    pointers_.reserve(kBlockCount + kBlocksPerAppend);
    co_await array_->begin_checkpoint();
    std::array<BlockAppend, kBlocksPerAppend> blocks{};
    while (pointers_.size() < kBlockCount) {
      for (BlockAppend& block : blocks) {
        block.data = &std::as_bytes(std::span(source_))[random_() % kSourceBlockCount * kBlockSize];
      }
      const TimePoint start_time = std::chrono::steady_clock::now();
      if (last_segment_id_ == 0 ||
          array_->append_blocks(last_segment_id_, blocks, pointers_) == 0) {
        array_->create_segment(++last_segment_id_, SegmentWidth::kAllDisks);
      }
      latencies_.push_back(std::chrono::steady_clock::now() - start_time);
      co_await array_->wait_for_write_capacity();
      co_await yield_to_event_loop(runtime_);
    }
    const Status status = co_await array_->flush();
    co_return get_value_or_exit<uint64_t>(status ? Result<uint64_t>(kBlockCount * kBlockSize)
                                                 : forward_error(status));
  }

  // Every read is verified against its checksum.
  Task<> run_reader() {
    Bytes buffer(kBlocksPerRead * kBlockSize);
    for (size_t count = 0; count < kReadsPerReader; ++count) {
      const size_t first_block = align_down(random_() % kBlockCount, kBlocksPerRead);
      std::array<BlockRead, kBlocksPerRead> reads;
      for (size_t index = 0; index < reads.size(); ++index) {
        reads[index] = {pointers_[first_block + index], &buffer[index * kBlockSize]};
      }
      const TimePoint start_time = runtime_.get_time();
      Completion<Status> completion;
      array_->read_blocks(reads, completion.make_callback());
      const Status status = co_await completion;
      PAIRSTORE_CHECK(status);
      latencies_.push_back(runtime_.get_time() - start_time);
    }
  }

  Task<uint64_t> read_blocks() {
    std::array<Task<>, kReaderCount> readers;
    for (Task<>& reader : readers) reader = run_reader();
    for (const Task<>& reader : readers) co_await reader;
    co_return kReaderCount* kReadsPerReader* kBlocksPerRead* kBlockSize;
  }

  Task<uint64_t> wait_for_rebuild() {
    while (array_->get_degraded_bytes() > 0) {
      co_await sleep_for(runtime_, std::chrono::milliseconds(10));
    }
    co_return kBlockCount* kBlockSize;
  }

  UringRuntime& runtime_;
  std::array<std::unique_ptr<ShelfThread>, kQuorumShelfCount> shelves_;
  ShelfClients clients_;
  ShelfReservation disks_;
  StoreEnvironment environment_;
  std::unique_ptr<SegmentArray> array_;
  std::mt19937_64 random_{std::random_device()()};
  std::vector<uint64_t> source_;
  SegmentId last_segment_id_ = 0;
  std::vector<BlockPointer> pointers_;
  std::vector<Duration> latencies_;
};

void run_benchmark(const std::filesystem::path& directory, uint16_t base_port) {
  ClusterConfig cluster{.secret = "benchmark"};
  cluster.settings.rebuild.bytes_per_second = kTiB;
  PairConfig& pair = cluster.pairs.emplace_back();
  pair.journal_size_bytes = kMinJournalRegionSize;
  pair.pools.push_back({.name = "pool", .data_disk_size_bytes = 32 * kGiB});
  for (size_t index = 0; index < kQuorumShelfCount; ++index) {
    const std::string name = fmt::format("shelf{}", index);
    const Address address{"127.0.0.1", static_cast<uint16_t>(base_port + index)};
    pair.shelves[index] = {name, address, directory / name};
    std::filesystem::create_directory(directory / name);
  }
  const auto runtime = get_value_or_exit(UringRuntime::create());
  Benchmark(*runtime, {.cluster = &cluster}).run_phases();
}

}  // namespace
}  // namespace pairstore

int main(int argc, char** argv) {
  uint32_t base_port = 0;
  std::error_code error;
  if (argc != 3 || !absl::SimpleAtoi(argv[2], &base_port) ||
      !std::filesystem::create_directory(argv[1], error)) {
    fmt::print(stderr, "usage: stripes_benchmark NEW_DIRECTORY BASE_PORT\n");
    return 2;
  }
  pairstore::run_benchmark(argv[1], static_cast<uint16_t>(base_port));
  std::filesystem::remove_all(argv[1], error);
}
