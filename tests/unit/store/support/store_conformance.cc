#include "unit/store/support/store_conformance.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "protocol/disks.pb.h"
#include "runtime/condition.h"
#include "unit/store/support/store_model.h"

namespace pairstore {
namespace {

bool is_each_sector_from(ByteSpan actual, ByteSpan first, ByteSpan second) {
  for (size_t offset = 0; offset < actual.size(); offset += kSectorSize) {
    if (std::memcmp(&actual[offset], &first[offset], kSectorSize) != 0 &&
        std::memcmp(&actual[offset], &second[offset], kSectorSize) != 0) {
      return false;
    }
  }
  return true;
}

class ConformanceRun {
 public:
  ConformanceRun(const StoreConformanceOptions& options, uint64_t seed)
      : options_(options),
        random_(seed),
        bed_(options.pool, seed, options.shelf_count),
        disks_(bed_.get_disks()) {
    model_ = next_model_ = StoreModel(options.is_compressed ? make_mixed_block : make_test_block);
    if (options.encoder_count > 0) bed_.start_encoder_threads(options.encoder_count);
  }

  void run_checks() {
    reopen_store();
    for (size_t index = 0; index < options_.checkpoint_count && !has_failed(); ++index) {
      SCOPED_TRACE(fmt::format("checkpoint {}", index));
      const auto owned = next_model_.apply_random_batch(random_, options_.supports_clones);
      while (draw_one_in(4)) {
        owned->append_batch(next_model_.apply_random_batch(random_, options_.supports_clones));
        owned->batch.metadata = owned->later_batches.back()->metadata;
      }
      if (options_.is_compressed) compress_all_volumes(owned->batch);
      while (!has_failed() && !try_checkpoint(owned->batch)) verify_contents();
      if (draw_one_in(4)) verify_contents();
      if (faulty_shelf_ && draw_one_in(4)) heal_shelf();
      if (options_.has_device_faults && !faulty_shelf_ && draw_one_in(10))
        grow_one_disk_per_shelf();
      if ((bed_.get_shelf_count() > kQuorumShelfCount || options_.has_device_faults) &&
          !faulty_shelf_ && draw_one_in(4)) {
        verify_contents_without_a_shelf();
      }
      if (draw_one_in(20)) save_disk_images();
    }
    if (faulty_shelf_) heal_shelf();
    verify_contents();
    verify_deletion_frees_space();
  }

 private:
  static bool has_failed() { return testing::Test::HasFailure(); }
  bool draw_one_in(uint64_t count) { return random_() % count == 0; }

  void reopen_store() {
    disks_.crash_owner();
    store_.reset();
    pending_read_count_ = 0;
    StoreEnvironment environment = bed_.make_environment();
    environment.commit_root = std::bind_front(&ConformanceRun::commit_root, this);
    store_ = options_.create_store(std::move(environment));
    disks_.set_state_listener([this] { store_->handle_disk_state_change(); });
    const size_t late_shelf = random_() % bed_.get_shelf_count();
    const bool has_late_shelf = !faulty_shelf_ && draw_one_in(2);
    if (has_late_shelf) disks_.set_shelf_available(late_shelf, false);
    Task<Status> opening = store_->open(root_);
    run_random_events(opening);
    if (has_late_shelf) disks_.set_shelf_available(late_shelf, true);
    if (!faulty_shelf_ && draw_one_in(8)) inject_fault();
    const Status status = bed_.run_task(std::move(opening));
    ASSERT_TRUE(status) << status.error().message;
    ASSERT_TRUE(bed_.run_task(store_->read_metadata()) == model_.get_metadata());
  }

  // A crash during the commit leaves either root.
  Task<> commit_root(std::string root) {
    co_await sleep_for(bed_.get_runtime(), std::chrono::microseconds(100));
    root_ = std::move(root);
    co_await sleep_for(bed_.get_runtime(), std::chrono::microseconds(100));
  }

  template <typename T>
  void run_random_events(const Task<T>& task) {
    const uint64_t limit = draw_one_in(2) ? 40 : 400;
    uint64_t remaining_count = random_() % limit;
    bed_.run_until([&] { return !task.is_running() || remaining_count-- == 0; });
  }

