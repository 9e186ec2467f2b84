#pragma once

#include <map>

#include "simulation/simulator/sector_io.h"

namespace pairstore::simulation {

// The expected contents of volumes and snapshots, by name.
using CatalogModel = std::map<std::string, SectorValues>;

inline constexpr std::string_view kModelVolumePrefix = "private";

// Draws from a few names, so that some commands must be refused.
proto::Command draw_volume_command(Random& random, const CatalogModel& model);

// Returns the status that the pool must answer command with.
ErrorCode apply_volume_command(const proto::Command& command, CatalogModel& model);

}  // namespace pairstore::simulation
