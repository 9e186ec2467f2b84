#pragma once

#include "store/map/block_compressor.h"
#include "store/map/block_map.h"
#include "store/map/chunk_tip.h"
#include "store/map/chunk_view_cache.h"
#include "store/map/fragment_packer.h"
#include "store/map/live_data.h"

namespace pairstore {

// Returns a generous estimate of the pages written for change_count keys in trees of page_count.
constexpr uint64_t estimate_page_writes(uint64_t change_count, uint64_t page_count) {
  return std::min(page_count, (2 * change_count) + 32) + (change_count / 32) + 4;
}

// The attached pages that transactions could not read. The next transaction detaches them first.
struct UnreadableMapPages {
  BufferedTree::UnreadablePages ownership_pages;
  BufferedTree::UnreadablePages location_pages;
  BufferedTree::UnreadablePages dead_block_pages;

  bool operator==(const UnreadableMapPages&) const = default;

  void remove_pages(const UnreadableMapPages& other) {
    for (const auto& [key, level] : other.ownership_pages) ownership_pages.erase(key);
    for (const auto& [key, level] : other.location_pages) location_pages.erase(key);
    for (const auto& [key, level] : other.dead_block_pages) dead_block_pages.erase(key);
  }
};

// One transaction's changes to the block map. Only tasks that relocate may run concurrently. A
// task's arguments must stay valid until it ends. After a failure the writer must be discarded.
class BlockMapWriter {
 public:
  struct Options {
    TreeShape shape;
    // Zeroing and sweeping together free about this many blocks, and defer the rest to sweeps.
    uint64_t reclaim_budget = 0;
    uint32_t max_detached_level = 0;  // See DetachPolicy.
    UnreadableMapPages& unreadable_pages;
    // Receives the location key of each block that is unreadable, or is written with lost sectors.
    std::function<void(TreeKey)> on_unreadable_block;
    // Beyond the limit on partial blocks, the sectors of unreadable bases become lost sectors.
    bool may_discard_bases = false;
    // Partial blocks without a base may leave a large table, for location entries with a mask.
    bool has_lost_sector_masks = false;
    bool has_page_stamps = false;  // Otherwise the ownership tree's stamp stays as it is.
    // write_blocks() is called more than once, so that ChunkTips can save scans.
    bool has_several_batches = false;
    std::function<uint32_t(const std::byte*)> find_checksum;  // See CheckpointBatch.
    const LineageIds* compressed_volumes = nullptr;           // Likewise. Null compresses nothing.
    CipherFactory make_cipher;
    // Receives the address of an unreadable fragment whose key is unknown.
    std::function<void(BlockAddress)> on_unreadable_cell;
    // The blocks that may be unreadable, by chunk key. It may change between the transaction's
    // steps.
    const absl::btree_map<TreeKey, BlockMask>* suspect_blocks = nullptr;
  };

  struct Relocation {
    size_t live_count = 0;
    // A failed read. Blocks that are or may be live have then stayed where they are.
    Status read_status;
  };

  BlockMapWriter(PageStore& pages, BlockMapState state, Options options);
  BlockMapWriter(const BlockMapWriter&) = delete;
  BlockMapWriter& operator=(const BlockMapWriter&) = delete;

  // The steps of a transaction, in their order.

  Task<Status> detach_unreadable_pages();
  // Merges a bounded number of the detached pages and the bases of partial blocks that are readable
  // again, and moves the masks of a large table of those to location entries. Returns whether it
  // merged any.
  Task<Result<bool>> merge_readable_data();
  // Merges the partial blocks whose base is partial too, so that rewrites form no long chain.
  Task<Status> shorten_partial_chains();
  Task<Status> apply_volume_operations(std::span<const VolumeOperation> operations);
  // ranges are sorted and disjoint.
  Task<Status> zero_ranges(std::span<const BlockRange> ranges);
  // Appends the blocks to the log. writes are in any order, without duplicates. Their data must
  // stay valid until the array is flushed.
  Task<Status> write_blocks(std::vector<BlockWrite> writes);
  // Ignores the budget while more than max_used_blocks are used.
  Task<Status> run_sweeps(uint64_t max_used_blocks);
  // Moves the live ones among list_stored_blocks() of a committed stripe. Fails only if an append
  // does.
  // With may_destroy, the unreadable data blocks become kDestroyedBlock instead of staying.
  Task<Result<Relocation>> relocate_blocks(std::vector<TaggedBlock> blocks, bool may_destroy);
  // The same for data blocks that have been read already.
  Task<Result<Relocation>> relocate_loaded_blocks(LoadedBlocks loaded);
  // Writes the trees, removes the empty segments from the log, and returns the new state.
  Task<Result<BlockMapState>> finish();

