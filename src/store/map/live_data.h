#pragma once

#include "store/map/block_map.h"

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

// Data blocks, sorted by tag, and the concatenation of their contents.
struct LoadedBlocks {
  std::vector<TaggedBlock> blocks;
  std::shared_ptr<const Bytes> contents;
};

Task<Result<LoadedBlocks>> load_blocks(BlockSource& source, std::vector<TaggedBlock> blocks);

}  // namespace pairstore
