#pragma once

#include "store/map/block_map.h"
#include "store/map/fragment_reads.h"

namespace pairstore {

// The parts of a block map that tell which data blocks are live. The trees may have pending
// updates.
struct LivenessSources {
  const BlockMapState& state;
  const BufferedTree& locations;
  const BufferedTree& dead_blocks;
  TimeSlicer& slicer;
};

// Returns the live ones among neighboring data blocks of a committed segment, in the same order. A
// block that is dead stays dead in every later checkpoint. A block whose entry is unreadable is
// omitted, with the error in read_status.
Task<std::vector<TaggedBlock>> select_live_data(LivenessSources sources,
                                                std::vector<TaggedBlock> blocks,
                                                Status& read_status);

// Removes the fragments from blocks, and returns them.
std::vector<TaggedBlock> extract_fragments(std::vector<TaggedBlock>& blocks);

// Fragments with their keys, in any order, and the concatenation of their
// contents. The others were unreadable.
struct LoadedFragments {
  std::vector<TaggedBlock> fragments;
  std::shared_ptr<Bytes> contents = std::make_shared<Bytes>();
  std::vector<TaggedBlock> unreadable_fragments;
  Status read_status;  // With kUnavailable, some fragments are in neither list.
};

// Reads those among neighboring fragments of a committed segment that are not marked dead. Only
// their contents have the keys that select_live_data() needs.
Task<LoadedFragments> load_unmarked_fragments(const BufferedTree& dead_blocks, BlockSource& source,
                                              std::vector<TaggedBlock> fragments);

// Whole data blocks, sorted by tag, and the concatenation of their contents.
struct LoadedBlocks {
  std::vector<TaggedBlock> blocks;
  std::shared_ptr<const Bytes> contents;
  LoadedFragments fragments;  // Of the same stripes.
};

Task<Result<LoadedBlocks>> load_blocks(BlockSource& source, std::vector<TaggedBlock> blocks);

}  // namespace pairstore
