// A replica has its source's UUID, and hosts take two volumes of one UUID for paths of one disk. So
// no cluster may have two such volumes in service. A pool checks only its own.
#pragma once

#include <set>

#include "manager/routes/volume_queries.h"

namespace pairstore {

// Fails if another volume has taken the UUID of this deleted one. If the cluster has ever accepted
// a remote, it also fails unless every pool answers.
Status check_uuid_is_free(Manager& manager, const LocatedVolume& deleted, Duration timeout);

// Fails if a host has another volume with this one's UUID, which release 0.2.0 could create.
// Skips a pool that does not answer at once.
Status check_hosts_lack_uuid(Manager& manager, const std::string& volume_name,
                             const std::set<std::string>& host_names, Duration timeout);

// Fails if the remote has a volume under another name with the UUID of one of the named volumes. A
// remote that does not answer at once passes, because the sender repeats this check before a copy.
Status check_remote_uuids(Manager& manager, const std::string& replication_name,
                          const std::string& remote_name,
                          const std::vector<std::string>& volume_names, Duration timeout);

}  // namespace pairstore
