#pragma once

#include "pool/state/volume_catalog.h"
#include "protocol/disks.pb.h"

namespace pairstore {

// Returns the parts of the report's ranges that lie within the catalog's named volumes.
proto::LossList list_volume_losses(const LossReport& report, const VolumeCatalog& catalog);
// Returns the totals of list_volume_losses().
proto::LossSummary summarize_volume_losses(const LossReport& report, const VolumeCatalog& catalog);

}  // namespace pairstore