  // Returns false if the owner crashed, and the next one has opened the previous root.
  bool try_checkpoint(const CheckpointBatch& batch) {
    const bool records_lost_writes = has_lost_writes_;
    Task<Result<std::string>> checkpoint = store_->write_checkpoint(batch);
    run_random_events(checkpoint);
    start_read(model_.choose_range(random_));
    if (!faulty_shelf_ && draw_one_in(4)) inject_fault();
    if (options_.changes_shelves && draw_one_in(8)) change_shelves();
    if (draw_one_in(8)) {
      run_random_events(checkpoint);
      checkpoint = {};
      reopen_store();
      return false;
    }
    const Result<std::string> root = bed_.run_task(std::move(checkpoint));
    EXPECT_TRUE(root) << root.error().message;
    start_read(model_.choose_range(random_));
    if (draw_one_in(10)) {
      reopen_store();
      return false;
    }
    root_ = root.value_or("");
    model_ = next_model_;
    if (draw_one_in(10)) {
      reopen_store();
    } else {
      confirm_checkpoint(records_lost_writes);
    }
    wait_for_reads();
    return true;
  }

  void confirm_checkpoint(bool records_lost_writes) {
    store_->confirm_checkpoint();
    if (!records_lost_writes) return;
    has_lost_writes_ = false;
    disks_.clear_lost_writes();
  }

  void commit_batch(const CheckpointBatch& batch) {
    const Result<std::string> root = bed_.run_task(store_->write_checkpoint(batch));
    ASSERT_TRUE(root) << root.error().message;
    root_ = *root;
    confirm_checkpoint(has_lost_writes_);
  }

  void start_read(BlockRange range) {
    auto actual = std::make_unique<Bytes>(range.block_count * kBlockSize, std::byte{0xee});
    const MutableByteSpan destination(*actual);
    ++pending_read_count_;
    store_->read_blocks(
        range, destination,
        [this, range, actual = std::move(actual), before = model_.get_contents(range),
         was_readable = model_.is_readable(range)](const Status& status) {
          --pending_read_count_;
          SCOPED_TRACE(fmt::format("volume {}, block {}", range.volume_id, range.first_block));
          if (was_readable == next_model_.is_readable(range)) {
            EXPECT_EQ(status.has_value(), was_readable) << (status ? "" : status.error().message);
          }
          EXPECT_TRUE(!status ||
                      is_each_sector_from(*actual, before, next_model_.get_contents(range)));
        });
  }

  void wait_for_reads() {
    ASSERT_TRUE(bed_.run_until([this] { return pending_read_count_ == 0; }));
  }

  void verify_contents() {
    if (has_failed()) return;
    constexpr uint64_t kBlocksPerRead = 10;
    for (const BlockRange range : model_.list_ranges()) {
      for (uint64_t offset = 0; offset < range.block_count; offset += kBlocksPerRead) {
        start_read({range.volume_id, range.first_block + offset,
                    std::min(kBlocksPerRead, range.block_count - offset)});
      }
    }
    wait_for_reads();
  }

  // A shelf that was just added has no data that its replacement could degrade.
  bool is_redundant() {
    if (store_->get_usage().degraded_bytes != 0) return false;
    return !options_.changes_shelves ||
           std::ranges::count(store_->get_disk_manager().get_redundancy_status().disks(),
                              proto::DISK_HEALTH_MISSING, &proto::DataDiskStatus::health) == 0;
  }

  void verify_contents_without_a_shelf() {
    if (!is_redundant()) return;
    const size_t shelf_index = random_() % bed_.get_shelf_count();
    disks_.set_shelf_available(shelf_index, false);
    verify_contents();
    disks_.set_shelf_available(shelf_index, true);
  }

  // A change is refused while a shelf that it needs is down, or if the pool would be too small.
  void change_shelves() {
    DiskManager& manager = store_->get_disk_manager();
    const size_t data_shelf_count = bed_.get_shelf_count() - kQuorumShelfCount;
    if (data_shelf_count == 0 || (bed_.get_shelf_count() < kMaxShelfCount && draw_one_in(3))) {
      std::ignore = manager.add_shelf(bed_.install_shelf());
      return;
    }
    const size_t shelf_index = options_.has_device_faults
                                   ? random_() % bed_.get_shelf_count()
                                   : kQuorumShelfCount + (random_() % data_shelf_count);
    std::ignore =
        draw_one_in(2) ? manager.add_shelf(shelf_index) : manager.retire_shelf(shelf_index);
  }

