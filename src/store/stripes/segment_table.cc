#include "store/stripes/segment_table.h"

#include "base/test_hooks.h"

namespace pairstore::stripes {
namespace {

// Moving a block takes about twice the I/O of decoding its row's share (journal/4520).
constexpr uint64_t kRelocationCostFactor = 2;
// Moving less would not be worth a checkpoint.
constexpr uint64_t kMinRelocatedSegmentSize = 256 * kKiB;

}  // namespace

void SegmentTable::update_allocator_disks() {
  allocator_.set_disks(disks_, uses_empty_slots_ ? ~DiskMask() : disks_.get_installed_disks());
}

void SegmentTable::select_allocation_slots(bool is_overcommitted) {
  uses_empty_slots_ =
      is_overcommitted || allocator_.has_extents_outside(disks_.get_installed_disks());
  update_allocator_disks();
}

size_t SegmentTable::count_allocation_slots() const {
  return uses_empty_slots_ ? disks_.get_slot_count() : disks_.count_complete_slots();
}

void SegmentTable::handle_disk_change() {
  update_allocator_disks();
  for (const auto& [segment_id, segment] : segments_) apply_invalidations(*segment);
  handle_row_count_change();
}

void SegmentTable::apply_invalidations(Segment& segment) const {
  for (size_t column = 0; column < segment.column_count; ++column) {
    if (segment.disks[column]->record.invalidation_generation > segment.disk_generation) {
      uint32_t& row_count = segment.invalidated_row_counts[column];
      row_count = std::max(row_count, std::exchange(segment.columns[column].valid_row_count, 0));
    }
  }
  segment.disk_generation = disks_.get_generation();
}

std::vector<uint16_t> SegmentTable::choose_disks_among(const DiskMask& candidates) const {
  std::vector<uint16_t> disk_indexes = allocator_.choose_disks(candidates);
  std::erase_if(disk_indexes, [&](uint16_t disk_index) { return !candidates[disk_index]; });
  return disk_indexes;
}

bool SegmentTable::is_allocation_degraded() const {
  return allows_degraded_allocation_ && get_min_shelf_disk_count() < count_allocation_slots() &&
         disks_.count_columns(disks_.get_usable_disks()) > disks_.get_full_data_column_count();
}

size_t SegmentTable::get_free_segment_count() const {
  return allocator_.get_free_segment_count(is_allocation_degraded() ? ~DiskMask()
                                                                    : disks_.get_usable_disks());
}

std::vector<uint16_t> SegmentTable::choose_degraded_disks() const {
  const DiskMask usable_disks = disks_.get_usable_disks();
  DiskMask candidates = ~DiskMask();
  while (true) {
    std::vector<uint16_t> disk_indexes = allocator_.choose_disks(candidates);
    size_t unusable_count = 0;
    std::optional<uint16_t> avoidable_index;
    for (const uint16_t disk_index : disk_indexes) {
      if (usable_disks[disk_index]) continue;
      ++unusable_count;
      if (candidates[disk_index]) avoidable_index = disk_index;
    }
    if (unusable_count < get_geometry().columns_per_shelf) return disk_indexes;
    if (!avoidable_index) return {};
    candidates.reset(*avoidable_index);
  }
}

// The parity count is fixed, so each disk that is left out costs one data column.
std::vector<uint16_t> SegmentTable::choose_disks(SegmentWidth width) const {
  if (is_allocation_degraded()) {
    if (auto disk_indexes = choose_degraded_disks(); !disk_indexes.empty()) return disk_indexes;
  }
  const size_t full_data_column_count = disks_.get_full_data_column_count();
  const size_t min_column_count = width == SegmentWidth::kAvailableDisks
                                      ? full_data_column_count
                                      : disks_.get_full_column_count();
  const DiskMask usable_disks = disks_.get_usable_disks();
  std::vector<uint16_t> disk_indexes;
  for (const DiskMask& candidates : {disks_.get_preferred_disks(), usable_disks}) {
    disk_indexes = choose_disks_among(candidates);
    if (disk_indexes.size() >= min_column_count) return disk_indexes;
  }
  const size_t usable_count = disk_indexes.size();
  disk_indexes = allocator_.choose_disks(usable_disks);
  const auto missing = std::ranges::find_if(
      disk_indexes, [&](uint16_t disk_index) { return !usable_disks[disk_index]; });
  if (width == SegmentWidth::kSingleParity && usable_count == full_data_column_count &&
      missing != disk_indexes.end()) {
    disk_indexes.erase(missing);
  }
  return disk_indexes;
}

uint32_t SegmentTable::get_new_data_column_count(SegmentWidth width) const {
  if (get_free_segment_count() == 0) return disks_.get_full_data_column_count();
  return static_cast<uint32_t>(choose_disks(width).size()) - get_geometry().columns_per_shelf;
}

void SegmentTable::create_segment(SegmentId segment_id, SegmentWidth width, uint64_t nonce,
                                  uint32_t data_column_count) {
  PAIRSTORE_CHECK(get_free_segment_count() > 0);
  PAIRSTORE_CHECK(!segments_.contains(segment_id));
  std::vector<uint16_t> disk_indexes = choose_disks(width);
  // Parity columns serve no reads, so every disk takes its turn at holding them. An unusable disk
  // gets one first, which spares reads and garbage collection the decoding (journal/5430).
  std::ranges::rotate(disk_indexes, disk_indexes.begin() + (segment_id % disk_indexes.size()));
  std::ranges::stable_partition(disk_indexes, [this](uint16_t disk_index) {
    return disks_.get_disk(disk_index).is_usable();
  });
  const auto column_count = static_cast<uint32_t>(disk_indexes.size());
  SegmentDescriptor descriptor{
      .nonce = nonce, .data_column_count = data_column_count, .column_count = column_count};
  for (size_t column = 0; column < column_count; ++column) {
    descriptor.columns[column] = {.disk_index = disk_indexes[column],
                                  .extent_index = allocator_.allocate_extent(disk_indexes[column])};
  }
  if (column_count < disks_.get_full_column_count()) {
    record_probe("stripes.narrow_segment_created");
  }
  Segment& segment = insert_segment(segment_id, descriptor);
  segment.is_open = true;
  segment.writable_disks = disks_.get_usable_disks();
  segment.preferred_disks = disks_.get_preferred_disks();
}

Status SegmentTable::restore_segment(SegmentId segment_id, const SegmentDescriptor& descriptor) {
  const auto reserve_column = [&](const SegmentColumn& column) {
    return column.valid_row_count <= descriptor.row_count && allocator_.reserve_extent(column);
  };
  const uint32_t parity_count = descriptor.column_count - descriptor.data_column_count;
  if (segments_.contains(segment_id) || descriptor.column_count > kMaxColumnCount ||
      descriptor.data_column_count == 0 || descriptor.data_column_count > descriptor.column_count ||
      parity_count < get_geometry().columns_per_shelf ||
      parity_count > get_geometry().columns_per_shelf + 1 ||
      descriptor.row_count > get_geometry().rows_per_extent ||
      !std::ranges::all_of(std::span(descriptor.columns).first(descriptor.column_count),
                           reserve_column)) {
    return make_error(ErrorCode::kCorruption,
                      "segment {} does not fit the pool's disks, or overlaps another segment",
                      segment_id);
  }
  insert_segment(segment_id, descriptor);
  return {};
}

Segment& SegmentTable::insert_segment(SegmentId segment_id, const SegmentDescriptor& descriptor) {
  const SegmentPointer segment = make_segment(
      segment_id, descriptor, get_geometry().rows_per_extent, disks_.get_disks(), codes_);
  apply_invalidations(*segment);
  segments_.emplace(segment_id, segment);
  handle_row_count_change();
  return *segment;
}

void SegmentTable::delete_segment(SegmentId segment_id) {
  Segment& segment = *get_segment(segment_id);
  segment.is_deleted = true;
  for (size_t column = 0; column < segment.column_count; ++column) {
    allocator_.free_extent(segment.columns[column]);
  }
  segments_.erase(segment_id);
  handle_row_count_change();
}

const SegmentPointer& SegmentTable::get_segment(SegmentId segment_id) const {
  const auto entry = segments_.find(segment_id);
  PAIRSTORE_CHECK(entry != segments_.end());
  return entry->second;
}

SegmentPointer SegmentTable::find_next_segment(SegmentId min_id) const {
  const auto entry = segments_.lower_bound(min_id);
  return entry == segments_.end() ? nullptr : entry->second;
}

std::optional<uint64_t> SegmentTable::find_relocation_cost(const Segment& segment,
                                                           uint64_t scanned_bytes) const {
  if (!count_live_blocks_ || segment.is_relocation_requested ||
      scanned_bytes < kMinRelocatedSegmentSize) {
    return std::nullopt;
  }
  const std::optional<uint32_t> live_blocks = count_live_blocks_(segment.id);
  if (!live_blocks || kRelocationCostFactor * *live_blocks * kBlockSize >= scanned_bytes ||
      !can_relocate()) {
    return std::nullopt;
  }
  return *live_blocks * kBlockSize;
}

bool SegmentTable::needs_relocation(const Segment& segment) const {
  const bool has_leaving_disk = segment.has_failed_disk() || segment.has_draining_disk();
  if (segment.column_count == disks_.get_full_column_count() && !has_leaving_disk &&
      !segment.is_relocation_requested) {
    return false;
  }
  // Data that lacks a column, or soon will, is worth moving even to a slow disk.
  return can_create_full_width_segment(has_leaving_disk ? disks_.get_usable_disks()
                                                        : disks_.get_preferred_disks());
}

uint64_t SegmentTable::count_restriping_bytes() const {
  const uint32_t full_column_count = disks_.get_full_column_count();
  uint64_t total_bytes = 0;
  for (const auto& [segment_id, segment] : segments_) {
    if (segment->column_count != full_column_count || segment->has_draining_disk()) {
      total_bytes += segment->get_data_bytes(segment->row_count);
    }
  }
  return total_bytes;
}

bool SegmentTable::has_columns_on_shelf(size_t shelf_index) const {
  return allocator_.has_extents_outside(disks_.select_disks(
      [shelf_index](const Disk& disk) { return disk.address.shelf_index != shelf_index; }));
}

bool SegmentTable::can_create_full_width_segment(const DiskMask& candidates) const {
  return !is_allocation_degraded() &&
         choose_disks_among(candidates).size() == disks_.get_full_column_count();
}

uint64_t SegmentTable::get_degraded_bytes() const {
  if (degraded_bytes_) return *degraded_bytes_;
  uint64_t total_bytes = 0;
  for (const auto& [segment_id, segment] : segments_) {
    uint32_t complete_row_count = segment->row_count;
    for (size_t column = 0; column < segment->column_count; ++column) {
      const bool is_usable = segment->disks[column]->provides_redundancy();
      complete_row_count =
          std::min(complete_row_count, is_usable ? segment->columns[column].valid_row_count : 0);
    }
    total_bytes += segment->get_data_bytes(segment->row_count - complete_row_count);
  }
  return degraded_bytes_.emplace(total_bytes);
}

bool SegmentTable::depends_on_disk(size_t disk_index, const DiskMask& source_disks) const {
  return std::ranges::any_of(segments_, [&](const auto& entry) {
    const Segment& segment = *entry.second;
    const ColumnSet source_columns = segment.select_columns([&](size_t index) {
      const SegmentColumn& column = segment.columns[index];
      return column.disk_index != disk_index && source_disks[column.disk_index] &&
             column.valid_row_count == segment.row_count;
    });
    return segment.row_count > 0 && source_columns.count() < segment.data_column_count &&
           std::ranges::count(segment.disks, &disks_.get_disk(disk_index)) > 0;
  });
}

ShelfMask SegmentTable::find_required_shelves() const {
  ShelfMask reachable_shelves;
  for (const auto& disk : disks_.get_disks()) {
    if (disk->is_usable()) reachable_shelves.set(disk->address.shelf_index);
  }
  ShelfMask shelves;
  for (const auto& [segment_id, segment] : segments_) {
    if (segment->row_count == 0) continue;
    const auto get_shelf_index = [&](size_t column) {
      return segment->disks[column]->address.shelf_index;
    };
    const ColumnSet intact_columns = segment->select_columns([&](size_t column) {
      const Disk& disk = *segment->disks[column];
      return (disk.state.is_available || !reachable_shelves[get_shelf_index(column)]) &&
             !disk.is_original_missing() &&
             segment->columns[column].valid_row_count == segment->row_count;
    });
    if (intact_columns.count() < segment->data_column_count) continue;
    const size_t spare_count = intact_columns.count() - segment->data_column_count;
    std::array<size_t, kMaxShelfCount> column_counts{};
    for (size_t column = 0; column < segment->column_count; ++column) {
      const size_t index = get_shelf_index(column);
      if (intact_columns[column] && ++column_counts[index] > spare_count) shelves.set(index);
    }
  }
  return shelves & reachable_shelves;
}

uint64_t SegmentTable::count_unprotected_bytes() const {
  uint64_t total_bytes = 0;
  for (const auto& [segment_id, segment] : segments_) {
    std::array<uint32_t, kMaxColumnCount> row_counts{};
    for (size_t column = 0; column < segment->column_count; ++column) {
      const Disk& disk = *segment->disks[column];
      if (disk.record.is_failed != 0 || disk.is_original_missing() || disk.queue.is_unreadable()) {
        continue;
      }
      row_counts[column] = segment->columns[column].valid_row_count;
    }
    std::ranges::sort(row_counts, std::greater());
    total_bytes +=
        segment->get_data_bytes(segment->row_count - row_counts[segment->data_column_count]);
  }
  return total_bytes;
}

}  // namespace pairstore::stripes
