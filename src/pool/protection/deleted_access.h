// A deleted volume stores its mappings and fences in its catalog entry, where AccessControl does
// not see them. They must still follow each change of a host, or an undeletion would undo it.
#pragma once

#include "pool/access/access_control.h"

namespace pairstore {

struct HostChange {
  proto::HostRecord previous;  // Empty if the pool had no such host.
  proto::HostRecord current;   // Empty if the host is now deleted.
  // An NVMe or iSCSI initiator of previous may reconnect and resend writes.
  bool may_reconnect = false;
};

// Does to each deleted volume what the change does to one in service: maps and unmaps it for the
// host's group, and keeps the fences of the initiator names that have left the host. Requires that
// access has applied the change.
void apply_to_deleted_volumes(const HostChange& change, const AccessControl& access,
                              const HostSessionTable& sessions, VolumeCatalog& catalog);

}  // namespace pairstore
