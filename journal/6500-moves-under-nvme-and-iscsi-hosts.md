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

The history of COMPARE AND WRITE cannot move, because its digests are of ciphertext. The first four attempts of a cutover wait until it is empty. An entry of a lost connection can stay for good, so the move then fails.
The first version went on instead, and a retry in the destination would have got MISCOMPARE. The second still did with `--ignore-host-paths`, or once the host was unmapped. Now only the host's logout or deletion ends the wait.

## Who is waited for

A giveback stops waiting for a host 15 s after its last path. That is too short here: a host that returns after the move finds its namespace gone, and Linux removes the device. So a move waits for every host that has not
disconnected in order, which is the set that used to refuse it, and names them. `--ignore-host-paths` bounds the wait.

## Measurements

`bench/move_pause.py` ran on CPUs 0 to 7 of a 32-core VM at a load average of 130 to 150. No quiet machine was used. The longest writes in milliseconds, in order, were:

| Protocol | Eight moves |
|---|---|
| NVMe/TCP | 178; 66; 85; 60; 104; 97; 72; 65 |
| iSCSI | 588; 347; 338; 514; 550; 269; 458; 312 |

The iSCSI figures include udev's scan of two new devices and multipathd's reloads, under emulation. They were not separated from the cutover.

`test_pair_is_replaced_under_three_protocols` had no error in three runs, but **did not stay under 1 s**. These are the longest write and read of each whole run, in seconds, at load averages of 100 to 175:

| Run | NBD | iSCSI | NVMe/TCP |
|---|---|---|---|
| 1 | 0.04 | 1.04 | 1.69 |
| 2 | 0.09 | 1.72 | 1.57 |
| 3 | 0.14 | 1.04 | 0.91 |
| 3, before the drain | | 0.60 | 0.91 |

Its guests run eight Python threads under emulation, and the load's start alone gave the last row. In run 3, the drain raised only the iSCSI figure, and multipathd never reported a map without a path.
The cause of that second is not established. The test prints the pauses and does not check them. [7501](7501-replacing-a-pair-on-a-quiet-machine.md) repeats it on a quiet machine.

Linux logs a failed read-ahead when an NVMe path becomes inaccessible, as at a takeover. It repeats that read.

## A move between slow pools

`move_with_snapshots_does_not_end.py` copies about 200 KiB/s under a host that writes 400 KiB/s.

| Change | Without snapshots | With them |
|---|---|---|
| The lowest write limit is 64 KiB/s instead of 1 MiB/s, and expired holds halve the limit | Still copying after 656 s | Still copying after 657 s |
| Also, the jobs in flight shrink from 12 MiB to what completes in 2 s | 100 s | 161 s |

The script had blamed the lowest limit. But the limit was never set: the queued jobs exceeded the mover's timeout of 15 s, so each attempt began a new round. The second change was not measured alone.
The script allows 90 s, and so still fails.
