#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <absl/numeric/int128.h>

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/logger.h"
#include "base/shared_bytes.h"
#include "base/task.h"
#include "config/cluster_config.h"
#include "protocol/feature_level.h"
#include "runtime/runtime.h"
#include "shelf/disk_array.h"
#include "store/disk_manager.h"

namespace pairstore {

class HostLatencies;

inline constexpr size_t kMaxStoreRootSize = 56 * kKiB;
// The pause between the attempts of a read that needs an absent disk.
inline constexpr Duration kUnavailableReadRetryDelay = std::chrono::milliseconds(250);

// Bounds a pool's used bytes plus the blocks that its journal holds. The excess over the capacity
// lets a full pool be overwritten.
constexpr uint64_t get_allocation_limit(uint64_t capacity_bytes) {
  return capacity_bytes + (capacity_bytes / 32) + kMiB;
}

struct BlockRange {
  VolumeId volume_id;
  uint64_t first_block;
  uint64_t block_count;
};

// Replaces the contents of target_id with those of source_id. A source_id of 0 deletes them.
struct VolumeOperation {
  VolumeId target_id;
  VolumeId source_id;
};

// Bit i stands for sector i of a block.
using SectorMask = uint8_t;
inline constexpr SectorMask kAllSectors = 0xFF;
static_assert(kSectorsPerBlock == 8);

// One mask for each block of a range. Empty if all of them are 0.
using SectorMasks = absl::InlinedVector<SectorMask, 16>;

struct StoreRead {
  BlockRange range;  // Not empty.
  // They cannot fail the read. Their contents in destination are unspecified, except that a block
  // without a needed sector is left as it is.
  SectorMasks unneeded_sectors;
  MutableByteSpan destination;  // Stays valid until on_complete runs or is destroyed.
  // kUnavailable means that the blocks need an absent disk. The caller then looks them up again.
  Callback<Status> on_complete;
  bool is_for_checkpoint = false;  // Otherwise kUnavailable can be delayed, to pace the retries.
};

struct ReadView;

// The threads besides the pool's loop that can read an open store.
class StoreReaders {
 public:
  virtual ~StoreReaders() = default;

  // For any thread.
  [[nodiscard]] virtual size_t get_count() const = 0;
  [[nodiscard]] virtual WorkerLoop& get_loop(size_t reader_index) const = 0;

  // For the pool's loop. Returns the last confirmed checkpoint, which a pin keeps readable.
  [[nodiscard]] virtual const ReadView& get_view() const = 0;
  virtual void pin_view(const ReadView& view) = 0;
  virtual void unpin_view(const ReadView& view) = 0;

  // For the reader's thread, where read.on_complete also runs, possibly inside the call. Until
  // then, read stays valid and view pinned. kUnavailable is not delayed.
  virtual void start_read(size_t reader_index, const ReadView& view, StoreRead& read) = 0;
};

struct BlockWrite {
  VolumeId volume_id;
  uint64_t block_index;
  const std::byte* data;             // kBlockSize bytes.
  std::optional<uint32_t> checksum;  // What data must match. See is_checksum_correct().
  // The sectors of both masks are ignored in data. The masks are disjoint.
  SectorMask inherited_sectors = 0;  // They keep their contents, which could not be read.
  SectorMask lost_sectors = 0;       // Reads of them fail until they are overwritten.
  // The results of Store::compress_ahead(). A size of 0 means that the block is stored as it is.
  std::optional<uint16_t> fragment_size;
  std::byte* fragment = nullptr;  // In CheckpointBatch::fragment_buffers.

