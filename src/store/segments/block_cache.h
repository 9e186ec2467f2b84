#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <list>

#include "runtime/condition.h"
#include "store/stripes/segment_array.h"

namespace pairstore {

// Includes allocator headers, the list node and the hash table slot.
inline constexpr uint64_t kCachedBlockSize = kBlockSize + 128;

// A map by block address in least-recently-used order. The owner decides when to evict. Addresses
// are never reused, so an entry cannot become stale.
template <typename Value>
class BlockCache {
 public:
  [[nodiscard]] size_t get_size() const { return entries_.size(); }

  // Marks the entry as the most recently used one. Returns null if address is absent.
  Value* find(BlockAddress address) {
    Shard& shard = get_shard(address);
    const auto found = shard.find(address);
    if (found == shard.end()) return nullptr;
    entries_.splice(entries_.end(), entries_, found->second);
    return &found->second->second;
  }

  // Returns the value of address, which is value-initialized if it was absent.
  Value& find_or_insert(BlockAddress address) {
    const auto [position, is_new] = get_shard(address).try_emplace(address);
    if (is_new) {
      position->second = entries_.emplace(entries_.end());
      position->second->first = address;
    }
    return position->second->second;
  }

  void erase(BlockAddress address) {
    if (const auto node = get_shard(address).extract(address)) entries_.erase(node.mapped());
  }

  void evict_oldest() { erase(entries_.front().first); }

  // Empties the cache at once. The task frees the entries in slices, and may outlive the cache.
  Task<> release_entries(Clock& clock) {
    constexpr size_t kEntriesPerSlice = 64;
    BlockCache released = std::exchange(*this, {});
    for (size_t count = 0; released.get_size() > 0; ++count) {
      if (count % kEntriesPerSlice == 0) co_await yield_to_event_loop(clock);
      released.evict_oldest();
    }
  }

 private:
  using EntryList = std::list<std::pair<BlockAddress, Value>>;
  using Shard = absl::flat_hash_map<BlockAddress, typename EntryList::iterator>;

  Shard& get_shard(BlockAddress address) { return shards_[address % shards_.size()]; }

  EntryList entries_;
  // Rehashing a single table of millions of entries would block the event loop.
  std::array<Shard, 256> shards_;
};

}  // namespace pairstore
