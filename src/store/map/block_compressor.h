#pragma once

#include <deque>

#include "store/map/fragment_codec.h"
#include "store/tree/page_store.h"

namespace pairstore {

// By volume and block.
void sort_writes(std::span<BlockWrite> writes);

// Compresses the blocks of one batch in groups: on the MapThreads, or without any on this thread.
class BlockCompressor {
 public:
  struct Group {
    std::vector<BlockAppend> blocks;  // Each has a checksum and a data tag.
    std::vector<VolumeId> lineage_ids;
    // The results. The size is 0 for a block that is to be stored as it is.
    std::vector<uint16_t> fragment_sizes;
    std::shared_ptr<const UninitializedBytes> fragments;  // Their concatenation.
  };

  BlockCompressor(PageStore& pages, FragmentCodec& codec, CipherFactory make_cipher)
      : pages_(pages), codec_(codec), make_cipher_(std::move(make_cipher)) {}

  // See Store::compress_ahead(). Starts no further group once should_continue is false. It replaces
  // all other calls, and requires MapThreads.
  Task<> compress_batch(CheckpointBatch& batch, const bool& should_continue);

  // Samples the writes of each candidate, and selects the volumes with a compressible sample. So
  // incompressible data costs next to nothing. writes are sorted by volume.
  // find_lineage returns nullopt for a volume that is no candidate.
  Task<> select_volumes(std::span<const BlockWrite> writes,
                        std::function<std::optional<VolumeId>(VolumeId)> find_lineage);
  // Returns the lineage ID of a selected volume.
  [[nodiscard]] std::optional<VolumeId> find_selected_lineage(VolumeId volume_id) const;

  // The block's data stays valid until its group has been taken, or the MapThreads are destroyed.
  void add_block(BlockAppend block, VolumeId lineage_id);
  // True if enough groups are started to keep the threads busy.
  [[nodiscard]] bool is_saturated() const;
  [[nodiscard]] bool is_empty() const { return jobs_.empty() && open_group_.blocks.empty(); }
  // Returns the oldest group. Requires !is_empty().
  Task<Group> take_group();

 private:
  // Moves the results of the oldest group to the first of started_writes, and removes those.
  Task<> store_oldest_group(CheckpointBatch& batch, std::deque<BlockWrite*>& started_writes);
  void start_open_group();
  Task<Group> run_job(Group group);

  PageStore& pages_;
  FragmentCodec& codec_;
  CipherFactory make_cipher_;
  LineageIds selected_volumes_;
  Group open_group_;
  std::deque<Task<Group>> jobs_;
};

}  // namespace pairstore
