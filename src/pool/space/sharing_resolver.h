#pragma once

#include "base/task_set.h"
#include "pool/state/pool_state.h"

namespace pairstore {

// Finds out whether writing a block would take additional space, from the journal's index and then
// from the store's block map. It is used only while the pool is almost full, or a request waits
// for space.
class SharingResolver {
 public:
  // on_lookup reports, from the event loop, that the store has answered.
  SharingResolver(const PoolState& state, Store& store, Callback<> on_lookup)
      : state_(state), store_(store), on_lookup_(std::move(on_lookup)) {}

  // Returns one element per block, or nullopt after it has asked the store. A block that the
  // journal holds is exclusive, because its record has been given space.
  std::optional<std::vector<BlockSharing>> try_resolve_range(BlockRange range);
  // Returns the indexes of the exclusive blocks for which the latest generation has only zeroes.
  // Its checkpoint may deallocate them. Requires that try_resolve_range() has just resolved range.
  std::vector<uint64_t> find_partly_zeroed_blocks(BlockRange range);
  // Call after each checkpoint.
  void clear_cache();

 private:
  using GroupKey = std::pair<VolumeId, uint64_t /*first_block*/>;
  // Nullopt until the store has answered.
  using Lookup = std::optional<std::vector<BlockSharing>>;

  const Lookup& start_lookup(GroupKey key);
  Task<> run_lookup(GroupKey key);

  const PoolState& state_;
  Store& store_;
  Callback<> on_lookup_;
  absl::flat_hash_map<GroupKey, Lookup> lookups_;  // In the last checkpoint.
  uint64_t clear_count_ = 0;
  TaskSet tasks_;
};

}  // namespace pairstore
