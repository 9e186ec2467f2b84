#pragma once

#include "base/uuid.h"
#include "runtime/file_system.h"

namespace pairstore {

struct DiskAddress {
  uint16_t shelf_index;
  uint16_t slot_index;  // Among the pool's data disks in that shelf, from 0.

  auto operator<=>(const DiskAddress&) const = default;
};

struct DiskState {
  // The disk is reserved by this owner and working. The other members are valid only if so.
  bool is_available = false;
  // Its shelf came back empty or rolled back, so any completed write may be missing. Clears after
  // a checkpoint that started later is confirmed: that checkpoint must record what to repair.
  // Never set for a data shelf, whose rollback only write_generation shows.
  bool has_lost_writes = false;
  uint64_t disk_id = 0;  // Changes when the disk is replaced by an empty one.
  uint64_t size_bytes = 0;
  // Advances with each sync. A lower value than after an earlier sync shows a rollback.
  uint64_t write_generation = 0;
  Uuid disk_uuid;
  // Valid while the disk is not available: its shelf is reserved, and reports that it has failed.
  bool is_reported_failed = false;
};

// A pool's data disks, as seen by its owner under one reservation epoch.
//
// Offsets and lengths are multiples of kBlockSize, and a transfer is at most kMaxDiskTransferSize.
// Operations complete in any order. Callbacks run from the event loop, never inside these methods,
// and never after the Store is destroyed. The caller bounds the outstanding bytes.
//
// Operations on a silent shelf fail after detection.shelf_timeout. A failed write may have landed
// in part, and may still land until the disk is next available. Volatile writes that were not
// synced before a disk became unavailable may be lost.
class DiskArray {
 public:
  virtual ~DiskArray() = default;

  [[nodiscard]] virtual DiskState get_disk_state(DiskAddress disk) const = 0;
  // The bytes are valid until on_complete returns.
  virtual void read(DiskAddress disk, uint64_t offset, size_t length,
                    Callback<Result<ByteSpan>> on_complete) = 0;
  // Writes the concatenation of parts, which need not outlive the call.
  virtual void write(DiskAddress disk, uint64_t offset, std::span<const ByteSpan> parts,
                     Durability durability, Callback<Status> on_complete) = 0;
  virtual void sync(DiskAddress disk, Callback<Status> on_complete) = 0;
  // Starts to give the disk a new ID and at least size_bytes. It may fail without notice.
  virtual void reinstall_disk(DiskAddress /*disk*/, uint64_t /*size_bytes*/) {}
  // Likewise, but with a spare device of the shelf in place of the disk.
  virtual void install_spare(DiskAddress /*disk*/, uint64_t /*size_bytes*/) {}
};

}  // namespace pairstore
