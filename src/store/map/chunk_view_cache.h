#pragma once

#include "store/map/chunk_ownership.h"

namespace pairstore {

// The chunks of a volume, from first_chunk up to end_chunk, whose views a transaction has changed.
struct ChangedChunks {
  VolumeId volume_id;
  uint64_t first_chunk = 0;
  uint64_t end_chunk = kMaxChunkCount;
};

// What volumes read in the chunks that have many versions, in the last confirmed checkpoint, so
// that a read does not scan them all. A version keeps its slot, so a view changes only if its own
// volume does.
class ChunkViewCache {
 public:
  // A chunk with fewer ownership entries is scanned about as fast as it is looked up here.
  static constexpr size_t kMinEntryCount = 16;

  // Changes with each checkpoint. A view from an earlier one must not be inserted.
  [[nodiscard]] uint64_t get_checkpoint_number() const { return checkpoint_number_; }

  [[nodiscard]] const ChunkView* find_view(VolumeId volume_id, uint64_t chunk_index) const {
    const auto found = views_.find({volume_id, chunk_index});
    return found == views_.end() ? nullptr : &found->second;
  }

  void insert_view(VolumeId volume_id, uint64_t chunk_index, const ChunkView& view) {
    while (size_bytes_ > kMaxSizeBytes) {
      // Evicts in cyclic key order, which needs no bookkeeping on a hit.
      auto victim = views_.upper_bound(last_evicted_key_);
      if (victim == views_.end()) victim = views_.begin();
      last_evicted_key_ = victim->first;
      erase_view(victim);
    }
    if (views_.try_emplace({volume_id, chunk_index}, view).second) size_bytes_ += get_size(view);
  }

  void apply_checkpoint(uint64_t checkpoint_number, std::span<const ChangedChunks> changes) {
    checkpoint_number_ = checkpoint_number;
    for (const ChangedChunks& change : changes) {
      const Key end_key{change.volume_id, change.end_chunk};
      auto entry = views_.lower_bound({change.volume_id, change.first_chunk});
      while (entry != views_.end() && entry->first < end_key) entry = erase_view(entry);
    }
  }

 private:
  using Key = std::pair<VolumeId, uint64_t>;
  using ViewMap = absl::btree_map<Key, ChunkView>;
  static constexpr size_t kMaxSizeBytes = 32 * kMiB;

  static size_t get_size(const ChunkView& view) {
    return sizeof(ViewMap::value_type) + (view.data.size() * sizeof(OwnedBlocks));
  }

  ViewMap::iterator erase_view(ViewMap::iterator entry) {
    size_bytes_ -= get_size(entry->second);
    return views_.erase(entry);
  }

  ViewMap views_;
  size_t size_bytes_ = 0;
  Key last_evicted_key_;
  uint64_t checkpoint_number_ = 0;
};

}  // namespace pairstore
