# Second independent check of the promises

Since entry 0170, the store has moved to a second thread, and checkpoint pacing, disk timeouts, parity
with a shelf down and the mailbox record have changed. A model that had written none of it repeated the
check with its own clients, recorder and checker, which are not in the repository.

The runs on VMs found no wrong answer, I/O error or lost write. The simulator found three other defects,
one of which broke the 15 s limit. The same model fixed them, so those fixes had no independent review.
The last run and the last 200,002 seeds used the source of `adf3701`, which has them.

## Promises

Counts are of both VM runs.

| Promise | Check | Result |
|---|---|---|
| An acknowledged write survives the loss of a controller or a shelf | Each cold range is read before it is overwritten or trimmed, and at the end. NBD, NVMe/TCP and libpairstore. | Held |
| Reads return the latest write, and resends apply once | Linearizability of each hot sector, across two hosts | Held |
| A former owner's writes never land | The same, and `pairstore check` after each run. Disk writes were not observed directly. | Held; no defects |
| A takeover or giveback stalls requests for at most 15 s | Longest request | Held on VMs; **failed** in the simulator (finding 1) |
| Offline rather than rolled back | The owner of a stale mirror loses power; both controllers crash, or lose power | Held |
| A pool returns with `--from-disk-log` if no committed record is missing | The same | Held on VMs; **failed** in the simulator (finding 2) |
| Writes of up to 256 KiB are atomic | Concurrent reads of an unaligned 256 KiB range see no mixture | Held |
| Snapshots show one point and never change; clones are independent | Two volumes equal one prefix of their writer's requests, within the command's duration, and again eight snapshots later | Held, 1,194 times |
| A fenced process never writes again | `attach --force`, `volume release`, or unmap and map, against a running or stopped gateway | Held, 1,557 times |
| With a shelf down, a pool that is at most 80% full keeps parity | A shelf is down for 45 s, then another loses a data disk of each pool | Held; `unprotected_bytes` was 0 until then |
| A full journal is a delay | Journals reached 99% in both runs; in run 2, during the rebuild after that fault | Held |
| Attached hosts and takeover need no manager | Manager and etcd lose power, then a controller crashes | Held |

## Method

Eight AMD EPYC VMs had the roles and sizes of 0170, with default settings, TLS, 256 MiB journals and
1 GiB pools on virtual disks. The pools were 73% full, so that checkpoints had to collect garbage. After a
power loss, controllers and shelves saw a new boot ID. The median request to a hot sector took 7 to 8 ms.

Thirty clients ran closed loops at about 2,200 requests/s in all. Each written sector has a unique ID and
pseudorandom contents. Beside them, 200 `pairstore bench` hosts offered 5,000 skewed requests/s in an open loop, 70% of
them writes. Hot sectors get Gibbons and Korach's zone test, with intervals widened by the measured
clock uncertainty of at most 2.7 ms. The checker detected each of five defects that were inserted into records:
a lost write, a stale read, a torn write, a changed snapshot and a write after a fence.

| Run | Source | Seconds | Recorded requests | Of those, NVMe/TCP | `bench` requests | Errors and violations |
|---|---|---|---|---|---|---|
| Two rehearsals on one machine | `0475c4d` | 107 | 392,274 | 47,493 | 0.4 million | 0 |
| 1 | `0475c4d` | 437 | 893,595 | 80,295 | 2.1 million | 0 |
| 2 | `adf3701` | 511 | 1,169,683 | 104,131 | 2.4 million | 0 |

## Longest request, in seconds

These cover NBD and libpairstore. A shelf was killed or stopped as soon as one of its data disks changed, to hit a checkpoint.