  void grow_one_disk_per_shelf() {
    for (size_t shelf_index = 0; shelf_index < bed_.get_shelf_count(); ++shelf_index) {
      const std::vector<DiskAddress> shelf_disks = disks_.list_shelf_disks(shelf_index);
      const DiskAddress disk = shelf_disks[random_() % shelf_disks.size()];
      disks_.resize_disk(disk,
                         disks_.get_disk_state(disk).size_bytes + (random_() % 512 * kBlockSize));
    }
  }

  void save_disk_images() {
    for (const DiskAddress disk : disks_.list_disks()) {
      old_images_[disk] = disks_.get_disk_image(disk);
    }
  }

  void inject_fault() {
    const size_t shelf_index = faulty_shelf_.emplace(random_() % bed_.get_shelf_count());
    const std::vector<DiskAddress> shelf_disks = disks_.list_shelf_disks(shelf_index);
    switch (random_() % (options_.has_device_faults ? 7 : 5)) {
      case 0:
        disks_.set_shelf_available(shelf_index, false);
        break;
      case 1:
        disks_.set_shelf_frozen(shelf_index, true);
        break;
      case 2:
        for (const DiskAddress disk : shelf_disks) disks_.replace_disk(disk);
        break;
      case 3:
        has_lost_writes_ = true;
        for (const DiskAddress disk : shelf_disks) disks_.roll_back_disk(disk, old_images_[disk]);
        break;
      case 4:
        disks_.get_options().write_failure_probability = 0.005;
        break;
      case 5:
        disks_.get_options().is_block_unreadable =
            [shelf_index, period = draw_one_in(4) ? 1 : 2 + (random_() % 30)](
                DiskAddress disk, uint64_t block_index) {
              return disk.shelf_index == shelf_index && block_index % period == 0;
            };
        break;
      default:
        disks_.get_options().added_latencies[shelf_disks[random_() % shelf_disks.size()]] =
            std::chrono::milliseconds(20 + (random_() % 1500));
    }
  }

  void heal_shelf() {
    disks_.get_options().write_failure_probability = 0;
    disks_.get_options().is_block_unreadable = nullptr;
    disks_.get_options().added_latencies.clear();
    disks_.set_shelf_frozen(*faulty_shelf_, false);
    disks_.set_shelf_available(*faulty_shelf_, true);
    const auto is_repaired = [this] { return is_redundant(); };
    size_t checkpoint_count = 0;
    while (!has_failed() && (checkpoint_count == 0 || !is_repaired())) {
      ASSERT_TRUE(bed_.run_until([&] {
        return has_lost_writes_ || is_repaired() || bed_.take_checkpoint_request();
      })) << "the store neither repairs itself nor requests a checkpoint";
      commit_batch({.metadata = model_.get_metadata()});
      ASSERT_LT(++checkpoint_count, 1000) << "the repair does not end";
    }
    // The last repairs are durable only after another checkpoint.
    if (!has_failed()) commit_batch({.metadata = model_.get_metadata()});
    faulty_shelf_.reset();
  }

  void verify_deletion_frees_space() {
    if (has_failed()) return;
    CheckpointBatch batch;
    for (const VolumeId volume_id : model_.get_volume_ids()) {
      batch.volume_operations.push_back({volume_id, 0});
    }
    commit_batch(batch);
    for (size_t count = 0; count < 1000 && bed_.take_checkpoint_request(); ++count)
      commit_batch({});
    EXPECT_EQ(store_->get_usage().used_bytes, 0);
  }

  const StoreConformanceOptions& options_;
  std::mt19937_64 random_;
  StoreTestBed bed_;
  MemoryDiskArray& disks_;
  std::unique_ptr<Store> store_;
  std::string root_;
  StoreModel model_;       // As of root_.
  StoreModel next_model_;  // With the batch that is being written.
  size_t pending_read_count_ = 0;
  std::optional<size_t> faulty_shelf_;
  bool has_lost_writes_ = false;
  std::map<DiskAddress, MemoryDiskArray::DiskImage> old_images_;
};

}  // namespace

void check_store_conformance(const StoreConformanceOptions& options, uint64_t seed) {
  SCOPED_TRACE(fmt::format("seed {}", seed));
  ConformanceRun(options, seed).run_checks();
}

}  // namespace pairstore
