#pragma once

#include "copier/range_set.h"
#include "host/client/pool_client.h"

namespace pairstore {

// Divides ranges into a volume's data and holes. ranges must stay valid until it returns.
Task<Result<ChangeSet>> split_by_allocation(Clock& clock, PoolClient& client, VolumeId volume_id,
                                            const RangeSet& ranges);

}  // namespace pairstore
