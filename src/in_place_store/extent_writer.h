#pragma once

#include <set>

#include "in_place_store/extent_table.h"
#include "io/condition.h"

namespace pairstore::in_place {

// Writes blocks and repairs stale copies, and stages the results in the table. It works in rounds:
// volatile writes, then a sync of each disk. Any failure of a disk voids its writes of that round.
class ExtentWriter {
 public:
  ExtentWriter(Clock& clock, DiskArray& disks, ExtentTable& table)
      : clock_(clock), disks_(disks), table_(table), progress_(clock) {}

  // Makes the sorted writes durable on both copies of a new extent, and on at least one otherwise.
  Task<Status> write_blocks(std::span<const BlockWrite> writes, uint64_t generation);

  // Returns as many extents as one checkpoint repairs.
  [[nodiscard]] std::vector<ExtentKey> list_repairable_extents() const;
  Task<> repair_extents();

  void handle_disk_state_change();

 private:
  struct ExtentWrite {
    Extent* extent;
    std::span<const BlockWrite> blocks;
    bool is_new;
  };

  [[nodiscard]] bool is_repairable(const Extent& extent) const;
  void start_round();
  void write_copy(ExtentCopy copy, std::span<const BlockWrite> blocks);
  void write_run(ExtentCopy copy, uint64_t first_block, std::span<const ByteSpan> parts);
  void copy_extent(ExtentCopy source, ExtentCopy target);
  Callback<Status> track_operation(size_t disk_index, uint64_t size_bytes);
  Task<> wait_for_outstanding_bytes(uint64_t limit_bytes);
  Task<> finish_round();
  // Returns false if the round did not make the write durable.
  bool stage_write(const ExtentWrite& write);

  Clock& clock_;
  DiskArray& disks_;
  ExtentTable& table_;
  Condition progress_;
  uint64_t outstanding_bytes_ = 0;
  std::set<size_t> written_disks_;  // In this round.
  std::set<size_t> failed_disks_;   // In this round.
};

}  // namespace pairstore::in_place
