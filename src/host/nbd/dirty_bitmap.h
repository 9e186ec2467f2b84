#pragma once

#include "host/nbd/nbd_export.h"
#include "host/nbd/nbd_protocol.h"

namespace pairstore::nbd {

// Returns the name of the export's metadata context for changed blocks. Requires a comparison.
std::string get_dirty_bitmap_context(const NbdExport& volume);

// The blocks in which one connection's snapshot differs from its base. Both are immutable, so it
// keeps the pool's last answer: QEMU asks for one extent at a time.
class DirtyBitmap {
 public:
  // Requires that volume has a comparison, and outlives this object.
  explicit DirtyBitmap(const NbdExport& volume) : volume_(volume) {}

  // Returns the descriptors of a prefix of a valid kBlockStatus request, in at most
  // get_max_block_status_size() bytes.
  Task<Result<Bytes>> describe_range(RequestHeader request);

 private:
  Task<Status> compare_snapshots(uint64_t offset);

  const NbdExport& volume_;
  // The last answer covers the bytes from begin_offset_ to end_offset_.
  uint64_t begin_offset_ = 0;
  uint64_t end_offset_ = 0;
  std::vector<std::pair<uint64_t, uint64_t>> dirty_ranges_;  // Sorted begins and ends, with gaps.
};

}  // namespace pairstore::nbd
