#include "store/stripes/disk_table.h"

#include <algorithm>

#include "base/test_hooks.h"

namespace pairstore::stripes {
namespace {

constexpr uint64_t kMaxWriteErrorCount = 3;
constexpr int kShelfTimeoutsPerSuspension = 5;
constexpr uint32_t kMaxInterruptionCount = 3;
// A failed sync disconnects its shelf for less than this fraction of detection.shelf_timeout.
constexpr int kReconnectionsPerShelfTimeout = 4;

}  // namespace

Task<Status> write_to_disk(Disk& disk, uint64_t offset, ByteSpan data) {
  Completion<Status> completion;
  disk.queue.write(offset, std::array{data}, Durability::kVolatile, WriteSource::kBackground,
                   completion.make_callback());
  co_return co_await completion;
}

Task<Status> sync_disk(Disk& disk) {
  Completion<Status> completion;
  disk.queue.sync(WriteSource::kBackground, completion.make_callback());
  co_return co_await completion;
}

DiskTable::DiskTable(StoreEnvironment& environment, Callbacks callbacks)
    : environment_(environment),
      callbacks_(std::move(callbacks)),
      suspension_timer_(environment.runtime.create_timer([this] { handle_suspension_expiry(); })),
      quorum_timer_(environment.runtime.create_timer([this] {
        if (has_write_quorum(get_usable_disks())) return;
        end_suspensions();
        callbacks_.on_suspension_change();
      })) {}

void DiskTable::restore_disks(std::span<const StoredDisk> stored_disks, const Geometry& geometry) {
  geometry_ = geometry;
  if (stored_disks.empty()) {
    const size_t shelf_count = environment_.pool.get_shelf_count();
    for (size_t index = 0; index < shelf_count * environment_.pool.get_pool().data_disks_per_shelf;
         ++index) {
      const DiskAddress address = get_initial_disk_address(index, shelf_count);
      add_disk(address, get_initial_shelf_role(environment_.pool, address.shelf_index));
    }
    return;
  }
  size_t slot_count = geometry.columns_per_shelf;
  for (const StoredDisk& stored : stored_disks) {
    const bool is_occupied = stored.record.disk_id != 0 || stored.record.is_failed != 0;
    if (is_occupied || stored.address.shelf_index >= kQuorumShelfCount) {
      slot_count = std::max<size_t>(slot_count, stored.address.slot_index + 1);
    }
  }
  // Only a table of three shelves can have further slots, and they are at its end.
  for (const StoredDisk& stored : stored_disks) {
    if (stored.address.slot_index >= slot_count) break;
    add_disk(stored.address, stored.role);
    disks_.back()->record = stored.record;
    disks_.back()->last_size_bytes = stored.size_bytes;
    disks_.back()->extent_count = std::max(stored.extent_count, geometry.extents_per_disk);
    generation_ = std::max(generation_, stored.record.invalidation_generation);
  }
}

void DiskTable::add_slots(size_t min_disk_count) {
  while (disks_.size() < min_disk_count) add_slot();
}

void DiskTable::add_disk(DiskAddress address, ShelfRole role) {
  const size_t disk_index = disks_.size();
  PAIRSTORE_CHECK(disk_index < kMaxDiskCount);
  PAIRSTORE_CHECK(address.slot_index == shelf_disks_[address.shelf_index].size());
  DiskQueue::Callbacks callbacks{
      .on_tick = [this, disk_index] { handle_tick(disk_index); },
      .on_answer =
          [this, disk_index](Duration inactivity) { callbacks_.on_answer(disk_index, inactivity); },
      .on_sync = [this, disk_index] { record_sync(disk_index); },
      .on_readability_change = [this, disk_index] { handle_readability_change(disk_index); }};
  disks_.emplace_back(
      new Disk{.queue = {environment_.runtime, environment_.disks, address, std::move(callbacks)},
               .address = address,
               .role = role,
               .extent_count = geometry_.extents_per_disk});
  shelf_disks_[address.shelf_index].push_back(static_cast<uint16_t>(disk_index));
  active_shelves_[address.shelf_index] = role == ShelfRole::kActive;
}

void DiskTable::add_slot() {
  const auto slot_index = static_cast<uint16_t>(get_slot_count());
  for (size_t shelf_index = 0; shelf_index < kMaxShelfCount; ++shelf_index) {
    if (shelf_disks_[shelf_index].empty()) continue;
    add_disk({static_cast<uint16_t>(shelf_index), slot_index}, get_shelf_role(shelf_index));
  }
}

void DiskTable::set_shelf_role(size_t shelf_index, ShelfRole role) {
  for (size_t slot_index = shelf_disks_[shelf_index].size(); slot_index < get_slot_count();
       ++slot_index) {
    add_disk({static_cast<uint16_t>(shelf_index), static_cast<uint16_t>(slot_index)}, role);
  }
  active_shelves_[shelf_index] = role == ShelfRole::kActive;
  for (const uint16_t disk_index : shelf_disks_[shelf_index]) {
    Disk& disk = *disks_[disk_index];
    disk.role = role;
    if (role != ShelfRole::kRetired) continue;
    // get_generation() is the highest of these, and must not decrease at a restore.
    disk.record = {.invalidation_generation = disk.record.invalidation_generation};
    disk.last_size_bytes = 0;
    disk.extent_count = geometry_.extents_per_disk;
    disk.speed = DiskSpeed::kNormal;
    disk.is_suspended = disk.is_replaced = disk.is_rolled_back = disk.is_too_small = false;
  }
  refresh_states();
}

ShelfRole DiskTable::get_shelf_role(size_t shelf_index) const {
  const std::vector<uint16_t>& disk_indexes = shelf_disks_[shelf_index];
  return disk_indexes.empty() ? ShelfRole::kRetired : disks_[disk_indexes.front()]->role;
}

std::optional<size_t> DiskTable::find_disk_index(DiskAddress address) const {
  if (address.shelf_index >= kMaxShelfCount || address.slot_index >= get_slot_count() ||
      get_shelf_role(address.shelf_index) == ShelfRole::kRetired) {
    return std::nullopt;
  }
  return shelf_disks_[address.shelf_index][address.slot_index];
}

bool DiskTable::is_next_slot_occupied() const {
  if (get_slot_count() == kMaxDataDisksPerShelf) return false;
  for (size_t shelf_index = 0; shelf_index < kMaxShelfCount; ++shelf_index) {
    const DiskAddress address{static_cast<uint16_t>(shelf_index),
                              static_cast<uint16_t>(get_slot_count())};
    if (active_shelves_[shelf_index] && environment_.disks.get_disk_state(address).is_available) {
      return true;
    }
  }
  return false;
}

void DiskTable::refresh_states() {
  while (is_next_slot_occupied()) add_slot();
  for (size_t disk_index = 0; disk_index < disks_.size(); ++disk_index) refresh_state(disk_index);
  // A disk that disconnects its shelf would fail the quorum again at once, so it waits for the
  // timer.
  if (!has_write_quorum(get_usable_disks())) {
    for (const auto& disk : disks_) disk->is_suspended &= disk->has_disconnected_shelf;
  }
  update_quorum_timer();
}

Duration DiskTable::get_reconnection_timeout() const {
  return environment_.pool.get_settings().detection.shelf_timeout / kReconnectionsPerShelfTimeout;
}

void DiskTable::update_quorum_timer() {
  if (has_write_quorum(get_usable_disks()) || select_disks(&Disk::is_suspended).none()) {
    quorum_timer_->cancel();
  } else if (!quorum_timer_->is_pending()) {
    quorum_timer_->start(get_reconnection_timeout());
  }
}

void DiskTable::finish_attempt(bool is_success, const DiskMask& disconnected_disks) {
  is_attempt_running_ = false;
  if (is_success) {
    for (const auto& disk : disks_) disk->interruption_count = 0;
  } else {
    record_interruption(disconnected_disks);
  }
  if (select_disks(&Disk::is_suspended).any() && !suspension_timer_->is_pending()) {
    suspension_timer_->start(Duration::zero());
  }
}

void DiskTable::record_interruption(const DiskMask& failed_disks) {
  // A failed sync disconnects the whole shelf, but handle_tick() suspends only the disk at fault.
  ShelfMask has_write_error;
  for (const auto& disk : disks_) {
    if (disk->queue.get_write_error_count() > 0) has_write_error.set(disk->address.shelf_index);
  }
  for (size_t index = 0; index < disks_.size(); ++index) {
    if (failed_disks[index] && !has_write_error[disks_[index]->address.shelf_index] &&
        ++disks_[index]->interruption_count >= kMaxInterruptionCount) {
      suspend_disk(index);
    }
  }
}

void DiskTable::handle_suspension_expiry() {
  if (is_attempt_running_ && has_write_quorum(get_usable_disks())) return;
  end_suspensions();
  callbacks_.on_suspension_change();
}

void DiskTable::refresh_state(size_t disk_index) {
  Disk& disk = *disks_[disk_index];
  const DiskState previous =
      std::exchange(disk.state, disk.role == ShelfRole::kRetired
                                    ? DiskState()
                                    : environment_.disks.get_disk_state(disk.address));
  if (!disk.state.is_available) {
    if (previous.is_available) {
      disk.queue.record_failure();
      disk.reconnection_deadline = environment_.runtime.get_time() + get_reconnection_timeout();
    }
    if (disk.speed == DiskSpeed::kStalled) disk.speed = DiskSpeed::kNormal;
    return;
  }
  disk.last_size_bytes = disk.state.size_bytes;
  disk.is_too_small = disk.state.size_bytes < get_required_size(disk_index);
  const bool has_changed = !previous.is_available || previous.disk_id != disk.state.disk_id;
  if (has_changed) {
    if (previous.is_available) disk.queue.record_failure();
    check_label(disk_index);
  }
  if (disk.is_original_missing()) {
    // A new slot has no original. A read-only store cannot harm one, and must not wait for it.
    if (disk.record.disk_id == 0 || environment_.is_read_only) invalidate_disk(disk_index);
  } else if (disk.state.has_lost_writes && (has_changed || !previous.has_lost_writes)) {
    // The label proves that the disk has every synced write, whatever else its shelf has lost.
    const bool is_current =
        disk.record.write_generation != 0 && disk.record.is_original(disk.state);
    if (!is_current) invalidate_disk(disk_index);
  }
}

void DiskTable::check_label(size_t disk_index) {
  Disk& disk = *disks_[disk_index];
  const bool is_replaced = disk.state.disk_id != disk.record.disk_id;
  const bool is_rolled_back = !is_replaced && !disk.record.is_original(disk.state) &&
                              !is_mutation_enabled("data-disk-generation");
  if (is_replaced && !disk.is_replaced && disk.record.disk_id != 0) {
    environment_.logger.log_warning("disk {} was replaced: its ID is {:016x}, expected {:016x}",
                                    get_disk_name(disk_index), disk.state.disk_id,
                                    disk.record.disk_id);
  }
  if (is_rolled_back && !disk.is_rolled_back) {
    record_probe("stripes.disk_generation_outdated");
    environment_.logger.log_error(
        "disk {} was rolled back: its write generation is {}, expected at least {}",
        get_disk_name(disk_index), disk.state.write_generation, disk.record.write_generation);
  }
  disk.is_replaced = is_replaced;
  disk.is_rolled_back = is_rolled_back;
}

void DiskTable::invalidate_disk(size_t disk_index) {
  Disk& disk = *disks_[disk_index];
  if (disk.record.disk_id != 0) {
    record_probe(disk.is_replaced ? "stripes.disk_replaced" : "stripes.disk_rolled_back");
    environment_.logger.log_warning("disk {} {}; its contents will be rebuilt",
                                    get_disk_name(disk_index),
                                    disk.is_replaced ? "is a replacement" : "may have lost writes");
  }
  if (disk.is_replaced) {
    disk.record = {.disk_id = disk.state.disk_id};
    disk.is_suspended = false;
  }
  disk.is_replaced = false;
  disk.is_rolled_back = false;
  disk.record.invalidation_generation = ++generation_;
  disk.queue.record_failure();
}

void DiskTable::record_sync(size_t disk_index) {
  DiskRecord& record = disks_[disk_index]->record;
  const DiskState state = environment_.disks.get_disk_state(disks_[disk_index]->address);
  if (state.disk_id != record.disk_id) return;
  record.write_generation = std::max(record.write_generation, state.write_generation);
}

uint64_t DiskTable::get_min_disk_size() const {
  uint64_t size_bytes = UINT64_MAX;
  for (const auto& disk : disks_) {
    if (disk->role != ShelfRole::kActive) continue;
    size_bytes = std::min(size_bytes, disk->is_usable() ? disk->state.size_bytes : 0);
  }
  return size_bytes;
}

bool DiskTable::grow_disks(bool may_differ) {
  // The active shelves may have larger disks than a draining one. Its disks would become too small
  // while they still hold data, and the drain could no longer be cancelled.
  if (select_disks(&Disk::is_draining).any()) return false;
  const auto count_extents = [this](uint64_t size_bytes) {
    return grow_geometry(geometry_, size_bytes, get_active_shelf_count()).extents_per_disk;
  };
  const auto count_possible_extents = [&](const Disk& disk) {
    return std::max(disk.extent_count, disk.is_usable() ? count_extents(disk.state.size_bytes) : 0);
  };
  // A replacement must hold a disk's extents, so a disk gets none that no segment could use.
  const auto useful_count = static_cast<uint32_t>(
      may_differ ? count_segment_capacity(~DiskMask(), count_possible_extents) : 0);
  const uint32_t common_count =
      std::max(geometry_.extents_per_disk, count_extents(get_min_disk_size()));
  bool has_grown = common_count > geometry_.extents_per_disk;
  for (const auto& disk : disks_) {
    const uint32_t count =
        std::max(common_count, std::min(count_possible_extents(*disk), useful_count));
    if (count <= disk->extent_count) continue;
    disk->extent_count = count;
    has_grown = true;
  }
  geometry_.extents_per_disk = common_count;
  return has_grown;
}

bool DiskTable::has_unequal_disks() const {
  return std::ranges::any_of(
      disks_, [this](const auto& disk) { return disk->extent_count > geometry_.extents_per_disk; });
}

size_t DiskTable::count_segment_capacity(const DiskMask& counted_disks) const {
  return count_segment_capacity(counted_disks, &Disk::extent_count);
}

size_t DiskTable::count_segment_capacity(
    const DiskMask& counted_disks,
    const std::function<uint32_t(const Disk&)>& get_extent_count) const {
  const DiskMask installed_disks = get_installed_disks();
  size_t segment_count = SIZE_MAX;
  for (size_t shelf_index = 0; shelf_index < kMaxShelfCount; ++shelf_index) {
    if (!active_shelves_[shelf_index]) continue;
    std::vector<size_t> all_counts;
    std::vector<size_t> counts;
    for (const uint16_t disk_index : shelf_disks_[shelf_index]) {
      if (!installed_disks[disk_index]) continue;
      all_counts.push_back(get_extent_count(*disks_[disk_index]));
      if (counted_disks[disk_index]) counts.push_back(all_counts.back());
    }
    if (counts.size() < geometry_.columns_per_shelf) counts = all_counts;
    segment_count =
        std::min(segment_count, count_shelf_segments(counts, geometry_.columns_per_shelf));
  }
  return segment_count;
}

std::string DiskTable::get_disk_name(size_t disk_index) const {
  return get_data_disk_name(environment_.pool, disks_[disk_index]->address);
}

size_t DiskTable::count_complete_slots() const {
  std::array<size_t, kMaxShelfCount> slot_counts{};
  for (const auto& disk : disks_) {
    if (disk->role == ShelfRole::kActive && disk->record.disk_id != 0) {
      slot_counts[disk->address.shelf_index] = disk->address.slot_index + 1;
    }
  }
  std::ranges::replace(slot_counts, size_t{0}, get_slot_count());
  return std::max<size_t>(std::ranges::min(slot_counts), geometry_.columns_per_shelf);
}

DiskMask DiskTable::get_installed_disks() const {
  return select_disks([slot_count = count_complete_slots()](const Disk& disk) {
    return disk.record.disk_id != 0 || disk.address.slot_index < slot_count;
  });
}

size_t DiskTable::count_columns(const DiskMask& disks) const {
  std::array<size_t, kMaxShelfCount> shelf_column_counts{};
  size_t column_count = 0;
  for (size_t disk_index = 0; disk_index < disks_.size(); ++disk_index) {
    const Disk& disk = *disks_[disk_index];
    if (disks[disk_index] && disk.role == ShelfRole::kActive &&
        shelf_column_counts[disk.address.shelf_index]++ < geometry_.columns_per_shelf) {
      ++column_count;
    }
  }
  return column_count;
}

bool DiskTable::has_write_quorum(const DiskMask& disks) const {
  return count_columns(disks) >= get_full_data_column_count();
}

bool DiskTable::can_leave_out(const DiskMask& disks) const {
  return count_columns(get_preferred_disks()) >=
         count_columns(disks) + get_full_data_column_count();
}

void DiskTable::handle_readability_change(size_t disk_index) {
  if (disks_[disk_index]->queue.is_unreadable()) {
    environment_.logger.log_error("reads of disk {} keep failing; check or replace it",
                                  get_disk_name(disk_index));
  } else {
    environment_.logger.log_info("disk {} is readable again", get_disk_name(disk_index));
  }
  callbacks_.on_suspension_change();
}

void DiskTable::handle_tick(size_t disk_index) {
  if (disks_[disk_index]->queue.get_write_error_count() >= kMaxWriteErrorCount) {
    suspend_disk(disk_index);
  }
  callbacks_.on_tick(disk_index);
}

void DiskTable::suspend_disk(size_t disk_index) {
  disks_[disk_index]->queue.clear_write_errors();
  // Two disks whose syncs fail keep one of their shelves disconnected at all times.
  const TimePoint now = environment_.runtime.get_time();
  DiskMask remaining_disks = select_disks([now](const Disk& disk) {
    return disk.is_usable() || (!disk.state.is_available && now < disk.reconnection_deadline &&
                                !disk.is_suspended && disk.record.is_failed == 0);
  });
  if (!has_write_quorum(remaining_disks.reset(disk_index))) return;
  if (disks_[disk_index]->is_suspended) return;
  record_probe("stripes.disk_suspended");
  environment_.logger.log_error("writes to disk {} keep failing; continuing without it",
                                get_disk_name(disk_index));
  disks_[disk_index]->is_suspended = true;
  disks_[disk_index]->has_disconnected_shelf = !disks_[disk_index]->state.is_available;
  update_quorum_timer();
  suspension_timer_->start(kShelfTimeoutsPerSuspension *
                           environment_.pool.get_settings().detection.shelf_timeout);
  callbacks_.on_suspension_change();
}

void DiskTable::end_suspensions() {
  for (const auto& disk : disks_) disk->is_suspended = false;
}

}  // namespace pairstore::stripes
