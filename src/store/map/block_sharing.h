// Which blocks only one volume reads. Overwriting those takes no additional space.
#pragma once

#include "store/map/block_map.h"

namespace pairstore {

// See Store::get_volume_private_bytes().
uint64_t count_private_blocks(const BlockMapState& state, VolumeId volume_id,
                              std::optional<uint64_t> max_shared_bytes);

// See StoreUsage::deferred_hole_entry_count.
uint64_t count_deferred_hole_entries(const BlockMapState& state);

// In each scan, state must stay valid and unchanged until the task ends. A block whose ownership
// entries are unreadable counts as shared. See the Store's methods.
Task<std::vector<BlockSharing>> scan_block_sharing(PageStore& pages, const BlockMapState& state,
                                                   BlockRange range);
Task<ExclusiveBlockCounts> scan_exclusive_blocks(PageStore& pages, const BlockMapState& state,
                                                 uint64_t position);
Task<std::optional<SharedBlockCount>> scan_shared_blocks(PageStore& pages,
                                                         const BlockMapState& state,
                                                         VolumeId volume_id, uint64_t first_block);

}  // namespace pairstore
