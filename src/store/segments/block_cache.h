#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <list>
#include <mutex>

#include "base/bit_mixing.h"
#include "runtime/condition.h"
#include "store/stripes/segment_array.h"

namespace pairstore {

// Includes allocator headers, the list node and the hash table slot.
inline constexpr uint64_t kCachedBlockSize = kBlockSize + 128;

// Low-priority entries are evicted first while they fill more than an eighth of the cache.
enum class CachePriority : uint8_t { kLow, kHigh };

// A map by block address with second-chance eviction. Addresses are never reused, so an entry
// cannot become stale. Thread-safe: a pool's worker and readers share it.
template <typename Value>
class BlockCache {
 public:
  // filter_size is 0, or a power of two from kMaxShardCount on. With a filter, most lookups of
  // absent addresses take no lock, and the others cost one more cache miss.
  explicit BlockCache(uint64_t size_bytes, size_t filter_size = 0)
      : shards_(std::bit_floor(std::clamp<uint64_t>(
            size_bytes / kCachedBlockSize / kMinEntriesPerShard, 1, kMaxShardCount))),
        max_entries_per_shard_(size_bytes / kCachedBlockSize / shards_.size()),
        filter_(filter_size) {}

  [[nodiscard]] size_t get_max_entry_count() const {
    return max_entries_per_shard_ * shards_.size();
  }

  // Does nothing if the cache is larger already. One thread at a time may call it.
  void raise_size(uint64_t size_bytes) {
    const size_t entry_count = size_bytes / kCachedBlockSize / shards_.size();
    if (entry_count > max_entries_per_shard_) max_entries_per_shard_ = entry_count;
  }

  // Calls visitor with the value, under a lock. Returns false if address is absent.
  template <std::invocable<const Value&> Visitor>
  bool visit_entry(BlockAddress address, Visitor visitor) {
    if (!filter_.empty() && get_filter_count(address).load(std::memory_order_relaxed) == 0) {
      return false;
    }
    Shard& shard = get_shard(address);
    const std::lock_guard lock(shard.mutex);
    const auto found = shard.index.find(address);
    if (found == shard.index.end()) return false;
    found->second->is_referenced = true;
    visitor(found->second->value);
    return true;
  }

  // Unless address is present, calls initializer with its uninitialized value, under a lock.
  template <std::invocable<Value&> Initializer>
  void insert_entry(BlockAddress address, CachePriority priority, Initializer initializer) {
    if (max_entries_per_shard_ == 0) return;
    Shard& shard = get_shard(address);
    const std::lock_guard lock(shard.mutex);
    if (shard.index.contains(address)) return;
    EntryList& list = shard.get_list(priority);
    if (shard.index.size() < max_entries_per_shard_) {
      list.emplace_back();
    } else if (EntryList& victims = choose_victim_list(shard, priority); victims.empty()) {
      return;
    } else {
      while (std::exchange(victims.front().is_referenced, false)) {
        victims.splice(victims.end(), victims, victims.begin());
      }
      shard.index.erase(victims.front().address);
      update_filter(victims.front().address, -1);
      list.splice(list.end(), victims, victims.begin());
    }
    Entry& entry = list.back();
    entry.address = address;
    entry.priority = priority;
    initializer(entry.value);
    shard.index.emplace(address, std::prev(list.end()));
    update_filter(address, 1);
  }

  void erase_entry(BlockAddress address) {
    Shard& shard = get_shard(address);
    const std::lock_guard lock(shard.mutex);
    if (const auto node = shard.index.extract(address)) {
      shard.get_list(node.mapped()->priority).erase(node.mapped());
      update_filter(address, -1);
    }
  }

  // Empties the cache at once. The task frees the entries in slices, and may outlive the cache.
  Task<> release_entries(Clock& clock) {
    constexpr size_t kEntriesPerSlice = 64;
    EntryList released;
    std::vector<Index> released_indexes;
    for (Shard& shard : shards_) {
      const std::lock_guard lock(shard.mutex);
      for (EntryList& list : shard.lists) released.splice(released.end(), list);
      released_indexes.push_back(std::exchange(shard.index, {}));
    }
    for (size_t count = 0; !released.empty(); ++count) {
      if (count % kEntriesPerSlice == 0) co_await yield_to_event_loop(clock);
      released.pop_front();
    }
  }

 private:
  static constexpr uint64_t kMinEntriesPerShard = 256;
  // Shards also keep a rehash of millions of entries from blocking the event loop.
  static constexpr uint64_t kMaxShardCount = 256;
  static constexpr size_t kCacheLineSize = 64;

  struct Entry {
    Entry() {}  // NOLINT(*-member-init,*-use-equals-default): "= default" would zero-fill value.

    BlockAddress address = 0;
    CachePriority priority = CachePriority::kLow;
    bool is_referenced = false;
    Value value;
  };
  using EntryList = std::list<Entry>;
  using Index = absl::flat_hash_map<BlockAddress, typename EntryList::iterator>;

  struct alignas(kCacheLineSize) Shard {
    EntryList& get_list(CachePriority priority) { return lists[std::to_underlying(priority)]; }

    std::mutex mutex;
    Index index;
    std::array<EntryList, 2> lists;  // Oldest first.
  };

  Shard& get_shard(BlockAddress address) { return shards_[address & (shards_.size() - 1)]; }

  // Nearby addresses share a cache line, and those of one count share a shard.
  std::atomic<uint8_t>& get_filter_count(BlockAddress address) {
    const uint64_t index = address + (mix_bits(address / kMaxShardCount) * kMaxShardCount);
    return filter_[index & (filter_.size() - 1)];
  }

  // Requires the lock of the address's shard. A count that has reached its maximum stays there.
  void update_filter(BlockAddress address, int change) {
    if (filter_.empty()) return;
    std::atomic<uint8_t>& count = get_filter_count(address);
    const uint8_t value = count.load(std::memory_order_relaxed);
    if (value < UINT8_MAX) count.store(value + change, std::memory_order_relaxed);
  }

  EntryList& choose_victim_list(Shard& shard, CachePriority new_priority) const {
    const size_t low_count =
        shard.get_list(CachePriority::kLow).size() + (new_priority == CachePriority::kLow ? 1 : 0);
    return shard.get_list(low_count > max_entries_per_shard_ / 8 ? CachePriority::kLow
                                                                 : CachePriority::kHigh);
  }

  std::vector<Shard> shards_;
  std::atomic<size_t> max_entries_per_shard_;
  std::vector<std::atomic<uint8_t>> filter_;  // No count is below that of its entries.
};

}  // namespace pairstore
