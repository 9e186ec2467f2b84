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

void DiskTable::restore_records(std::span<const DiskRecord> records, const Geometry& geometry) {
  geometry_ = geometry;
  const size_t min_slot_count = records.empty() ? environment_.pool.get_pool().data_disks_per_shelf
                                                : geometry.columns_per_shelf;
  while (!records.empty() && records.back().disk_id == 0 && records.back().is_failed == 0) {
    records = records.first(records.size() - 1);
  }
  add_slots(std::max(records.size(), min_slot_count * kShelfCount));
  for (size_t disk_index = 0; disk_index < records.size(); ++disk_index) {
    disks_[disk_index]->record = records[disk_index];
    generation_ = std::max(generation_, records[disk_index].invalidation_generation);
  }
}

void DiskTable::add_slots(size_t min_disk_count) {
  while (disks_.size() < min_disk_count) add_slot();
}

void DiskTable::add_slot() {
  for (size_t shelf_index = 0; shelf_index < kShelfCount; ++shelf_index) {
    const size_t disk_index = disks_.size();
    PAIRSTORE_CHECK(disk_index < kMaxDiskCount);
    DiskQueue::Callbacks callbacks{
        .on_tick = [this, disk_index] { handle_tick(disk_index); },
        .on_answer = [this, disk_index](
                         Duration inactivity) { callbacks_.on_answer(disk_index, inactivity); },
        .on_sync = [this, disk_index] { record_sync(disk_index); },
        .on_readability_change = [this, disk_index] { handle_readability_change(disk_index); }};
    disks_.emplace_back(new Disk{.queue = {environment_.runtime, environment_.disks,
                                           get_disk_address(disk_index), std::move(callbacks)}});
  }
}

bool DiskTable::is_next_slot_occupied() const {
  const size_t end_index = std::min(disks_.size() + kShelfCount, kMaxDiskCount);
  for (size_t disk_index = disks_.size(); disk_index < end_index; ++disk_index) {
    if (environment_.disks.get_disk_state(get_disk_address(disk_index)).is_available) return true;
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
  std::bitset<kShelfCount> has_write_error;
  for (size_t index = 0; index < disks_.size(); ++index) {
    if (disks_[index]->queue.get_write_error_count() > 0) has_write_error.set(index % kShelfCount);
  }
  for (size_t index = 0; index < disks_.size(); ++index) {
    if (failed_disks[index] && !has_write_error[index % kShelfCount] &&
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
      std::exchange(disk.state, environment_.disks.get_disk_state(get_disk_address(disk_index)));
  if (!disk.state.is_available) {
    if (previous.is_available) {
      disk.queue.record_failure();
      disk.reconnection_deadline = environment_.runtime.get_time() + get_reconnection_timeout();
    }
    if (disk.speed == DiskSpeed::kStalled) disk.speed = DiskSpeed::kNormal;
    return;
  }
  disk.is_too_small = disk.state.size_bytes < geometry_.get_disk_size();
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
  const DiskState state = environment_.disks.get_disk_state(get_disk_address(disk_index));
  if (state.disk_id != record.disk_id) return;
  record.write_generation = std::max(record.write_generation, state.write_generation);
}

uint64_t DiskTable::get_min_disk_size() const {
  uint64_t size_bytes = UINT64_MAX;
  for (const auto& disk : disks_) {
    size_bytes = std::min(size_bytes, disk->is_usable() ? disk->state.size_bytes : 0);
  }
  return size_bytes;
}

std::string DiskTable::get_disk_name(size_t disk_index) const {
  return get_data_disk_name(environment_.pool, get_disk_address(disk_index));
}

size_t DiskTable::count_complete_slots() const {
  std::array<size_t, kShelfCount> slot_counts{};
  for (size_t disk_index = 0; disk_index < disks_.size(); ++disk_index) {
    const DiskAddress address = get_disk_address(disk_index);
    if (disks_[disk_index]->record.disk_id != 0) {
      slot_counts[address.shelf_index] = address.slot_index + 1;
    }
  }
  std::ranges::replace(slot_counts, size_t{0}, disks_.size() / kShelfCount);
  return std::max<size_t>(std::ranges::min(slot_counts), geometry_.columns_per_shelf);
}

DiskMask DiskTable::get_installed_disks() const {
  DiskMask installed_disks =
      select_disks([](const Disk& disk) { return disk.record.disk_id != 0; });
  const size_t end_index = count_complete_slots() * kShelfCount;
  for (size_t disk_index = 0; disk_index < end_index; ++disk_index) installed_disks.set(disk_index);
  return installed_disks;
}

size_t DiskTable::count_columns(const DiskMask& disks) const {
  std::array<size_t, kShelfCount> shelf_column_counts{};
  size_t column_count = 0;
  for (size_t disk_index = 0; disk_index < disks_.size(); ++disk_index) {
    if (disks[disk_index] &&
        shelf_column_counts[disk_index % kShelfCount]++ < geometry_.columns_per_shelf) {
      ++column_count;
    }
  }
  return column_count;
}

bool DiskTable::has_write_quorum(const DiskMask& disks) const {
  return count_columns(disks) >= kShelfMajority * geometry_.columns_per_shelf;
}

bool DiskTable::can_leave_out(const DiskMask& disks) const {
  return count_columns(get_preferred_disks()) >=
         count_columns(disks) + (kShelfMajority * geometry_.columns_per_shelf);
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
