// A stored MoveItem names its hosts, and the deletion of a host does not change it. These functions
// keep a later host of the same name from inheriting the item's mapping.
#pragma once

#include "pool/access/host_table.h"
#include "protocol/move.pb.h"

namespace pairstore {

// Sets item.registration_ids.
void record_registrations(const HostTable& hosts, proto::MoveItem& item);
// Returns item.access without the mappings of the hosts that have been replaced since
// record_registrations().
proto::VolumeAccess get_current_access(const HostTable& hosts, const proto::MoveItem& item);

}  // namespace pairstore
