#pragma once

#include "pool/sector_sources.h"

namespace pairstore {

struct SectorRead {
  VolumeId volume_id;
  uint64_t offset;  // In bytes, a multiple of kSectorSize, like length.
  uint64_t length;
  // The read sees the store and this many of the oldest generations.
  size_t generation_count;
  // Holds every block that the range touches, and stays valid as long as on_complete exists.
  MutableByteSpan blocks;
  // For a read of one block. If set, it receives the journal's sectors that have no intact copy,
  // and those do not fail the read.
  SectorMask* lost_sectors = nullptr;
};

// Reads sectors from the journal where it has them, and otherwise from the store. on_complete may
// run inside the call. Returns the journal offset that must be committed before the data is valid.
// A damaged journal sector is awaited until it is repaired or known to be lost.
// The journal's sectors are in read.blocks even if a read of the store fails. A host's read that
// fails with kUnavailable needs an absent disk, and must be started again.
uint64_t read_sectors(const PoolState& state, Store& store, const SectorRead& read,
                      Callback<Status> on_complete);

}  // namespace pairstore
