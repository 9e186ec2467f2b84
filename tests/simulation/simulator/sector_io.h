// Reads and writes in terms of sector values. A value identifies one write, and 0 is zeroes.
#pragma once

#include "simulation/cluster/simulated_cluster.h"

namespace pairstore::simulation {

struct SectorRange {
  VolumeId volume_id = 0;
  uint64_t first_sector = 0;
  uint32_t sector_count = 0;
};

using SectorValues = std::vector<uint64_t>;

// Returns up to max_sector_count sectors below end_sector. Half of the results are block-aligned.
SectorRange draw_sector_range(Random& random, VolumeId volume_id, uint64_t end_sector,
                              uint64_t max_sector_count);

Task<Status> write_sectors(PoolClient& client, SectorRange range, uint64_t value);

// Fails with kCorruption if a sector is neither zeroes nor what some write put at that offset.
Task<Result<SectorValues>> read_sectors(PoolClient& client, SectorRange range);

}  // namespace pairstore::simulation
