#include "in_place_store/extent_writer.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

namespace pairstore::in_place {
namespace {

constexpr uint64_t kMaxOutstandingBytes = 2 * kMiB;
constexpr size_t kMaxRepairsPerCheckpoint = 128;
constexpr size_t kBlocksPerYield = 32;
constexpr Duration kRetryDelay = std::chrono::milliseconds(10);

}  // namespace

Task<Status> ExtentWriter::write_blocks(std::span<const BlockWrite> writes, uint64_t generation) {
  const auto get_key = [this](const BlockWrite& block) {
    return ExtentKey{block.volume_id, block.block_index / table_.get_blocks_per_extent()};
  };
  std::vector<ExtentWrite> remaining;
  while (!writes.empty()) {
    const ExtentKey key = get_key(writes.front());
    size_t block_count = 1;
    while (block_count < writes.size() && get_key(writes[block_count]) == key) ++block_count;
    Extent& extent = table_.stage_extent(key);
    remaining.push_back({&extent, writes.first(block_count), extent.generation == 0});
    writes = writes.subspan(block_count);
  }

  while (!remaining.empty()) {
    start_round();
    size_t blocks_since_yield = 0;
    for (const ExtentWrite& write : remaining) {
      if (write.is_new && !table_.allocate_copies(*write.extent, generation)) {
        if (!failed_disks_.empty()) continue;
        co_return make_error(ErrorCode::kNoSpace, "no two shelves have a free extent");
      }
      for (const ExtentCopy copy : write.extent->copies) write_copy(copy, write.blocks);
      blocks_since_yield += write.blocks.size();
      if (blocks_since_yield < kBlocksPerYield) continue;
      blocks_since_yield = 0;
      co_await yield_to_event_loop(clock_);
      co_await wait_for_outstanding_bytes(kMaxOutstandingBytes);
    }
    co_await finish_round();
    std::erase_if(remaining, [this](const ExtentWrite& write) { return stage_write(write); });
    if (!remaining.empty()) co_await sleep_for(clock_, kRetryDelay);
  }
  co_return Status{};
}

bool ExtentWriter::stage_write(const ExtentWrite& write) {
  Extent& extent = *write.extent;
  const auto is_durable = [this](ExtentCopy copy) {
    return copy.is_stale == 0 && !failed_disks_.contains(copy.disk_index);
  };
  if (write.is_new && !std::ranges::all_of(extent.copies, is_durable)) table_.free_copies(extent);
  if (extent.generation == 0 || std::ranges::none_of(extent.copies, is_durable)) return false;
  for (ExtentCopy& copy : extent.copies) copy.is_stale = is_durable(copy) ? 0 : 1;
  for (const BlockWrite& block : write.blocks) {
    const uint64_t mask = make_block_mask(block.block_index % table_.get_blocks_per_extent(), 1);
    extent.written_mask &= ~mask;
    extent.unreadable_mask &= ~mask;
    (block.data != nullptr ? extent.written_mask : extent.unreadable_mask) |= mask;
  }
  return true;
}

bool ExtentWriter::is_repairable(const Extent& extent) const {
  return extent.is_degraded() && table_.is_disk_usable(extent.copies[0].disk_index) &&
         table_.is_disk_usable(extent.copies[1].disk_index);
}

std::vector<ExtentKey> ExtentWriter::list_repairable_extents() const {
  std::vector<ExtentKey> keys;
  if (table_.get_usage().degraded_bytes == 0) return keys;
  for (const auto& [key, extent] : table_.get_extents()) {
    if (is_repairable(extent)) keys.push_back(key);
    if (keys.size() == kMaxRepairsPerCheckpoint) break;
  }
  return keys;
}

Task<> ExtentWriter::repair_extents() {
  start_round();
  std::vector<Extent*> copied_extents;
  const std::vector<ExtentKey> keys = list_repairable_extents();
  for (const ExtentKey key : keys) {
    Extent& extent = table_.stage_extent(key);
    if (extent.is_empty() || !is_repairable(extent)) continue;
    const size_t stale_index = extent.copies[0].is_stale != 0 ? 0 : 1;
    copy_extent(extent.copies[1 - stale_index], extent.copies[stale_index]);
    copied_extents.push_back(&extent);
    co_await wait_for_outstanding_bytes(kMaxOutstandingBytes);
  }
  co_await finish_round();
  const auto has_failed = [this](ExtentCopy copy) {
    return failed_disks_.contains(copy.disk_index);
  };
  for (Extent* extent : copied_extents) {
    if (std::ranges::any_of(extent->copies, has_failed)) continue;
    for (ExtentCopy& copy : extent->copies) copy.is_stale = 0;
  }
}

void ExtentWriter::handle_disk_state_change() {
  for (size_t disk_index = 0; disk_index < table_.get_disk_count(); ++disk_index) {
    if (!table_.is_disk_usable(disk_index)) failed_disks_.insert(disk_index);
  }
}

void ExtentWriter::start_round() {
  written_disks_.clear();
  failed_disks_.clear();
  handle_disk_state_change();
}

Task<> ExtentWriter::finish_round() {
  co_await wait_for_outstanding_bytes(0);
  for (const size_t disk_index : written_disks_) {
    if (failed_disks_.contains(disk_index)) continue;
    disks_.sync(table_.get_disk_address(disk_index), track_operation(disk_index, kBlockSize));
  }
  co_await wait_for_outstanding_bytes(0);
}

void ExtentWriter::write_copy(ExtentCopy copy, std::span<const BlockWrite> blocks) {
  if (copy.is_stale != 0) return;
  absl::InlinedVector<ByteSpan, 64> parts;
  uint64_t first_block = 0;
  for (const BlockWrite& block : blocks) {
    if (block.data == nullptr) continue;
    const uint64_t block_index = block.block_index % table_.get_blocks_per_extent();
    if (block_index != first_block + parts.size()) {
      write_run(copy, first_block, parts);
      parts.clear();
      first_block = block_index;
    }
    parts.emplace_back(block.data, kBlockSize);
  }
  write_run(copy, first_block, parts);
}

void ExtentWriter::write_run(ExtentCopy copy, uint64_t first_block,
                             std::span<const ByteSpan> parts) {
  if (parts.empty() || failed_disks_.contains(copy.disk_index)) return;
  written_disks_.insert(copy.disk_index);
  disks_.write(table_.get_disk_address(copy.disk_index), table_.get_offset(copy, first_block),
               parts, Durability::kVolatile,
               track_operation(copy.disk_index, parts.size() * kBlockSize));
}

void ExtentWriter::copy_extent(ExtentCopy source, ExtentCopy target) {
  const uint64_t length = table_.get_extent_size();
  disks_.read(table_.get_disk_address(source.disk_index), table_.get_offset(source, 0), length,
              [this, target, on_read = track_operation(source.disk_index, length)](
                  const Result<ByteSpan>& data) mutable {
                if (data) write_run(target, 0, std::span(&*data, 1));
                on_read(data ? Status{} : forward_error(data));
              });
}

Callback<Status> ExtentWriter::track_operation(size_t disk_index, uint64_t size_bytes) {
  outstanding_bytes_ += size_bytes;
  return [this, disk_index, size_bytes](const Status& status) {
    if (!status) failed_disks_.insert(disk_index);
    outstanding_bytes_ -= size_bytes;
    progress_.notify_all();
  };
}

Task<> ExtentWriter::wait_for_outstanding_bytes(uint64_t limit_bytes) {
  while (outstanding_bytes_ > limit_bytes) co_await progress_.wait();
}

}  // namespace pairstore::in_place
