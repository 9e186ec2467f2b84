#pragma once

#include <bitset>

#include "store/store.h"
#include "store/stripes/disk_queue.h"
#include "store/stripes/geometry.h"

namespace pairstore::stripes {

inline constexpr size_t kMaxDiskCount = kMaxShelfCount * kMaxDataDisksPerShelf;

// By disk index. New disks get the next indexes, so adding slots or shelves changes none.
using DiskMask = std::bitset<kMaxDiskCount>;
using ShelfMask = std::bitset<kMaxShelfCount>;

// Returns the address of a disk of a pool that has always had shelf_count shelves.
constexpr DiskAddress get_initial_disk_address(size_t disk_index,
                                               size_t shelf_count = kQuorumShelfCount) {
  return {static_cast<uint16_t>(disk_index % shelf_count),
          static_cast<uint16_t>(disk_index / shelf_count)};
}

// The same for all disks of a shelf.
enum class ShelfRole : uint32_t {  // NOLINT(performance-enum-size): it is stored.
  kActive,
  kDraining,  // New segments have no column on it, and the others are relocated.
  kRetired,   // No segment has a column on it. Its disks keep their indexes for a successor.
};

inline ShelfRole get_initial_shelf_role(const PoolLocator& pool, size_t shelf_index) {
  return pool.get_pair().shelves[shelf_index].has_data_disks ? ShelfRole::kActive
                                                             : ShelfRole::kRetired;
}

// The stored state of one disk.
struct DiskRecord {
  uint64_t disk_id = 0;                  // 0 until the disk is first seen.
  uint32_t invalidation_generation = 0;  // In which its contents were last declared missing.
  uint32_t is_failed = 0;                // Set by an operator, until the disk is replaced.
  uint64_t write_generation = 0;         // After its last sync.

  // False for a replacement and for an older copy.
  [[nodiscard]] bool is_original(const DiskState& state) const {
    return state.disk_id == disk_id && state.write_generation >= write_generation;
  }
};
static_assert(FixedLayout<DiskRecord> && sizeof(DiskRecord) == 24);

// An entry of the stored disk table.
struct StoredDisk {
  DiskRecord record;
  DiskAddress address;
  ShelfRole role = ShelfRole::kActive;
  uint64_t size_bytes = 0;    // When the disk was last available. 0 if that is unknown.
  uint32_t extent_count = 0;  // Counts only if it exceeds Geometry::extents_per_disk.
  uint32_t reserved = 0;
};
static_assert(FixedLayout<StoredDisk> && sizeof(StoredDisk) == 48);

// See DiskSpeedMonitor.
enum class DiskSpeed : uint8_t {
  kNormal,
  kStalled,   // Checkpoints do not wait for the disk, because it has stopped answering.
  kSlow,      // New segments leave the disk out if they keep all their parity without it.
  kExcluded,  // So slow that hosts would pause for it. Checkpoints treat it as absent.
};

struct Disk {
  DiskQueue queue;
  DiskAddress address;
  ShelfRole role = ShelfRole::kActive;
  uint64_t last_size_bytes = 0;  // See StoredDisk::size_bytes.
  uint32_t extent_count = 0;     // At least Geometry::extents_per_disk. Only retirement lowers it.
  DiskRecord record;
  DiskState state;
  DiskSpeed speed = DiskSpeed::kNormal;
  // Checkpoints leave the disk out for a while, because its writes keep failing.
  bool is_suspended = false;
  // It was suspended while its shelf was disconnected, as after a failed sync.
  bool has_disconnected_shelf = false;
  // A disk with one of the next three flags is only read, and its record stays as it is, until the
  // other disks can rebuild it or the original file is back.
  bool is_replaced = false;                            // Its ID is not the recorded one.
  bool is_rolled_back = false;                         // It lacks synced writes.
  bool is_too_small = false;                           // For extent_count.
  TimePoint reconnection_deadline = TimePoint::min();  // After it last became unavailable.
  uint32_t interruption_count = 0;  // Attempts that it has failed since the last checkpoint.
  uint64_t repaired_block_count = 0;
  uint64_t rebuilt_bytes = 0;  // By this owner.

