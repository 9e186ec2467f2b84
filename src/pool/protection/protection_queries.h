// The parts of queries and of the audit log that describe deleted volumes, locks, groups and
// schedules.
#pragma once

#include "pool/protection/pool_clock.h"
#include "pool/state/volume_catalog.h"

namespace pairstore {

// Returns false unless query has a selector of protection_rules.h. Otherwise calls add_volume,
// which returns the bytes that it adds to result, for the volumes of the query's page.
bool fill_protection_page(const VolumeCatalog& catalog, const proto::Query& query,
                          absl::FunctionRef<size_t(const Volume&)> add_volume,
                          proto::QueryResult& result);

// Sets VolumeInfo.protection, and the name and access of a deleted volume.
void add_protection_info(const VolumeCatalog& catalog, const PoolClock& clock, const Volume& volume,
                         proto::VolumeInfo& info);

// Returns the action for the audit log.
std::string describe_protection_command(const VolumeCatalog& catalog,
                                        const proto::ProtectionCommand& command);

}  // namespace pairstore
