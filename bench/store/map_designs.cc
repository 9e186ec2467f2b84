// Prototype: four designs for the map from block to location, under uniform random overwrites.
#include <malloc.h>
#include <rocksdb/db.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/table.h>

#include <fstream>
#include <numeric>

#include "buffered_tree/buffered_tree.h"
#include "config/units.h"
#include "discarding_segment_array.h"
#include "store_driver.h"

namespace pairstore {
namespace {

using Batch = std::vector<uint64_t>;

class MapDesign {
 public:
  virtual ~MapDesign() = default;
  virtual void commit_batch(const Batch& blocks) = 0;
  virtual void close_map() = 0;
  virtual void open_map() = 0;
  virtual void look_up_block(uint64_t block) = 0;
  virtual uint64_t get_written_bytes() const = 0;
  virtual uint64_t get_read_bytes() const = 0;
};

// With delta_limit > 0, updates stay in memory and in a log until there are that many.
class TreeDesign final : public MapDesign {
 public:
  TreeDesign(TreeShape shape, size_t delta_limit, uint64_t cache_bytes)
      : shape_(shape), delta_limit_(delta_limit), cache_bytes_(cache_bytes) {}

  void commit_batch(const Batch& blocks) override {
    for (const uint64_t block : blocks) tree_->put(delta_log_.emplace_back(make_key(block), 1, 1));
    if (delta_limit_ > 0) log_written_bytes_ += blocks.size() * sizeof(TreeEntry);
    if (delta_log_.size() < delta_limit_) return;
    get_value_or_exit(runtime_->run_task(tree_->flush(shape_)));
    root_ = tree_->get_root();
    array_.confirm_checkpoint();
    runtime_->run_task(pages_->finish_transaction());
    full_delta_log_ = std::exchange(delta_log_, {});
  }
  void close_map() override {
    tree_.reset();
    pages_.reset();
  }
  // The worst case: the owner fails just before a merge.
  void open_map() override {
    pages_.emplace(log_, slicer_, cache_bytes_);
    tree_.emplace(*pages_, TreeOptions{BlockKind::kLocationPage}, root_);
    if (delta_limit_ == 0) return;
    for (const TreeEntry& entry : full_delta_log_) tree_->put(entry);
    log_read_bytes_ += full_delta_log_.size() * sizeof(TreeEntry);
  }
  void look_up_block(uint64_t block) override {
    const auto found = runtime_->run_task(tree_->scan({make_key(block), make_key(block + 1)}));
    PAIRSTORE_CHECK(found && found->size() == 1);
  }
  uint64_t get_written_bytes() const override {
    return log_written_bytes_ + (disks_.metadata_write_count * kBlockSize);
  }
  uint64_t get_read_bytes() const override {
    return log_read_bytes_ + (disks_.metadata_read_count * kBlockSize);
  }

 private:
  static TreeKey make_key(uint64_t block) { return {1, static_cast<uint32_t>(block), 0}; }

  TreeShape shape_;
  size_t delta_limit_;
  uint64_t cache_bytes_;
  std::unique_ptr<UringRuntime> runtime_ = get_value_or_exit(UringRuntime::create());
  ClusterConfig cluster_ = StoreDriver::make_cluster_config(kTiB);
  UnusedDiskArray unused_disks_;
  StoreEnvironment environment_{*runtime_, unused_disks_, {&cluster_}, Logger("map")};
  DiscardingDisks disks_;
  DiscardingSegmentArray array_{environment_, disks_};
  SegmentLog log_{array_};
  TimeSlicer slicer_{*runtime_};
  std::optional<PageStore> pages_;
  std::optional<BufferedTree> tree_;
  TreeRoot root_;
  EntryVector delta_log_;
  EntryVector full_delta_log_;
  uint64_t log_written_bytes_ = 0;
  uint64_t log_read_bytes_ = 0;
};

class RocksDbDesign final : public MapDesign {
 public:
  RocksDbDesign(const std::string& directory, bool uses_wal, uint64_t cache_bytes)
      : path_(fmt::format("{}/rocksdb-{}", directory, getpid())),
        uses_wal_(uses_wal),
        cache_bytes_(cache_bytes) {}
  ~RocksDbDesign() override {
    database_.reset();
    rocksdb::DestroyDB(path_, {});
  }