  [[nodiscard]] std::pair<VolumeId, uint64_t> get_key() const { return {volume_id, block_index}; }
};

// By volume ID. A lineage ID is part of the tweak with which the volume's blocks are encrypted.
using LineageIds = absl::flat_hash_map<VolumeId, VolumeId>;

// The changes since the previous checkpoint, applied in the order of the members.
struct CheckpointBatch {
  std::vector<VolumeOperation> volume_operations;
  std::vector<BlockRange> zeroed_ranges;  // Sorted and disjoint.
  std::vector<BlockWrite> writes;         // In any order, without duplicates.
  ByteSpan metadata;                      // Opaque: the duplicate table.
  // The rest of the metadata, such as the volume catalog. They are distinct and not empty. A page
  // that shares its memory with a page of the previous batch is usually not written again.
  std::vector<SharedBytes> metadata_pages;
  FeatureLevel feature_level = kSupportedFeatureLevel;  // Of the pool. It selects the format.
  // From 0 to 1: how much the checkpoint's speed matters, compared with the latency of other I/O.
  double priority = 1;
  // Applied afterwards in the same transaction, in order. Only their volume_operations,
  // zeroed_ranges and writes count, and their writes have no inherited_sectors.
  std::vector<CheckpointBatch> later_batches;
  // Optional. Returns the checksum of each write that lacks one, also in later_batches, from the
  // address of its data. It runs on the store's thread.
  std::function<uint32_t(const std::byte* data)> find_checksum;
  // The volumes whose writes are compressed, also in later_batches. It has no effect on a volume
  // that was first written without it, or on the copies of such a volume.
  LineageIds compressed_volumes;
  std::vector<std::shared_ptr<const UninitializedBytes>> fragment_buffers;
};

// How a volume differs from a base volume before end_block. Both lists are sorted.
struct VolumeDifference {
  std::vector<BlockRange> written_ranges;  // Data that the volume does not share with the base.
  std::vector<BlockRange> zeroed_ranges;   // Holes where the base has data.
  uint64_t end_block = 0;
};

// Sectors of a volume that fail to read. The range can extend beyond the end of the volume.
struct LostRange {
  enum class Cause : uint8_t {
    kUnreadableData,  // The sectors return if the damaged disks do.
    kUnreadableMap,   // The block map returns if the damaged disks do. Can include holes.
    kDestroyed,       // No copy exists.
  };

  VolumeId volume_id;
  uint64_t offset;  // In bytes, like length.
  uint64_t length;
  Cause cause;

  bool operator==(const LostRange&) const = default;
};

struct LossReport {
  std::vector<LostRange> ranges;  // Sorted and disjoint.
  bool is_truncated = false;      // There are more losses than the store tracks.

  bool operator==(const LossReport&) const = default;
};

enum class BlockSharing : uint8_t {
  kHole,
  kShared,     // Another volume or snapshot reads the same version.
  kExclusive,  // Overwriting it frees as much space as it takes.
};

// One part of a pass over the block map.
struct ExclusiveBlockCounts {
  std::map<VolumeId, uint64_t> block_counts;
  std::optional<uint64_t> next_position;  // Nullopt after the last part.
};

// One part of a pass over a volume.
struct SharedBlockCount {
  uint64_t block_count = 0;
  std::optional<uint64_t> next_block;  // Nullopt after the last part.
};

// The size of some data blocks before and after compression.
struct CompressedSize {
  uint64_t logical_bytes = 0;
  uint64_t stored_bytes = 0;  // An upper bound, and at most logical_bytes.

  [[nodiscard]] uint64_t get_saved_bytes() const { return logical_bytes - stored_bytes; }
  // Returns the share of stored_bytes that an average part of the blocks has.
  [[nodiscard]] uint64_t estimate_stored_bytes(uint64_t part_logical_bytes) const {
    if (stored_bytes == logical_bytes) return part_logical_bytes;
    return static_cast<uint64_t>(absl::uint128(part_logical_bytes) * stored_bytes / logical_bytes);
  }
};

// The blocks that a store has appended since it was opened, without stripe headers and parity.
struct StoreAppendedBytes {
  uint64_t host_data = 0;
  uint64_t relocated_data = 0;
  uint64_t metadata = 0;  // Map pages, runs and manifests, relocated ones included.
};

struct StoreUsage {
  uint64_t used_bytes = 0;      // Counted against the pool's capacity.
  uint64_t degraded_bytes = 0;  // Data that has less than its full redundancy.
  uint64_t map_bytes = 0;       // The pages of the block map.
  // An upper bound of the map entries that sweeps have yet to write for zeroed shared blocks.
  uint64_t deferred_hole_entry_count = 0;
  // The largest capacity for which the disks have space. The configured one can be higher.
  uint64_t max_capacity_bytes = UINT64_MAX;
  // used_bytes may include overwritten and trimmed blocks below ownership pages that were detached,
  // and falls once their disks are back. False for pages that are known to be lost.
  bool is_recount_pending = false;
  StoreAppendedBytes appended_bytes;
};

// The on-disk state of a pool as of its last checkpoint. A volume is a sparse array of blocks that
// exists implicitly and reads as zeros where unwritten.
//
// A Store lives for one ownership epoch and can be destroyed between any two events, after the
// tasks that it returned. While too few disks are available for a checkpoint, operations wait
// instead of failing.
class Store {
 public:
  virtual ~Store() = default;

