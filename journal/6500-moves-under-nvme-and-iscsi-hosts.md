# Moves under NVMe and iSCSI hosts

## Problem

A move was refused while an NVMe or iSCSI host had the volume, so no pair could be retired without a database outage. Such a host knows nothing of moves. It only switches between
paths that it already has, and only if they lead to what it takes for the same device.

The options below were compared by reading Linux 6.1.197 (`drivers/nvme/host`, `scsi_dh_alua.c`, `scsi_error.c`, `dm-mpath.c`). Only the chosen ones were built.

## NVMe: which subsystem

`nvme_init_ns_head` joins paths by subsystem NQN and NSID, requires equal identifiers, and ignores a namespace whose UUID another subsystem has.

| Option | Result |
|---|---|
| One subsystem for the cluster, or one for each host | One association for each pool, but a manager must issue small NSIDs, and every existing host must reconnect. |
| A subsystem is a group of volumes that moves as a whole | A host's volumes could not be in two pools without a reconnect. |
| A volume keeps the NQN and NSID that it had, and its pool serves that subsystem too | Chosen. No host reconnects at the upgrade. Only the creating pool issues NSIDs, so they stay unique without coordination. A host has two associations for each combination of a subsystem and a pool. |

Each subsystem has its own pool session, because a session fences the earlier ones of its name.

`nvme_validate_cntlid` refuses a duplicate controller ID, but only among one host's paths and only at the first connect. The creating pool keeps its range. Other pools share the remaining 8,160 IDs
from a random start. IDs that are unique by construction would need a stored range for each combination of a subsystem and a pool, and so a manager in the way of a connect.

A namespace in standby is in a second ANA group. `nvme_update_ana_state` follows a namespace into another group, but misses one that a scan is just adding. So the cutover waits 1 s after the
Identify, and the event is repeated after 2 s.

## iSCSI: which target port groups

`scsi_dh_alua` keeps one state for each combination of a designator and a group ID. With groups 1 and 2 in both pools, the destination's standby would fail the source's active path.

| Option | Result |
|---|---|
| Cluster-wide IDs for each controller | The IDs of connected devices would change at the upgrade. |
| IDs for each volume, which each move derives from its own ID | Chosen. The stale paths of an earlier or cancelled move do not share a state either. |

dm-multipath fails a path at its first refusal, and reinstates it only at multipathd's next check, 1 to 5 s later. So the source holds commands from the commit until the mover reports
the activation. Reporting a transition instead costs 2 s (`ALUA_RTPG_RETRY_DELAY`).

## Late writes

The source refuses every write after the commit. The new case is a write that a host has sent to the destination *before* the cutover, abandoned, and retried in the source. The activation therefore
counts as a new epoch of that host's paths: iSCSI needs an answered ping or status, and NVMe an answered ANA event. Without either rule, `DestinationRefusesAWriteFromBeforeTheCutover` fails.

The history of COMPARE AND WRITE cannot move, because its digests are of ciphertext. The first four attempts of a cutover wait until it is empty. An entry of a lost connection can stay for good, so later attempts do not wait,
and a retry in the destination would then get MISCOMPARE.

## Who is waited for

A giveback stops waiting for a host 15 s after its last path. That is too short here: a host that returns after the move finds its namespace gone, and Linux removes the device. So a move waits for every host that has not
disconnected in order, which is the set that used to refuse it, and names them. `--ignore-host-paths` bounds the wait.
