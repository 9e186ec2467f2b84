// A deleted volume is hidden, and a move finds volumes by name. So a deleted volume has the name of
// make_transit_name() from the beginning of its move until the cancellation or the activation. No
// query lists that name.
#pragma once

#include "pool/state/volume_catalog.h"

namespace pairstore {

// Returns the hidden deleted volume that name addresses, or null.
const Volume* find_deleted_by_transit_name(const VolumeCatalog& catalog, const std::string& name);

// Both ignore a name that is not of a deleted volume.
void begin_transit(VolumeCatalog& catalog, const std::string& name);
void cancel_transit(VolumeCatalog& catalog, const std::string& name);

// Converts the catalog entry of a volume in transit to that of a deleted volume of catalog.
void convert_arrived_deletion(const VolumeCatalog& catalog, Volume& volume);

}  // namespace pairstore
