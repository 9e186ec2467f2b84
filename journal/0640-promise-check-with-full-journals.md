# Independent check of the promises: full journals

The disk log, pacing, recovery and the threads have changed since 0380. Models that had written none of that code
repeated the check on separate VMs, this time with journals that stay 84 to 99% full. Their scripts are not in the repository.

No write was lost, no answer was wrong and no request failed. **The 15 s limit did not hold** with a full journal on data
disks of 1 MiB/s. Two fixes ([0591](0591-pacing-after-a-takeover.md)) brought planned handovers below it. A crash
late in a checkpoint still exceeds it, at 15.8 and 18.2 s.

## Method

Two independent pairs ran the same faults at the same time, so each figure appears twice. Each pair had seven AMD EPYC VMs: two
controllers (8 cores), three shelves and two load generators (4 cores), one of which also ran the manager. The settings were
`journal.sync`, TLS, encryption and `threads.mode = "always"`, with 256 MiB of journal and 1.5 GiB of capacity per pool, all on
virtual disks. The network was tunnelled, with a round trip of up to 3 ms. The VMs' speeds differ: the first pair carried about
24,000 requests/s, and the second 16,000. The busiest VM of a sample used 44% of its CPU when throttled, and 63% otherwise.

To fill the journals, the shelves limited writes to the data disks to 1 MiB/s per pool and shelf. A checkpoint then takes 8 to
15 s. A power cut killed a machine's processes and discarded its unsynced pages; the five cuts of a pair were spread over 1 to 3 s.
The first pair's shelves ran without `O_DIRECT`, so that a missing sync would lose data.

Four `pairstore bench` loads each used one volume in each pool, verified their reads, and read their blocks back at the end.

| Load | Throttled | Not throttled |
|---|---|---|
| 16 hosts share hot blocks; `check_history` checks the recorded history | 200 requests/s | 800 |
| 2 hosts write sequentially, so that no later write hides a loss | 40 | 200 |
| 200 hosts, open loop, skewed, 8 KiB, 75% reads | 100 | 2,000 |
| Closed loop at depth 8, 8 KiB, 30% reads | 16 hosts | 64 hosts |

| Run | Source | Data disks | Seconds | Requests | Operations in the histories | Errors and violations |
|---|---|---|---|---|---|---|
| Three rehearsals | `759a1e2b` | 1 and 2 MiB/s | 715 | | 1,356,000 | 0 |
| 1 | `0d356d61` | 1 MiB/s | 258 | 1.1 million | 174,855 | 0 |
| 2 | `0d356d61` | 1 MiB/s | 489 | 1.1 million | 332,155 | 0 |
| 3 | `0d356d61` | Not throttled | 288 | 9.8 million | 755,759 | 0 |
| 4 | `f800d813` | 1 MiB/s | 456 | 2.1 million | 309,269 | 0 |

## Promises

| Promise | Check | Result |
|---|---|---|
| P1: an acknowledged write survives the loss of a controller, a shelf or all power | Verified reads and the read-back | Held |
| P2, F2: reads return the latest write, and resends apply once | All 14 histories are linearizable | Held |
| P3: a former owner's writes never land | The same, after hangs and isolation. Disk writes were not observed directly. | Held |
| P4: a takeover or giveback stalls requests for at most 15 s | Longest pause | Held on fast disks; **failed** at 1 MiB/s |
| P5: offline rather than rolled back | A power cut, bits flipped in recent records on two log disks, and the third shelf 10 s late | Held. Three of eight pools reported a gap and waited. |
| F1: a full journal is a delay, not an error | Runs 1, 2 and 4 | Held |
| F3: the link fails, writes continue, and the owner dies | Crash 15 or 20 s after the link cut | Held, within 15 s |
| The pools return from a power cut without a command | No recovery command was given | Held. Two of the waiting pools returned during a scheduled `giveback`, and so do not show it. |

## Longest pause, in seconds

This is the largest [longest pause](../docs/benchmarks.md) of the four loads, from the fault until the next one. It includes the node's return
and a `giveback` 6 to 17 s after the fault. With a full journal, the closed-loop load nearly always waited longest.