  void commit_batch(const Batch& blocks) override {
    rocksdb::WriteBatch batch;
    for (const uint64_t block : blocks) batch.Put(make_key(block), "address.crc.");
    rocksdb::WriteOptions options;
    options.disableWAL = !uses_wal_;
    options.sync = uses_wal_;
    PAIRSTORE_CHECK(database_->Write(options, &batch).ok());
    PAIRSTORE_CHECK(uses_wal_ || database_->Flush({}).ok());
  }
  void close_map() override { database_.reset(); }
  void open_map() override {
    rocksdb::BlockBasedTableOptions table;
    table.block_cache = rocksdb::NewLRUCache(cache_bytes_);
    table.filter_policy.reset(rocksdb::NewBloomFilterPolicy(10));
    rocksdb::Options options;
    options.create_if_missing = true;
    options.compression = rocksdb::kNoCompression;
    options.optimize_filters_for_hits = true;
    options.avoid_flush_during_recovery = true;
    options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table));
    rocksdb::DB* database = nullptr;
    PAIRSTORE_CHECK(rocksdb::DB::Open(options, path_, &database).ok());
    database_.reset(database);
  }
  void look_up_block(uint64_t block) override {
    std::string value;
    PAIRSTORE_CHECK(database_->Get({}, make_key(block), &value).ok());
  }
  uint64_t get_written_bytes() const override { return read_io_counter("wchar:"); }
  uint64_t get_read_bytes() const override { return read_io_counter("rchar:"); }

 private:
  static std::string make_key(uint64_t block) {
    return std::string(view_as_text(view_struct_bytes(std::byteswap(block))));
  }
  static uint64_t read_io_counter(const std::string& name) {
    std::ifstream input("/proc/self/io");
    uint64_t value = 0;
    for (std::string key; key != name && input >> key >> value;) {
    }
    return value;
  }

  std::string path_;
  bool uses_wal_;
  uint64_t cache_bytes_;
  std::unique_ptr<rocksdb::DB> database_;
};

double get_cpu_microseconds() { return 1e6 * std::clock() / CLOCKS_PER_SEC; }

void measure_design(std::string_view name, MapDesign&& map, uint64_t block_count) {
  FastRandom random(1);
  Batch batch(kGiB / kBlockSize);
  map.open_map();
  for (uint64_t first = 0; first < block_count; first += batch.size()) {
    std::iota(batch.begin(), batch.end(), first);
    map.commit_batch(batch);
  }
  batch.resize(StoreDriver::kBatchBlocks);
  const uint64_t write_count = block_count * 8 / 100;
  const auto write_randomly = [&] {
    for (uint64_t count = 0; count < write_count; count += batch.size()) {
      std::ranges::generate(batch, [&] { return random.generate_below(block_count); });
      std::ranges::sort(batch);
      map.commit_batch(batch);
    }
  };
  write_randomly();
  const uint64_t written_bytes = map.get_written_bytes();
  uint64_t read_bytes = map.get_read_bytes();
  double cpu = get_cpu_microseconds();
  write_randomly();
  fmt::print("{:18} per write: {:5} B written, {:5} B read, {:5.2f} us CPU; ", name,
             (map.get_written_bytes() - written_bytes) / write_count,
             (map.get_read_bytes() - read_bytes) / write_count,
             (get_cpu_microseconds() - cpu) / write_count);

  map.close_map();
  malloc_trim(0);
  read_bytes = map.get_read_bytes();
  const TimePoint start_time = std::chrono::steady_clock::now();
  map.open_map();
  map.look_up_block(block_count / 2);
  fmt::print("open and one lookup: {:7.2f} ms, {:6} KiB; ",
             to_milliseconds(std::chrono::steady_clock::now() - start_time),
             (map.get_read_bytes() - read_bytes) / kKiB);
  cpu = get_cpu_microseconds();
  for (int count = 0; count < 200'000; ++count)
    map.look_up_block(random.generate_below(block_count));
  fmt::print("lookup: {:.1f} us CPU\n", (get_cpu_microseconds() - cpu) / 200'000);
}

}  // namespace
}  // namespace pairstore

int main(int argc, char** argv) {
  using namespace pairstore;
  if (argc != 3) {
    fmt::print(stderr, "usage: map_designs MAPPED_SIZE DIRECTORY\n");
    return 2;
  }
  const uint64_t block_count = get_value_or_exit(parse_size(argv[1])) / kBlockSize;
  const uint64_t cache_bytes = block_count * kBlockSize / 1792;
  constexpr TreeShape kUnbuffered{.max_children = kPageSlotCount};
  measure_design("buffered tree", TreeDesign({}, 0, cache_bytes), block_count);
  measure_design("B-tree", TreeDesign(kUnbuffered, 0, cache_bytes), block_count);
  measure_design("B-tree, delta log", TreeDesign(kUnbuffered, block_count / 25, cache_bytes),
                 block_count);
  measure_design("RocksDB, WAL", RocksDbDesign(argv[2], true, cache_bytes), block_count);
  measure_design("RocksDB, flush", RocksDbDesign(argv[2], false, cache_bytes), block_count);
}
