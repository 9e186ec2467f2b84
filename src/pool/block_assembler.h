#pragma once

#include <list>

#include "base/lifetime_guard.h"
#include "base/sector_checksum.h"
#include "pool/sector_sources.h"

namespace pairstore {

// Completes a checkpoint's partial blocks on the store's reader threads, in groups. The pool's loop
// only looks their sectors up. The store must be closed before this object is destroyed with
// unfinished groups.
class BlockAssembler {
 public:
  static constexpr size_t kGroupSize = 32;

  // on_finish runs on the pool's loop after each group.
  BlockAssembler(StoreReaders& readers, const JournalRing& ring, SectorChecksum algorithm,
                 Callback<> on_finish)
      : readers_(readers), ring_(ring), algorithm_(algorithm), on_finish_(std::move(on_finish)) {}

  // Sets write.data to destination and sets write.checksum, unless a sector cannot be read. The
  // ring must keep the sectors of sources. Call send_group() before the event loop continues.
  void add_block(BlockWrite& write, SectorSources sources, MutableByteSpan destination);
  void send_group();
  [[nodiscard]] size_t get_pending_count() const { return pending_count_; }

 private:
  struct Block {
    BlockWrite* write;
    SectorSources sources;
    MutableByteSpan destination;
    SectorAssembler assembler;
    StoreRead read;
  };

  struct Group {
    std::vector<Block> blocks;
    size_t reader_index = 0;
    const ReadView* view = nullptr;
    size_t unfinished_count = 0;
    Callback<> on_finish;  // For the pool's loop.
  };

  // These run on the group's reader thread.
  void start_block(Group& group, Block& block) const;
  void finish_block(Group& group, Block& block, bool is_complete) const;

  StoreReaders& readers_;
  const JournalRing& ring_;
  SectorChecksum algorithm_;
  Callback<> on_finish_;
  std::vector<Block> unsent_blocks_;
  std::list<Group> groups_;
  size_t sent_group_count_ = 0;
  size_t pending_count_ = 0;  // Of blocks.
  LifetimeGuard lifetime_;
};

}  // namespace pairstore
