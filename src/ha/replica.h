#pragma once

#include "journal/journal_region.h"
#include "pool/state/pool_state.h"
#include "protocol/mailbox.pb.h"
#include "protocol/volume_identity.h"

namespace pairstore {

// One controller's copy of a pool's journal. It serves as the mirror while the partner owns the
// pool and as the journal while this controller does, so a change of roles copies nothing.
struct Replica {
  explicit Replica(JournalRegion& region, std::optional<PoolLocator> pool = std::nullopt)
      : journal(region),
        state(journal.get_ring(),
              pool ? LegacyUuidFunction(std::bind_front(derive_legacy_uuid, *pool)) : nullptr) {}

  [[nodiscard]] JournalRing& get_ring() const { return state.get_ring(); }

  JournalRegion& journal;
  PoolState state;
  // This process has owned or mirrored the pool, and state reflects the ring's live records.
  bool is_indexed = false;
  // If is_indexed: a position in the ring that is known to be committed.
  JournalPosition committed;
  // A time shortly before committed last changed.
  TimePoint commit_time;
  // Of the last checkpoint that this process has run, or has followed from its start as the mirror.
  std::optional<Duration> checkpoint_duration;
  // The process was reverted to an earlier state, and may have appended records to it since.
  bool is_outdated = false;
  // That may have happened, and only the partner's journal can tell.
  bool is_unverified = false;
};

}  // namespace pairstore
