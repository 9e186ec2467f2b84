// The two steps of a read that touch the journal. The first needs the pool's state, and the second
// runs on any thread.
#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include "pool/state/pool_state.h"

namespace pairstore {

// Where the sectors of the blocks that a read touches are.
struct SectorSources {
  absl::InlinedVector<BlockRefs, 2> blocks;
  uint64_t first_block = 0;
  uint64_t required_offset = 0;  // The data is valid once this journal offset is committed.
  VolumeId store_volume_id = 0;  // Has the absent sectors.
};

SectorMask get_absent_sectors(const BlockRefs& refs);

// offset and length are in bytes. The read sees the store and the generation_count oldest
// generations.
SectorSources find_sector_sources(const PoolState& state, VolumeId volume_id, uint64_t offset,
                                  uint64_t length, size_t generation_count);

// Combines the journal's sectors with the store's. Blocks that the journal has in part are read
// whole, so the journal's sectors are set aside first: the ring may free them before the store
// answers.
class SectorAssembler {
 public:
  using DamageHandler = absl::FunctionRef<void(SectorRef, std::byte* destination)>;

  // Copies and verifies the journal's sectors, whose bytes ring must still hold. Returns the read
  // that supplies the other sectors of blocks. Its range is empty if there are none.
  StoreRead copy_journal_sectors(const JournalRing& ring, const SectorSources& sources,
                                 MutableByteSpan blocks, DamageHandler on_damage);
  // A later call replaces an earlier one with the same destination.
  void save_sector(std::byte* destination, ByteSpan data);
  // Call once the store's read has ended. Afterwards the object can serve another read.
  void restore_saved_sectors();

 private:
  struct SavedSector {
    std::byte* destination;
    std::array<std::byte, kSectorSize> data;
  };

  std::vector<SavedSector> saved_sectors_;
};

}  // namespace pairstore
