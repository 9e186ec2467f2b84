// The copies of a pool's journal that a recovery reads.
#pragma once

#include <map>
#include <set>

#include "base/task.h"
#include "ha/node_context.h"
#include "journal/group_parity.h"
#include "shelf/client/shelf_reservation.h"

namespace pairstore {

// Unverified bytes of one copy of the ring, by journal offset. A remote copy is loaded on demand,
// and what is loaded stays in memory.
class JournalCopy {
 public:
  // Reads whole blocks that do not wrap. kIoError means that some of them are unreadable, and any
  // other error that the copy is unreachable.
  using Reader = std::function<Task<Status>(uint64_t offset, MutableByteSpan destination)>;
  // Like a Reader, but with ShelfOpcode::kSearchLog. Returns the number of bytes stored.
  using Searcher = std::function<Task<Result<size_t>>(uint64_t offset, MutableByteSpan destination,
                                                      LsnRange lsns)>;
  // A SectorFinder that owns its state.
  using GroupSectorFinder = std::function<std::optional<ByteSpan>(uint64_t offset)>;

  // The memory of ring itself, which needs no loading.
  explicit JournalCopy(const JournalRing& ring);
  // A remote copy of ring. It is unreachable if reader is empty.
  JournalCopy(const JournalRing& ring, Reader reader, size_t max_concurrent_read_count,
              Searcher searcher = nullptr);

  [[nodiscard]] bool is_local() const { return !buffer_; }
  [[nodiscard]] bool is_reachable() const { return is_local() || reader_; }
  [[nodiscard]] bool needs_load(uint64_t begin_offset, uint64_t end_offset) const;
  // Reads the range up to the ring's offset limit, unless the copy is unreachable. Consecutive
  // loads read increasingly far ahead, but not beyond read_ahead_end_offset.
  Task<> load_bytes(uint64_t begin_offset, uint64_t end_offset,
                    uint64_t read_ahead_end_offset = UINT64_MAX);
  // Loads the range, but can omit readable blocks that have no header of a record after the ring's
  // tail. Does nothing once a search has failed, for example at a shelf of an earlier release.
  Task<> search_headers(uint64_t begin_offset, uint64_t end_offset);
  // False for the blocks that search_headers() has omitted.
  [[nodiscard]] bool may_have_header(uint64_t offset) const {
    return !headerless_block_offsets_.contains(align_down(offset, kBlockSize));
  }

  // Returns nullopt unless the range is loaded and readable, and does not wrap.
  [[nodiscard]] std::optional<ByteSpan> find_bytes(uint64_t offset, uint64_t size) const;
  [[nodiscard]] std::optional<RecordHeader> find_header(uint64_t offset) const;
  // Returns the CRC of the record that header and this copy's payload would form at offset.
  [[nodiscard]] std::optional<uint32_t> compute_crc(const RecordHeader& header,
                                                    uint64_t offset) const;
  [[nodiscard]] bool has_unreadable_block(uint64_t begin_offset, uint64_t end_offset) const;
  // Returns nullopt unless a group with parity ends at end_offset, and its last sector is loaded.
  [[nodiscard]] std::optional<ParityDescriptor> find_parity_descriptor(uint64_t end_offset) const;
  // Loads a group, and returns a finder for its sectors, also those before the ring's tail. It is
  // valid as long as this object.
  Task<GroupSectorFinder> load_group(ParityDescriptor descriptor);
  // Rebuilds the wrong sectors of a group in memory, and returns true if there were any from the
  // block of the ring's tail on. Requires a remote copy.
  Task<bool> try_repair_group(ParityDescriptor descriptor);

 private:
  // Returns the first offset from begin_offset on that is not loaded.
  [[nodiscard]] uint64_t find_unloaded_offset(uint64_t begin_offset) const;
  // Returns the buffer for a prefix of the range that neither wraps nor reaches loaded bytes.
  MutableByteSpan get_destination(uint64_t begin_offset, uint64_t end_offset);
  void add_loaded_range(uint64_t begin_offset, uint64_t end_offset);
  // Reads whole blocks before that of the ring's tail. They need a buffer of their own, because
  // buffer_ has their memory for the next lap.
  Task<Bytes> read_checkpointed_blocks(uint64_t begin_offset, uint64_t end_offset);
  Task<> read_blocks(uint64_t offset, MutableByteSpan destination);
  Task<> search_blocks(uint64_t offset, MutableByteSpan destination);

  const JournalRing* ring_;
  std::unique_ptr<UninitializedBytes> buffer_;
  Reader reader_;
  Searcher searcher_;
  uint64_t max_read_ahead_bytes_ = 0;
  uint64_t read_ahead_bytes_ = 0;
  std::optional<uint64_t> last_load_end_offset_;
  std::map<uint64_t, uint64_t> loaded_ranges_;  // End by begin offset. No two are adjacent.
  std::set<uint64_t> unreadable_block_offsets_;
  std::set<uint64_t> headerless_block_offsets_;
};

// Reads whole blocks of a log disk at a journal offset. They do not wrap.
Task<Status> read_log_disk(ShelfReservation& reservation, size_t shelf_index, uint64_t disk_id,
                           uint64_t capacity, uint64_t offset, MutableByteSpan destination);

// Loads the copies concurrently.
Task<> load_copies(std::span<JournalCopy* const> copies, uint64_t begin_offset,
                   uint64_t end_offset);

struct LogDisk {
  JournalCopy copy;
  // The shelf votes, and the disk holds every write that the shelf has acknowledged.
  bool is_valid;
};
using LogDisks = std::vector<LogDisk>;  // By shelf index.

Task<LogDisks> open_log_disks(const NodeContext& node, ShelfReservation& reservation,
                              const proto::MailboxRecord& record);
// True if the partner is running, and its journal is known to belong to this pool.
bool is_partner_journal_available(const NodeContext& node, const proto::MailboxRecord& record);
// Gives a partner that has just started up to detection.peer_timeout to accept the mailbox.
Task<> wait_for_starting_partner(const NodeContext& node, const proto::MailboxRecord& record);
JournalCopy open_partner_journal(const NodeContext& node, const proto::MailboxRecord& record);

}  // namespace pairstore