  [[nodiscard]] bool is_in_service() const { return state.is_available && record.is_failed == 0; }
  [[nodiscard]] bool is_draining() const { return role == ShelfRole::kDraining; }
  [[nodiscard]] bool is_original_missing() const { return is_replaced || is_rolled_back; }
  [[nodiscard]] bool needs_rebuild() const { return is_original_missing() || is_too_small; }
  // Includes a failed, stalled or suspended disk, which reads use as a last resort.
  [[nodiscard]] bool is_intact() const {
    return state.is_available && !is_original_missing() && !queue.is_unreadable();
  }
  [[nodiscard]] bool is_usable() const {
    return is_in_service() && speed != DiskSpeed::kStalled && speed != DiskSpeed::kExcluded &&
           !is_suspended && !needs_rebuild();
  }
  [[nodiscard]] bool provides_redundancy() const { return is_usable() && !queue.is_unreadable(); }
  [[nodiscard]] bool is_slow() const {
    return speed == DiskSpeed::kExcluded ? is_in_service()
                                         : is_usable() && speed == DiskSpeed::kSlow;
  }
  [[nodiscard]] bool is_preferred() const { return is_usable() && speed == DiskSpeed::kNormal; }
};

// A volatile write and a sync of WriteSource::kBackground. data need not outlive the call.
Task<Status> write_to_disk(Disk& disk, uint64_t offset, ByteSpan data);
Task<Status> sync_disk(Disk& disk);

using DiskList = std::vector<std::unique_ptr<Disk>>;  // By disk index.

// The identity and health of a pool's data disks.
class DiskTable {
 public:
  struct Callbacks {
    // Runs from the event loop after is_suspended or DiskQueue::is_unreadable() has changed.
    Callback<> on_suspension_change;
    // See DiskQueue::Callbacks.
    Callback<size_t /*disk_index*/> on_tick;
    Callback<size_t /*disk_index*/, Duration> on_answer;
  };

  DiskTable(StoreEnvironment& environment, Callbacks callbacks);

  // Drops the last slots if they never had a disk. Only a new pool gets the configured slots
  // and shelves.
  void restore_disks(std::span<const StoredDisk> stored_disks, const Geometry& geometry);
  void add_slots(size_t min_disk_count);
  // Gives the shelf as many slots as the others, if it has none. A retired shelf's disks are
  // forgotten.
  void set_shelf_role(size_t shelf_index, ShelfRole role);
  // Gives every disk the extents that fit into the smallest one. With may_differ, a larger disk
  // also gets those further extents that segments can use. Returns true if any disk has grown.
  // No disk grows while a shelf is draining.
  bool grow_disks(bool may_differ);
  // Reads the DiskArray's states, and adds new disks.
  void refresh_states();
  // Records the ID that the available disk has now, and declares its contents missing.
  void invalidate_disk(size_t disk_index);

  // A suspension does not expire during a checkpoint's attempt, which the disk could fail again.
  void begin_attempt() { is_attempt_running_ = true; }
  // Suspends those of disconnected_disks that have now failed several attempts of one checkpoint.
  void finish_attempt(bool is_success, const DiskMask& disconnected_disks);