  // root is a result of write_checkpoint(), or empty for a new pool. Part of every takeover's
  // pause. The third shelf often becomes available a moment after the call.
  virtual Task<Status> open(std::string root) = 0;

  // Returns the metadata and the metadata pages of the checkpoint that was opened, concatenated in
  // any order. Called before any write_checkpoint().
  virtual Task<Result<Bytes>> read_metadata() = 0;

  // The read's callbacks may run inside the call. Each block comes from the checkpoint that was the
  // last confirmed one at the time of the call, unless a later batch writes or zeroes it: then it
  // may have that value.
  virtual void start_read(StoreRead read) = 0;
  void read_sectors(BlockRange range, SectorMasks unneeded_sectors, MutableByteSpan destination,
                    Callback<Status> on_complete) {
    start_read({range, std::move(unneeded_sectors), destination, std::move(on_complete)});
  }
  // Returns null if the store has no readers.
  virtual StoreReaders* find_readers() { return nullptr; }
  void read_blocks(BlockRange range, MutableByteSpan destination, Callback<Status> on_complete) {
    start_read({.range = range, .destination = destination, .on_complete = std::move(on_complete)});
  }

  // Returns the parts of range that hold data, in order, from the same checkpoints as
  // read_blocks().
  virtual Task<Result<std::vector<BlockRange>>> find_allocated_ranges(BlockRange range) = 0;

  // Compares a non-empty prefix of range with base_id, in the last confirmed checkpoint. It reads
  // no data, and a bounded part of the block map however long the holes are.
  virtual Task<Result<VolumeDifference>> compare_volumes(BlockRange range, VolumeId base_id) = 0;

  // Returns one element per block of a short range, in the last confirmed checkpoint.
  virtual Task<std::vector<BlockSharing>> find_block_sharing(BlockRange range) = 0;
  // Counts each volume's exclusive blocks in a bounded part of the map. A pass starts at position
  // 0.
  virtual Task<ExclusiveBlockCounts> count_exclusive_blocks(uint64_t position) = 0;
  // Counts the blocks of the volume that another one reads too, in a bounded part from first_block
  // on. A pass starts at 0. Nullopt while a trim is deferred or a map page is unreadable.
  virtual Task<std::optional<SharedBlockCount>> count_shared_blocks(VolumeId volume_id,
                                                                    uint64_t first_block) = 0;

  // Makes batch durable and returns the new root, which the caller commits to the mailbox. Until
  // confirm_checkpoint(), the next owner may open either root, and after the previous root it
  // writes the same batch again. batch stays valid until the task ends or the store is destroyed.
  // One runs at a time. It may start before the previous root is confirmed, and then ends after
  // that. It retries until it succeeds, or returns kStaleRequest to have the batch built again: a
  // BlockWrite::checksum does not match, or too many writes have inherited_sectors.
  virtual Task<Result<std::string>> write_checkpoint(const CheckpointBatch& batch) = 0;

  // Compresses batch.writes for as long as the previous write_checkpoint() runs, which leaves the
  // encoder threads idle in part. It reorders them. The call is optional, and precedes the batch's
  // write_checkpoint().
  virtual Task<> compress_ahead(CheckpointBatch& batch) = 0;

  // No checkpoint starts a disk write for this long.
  virtual void defer_writes(Duration duration) = 0;

  // The root that was last returned is committed: reads switch to it, and space that only the
  // previous root refers to can be reused.
  virtual void confirm_checkpoint() = 0;

  // DiskArray::get_disk_state() has changed for at least one disk.
  virtual void handle_disk_state_change() = 0;