  // Returns a generous estimate of the pages that finish() writes, if the trees have page_count.
  [[nodiscard]] uint64_t estimate_flush_pages(uint64_t page_count) const;
  // Returns the cells that finish() appends for the fragments that have been relocated.
  [[nodiscard]] uint64_t get_pending_cell_count() const {
    return relocated_fragments_.get_pending_cell_count();
  }
  [[nodiscard]] std::vector<ChangedChunks> take_changed_chunks() {
    return std::move(changed_chunks_);
  }

 private:
  // What one volume changes in one chunk. All changes to a chunk are applied together, because an
  // update takes a pass over the versions of all the family's volumes.
  struct ChunkChange {
    ChunkId chunk;
    VolumeId volume_id = 0;
    BlockMask zeroed_mask = 0;
    std::span<const BlockWrite> writes;
    OwnedBlocksList written_blocks;  // The result: the slots of writes.
  };

  static BlockMask get_write_mask(std::span<const BlockWrite> writes);
  // Sorts changes, and returns those of each chunk.
  static std::vector<std::span<ChunkChange>> group_by_chunk(std::vector<ChunkChange>& changes);

  VolumeFamily& get_mutable_family(FamilyId family_id);
  FamilyId get_or_create_family(VolumeId volume_id);
  // Returns the attached entries. ChunkOwnership needs no others, given the detach serial.
  Task<Result<EntryVector>> scan_owners(KeyRange keys, size_t entry_limit = SIZE_MAX);
  [[nodiscard]] bool has_detached_owners(KeyRange keys) const {
    return owners_.get_state().find_detach_serial(keys) != 0;
  }
  // Empties the operations' targets.
  Task<> delete_volumes(std::span<const VolumeOperation> operations);
  void copy_volume(VolumeOperation operation);
  Task<Status> zero_short_ranges(std::span<const BlockRange> ranges);
  // Returns the suffix of range that exceeds the budget.
  Task<Result<BlockInterval>> zero_within_budget(BlockRange range);
  // Zeroes a range in which a chunk without attached entries can still have data. Returns the
  // suffix of range that is left to a sweep.
  Task<Result<BlockInterval>> zero_each_chunk(BlockRange range);
  using ChunkVisitor = absl::FunctionRef<void(size_t index, EntrySpan stored)>;
  // Reads the entries of distinct chunks concurrently. visit may update only its own chunk.
  Task<Status> visit_chunks(std::span<const ChunkId> chunks, ChunkVisitor visit);
  // Each element has the changes of one chunk.
  Task<Status> write_chunks(std::span<const std::span<ChunkChange>> chunks);
  // Returns the chunk's entries. If the volumes' own layers have all of the written blocks, it may
  // set written_blocks and return nullopt instead.
  Task<Result<std::optional<EntryVector>>> look_up_chunk(std::span<ChunkChange> changes);
  // Returns false if the chunk has no ChunkTip that applies. Otherwise does what update_chunk()
  // does.
  bool try_extend_tip(std::span<ChunkChange> changes);
  // False if the changes need update_chunk() even if they only overwrite their volumes' own layers.
  [[nodiscard]] bool may_keep_ownership(std::span<const ChunkChange> changes) const;
  // Returns the ownership keys of the data blocks in the volume's own layer.
  [[nodiscard]] KeyRange get_own_keys(const ChunkChange& change) const;
  // Sets written_blocks, and returns whether they include all of the written blocks.
  static bool set_own_blocks(ChunkChange& change, EntrySpan own_entries);
  // Returns true, with written_blocks set, if cached pages show that no ownership entry changes.
  bool try_find_cached_own_blocks(std::span<ChunkChange> changes);
  // Adds the writes in written.mask to appends, to the compressor or to written_fragments_, or
  // records them as destroyed.
  void add_slot_writes(const ChunkChange& change, OwnedBlocks written,
                       std::vector<BlockAppend>& appends);
  // Returns nullopt unless the volume's writes may be compressed.
  [[nodiscard]] std::optional<VolumeId> find_compressed_lineage(VolumeId volume_id) const;
  // Appends the compressor's oldest group, except for fragments that do not fill a stripe.
  Task<Status> append_compressed_group();
  // Waits for all of the compressor's groups, and appends them unless status is an error.
  Task<Status> finish_compression(Status status);
  // Every location entry but a tombstone is added here.
  void put_location(const TreeEntry& entry);
  // Call for each key whose location entry is replaced or erased.
  void flush_suspect_location(TreeKey key);
  void free_location(const TreeEntry& replaced);
  void update_family_sizes();
  // Sweeps the family, whatever the budget, until it has a free layer ID for each of its volumes.
  // Call it before each step that adds layers.
  Task<Status> reserve_layer_ids(FamilyId family_id);
  Task<Status> run_sweep_step(FamilyId family_id);
  [[nodiscard]] bool has_reached_flush_limit() const;
  // `stored` is all of the chunk's attached entries. changes are of distinct volumes. A sweep has
  // none.
  void update_chunk(ChunkId chunk, EntrySpan stored, std::span<ChunkChange> changes);
  void zero_chunk(ChunkId chunk, EntrySpan stored, VolumeId volume_id, BlockInterval interval);
  // reserved_blocks keep their location entries even if no layer owns them afterwards.
  void store_versions(ChunkId chunk, const OwnedBlocksList& before, const OwnedBlocksList& after,
                      const OwnedBlocksList& reserved_blocks);
  void free_versions(ChunkId chunk, OwnedBlocks freed, const OwnedBlocksList& reserved_blocks);
  // Enters the partial blocks among writes, whose bases are in previous_view, into the table.
  void record_partial_writes(ChunkId chunk, const OwnedBlocksList& written,
                             std::span<const BlockWrite> writes, const ChunkView& previous_view,
                             uint32_t min_birth);
  // Charges the time of the update_chunk() calls since the previous call.
  Task<> reserve_update_time();
  Task<Status> append_data(LogStream stream, std::span<const BlockAppend> blocks);
  Task<Status> flush_family_trees();
  Task<Status> flush_locations(DetachPolicy policy);
  // Marks the blocks as dead. It is fastest if addresses are sorted.
  void free_data_blocks(std::span<const BlockAddress> addresses);
  Task<Status> flush_dead_blocks();
  Task<> erase_dead_marks(SegmentId segment_id, const SegmentUsage& usage);