| Fault | Run 1 | Run 2 |
|---|---|---|
| None, while the volumes are filled at full speed | 2.2 | 0.88 |
| Planned takeover and giveback | 0.07, 0.10 | 0.06, 0.09 |
| Controller crash | 0.10, 0.12, 0.15 | 0.08, 0.10, 0.34 |
| Controller crashes and returns empty, during a shelf's rebuild | 0.26 | 0.32 |
| Controller hang | 0.39, 0.46 | 0.47, 0.48 |
| Controller VM loses power, or freezes | 1.3, 1.4 | 1.3, 1.2 |
| Controller VM is destroyed; its replacement resyncs | | 1.4; 2.1 |
| Controller is isolated: outbound, inbound | 1.2, 1.6 | 1.1, 1.5 |
| Partners cannot reach each other | 1.1, 1.2 | 1.1, 1.1 |
| One host cannot reach the owner | 2.8 | 2.1 |
| Owner cannot reach the shelves | 3.2 | 3.2 |
| Shelf crash, worst of six | 0.32 | 0.27 |
| Shelf loses power, or returns empty | 0.22, 0.10 | 0.14, 0.16 |
| Shelf freezes | 0.04, 0.35 | 0.18, 0.55 |
| Single shelf connections are reset | 0.10 | 0.08 |
| Takeover during a shelf fault, worst of six | 0.39 | 0.26 |
| All shelves are without power for 3 s | 3.6 | 3.5 |
| Three of six data disks are missing for 5 s | 5.2 | 5.2 |
| Both controllers are down for 4 s | 5.0 | 5.0 |
| Owner of a stale mirror loses power; after 5 s, `--from-disk-log` or its return | 6.3, 6.4 | 5.9, 6.0 |

The open loop's longest latency was 6.7 s in run 1 and 8.8 s in run 2. The NVMe/TCP client changes path
after 2 s of silence, and waited at most 2.4 s for a failed controller. When it alone was cut off from
the owner, it waited for all 6 s, as documented.

After run 2, both controllers lost power under one writer. No request was answered for 17 s, and `--from-disk-log` was
refused. `--accept-data-loss` discarded 49 acknowledged writes. The old gateway then got only errors, and a new one worked.

## The findings of 0170

| Finding | Now |
|---|---|
| 1, collapse | Not seen, although one controller served both pools for 45 s. The runs rolled back 16 and 25 checkpoints. The load was a third lower than in 0170. |
| 3, `status` | The cut-off host reported `owner_unreachable`. Of 5,629 reports, none showed a pool as offline that served throughout, except with fewer than two shelves: the owner then still answers from its journal. |
| 4, "at least 0 bytes" | The report named 41 lost records, and said that an unknown number of later writes may be lost. |
| 4, unmap and map | The old gateway stayed fenced, 797 times. |

Two commands per run were in flight when the manager lost power. They failed after 30 s, twice their `--timeout`. This was not changed.

## Simulator

At `0475c4d`, 7 of the seeds 0 to 200,001 failed. None lost a write or gave a wrong answer. Each cause now has a scenario
that fails without its fix.

1. **A lasting false alert stalled a request for 16.3 s** (seed 174907), with `on_stale_mirror = "recover"`. The
   running owner preempted each of the partner's takeovers and started a resync, which reset the partner's backoff.
   The backoff now stays while the alert does. In the scenario, takeover attempts fell from 741 to 6. The cost
   is that a real failure directly after such an alert can wait for the backoff, at most 6.4 s.
2. **A false gap kept the pool offline** (72715, 137605, 166529, 171990). The fallback of entry 0201 required the
   adopted chain to include the local one. A former owner's chain can end in unacknowledged records that its
   successor abandoned, so it never qualified. The first fix dropped the condition only where the fallback names
   no journal, and seed 72715 still failed. It is never needed: a log chain replaces the local one only if it extends
   it or has a later epoch, whose owner had every record committed until then. Later commits are covered by the
   log disks' chains and the fallback's position. The SPIN model has the same change and passes at all its listed
   bounds. Those had not shown the false gap, and a run with 4 epochs, 3 faults and 2 writes was stopped unfinished.
3. **`pairstore check` reported that a controller had taken the pool** (2158, 191624). A takeover had been killed
   after reserving only the slowest shelf, and the check chose the same epoch. It now asks every shelf first.

At `adf3701`, the seeds 100,000 to 300,001 all passed. Of those, 859 recovered through the fallback, and two
met the documented false gap after a resync.

## Not checked

- Linux's NVMe initiator, kernel block devices, the package and its systemd units, the console, several pairs or
  managers, volume moves, session expiry, and the secrecy of encryption.
- 30,000 writes/s per controller, which this network does not carry.
- Torn blocks, and the fallback on VMs. Only the simulator covers them.
