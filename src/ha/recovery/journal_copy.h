// The copies of a pool's journal that a recovery reads.
#pragma once

#include <set>

#include "base/task.h"
#include "ha/node_context.h"
#include "shelf/client/shelf_reservation.h"

namespace pairstore {

// Unverified bytes of one copy of the ring, by journal offset. A remote copy is loaded in order and
// stays in memory.
class JournalCopy {
 public:
  // Reads whole blocks that do not wrap. kIoError means that some of them are unreadable, and any
  // other error that the copy is unreachable.
  using Reader = std::function<Task<Status>(uint64_t offset, MutableByteSpan destination)>;

  // The memory of ring itself, which needs no loading.
  explicit JournalCopy(const JournalRing& ring);
  // A remote copy of ring, from begin_offset on. It is unreachable if reader is empty.
  JournalCopy(const JournalRing& ring, uint64_t begin_offset, Reader reader);

  [[nodiscard]] bool is_local() const { return !buffer_; }
  [[nodiscard]] bool is_reachable() const { return is_local() || reader_; }
  [[nodiscard]] bool needs_load(uint64_t end_offset) const;
  // Reads at least up to end_offset or the ring's offset limit, unless the copy is unreachable.
  Task<> load_bytes(uint64_t end_offset);

  // Returns nullopt unless the range is loaded and readable, and does not wrap.
  [[nodiscard]] std::optional<ByteSpan> find_bytes(uint64_t offset, uint64_t size) const;
  [[nodiscard]] std::optional<RecordHeader> find_header(uint64_t offset) const;
  // Returns the CRC of the record that header and this copy's payload would form at offset.
  [[nodiscard]] std::optional<uint32_t> compute_crc(const RecordHeader& header,
                                                    uint64_t offset) const;
  [[nodiscard]] bool has_unreadable_block(uint64_t begin_offset, uint64_t end_offset) const;

 private:
  Task<> read_blocks(uint64_t offset, MutableByteSpan destination);

  const JournalRing* ring_;
  std::unique_ptr<UninitializedBytes> buffer_;
  Reader reader_;
  uint64_t begin_offset_;
  uint64_t loaded_end_offset_;
  std::set<uint64_t> unreadable_block_offsets_;
};

// Loads the copies concurrently.
Task<> load_copies(std::span<JournalCopy* const> copies, uint64_t end_offset);

struct LogDisk {
  JournalCopy copy;
  // The shelf votes, and the disk holds every write that the shelf has acknowledged.
  bool is_valid;
};
using LogDisks = std::vector<LogDisk>;  // By shelf index.

Task<LogDisks> open_log_disks(const NodeContext& node, ShelfReservation& reservation,
                              const proto::MailboxRecord& record, uint64_t begin_offset);
JournalCopy open_partner_journal(const NodeContext& node, uint64_t begin_offset);

}  // namespace pairstore
