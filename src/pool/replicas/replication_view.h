// Reads a replication from the attributes of a catalog's volumes, snapshots and staging volumes.
#pragma once

#include "pool/access/access_control.h"
#include "pool/moves/export_table.h"
#include "protocol/replication_rules.h"

namespace pairstore {

// Returns null unless the volume is in a replication.
const proto::ReplicationMembership* find_membership(const Volume* volume);
// Returns null unless the snapshot is a recovery point of the replication that its volume is in.
const proto::ReplicationMembership* find_membership_of_point(const VolumeCatalog& catalog,
                                                             const Volume* snapshot);

// Returns nullopt if the pool lacks the replication, or withholds its volumes for a move. is_strict
// is ReplicationCommand.has_strict_rules, without which a token's mapping retains an image.
std::optional<proto::ReplicationState> describe_replication(const VolumeCatalog& catalog,
                                                            const AccessControl& access,
                                                            const std::string& name,
                                                            bool is_strict = true);
// Includes the replicas whose first update is unfinished.
std::vector<std::string> list_replication_names(const VolumeCatalog& catalog);

// True if a move that has not ended names the volume.
bool is_volume_moving(const ExportTable& exports, const std::string& volume_name);
// Returns the elements of state.points() of which release_points would delete a snapshot.
std::vector<const proto::ReplicationState::Point*> list_releasable_points(
    const proto::ReplicationState& state, const ExportTable& exports, bool is_strict);

}  // namespace pairstore
