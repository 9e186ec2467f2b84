// Selects, prepares and removes the volumes of a run.
#pragma once

#include <vector>

#include "cli/bench/workload.h"
#include "host/client/cluster_client.h"

namespace pairstore {

ClusterClientOptions make_client_options(const Workload& workload);

// Returns the named volumes, or descriptions of scratch volumes that do not exist yet. Each
// size_bytes is the range that the run uses. Changes no data. Unless the workload is read-only,
// client holds the writer claims of the named volumes until its sessions are closed.
Task<Result<std::vector<VolumeDescription>>> select_volumes(Runtime& runtime, ClusterClient& client,
                                                            const ClusterConfig& cluster,
                                                            const Workload& workload);

// Makes each range read as zeroes: creates scratch volumes and sets their IDs, or zeroes named
// ones. Changes nothing if the workload keeps data.
Task<Status> prepare_volumes(ClusterClient& client, const Workload& workload,
                             std::span<VolumeDescription> volumes);

// Waits for the checkpoints of a prefill, which would otherwise delay the measured load. Returns
// after a timeout if other hosts keep a journal filled.
Task<> wait_for_journal_drain(Runtime& runtime, std::span<const VolumeDescription> volumes);

// Deletes the scratch volumes that prepare_volumes() has created, even if it failed.
Task<Status> delete_scratch_volumes(Runtime& runtime, const ClusterConfig& cluster,
                                    const Workload& workload,
                                    std::span<const VolumeDescription> volumes);

}  // namespace pairstore