  // In block_relocation.cc.
  [[nodiscard]] LivenessSources get_liveness_sources() const {
    return {state_, locations_, dead_blocks_, slicer_};
  }
  // Appends those of loaded.blocks that are in blocks, which is a subsequence of them.
  Task<Status> append_loaded_blocks(const LoadedBlocks& loaded,
                                    std::span<const TaggedBlock> blocks);
  Task<Status> copy_data(std::span<const TaggedBlock> blocks, bool may_destroy,
                         Status& read_status);
  Task<Status> relocate_fragments(const LoadedFragments& loaded, Relocation& relocation);
  Task<> keep_unreadable_fragments(const LoadedFragments& loaded, bool may_destroy,
                                   Status& read_status);
  void keep_unreadable_block(TreeKey key, bool may_destroy);
  Task<Relocation> relocate_pages(std::span<const TaggedBlock> blocks);

  // In block_map_repair.cc.
  Task<bool> reattach_pages();
  // Returns how many of the partial blocks it merged with their bases.
  Task<Result<size_t>> merge_partial_blocks(std::span<const TreeKey> keys);
  // Returns the version's data block with the sectors of its base. Adds those of them that the
  // base's location entry marks as lost to lost_sectors.
  Task<Result<Bytes>> read_with_base(TreeKey key, PartialBlock block, SectorMask& lost_sectors);
  [[nodiscard]] bool should_move_lost_sector_masks() const;
  // Fails with kLimitExceeded if the table of partial blocks is too large.
  Task<Status> limit_partial_blocks();
  Task<bool> is_base_lost(TreeKey key, PartialBlock block);
  Task<> discard_lost_bases();
  Task<Status> recount_mapped_blocks(FamilyId family_id);
  void start_purge(FamilyId family_id);
  Task<Status> run_purges();
  // Returns true once the family has no attached entries left.
  Task<Result<bool>> run_purge_step(FamilyId family_id, FamilyPurge& purge);

  SegmentLog& log_;
  TimeSlicer& slicer_;
  BlockMapState state_;
  Options options_;
  absl::btree_map<FamilyId, std::shared_ptr<VolumeFamily>> copied_families_;
  BufferedTree owners_;
  BufferedTree locations_;
  BufferedTree dead_blocks_;
  FragmentCodec codec_;
  BlockCompressor compressor_;
  FragmentPacker written_fragments_;  // Empty between the steps of the transaction.
  FragmentPacker relocated_fragments_;
  // The changes of VolumeFamily::get_located_bytes(), which finish() applies.
  absl::btree_map<FamilyId, int64_t> located_byte_changes_;
  absl::btree_map<TreeKey, ChunkTip> tips_;  // By ChunkId::get_key().
  std::vector<ChangedChunks> changed_chunks_;
  EntryVector scanned_entries_;  // Only so that lookups reuse its memory.
  // Set during flush_locations(), which frees them in order at its end.
  std::optional<std::vector<BlockAddress>> replaced_addresses_;
  int64_t reclaim_budget_;
  // Set while a sweep frees versions whose size only their location entries state.
  bool flushes_freed_locations_ = false;
  uint64_t flushed_slot_count_ = 0;  // Each slot of a chunk takes one or two leaves.
  bool has_threads_;
  uint64_t borrowed_block_count_ = 0;  // Of relocations. Their contents stay until they are sent.
  Duration update_cost_{};
};

}  // namespace pairstore