| Fault | Full journal, 1 MiB/s (runs 1, 2) | Not throttled (run 3) |
|---|---|---|
| None | 5.2, 5.6 | 0.13, 0.19 |
| Planned takeover and giveback | **35.5, 31.3**; again: 9.6, **16.1** | 0.21, 0.74 |
| Planned takeover alone, at 85 to 92% | 2.5, 3.2 | |
| Controller crashes | 8.8, **21.9** | 0.15, 0.34 |
| Controller hangs for 3 s | 4.5, 6.3 | 0.49, 0.51 |
| Pair link fails | 1.2, 1.7 | 1.1, 1.3 |
| The owner then crashes (F3) | 9.1, 7.3 | 2.5, 2.2 |
| Shelf crashes for 8 s | 10.4, 11.2 | 0.34, 0.43 |
| Shelf freezes for 8 s | 4.1, 5.3 | 0.19, 0.45 |
| Controller is isolated for 10 s | 2.9, 2.6 | 1.2, 1.5 |
| Controller loses power | 8.6, 8.8 | 1.2, 1.4 |
| All five lose power for about 4 s (no limit is promised) | 13.1, 14.4 | 8.1, 9.6 |
| The same with flipped bits and a late shelf | 13.5, 31.8 | 7.8, 17.2 |

## Finding: each change of owner discards a slow checkpoint

The takeovers themselves took some tens of milliseconds. The pauses are writes that wait for journal space.

| Fault, with a full journal at 1 MiB/s | `759a1e2b` | `0d356d61` | `f800d813` |
|---|---|---|---|
| None | 5.6, 5.9 | 5.2, 5.6 | 4.1, 5.1 |
| Planned takeover at 99%, and `giveback` 9 s later | **26.2, 25.3** | **35.5, 31.3** | 8.8, 13.7 |
| The same at 86 to 95% | | 9.6, **16.1** | 1.5, 1.2 |
| Planned takeover alone at 99% | 13.1, 13.6 | | |
| Crash at 92 to 97%, and `giveback` 8 s later | | 8.8, **21.9** | 9.6, 10.6 |
| Crash alone | 9.9, 10.4 | | **15.8, 18.2** |

1. At `759a1e2b`, a new owner did not know how long a checkpoint takes, and filled the journal at once. No write was
   acknowledged until the restarted checkpoint ended. At 2 MiB/s, a controller's power loss soon after a giveback gave 15.9 and 6.2 s.
2. `0d356d61` keeps the pacing, but made the first case worse. The pacer had planned the last 1% for one checkpoint, and two
   were discarded. No space was freed for 42 and 37 s, and the rate decayed to a few writes per second. The sequential load
   of 40 writes/s also waited 26 and 24 s.
3. `f800d813` lets the checkpoint end before a planned handover. The commands waited for up to 22 s, while hosts were served.
4. **Open:** a crash cannot wait. The last crash was timed to hit a journal at 98%, late in a checkpoint, whereas the rehearsal's
   hit 89 to 95%. The closed-loop load waited 15.8 and 18.2 s, and the other three 9.9 to 12.7 s. The pacer would have to
   keep enough space for repeating the running checkpoint, or the new owner would have to continue it.

The throttled shelves also sometimes exceeded the disk timeout with no fault injected. The owner then logged "checkpoint
rolled back" and repeated it, which added to the 35.5 s and the 13.7 s. The cause of those stalls was not examined.

An open loop that offers more than the disks drain has no bound. In the first rehearsal, with 1,000 requests/s from the 200 hosts
at 2 MiB/s, they waited up to 12 s with no fault, 27 s in a crash and 36 s in an isolation. Runs 1, 2 and 4 therefore offer the
lower rates of the later rehearsals. Even so, the hot load queues behind its depth of 4: counted from the intended
start, its longest write took 32 s in run 1 and 16 s in run 4.

## Not checked

- At `f800d813`, anything but planned handovers and crashes. The rates between 2 MiB/s and unthrottled disks were not run at all.
- NBD, NVMe/TCP, gateways, snapshots, moves, host fencing, full pools, mixed releases and `journal.sync = false`.
- Empty or rolled-back nodes, slow log disks, torn blocks, real reboots, and `pairstore check` after the runs.
- 30,000 writes/s per controller, which this network does not carry.
- The clients and the checker are the project's own, and no defect was inserted to test them, unlike in 0230 and 0380.
