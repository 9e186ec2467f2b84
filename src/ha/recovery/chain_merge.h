// Assembles a chain of records from several copies of the journal, any of which can be damaged.
#pragma once

#include "ha/recovery/journal_copy.h"

namespace pairstore {

// Bounds the time for which a scan or a merge holds the event loop.
inline constexpr uint64_t kScanBytesPerYield = 4 * kMiB;

struct MergedChain {
  // Consecutive intact records of one copy, which do not wrap.
  struct Extent {
    const JournalCopy* copy;
    uint64_t offset;
    uint64_t size;
  };

  JournalPosition start;
  JournalPosition head;
  std::vector<Extent> extents;
  std::vector<bool> contains_target;  // By index in targets.
};

// The intact records of all copies form a tree from start, which branches where an epoch has
// replaced records. Returns its best chain: one that contains an earlier element of targets is
// better, and otherwise the newer one. Each record comes from the first copy that has it intact.
// Requires that a target at or before start.offset is in start's chain.
Task<MergedChain> find_best_chain(Clock& clock, std::span<JournalCopy* const> copies,
                                  JournalPosition start, std::span<const JournalPosition> targets);

// Follows one chain from start to the offset of target, and loads a remote copy only where the
// bytes in memory lack the next record. The last of copies is loaded only if no other has that
// record. The chain's head is not target if a record is missing, or if it took an abandoned branch.
Task<MergedChain> follow_chain(Clock& clock, std::span<JournalCopy* const> copies,
                               JournalPosition start, JournalPosition target);

// Replaces the records of ring after chain.start. Fails if the ring's memory has changed since the
// merge read it.
Task<Status> adopt_chain(Clock& clock, const MergedChain& chain, JournalRing& ring);

}  // namespace pairstore
