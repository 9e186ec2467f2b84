#pragma once

#include "store/stripes/disk_table.h"
#include "store/stripes/erasure_code.h"

namespace pairstore::stripes {

// Data cells in the largest stripe, its header included.
inline constexpr uint32_t kMaxStripeCellCount = 204;

// A matrix of 4 KiB cells with one column per disk. Offset i is the cell in row
// i / data_column_count and column i % data_column_count.
struct Segment : SegmentDescriptor {
  SegmentId id = 0;
  uint32_t row_capacity = 0;
  ErasureCode* code = nullptr;
  std::array<Disk*, kMaxColumnCount> disks{};  // By column.

  // row_count, plus the rows of finished stripes that are not flushed yet.
  uint32_t appended_row_count = 0;
  bool is_open = false;      // For appends.
  DiskMask writable_disks;   // The pool's usable disks when this owner created the segment.
  DiskMask preferred_disks;  // At the same time.
  // Background I/O keeps a deleted segment alive, but must not write to it.
  bool is_deleted = false;
  // A rebuild or scrub leaves the segment to garbage collection for now.
  bool is_relocation_requested = false;
  // By column: the highest valid_row_count that an invalidation has reset.
  std::array<uint32_t, kMaxColumnCount> invalidated_row_counts{};

  [[nodiscard]] uint32_t get_max_stripe_row_count() const {
    return kMaxStripeCellCount / data_column_count;
  }

  [[nodiscard]] uint64_t get_disk_offset(size_t column, uint32_t row) const {
    return ((uint64_t{columns[column].extent_index} * row_capacity) + row) * kBlockSize;
  }

  [[nodiscard]] BlockAddress get_row_address(uint32_t row) const {
    return make_block_address(id, uint64_t{row} * data_column_count);
  }

  [[nodiscard]] uint64_t get_data_bytes(uint32_t rows) const {
    return uint64_t{rows} * data_column_count * kBlockSize;
  }

  [[nodiscard]] bool is_column_written(size_t column) const {
    return writable_disks[columns[column].disk_index];
  }

  [[nodiscard]] bool has_failed_disk() const {
    return std::ranges::any_of(std::span(disks).first(column_count),
                               [](const Disk* disk) { return disk->record.is_failed != 0; });
  }

  [[nodiscard]] bool has_draining_disk() const {
    return std::ranges::any_of(std::span(disks).first(column_count),
                               [](const Disk* disk) { return disk->role != ShelfRole::kActive; });
  }

  template <std::predicate<size_t> Predicate>
  [[nodiscard]] ColumnSet select_columns(Predicate predicate) const {
    ColumnSet selected;
    for (size_t column = 0; column < column_count; ++column) selected[column] = predicate(column);
    return selected;
  }

  // Returns the descriptor as it will be once the appended rows are flushed.
  [[nodiscard]] SegmentDescriptor get_flushed_descriptor() const {
    SegmentDescriptor descriptor = static_cast<const SegmentDescriptor&>(*this);
    descriptor.row_count = appended_row_count;
    for (size_t column = 0; column < column_count; ++column) {
      if (!is_column_written(column) || columns[column].valid_row_count != row_count) continue;
      descriptor.columns[column].valid_row_count = appended_row_count;
    }
    return descriptor;
  }

  // Like get_flushed_descriptor(), but with the lowest disk_generation that keeps all valid rows.
  // Columns that were invalidated after it store invalidated_row_counts, which a restore recovers
  // when it applies those invalidations again.
  [[nodiscard]] SegmentDescriptor get_stored_descriptor() const {
    SegmentDescriptor descriptor = get_flushed_descriptor();
    uint32_t min_generation = 0;
    for (size_t column = 0; column < column_count; ++column) {
      if (descriptor.columns[column].valid_row_count == 0) continue;
      min_generation = std::max(min_generation, disks[column]->record.invalidation_generation);
    }
    for (size_t column = 0; column < column_count; ++column) {
      if (invalidated_row_counts[column] == 0 ||
          disks[column]->record.invalidation_generation <= min_generation) {
        continue;
      }
      descriptor.columns[column].valid_row_count = invalidated_row_counts[column];
      descriptor.disk_generation = std::min(disk_generation, min_generation);
    }
    return descriptor;
  }
};

using SegmentPointer = std::shared_ptr<Segment>;
using SegmentMap = absl::btree_map<SegmentId, SegmentPointer>;
// By data column count and column count.
using ErasureCodes = std::map<std::pair<uint32_t, uint32_t>, ErasureCode>;

// Adds the segment's code to codes if it is missing.
inline SegmentPointer make_segment(SegmentId segment_id, const SegmentDescriptor& descriptor,
                                   uint32_t row_capacity, const DiskList& disks,
                                   ErasureCodes& codes) {
  const auto code = codes.try_emplace({descriptor.data_column_count, descriptor.column_count},
                                      descriptor.data_column_count, descriptor.column_count);
  auto segment =
      std::make_shared<Segment>(Segment{descriptor, segment_id, row_capacity, &code.first->second});
  for (size_t column = 0; column < descriptor.column_count; ++column) {
    segment->disks[column] = disks[descriptor.columns[column].disk_index].get();
  }
  segment->appended_row_count = descriptor.row_count;
  return segment;
}

}  // namespace pairstore::stripes