  // Returns the used bytes of get_usage(), and is cheap enough for every write.
  [[nodiscard]] virtual uint64_t get_used_bytes() const = 0;
  // Returns by how much compression has reduced get_used_bytes(). It is as cheap.
  [[nodiscard]] virtual uint64_t get_saved_bytes() const = 0;
  // Returns the size of the volume and all its copies. The other figures of a volume are logical.
  [[nodiscard]] virtual CompressedSize get_family_size(VolumeId volume_id) const = 0;
  [[nodiscard]] virtual StoreUsage get_usage() const = 0;
  // Returns why checkpoints fail, or an empty string if they succeed or have failed only briefly.
  [[nodiscard]] virtual std::string get_checkpoint_obstacle() const = 0;
  [[nodiscard]] virtual uint64_t get_volume_used_bytes(VolumeId volume_id) const = 0;
  // Returns a lower bound of the used bytes that no other volume can read. Writing the whole
  // volume adds at most its size less this. Exact unless copies have overwritten shared blocks.
  // max_shared_bytes improves it: the result of count_shared_blocks() since the volume's last copy.
  [[nodiscard]] virtual uint64_t get_volume_private_bytes(
      VolumeId volume_id, std::optional<uint64_t> max_shared_bytes) const = 0;
  // The same bound after compression.
  [[nodiscard]] uint64_t get_stored_private_bytes(VolumeId volume_id,
                                                  std::optional<uint64_t> max_shared_bytes) const {
    const uint64_t private_bytes = get_volume_private_bytes(volume_id, max_shared_bytes);
    return private_bytes - std::min(private_bytes, get_family_size(volume_id).get_saved_bytes());
  }
  // True if later checkpoints may still free the space of deleted or trimmed data.
  [[nodiscard]] virtual bool is_reclaiming() const = 0;

  // Returns the unreadable sectors of the last confirmed checkpoint that a read, a checkpoint or a
  // scrub has found. A background task keeps the report current. Never null.
  [[nodiscard]] virtual std::shared_ptr<const LossReport> get_loss_report() const = 0;

  // Lets the failing checkpoint succeed by giving up unreadable blocks, which then fail to read
  // even if their disks return. Refused unless such blocks are what makes checkpoints fail.
  virtual Status discard_unreadable_data() = 0;

  virtual DiskManager& get_disk_manager() = 0;
};

// The threads that encode a store's stripes, and do part of its work on the block map and of its
// garbage collection. They outlive the store.
struct EncoderThreads {
  std::vector<WorkerLoop*> loops;
  // It has the same parent: as their parent, it would wake periodically to detect their hangs.
  WorkerLoop* store_loop = nullptr;
  // Runs on the thread of loops[index], and returns that thread's view of the store's disks.
  std::function<DiskArray&(size_t index)> get_disks;
};

// The cipher of a pool's host data. The store needs it only to compress and to expand blocks.
class DataCipher {
 public:
  using Tweak = std::array<uint64_t, 2>;  // For a block: its index, and its volume's lineage ID.

  virtual ~DataCipher() = default;

  // input has at least 16 bytes. output has the same size, and may be the same memory.
  virtual void encrypt_unit(const Tweak& tweak, ByteSpan input, MutableByteSpan output) = 0;
  virtual void decrypt_unit(const Tweak& tweak, ByteSpan input, MutableByteSpan output) = 0;
};

// Runs on any thread, and returns an object for that thread.
using CipherFactory = std::function<std::unique_ptr<DataCipher>()>;

struct StoreEnvironment {
  Runtime& runtime;
  DiskArray& disks;
  PoolLocator pool;
  Logger logger;
  // Asks for a checkpoint, empty if necessary, so that background work can commit a new root.
  Callback<> request_checkpoint;
  // Commits a root with the same contents as the last confirmed one, so that write_checkpoint() can
  // reuse space that it has just collected. No confirm_checkpoint() follows.
  std::move_only_function<Task<>(std::string root)> commit_root;
  // The store neither repairs, rebuilds nor scrubs, and the caller writes no checkpoint.
  bool is_read_only = false;
  EncoderThreads encoder_threads;
  // Set by the store for its SegmentArray: a scrub or rebuild has found rows with more damaged
  // columns than parity among the block addresses from begin to end.
  std::function<void(uint64_t begin, uint64_t end)> on_lost_rows = [](uint64_t, uint64_t) {};
  // Likewise. If it returns true, a read that waits for an absent disk fails with kUnavailable.
  std::function<bool()> should_cancel_waiting_reads = [] { return false; };
  // Null if no host uses the pool. An adaptive rebuild or scrub then has no limit.
  const HostLatencies* host_latencies = nullptr;
  // Empty if the pool is not encrypted. LogStore::verify_contents() does not need it.
  CipherFactory make_cipher;
};

}  // namespace pairstore