  [[nodiscard]] size_t get_disk_count() const { return disks_.size(); }
  [[nodiscard]] const DiskList& get_disks() const { return disks_; }
  [[nodiscard]] Disk& get_disk(size_t disk_index) const { return *disks_[disk_index]; }
  [[nodiscard]] std::string get_disk_name(size_t disk_index) const;
  [[nodiscard]] std::optional<size_t> find_disk_index(DiskAddress address) const;
  // Returns the shelf's disk indexes, by slot. The result is empty if the pool never used it.
  [[nodiscard]] std::span<const uint16_t> get_shelf_disks(size_t shelf_index) const {
    return shelf_disks_[shelf_index];
  }
  [[nodiscard]] size_t get_slot_count() const { return shelf_disks_[0].size(); }
  // A shelf that the pool never used is retired.
  [[nodiscard]] ShelfRole get_shelf_role(size_t shelf_index) const;
  [[nodiscard]] size_t get_active_shelf_count() const { return active_shelves_.count(); }
  // Both describe a full-width data segment.
  [[nodiscard]] uint32_t get_full_column_count() const {
    return static_cast<uint32_t>(get_active_shelf_count()) * geometry_.columns_per_shelf;
  }
  [[nodiscard]] uint32_t get_full_data_column_count() const {
    return get_full_column_count() - geometry_.columns_per_shelf;
  }
  // Increases whenever a disk is invalidated.
  [[nodiscard]] uint32_t get_generation() const { return generation_; }
  [[nodiscard]] const Geometry& get_geometry() const { return geometry_; }
  [[nodiscard]] uint64_t get_required_size(size_t disk_index) const {
    return disks_[disk_index]->extent_count * geometry_.get_extent_size();
  }
  [[nodiscard]] bool has_unequal_disks() const;
  // Returns how many full-width segments the installed disks hold. In a shelf that has one of
  // counted_disks for each column, the other disks do not count.
  [[nodiscard]] size_t count_segment_capacity(const DiskMask& counted_disks) const;
  template <std::predicate<const Disk&> Predicate>
  [[nodiscard]] DiskMask select_disks(Predicate predicate) const {
    DiskMask selected;
    for (size_t index = 0; index < disks_.size(); ++index) {
      selected[index] = std::invoke(predicate, *disks_[index]);
    }
    return selected;
  }
  [[nodiscard]] DiskMask get_usable_disks() const { return select_disks(&Disk::is_usable); }
  [[nodiscard]] DiskMask get_preferred_disks() const { return select_disks(&Disk::is_preferred); }
  // Returns the number of slots that have had a disk in every active shelf. A shelf that has never
  // been seen is assumed to have all of them.
  [[nodiscard]] size_t count_complete_slots() const;
  // Returns the disks of the complete slots, and the other disks that a shelf has reported.
  [[nodiscard]] DiskMask get_installed_disks() const;
  // Returns the most columns that one new segment can have on the disks.
  [[nodiscard]] size_t count_columns(const DiskMask& disks) const;
  // True if the disks can hold all data columns of a full-width segment.
  [[nodiscard]] bool has_write_quorum(const DiskMask& disks) const;
  // True if a segment on the preferred disks can do without the columns that it has on disks.
  [[nodiscard]] bool can_leave_out(const DiskMask& disks) const;

 private:
  void add_disk(DiskAddress address, ShelfRole role);
  void add_slot();
  // Returns the size of the smallest disk of the active shelves, or 0 if one is not usable.
  [[nodiscard]] uint64_t get_min_disk_size() const;
  // Like the public overload, but as if each disk had get_extent_count(disk) extents.
  [[nodiscard]] size_t count_segment_capacity(
      const DiskMask& counted_disks,
      const std::function<uint32_t(const Disk&)>& get_extent_count) const;
  [[nodiscard]] bool is_next_slot_occupied() const;
  void refresh_state(size_t disk_index);
  void check_label(size_t disk_index);
  void record_sync(size_t disk_index);
  void handle_readability_change(size_t disk_index);
  void handle_tick(size_t disk_index);
  void suspend_disk(size_t disk_index);
  void record_interruption(const DiskMask& failed_disks);
  void handle_suspension_expiry();
  [[nodiscard]] Duration get_reconnection_timeout() const;
  void update_quorum_timer();
  void end_suspensions();

  StoreEnvironment& environment_;
  Callbacks callbacks_;
  Geometry geometry_;
  uint32_t generation_ = 0;
  DiskList disks_;
  std::array<std::vector<uint16_t>, kMaxShelfCount> shelf_disks_;
  ShelfMask active_shelves_;
  bool is_attempt_running_ = false;
  std::unique_ptr<Timer> suspension_timer_;
  std::unique_ptr<Timer> quorum_timer_;  // Pending while the usable disks lack a write quorum.
};

}  // namespace pairstore::stripes
