#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>

#include "store/stripes/segment_array.h"

namespace pairstore {

// Recognizes sequential readers among one thread's reads, and holds the blocks that they will read
// next. It knows blocks by their addresses, which are never reused, so it cannot return stale data.
// It pins no checkpoint, so its source must neither repair nor report a block that fails to read.
class ReadAhead {
 public:
  explicit ReadAhead(BlockSource& source) : source_(source) {}

  // Call for each read. Returns the blocks to prefetch for it, which are usually none.
  BlockRange record_read(BlockRange range);
  // Does nothing if too many prefetches are outstanding.
  void prefetch_blocks(std::span<const BlockPointer> pointers);
  // Does what BlockSource::read_blocks() does, but on_complete can run inside the call. Blocks
  // that are_read_again, such as the cells of fragments, stay until later prefetches evict them.
  void read_blocks(std::span<const BlockRead> reads, Callback<Status> on_complete,
                   bool are_read_again = false);

 private:
  struct Stream {
    VolumeId volume_id = 0;
    uint32_t read_count = 0;
    uint64_t first_block = 0;
    uint64_t next_block = 0;
    uint64_t prefetched_end_block = 0;
  };

  struct Prefetch {
    UninitializedBytes buffer;
    std::vector<BlockAddress> addresses;
    size_t unused_block_count = 0;
    bool is_outstanding = true;
    std::vector<Callback<>> waiters;
  };
  using PrefetchList = std::list<Prefetch>;

  struct PrefetchedBlock {
    PrefetchList::iterator prefetch;
    const std::byte* data;
  };

  using StreamSet = std::array<Stream, 2>;  // The older one first.
  static constexpr size_t kStreamSetCount = 512;

  StreamSet& get_stream_set(VolumeId volume_id, uint64_t next_block);
  // Returns false if the block has not been prefetched, or its copy is damaged.
  bool try_consume_block(const BlockRead& read, bool is_read_again);
  void remove_prefetch(PrefetchList::iterator prefetch);

  BlockSource& source_;
  std::array<StreamSet, kStreamSetCount> stream_sets_;
  PrefetchList prefetches_;  // Oldest first.
  size_t buffered_block_count_ = 0;
  absl::flat_hash_map<BlockAddress, PrefetchedBlock> blocks_;
};

}  // namespace pairstore
