#pragma once

#include <map>

#include "simulation/simulator/sector_io.h"

namespace pairstore::simulation {

struct ModelVolume {
  SectorValues values;
  uint64_t origin = 0;  // A snapshot restores only a volume of its origin.
};

// The expected volumes and snapshots, by name.
using CatalogModel = std::map<std::string, ModelVolume>;

inline constexpr std::string_view kModelVolumePrefix = "private";

// Draws from a few names, so that some commands must be refused.
proto::Command draw_volume_command(Random& random, const CatalogModel& model);

// Returns the status that the pool must answer command with.
ErrorCode apply_volume_command(const proto::Command& command, CatalogModel& model);

}  // namespace pairstore::simulation
