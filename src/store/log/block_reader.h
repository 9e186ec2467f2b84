#pragma once

#include "base/slot_pool.h"
#include "base/task_set.h"
#include "store/log/read_ahead.h"
#include "store/log/read_view.h"
#include "store/log/store_caches.h"
#include "store/map/block_lookup.h"
#include "store/map/fragment_reads.h"

namespace pairstore {

// Serves host reads from the block map, a cache of data blocks, and the disks.
class BlockReader {
 public:
  using FailureHandler = std::function<void(FamilyId, BlockInterval)>;

  // on_failure receives the blocks of each read that fails, other than with kUnavailable.
  // read_ahead, unless null, has the source of pages.
  BlockReader(const Clock& clock, PageStore& pages, DataCache& cache, FailureHandler on_failure,
              const CipherFactory& make_cipher = nullptr, ReadAhead* read_ahead = nullptr)
      : clock_(clock),
        pages_(pages),
        cache_(cache),
        read_ahead_(read_ahead),
        codec_(make_cipher),
        on_failure_(std::move(on_failure)) {}

  // Implements Store::start_read(), without the callbacks of read. view stays valid, and its
  // checkpoint pinned, until on_complete runs.
  void read_sectors(const ReadView& view, const StoreRead& read, Callback<Status> on_complete);
  // Call for each confirmed checkpoint, in order. Reads of other views bypass the ChunkViewCache.
  void switch_view(const ReadView& view) {
    views_.apply_checkpoint(view.checkpoint_number, view.changed_chunks);
  }

 private:
  using BlockReads = absl::InlinedVector<BlockRead, 2>;

  // The compressed blocks of one read.
  struct FragmentReads {
    FragmentBuffer buffer;
    // The index in the read's range and the destination of each fragment.
    absl::InlinedVector<std::pair<size_t, std::byte*>, 2> destinations;
  };

  // Reuses its memory from one read to the next.
  struct DiskRead {
    const ReadView* view;
    BlockRange range;
    BlockReads blocks;  // The whole blocks, and then the cells of fragments.
    size_t whole_block_count;
    std::optional<FragmentReads> fragments;
    Callback<Status> on_complete;
  };

  // For a read that needs a page from the disks, or has a partial or lost block.
  Task<> run_slow_read(const ReadView& view, StoreRead read);
  // Reads the holes and the whole stored blocks among pointers, and ignores the others.
  void read_whole_blocks(const ReadView& view, const StoreRead& read,
                         std::span<const BlockPointer> pointers, Callback<Status> on_complete);
  // Adds the cells that are not cached to blocks. Returns nullopt if no needed block is compressed.
  std::optional<FragmentReads> prepare_fragments(const StoreRead& read,
                                                 std::span<const BlockPointer> pointers,
                                                 BlockReads& blocks);
  Status expand_fragments(const DiskRead& read);
  // Returns those that the cached map pages reveal.
  std::vector<BlockPointer> find_stored_cells(const ReadView& view, BlockRange range);
  void finish_disk_read(DiskRead& read, Status status);
  void report_failure(const ReadView& view, BlockRange range, const Status& status);
  ChunkViewCache* find_view_cache(const ReadView& view) {
    return view.checkpoint_number == views_.get_checkpoint_number() ? &views_ : nullptr;
  }
  Task<Status> read_partial_block(const BlockMapState& map, VolumeId volume_id,
                                  uint64_t block_index, SectorMask sectors, std::byte* destination);

  const Clock& clock_;
  PageStore& pages_;
  DataCache& cache_;
  ReadAhead* read_ahead_;
  FragmentCodec codec_;
  ChunkViewCache views_;
  FailureHandler on_failure_;
  EntryVector scanned_entries_;
  SlotPool<DiskRead> disk_reads_;
  TaskSet slow_reads_;
};

}  // namespace pairstore
