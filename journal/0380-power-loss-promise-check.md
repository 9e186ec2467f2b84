# Third independent check of the promises: power loss

With `journal.sync`, any set of machines may lose power, nothing is lost, and the pools return without a
command. A model that had written none of that code checked it on separate VMs, with its own clients,
recorder and checker, which are not in the repository.

All five storage machines lost power together 72 times. No write was lost, no answer was wrong, no request
failed, and no recovery needed a command. A warning in the logs led to one liveness defect, described below.
The same model fixed it, so that fix had no independent review.

## Method

Seven AMD EPYC VMs ran two controllers and three shelves (4 cores each), a manager, and the load, which
never lost power. The cluster file came from `config generate`, with TLS and two pools of 1 GiB on virtual
disks. The pools were 70 to 75% full, so checkpoints had to collect garbage.

A power cut killed a machine's processes without closing their connections, and discarded its unsynced pages.
Restarted nodes saw a new boot ID. Because `O_DIRECT` writes survived such a cut, a preloaded library removed
that flag from the shelves' files, so that a missing sync would lose data. Two cuts of run 2 kept the flag.

Twenty-eight closed-loop clients used a gateway with a host file, one with the cluster file, one of release
0.1.0, and NVMe/TCP. Each written sector is unique. Beside them, 100 `pairstore bench` hosts offered 1,500
to 3,000 skewed requests/s of 8 KiB in an open loop, 70% of them writes. Snapshots were taken, and a volume
in use was moved between the pools, continuously.

| Control | Result |
|---|---|
| One cut with `journal.sync = false` | Both pools stayed offline. After `--accept-data-loss`, 212 reads showed lost writes. |
| A store to a mapped file on each controller, just before a cut | Discarded |
| A lost write, a stale read, a torn write and a changed snapshot, inserted into the record of run 1 | Each detected |

| Run | Source | Seconds of load | Cuts of all five | Recorded requests | Of those, 0.1.0 gateway; NVMe/TCP | `bench` requests | Errors and violations |
|---|---|---|---|---|---|---|---|
| 1 | `54e408e` | 911 | 26 | 1,184,270 | 362,470; 43,162 | 2.7 million | 0 |
| 2 | 0.1.0, upgraded under load to `c53cc7d` | 457 | 32 | 957,611 | all 918,707 on NBD; 34,984 | 0.7 million | 0 |
| 3 | `8dc27e6`, with the fix below | 255 | 14 | 300,963 | 89,984; 10,746 | 0.5 million | 0 |

The cuts hit idle and loaded pools, a stale mirror, a resync, a takeover, repeated handovers, a shelf's
rebuild, `disk grow`, the fourth second after the upgrade, and recovery itself, up to five times in 6 s. Either
controller returned alone or first, before or after the shelves, and each shelf returned last. Run 2 drew 30 cuts and
their boot orders at random, about 6 s apart, between 14 cuts of single machines, with journals of 64 MiB per pool.
Other cuts hit both controllers, all shelves, or a mixture. Twice both controllers returned with empty directories.

## Promises

| Promise | Check | Result |
|---|---|---|
| An acknowledged write survives any power loss, and the loss of a controller or a shelf | Each cold range is read before it is overwritten or trimmed, and at the end. | Held |
| The pools return without a command | No recovery command was given. | Held on VMs; **failed** in the simulator (below) |
| Reads return the latest write, and resends apply once | Gibbons and Korach's zone test on hot sectors that two hosts share | Held |
| A former owner's writes never land | The same, and `pairstore check` after each run. Disk writes were not observed directly. | Held; no defects |
| Writes of up to 256 KiB are atomic | Concurrent reads of an unaligned 256 KiB range see no mixture. | Held |
| Snapshots show one point and never change | Two volumes equal one prefix of their writer's requests. They are read again 12 snapshots later. | Held, 794 times |
| A move applies each write once | The moving volume is a cold range. | Held, 212 moves |
| A fence lasts until it is lifted | After the cuts of run 3, a fenced gateway writes, and its host attaches again. | Both refused |
| One failure stalls requests for at most 15 s | Longest request | Held |
| Offline rather than rolled back | The control without `journal.sync` | Held |

## Longest NBD request, in seconds

| Fault | Seconds |
|---|---|
| Controller crash; hang; freeze | 0.34; 0.47; 1.3 |
| Controller loses power | 1.4, 1.6 |
| Controller is isolated | 1.3 three times; 3.3 twice |
| Pair link fails | 1.1 |
| Owner cannot reach the shelves | 3.7 |
| Shelf freezes; returns empty | 0.55; 0.26 |
| All five are without power for 2 s, with journals below 15 MiB | 3.6 |
| The same with 205 MiB in one journal | 15.4 |
| Worst: only one controller returns at first, and the journals hold about 200 MiB | 21.5 |

Both isolations of 3.3 s looked like a defect, but fit the documented backoff of a controller that has recently
had a pool taken back. The NVMe/TCP client waits 2 s on each silent path, and stalled for up to 4.3 s in a single failure.

Recovery after a cut reads the disk log from the shelves, at about 20 MiB of journal per second on this
network, even if the local journal has most of the records. The 15 s limit does not cover that case.

## Finding: the slowest shelf could keep a pool offline

Twice in run 2, a controller reported a healthy shelf as "empty or rolled-back", and abandoned its takeover
with "a slower shelf holds a newer mailbox record". The next attempt succeeded. The first guess, a missing
sync on the shelf, was wrong: the cut had left the last mailbox record on that shelf only. The takeover
adopted the older record from the other two, then saw the newer one, and correctly started again.

A scenario that was written for the false report showed more. If that shelf always answers last, even with a disk latency of only
0.25 ms, every attempt ends the same way and the pool never returns. Reading the disk log makes the window long.
Jitter had hidden this on the VMs and in the random seeds.

A takeover now waits up to `detection.shelf_timeout` for a connected shelf that is known to hold a newer record,
and an abandoned one starts no repair. Always waiting for the third shelf would add that timeout to every
takeover with a frozen shelf. The mutation `newer-record-wait` removes the wait. After the fix, 2,100 seeds passed.
Run 3 cut the power three times while only one shelf, delayed by 10 ms, was reachable; no such message appeared.

## Not checked

- Torn 4 KiB blocks, disks that ignore flushes, and real reboots. The cuts of the five machines fell within
  about 0.5 s, and heavy writing may have flushed some unsynced pages early.
- Linux's NVMe initiator, kernel block devices, the systemd units, several pairs or managers, and full pools.
- 30,000 writes/s per controller, which this network does not carry.

## After the shelf's device queue

The queue of entry 0440 landed after run 3, so a shorter run followed at `a4da0c1`, by an author of the code. It had
`pairstore bench` as its only client, 64 MiB journals, and shelves that kept `O_DIRECT`. All five machines lost power 11
times in 135 s, under 404,655 requests. There was no error or mismatch, in the load or in the read-back of 179,200 blocks,
and no command was needed. The longest pause was 3.9 s.

## Simulator

At `8b803ec`, one of the seeds 0 to 199,999 failed (entry 0310). At `a4da0c1`, the seeds 0 to 201,599 all pass.

At `8b803ec`, each of 31 mutations ran on 1,000 random seeds, and 21 failed between 1 and 884 of them. Only their own
scenarios expose the other ten: `data-disk-generation`, `log-disk-generation`, `hang-backoff`, `journal-scrub`,
`journal-acknowledged-position`, `map-page-detachment`, `unreadable-block-retention`, `ownership-restore`,
`required-shelves` and `retained-journal-id`.
