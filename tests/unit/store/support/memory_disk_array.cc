#include "unit/store/support/memory_disk_array.h"

#include <algorithm>

#include "protocol/shelf_protocol.h"

namespace pairstore {
namespace {

using Block = MemoryDiskArray::Block;

std::shared_ptr<const Block> get_block(const MemoryDiskArray::DiskImage& image, uint64_t index) {
  static const auto zero_block = std::make_shared<const Block>();
  const auto entry = image.find(index);
  return entry == image.end() ? zero_block : entry->second;
}

Status make_status(bool is_available, bool has_io_error) {
  if (!is_available) return make_error(ErrorCode::kUnavailable, "the disk is unavailable");
  if (has_io_error) return make_error(ErrorCode::kIoError, "injected I/O error");
  return {};
}

}  // namespace

MemoryDiskArray::MemoryDiskArray(Clock& clock, const PoolConfig& pool, uint64_t seed,
                                 size_t shelf_count)
    : clock_(clock),
      disk_size_bytes_(pool.data_disk_size_bytes),
      random_(seed),
      completion_timer_(clock.create_timer([this] { complete_next_operation(); })) {
  for (size_t shelf_index = 0; shelf_index < shelf_count; ++shelf_index) {
    for (size_t slot_index = 0; slot_index < pool.data_disks_per_shelf; ++slot_index) {
      replace_disk({static_cast<uint16_t>(shelf_index), static_cast<uint16_t>(slot_index)});
    }
  }
}

DiskState MemoryDiskArray::get_disk_state(DiskAddress address) const {
  const auto entry = disks_.find(address);
  if (entry == disks_.end()) return {};
  if (entry->second.state.is_available) return entry->second.state;
  return {.is_reported_failed = std::ranges::any_of(disks_, [&](const auto& other) {
            return other.first.shelf_index == address.shelf_index &&
                   other.second.state.is_available;
          })};
}

void MemoryDiskArray::read(DiskAddress address, uint64_t offset, size_t length,
                           Callback<Result<ByteSpan>> on_complete) {
  check_transfer(address, offset, length);
  ++counters_.read_count;
  counters_.read_bytes += length;
  submit({address, [=, this, on_complete = std::move(on_complete)](bool is_available) mutable {
            Bytes data;
            data.reserve(length);
            bool has_io_error = address == options_.broken_disk;
            for (uint64_t index = offset / kBlockSize; data.size() < length; ++index) {
              append_bytes(data, *get_block(disks_.at(address).blocks, index));
              has_io_error |=
                  options_.is_block_unreadable && options_.is_block_unreadable(address, index);
            }
            return [status = make_status(is_available, has_io_error), data = std::move(data),
                    on_complete = std::move(on_complete)]() mutable {
              on_complete(status ? Result<ByteSpan>(data) : forward_error(status));
            };
          }});
}

void MemoryDiskArray::write(DiskAddress address, uint64_t offset, std::span<const ByteSpan> parts,
                            Durability durability, Callback<Status> on_complete) {
  Bytes data;
  for (const ByteSpan part : parts) append_bytes(data, part);
  check_transfer(address, offset, data.size());
  ++counters_.write_count;
  counters_.written_bytes += data.size();
  if (!get_disk_state(address).is_available) data.clear();
  submit({address, [=, this, data = std::move(data),
                    on_complete = std::move(on_complete)](bool is_available) mutable {
            const Status status = make_status(is_available, draw_write_failure(address));
            apply_write(disks_.at(address), offset, data, !status, durability);
            return
                [status, on_complete = std::move(on_complete)]() mutable { on_complete(status); };
          }});
}

void MemoryDiskArray::sync(DiskAddress address, Callback<Status> on_complete) {
  ++counters_.sync_count;
  // Only writes that completed before this call become durable.
  DiskImage covered_blocks;
  for (const auto& [index, block] : disks_.at(address).synced_versions) {
    covered_blocks[index] = get_block(disks_.at(address).blocks, index);
  }
  submit({address, [=, this, on_complete = std::move(on_complete)](bool is_available) mutable {
            const Status status = make_status(is_available, draw_write_failure(address));
            Disk& disk = disks_.at(address);
            if (!status) tear_unsynced_writes(disk);
            for (const auto& [index, block] : covered_blocks) {
              if (get_block(disk.blocks, index) == block) disk.synced_versions.erase(index);
            }
            return
                [status, on_complete = std::move(on_complete)]() mutable { on_complete(status); };
          }});
}

std::vector<DiskAddress> MemoryDiskArray::list_disks() const {
  std::vector<DiskAddress> addresses;
  addresses.reserve(disks_.size());
  for (const auto& [address, disk] : disks_) addresses.push_back(address);
  return addresses;
}

std::vector<DiskAddress> MemoryDiskArray::list_shelf_disks(size_t shelf_index) const {
  std::vector<DiskAddress> addresses = list_disks();
  std::erase_if(addresses, [&](DiskAddress address) { return address.shelf_index != shelf_index; });
  return addresses;
}

void MemoryDiskArray::set_state_listener(Callback<> on_state_change) {
  on_state_change_ = std::move(on_state_change);
}

void MemoryDiskArray::crash_owner() {
  on_state_change_ = nullptr;
  for (auto& [address, disk] : disks_) {
    fail_operations(address);
    tear_unsynced_writes(disk);
  }
  operations_.clear();
  completion_timer_->cancel();
}

void MemoryDiskArray::set_disk_available(DiskAddress address, bool is_available) {
  change_availability(address, is_available);
  notify_listener();
}

void MemoryDiskArray::set_shelf_available(size_t shelf_index, bool is_available) {
  for (const DiskAddress address : list_shelf_disks(shelf_index)) {
    change_availability(address, is_available);
  }
  notify_listener();
}

void MemoryDiskArray::set_shelf_frozen(size_t shelf_index, bool is_frozen) {
  if (is_frozen) {
    freeze_timers_[shelf_index] =
        clock_.create_timer([this, shelf_index] { set_shelf_available(shelf_index, false); });
    freeze_timers_[shelf_index]->start(options_.shelf_timeout);
  } else if (const auto timer = std::move(freeze_timers_[shelf_index])) {
    if (!timer->is_pending()) set_shelf_available(shelf_index, true);
  }
  restart_timer();
}

void MemoryDiskArray::install_spare(DiskAddress address, uint64_t size_bytes) {
  const auto spare =
      std::ranges::find_if(options_.spare_sizes, [&](uint64_t size) { return size >= size_bytes; });
  if (spare == options_.spare_sizes.end()) return;
  spare_timer_ =
      clock_.create_timer([this, address, size = *spare] { replace_disk(address, size); });
  spare_timer_->start(Duration::zero());
  options_.spare_sizes.erase(spare);
}

void MemoryDiskArray::resize_disk(DiskAddress address, uint64_t size_bytes) {
  disks_.at(address).state.size_bytes = size_bytes;
  notify_listener();
}

void MemoryDiskArray::replace_disk(DiskAddress address, std::optional<uint64_t> size_bytes) {
  const auto previous = disks_.find(address);
  if (!size_bytes)
    size_bytes = previous == disks_.end() ? disk_size_bytes_ : previous->second.state.size_bytes;
  if (disks_.contains(address)) set_disk_available(address, false);
  disks_[address] = {
      .state = {.is_available = true, .disk_id = random_() | 1, .size_bytes = *size_bytes}};
  notify_listener();
}

void MemoryDiskArray::hide_original_disk(DiskAddress address) {
  set_disk_available(address, false);
  hidden_disks_[address] = disks_.at(address);
  replace_disk(address);
}

void MemoryDiskArray::restore_original_disk(DiskAddress address) {
  set_disk_available(address, false);
  disks_[address] = std::move(hidden_disks_.extract(address).mapped());
  set_disk_available(address, true);
}

void MemoryDiskArray::roll_back_disk(DiskAddress address, DiskImage image) {
  set_disk_available(address, false);
  set_disk_image(address, std::move(image));
  disks_.at(address).state.has_lost_writes = true;
  set_disk_available(address, true);
}

void MemoryDiskArray::clear_lost_writes() {
  for (auto& [address, disk] : disks_) disk.state.has_lost_writes = false;
  notify_listener();
}

MemoryDiskArray::DiskImage MemoryDiskArray::get_disk_image(DiskAddress address) const {
  return disks_.at(address).blocks;
}

void MemoryDiskArray::set_disk_image(DiskAddress address, DiskImage image) {
  disks_.at(address).blocks = std::move(image);
  disks_.at(address).synced_versions.clear();
}

void MemoryDiskArray::corrupt_block(DiskAddress address, uint64_t block_index) {
  DiskImage& blocks = disks_.at(address).blocks;
  Block block = *get_block(blocks, block_index);
  block[random_() % kBlockSize] ^= static_cast<std::byte>(1U << (random_() % 8));
  blocks[block_index] = std::make_shared<const Block>(block);
}

void MemoryDiskArray::submit(Operation operation) {
  if (!get_disk_state(operation.address).is_available) {
    operation.on_complete = operation.execute(false);
  }
  Duration latency(1 + (random_() % static_cast<uint64_t>(options_.max_latency.count())));
  if (options_.added_latencies.contains(operation.address)) {
    latency += options_.added_latencies.at(operation.address);
  }
  operations_.emplace(clock_.get_time() + latency, std::move(operation));
  restart_timer();
}

MemoryDiskArray::OperationMap::iterator MemoryDiskArray::find_next_operation() {
  return std::ranges::find_if(operations_, [this](const auto& entry) {
    return entry.second.on_complete || !freeze_timers_[entry.second.address.shelf_index];
  });
}

void MemoryDiskArray::restart_timer() {
  const auto next = find_next_operation();
  if (next == operations_.end()) {
    completion_timer_->cancel();
  } else {
    completion_timer_->start(std::max(next->first - clock_.get_time(), Duration(1)));
  }
}

void MemoryDiskArray::complete_next_operation() {
  Operation operation = std::move(operations_.extract(find_next_operation()).mapped());
  restart_timer();
  if (!operation.on_complete) operation.on_complete = operation.execute(true);
  operation.on_complete();
}

void MemoryDiskArray::change_availability(DiskAddress address, bool is_available) {
  disks_.at(address).state.is_available = is_available;
  if (is_available) return;
  fail_operations(address);
  tear_unsynced_writes(disks_.at(address));
}

void MemoryDiskArray::fail_operations(DiskAddress address) {
  for (auto& [completion_time, operation] : operations_) {
    if (operation.address != address || operation.on_complete) continue;
    operation.on_complete = operation.execute(false);
  }
  restart_timer();
}

void MemoryDiskArray::check_transfer(DiskAddress address, uint64_t offset, size_t length) const {
  PAIRSTORE_CHECK(offset % kBlockSize == 0 && length % kBlockSize == 0);
  PAIRSTORE_CHECK(length > 0 && length <= kMaxDiskTransferSize);
  PAIRSTORE_CHECK(offset + length <= disks_.at(address).state.size_bytes);
}

void MemoryDiskArray::apply_write(Disk& disk, uint64_t offset, ByteSpan data, bool is_torn,
                                  Durability durability) {
  for (uint64_t index = offset / kBlockSize; const auto block = consume_struct<Block>(data);
       ++index) {
    const auto previous = get_block(disk.blocks, index);
    disk.blocks[index] =
        is_torn ? mix_sectors(*previous, *block) : std::make_shared<const Block>(*block);
    if (durability == Durability::kDurable && !is_torn) {
      disk.synced_versions.erase(index);
    } else {
      disk.synced_versions.emplace(index, previous);
    }
  }
}

void MemoryDiskArray::tear_unsynced_writes(Disk& disk) {
  for (const auto& [index, synced] : std::exchange(disk.synced_versions, {})) {
    disk.blocks[index] = mix_sectors(*synced, *disk.blocks[index]);
  }
}

std::shared_ptr<const Block> MemoryDiskArray::mix_sectors(const Block& first, const Block& second) {
  Block block = first;
  for (size_t offset = 0; offset < kBlockSize; offset += kSectorSize) {
    if (random_() % 2 == 0) std::memcpy(&block[offset], &second[offset], kSectorSize);
  }
  return std::make_shared<const Block>(block);
}

bool MemoryDiskArray::draw_write_failure(DiskAddress address) {
  return address == options_.broken_disk ||
         std::bernoulli_distribution(options_.write_failure_probability)(random_);
}

void MemoryDiskArray::notify_listener() {
  if (on_state_change_) on_state_change_();
}

}  // namespace pairstore
