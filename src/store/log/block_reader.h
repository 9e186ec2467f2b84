#pragma once

#include "base/task_set.h"
#include "store/log/read_view.h"
#include "store/log/store_caches.h"
#include "store/map/block_lookup.h"

namespace pairstore {

// Serves host reads from the block map, a cache of data blocks, and the disks.
class BlockReader {
 public:
  using FailureHandler = std::function<void(FamilyId, BlockInterval)>;

  // on_failure receives the blocks of each read that fails, other than with kUnavailable.
  BlockReader(const Clock& clock, PageStore& pages, DataCache& cache, FailureHandler on_failure)
      : clock_(clock), pages_(pages), cache_(cache), on_failure_(std::move(on_failure)) {}

  // Implements Store::start_read(), without the callbacks of read. view stays valid, and its
  // checkpoint pinned, until on_complete runs.
  void read_sectors(const ReadView& view, const StoreRead& read, Callback<Status> on_complete);
  // Call for each confirmed checkpoint, in order. Reads of other views bypass the ChunkViewCache.
  void switch_view(const ReadView& view) {
    views_.apply_checkpoint(view.checkpoint_number, view.changed_chunks);
  }

 private:
  Task<> run_read(const ReadView& view, BlockRange range, SectorMasks unneeded_sectors,
                  MutableByteSpan destination, Callback<Status> on_complete);
  Task<Status> fill_destination(const ReadView& view, BlockRange range,
                                const SectorMasks& unneeded_sectors, MutableByteSpan destination);
  Task<Status> read_partial_block(const BlockMapState& map, VolumeId volume_id,
                                  uint64_t block_index, SectorMask sectors, std::byte* destination);
  // Returns false if the block is not cached, or its cached copy is damaged.
  bool copy_from_cache(BlockPointer pointer, std::byte* destination);
  void insert_into_cache(std::span<const BlockRead> reads);

  const Clock& clock_;
  PageStore& pages_;
  DataCache& cache_;
  ChunkViewCache views_;
  FailureHandler on_failure_;
  TaskSet reads_;
};

}  // namespace pairstore
