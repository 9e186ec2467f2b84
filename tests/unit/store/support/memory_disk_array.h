#pragma once

#include <functional>
#include <map>
#include <random>

#include "config/cluster_config.h"
#include "runtime/clock.h"
#include "shelf/disk_array.h"

namespace pairstore {

// A DiskArray in sparse memory that does the worst that the interface allows: operations complete
// in random order, and failed, interrupted and unsynced writes tear at sector boundaries.
class MemoryDiskArray final : public DiskArray {
 public:
  using Block = std::array<std::byte, kBlockSize>;
  using DiskImage = std::map<uint64_t, std::shared_ptr<const Block>>;  // By block index.

  struct Options {
    Duration max_latency = std::chrono::microseconds(500);
    std::map<DiskAddress, Duration> added_latencies;  // Of each operation on a disk.
    Duration shelf_timeout = Settings().detection.shelf_timeout;
    double write_failure_probability = 0;    // Of each write and sync. The disk stays available.
    std::optional<DiskAddress> broken_disk;  // Stays available, but fails every operation.
    // Optional. A read fails with kIoError if this accepts one of its blocks.
    std::function<bool(DiskAddress, uint64_t /*block_index*/)> is_block_unreadable;
    std::vector<uint64_t> spare_sizes;  // install_spare() takes the first one that suffices.
  };

  struct Counters {
    uint64_t read_count = 0;
    uint64_t read_bytes = 0;
    uint64_t write_count = 0;
    uint64_t written_bytes = 0;
    uint64_t sync_count = 0;
  };

  MemoryDiskArray(Clock& clock, const PoolConfig& pool, uint64_t seed,
                  size_t shelf_count = kQuorumShelfCount);

  [[nodiscard]] DiskState get_disk_state(DiskAddress address) const override;
  void read(DiskAddress address, uint64_t offset, size_t length,
            Callback<Result<ByteSpan>> on_complete) override;
  void write(DiskAddress address, uint64_t offset, std::span<const ByteSpan> parts,
             Durability durability, Callback<Status> on_complete) override;
  void sync(DiskAddress address, Callback<Status> on_complete) override;
  void install_spare(DiskAddress address, uint64_t size_bytes) override;

  Options& get_options() { return options_; }
  [[nodiscard]] const Counters& get_counters() const { return counters_; }
  [[nodiscard]] std::vector<DiskAddress> list_disks() const;
  [[nodiscard]] std::vector<DiskAddress> list_shelf_disks(size_t shelf_index) const;

  // on_state_change runs inside each method below that changes a DiskState.
  void set_state_listener(Callback<> on_state_change);
  // The owner dies: drops the listener and all callbacks, and tears the outstanding writes.
  void crash_owner();

  // Making a disk unavailable fails its outstanding operations and tears its unsynced writes.
  void set_disk_available(DiskAddress address, bool is_available);
  void set_shelf_available(size_t shelf_index, bool is_available);
  // A frozen shelf completes nothing. It becomes unavailable after Options::shelf_timeout, and
  // available again when it is no longer frozen.
  void set_shelf_frozen(size_t shelf_index, bool is_frozen);
  // Installs an empty, available disk with a new ID. address may be an unused slot. By default it
  // has the size of its predecessor, or else the pool's data_disk_size_bytes.
  void replace_disk(DiskAddress address, std::optional<uint64_t> size_bytes = std::nullopt);
  void resize_disk(DiskAddress address, uint64_t size_bytes);
  // Like replace_disk(), but keeps the original for restore_original_disk(), which destroys the
  // replacement.
  void hide_original_disk(DiskAddress address);
  void restore_original_disk(DiskAddress address);
  // Restores a result of get_disk_image(), makes the disk available and sets has_lost_writes.
  void roll_back_disk(DiskAddress address, DiskImage image);
  void clear_lost_writes();

  // Silent damage: no DiskState changes.
  [[nodiscard]] DiskImage get_disk_image(DiskAddress address) const;
  void set_disk_image(DiskAddress address, DiskImage image);
  void corrupt_block(DiskAddress address, uint64_t block_index);

 private:
  struct Disk {
    DiskState state;
    DiskImage blocks;
    DiskImage synced_versions;  // Of the blocks that were written since the last sync.
  };

  struct Operation {
    DiskAddress address;
    // Applies the operation to the disk, and returns the call of its completion callback.
    std::move_only_function<Callback<>(bool is_available)> execute;
    Callback<> on_complete;  // Set once executed.
  };

  using OperationMap = std::multimap<TimePoint, Operation>;  // By completion time.

  void submit(Operation operation);
  OperationMap::iterator find_next_operation();
  void complete_next_operation();
  void restart_timer();
  void fail_operations(DiskAddress address);
  void change_availability(DiskAddress address, bool is_available);
  void check_transfer(DiskAddress address, uint64_t offset, size_t length) const;
  void apply_write(Disk& disk, uint64_t offset, ByteSpan data, bool is_torn, Durability durability);
  void tear_unsynced_writes(Disk& disk);
  std::shared_ptr<const Block> mix_sectors(const Block& first, const Block& second);
  bool draw_write_failure(DiskAddress address);
  void notify_listener();

  Clock& clock_;
  uint64_t disk_size_bytes_;
  std::mt19937_64 random_;
  Options options_;
  Counters counters_;
  std::map<DiskAddress, Disk> disks_;
  std::map<DiskAddress, Disk> hidden_disks_;
  OperationMap operations_;
  std::unique_ptr<Timer> completion_timer_;
  std::unique_ptr<Timer> spare_timer_;
  std::array<std::unique_ptr<Timer>, kMaxShelfCount> freeze_timers_;  // Null unless frozen.
  Callback<> on_state_change_;
};

}  // namespace pairstore
