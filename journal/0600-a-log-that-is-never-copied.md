# A disk log that is never copied

## Problem

Three pauses grew with the journal. The loss of a log shelf stopped all commits until the spare had the whole log, and a
shelf that reconnected got it again. A takeover by a stale mirror read the whole log and wrote it back. A power cut read
the whole log although the local journal had most of it. On separate machines they took 72, 16 and 22 s.

## A change of shelves

| Option | Result |
|---|---|
| Write all three disks | Half as much traffic again, and a shelf that was down still has a hole. |
| Record each change of shelves as a part in the mailbox | The commit would wait for a mailbox write, and a flapping shelf needs a bound on the parts. |
| Skip the durable groups, and record nothing | Chosen. Recovery already [merges record by record](0500-damage-or-the-end-of-the-log.md), so it needs no list. |

A record on two of three disks is on one of any majority. A shelf that loses its disk does not count until a checkpoint has
passed that record. The model checks this as `log_reachable`. Nothing copies the older records in the background: that would take the
same bandwidth as the checkpoint that frees them. Until then, a record whose shelf is down has one reachable log copy beside the journals.

The first idea was to skip to the durable offset. That can be inside a record, since writes are cut at 1 MiB, and recovery verifies a
record within one copy. The shelf starts at the end of the last durable group instead.

## What a takeover reads

| Option | Result |
|---|---|
| Merge all copies from the end of the local chain | Reads three disks, and everything after the first hole. |
| A depth-first search that loads on demand | A real gap backtracks through the whole journal, one round trip at a time. Not built. |
| Follow one chain to `committed`, and fall back to the full merge | Chosen. The fallback starts 256 KiB back, and four times as far after each failure. |

## What it writes

The mailbox's `committed` is not always in the log: a takeover sets it to the end of what it has adopted, and an accepted
data loss does so without a fallback. It counts only if it is a record of the last owner's own epoch. After it, finding a record on two disks is no
proof, because a read can return a write whose sync has failed. The durable offset in the last padding is one.

## Measurements

One overloaded 32-vCPU VM (load average 40 to 55), all files on its disk, default polling, `journal.sync`, a 32 MiB ring. `tc` limits
each shelf to 3 MiB/s in each direction, and data writes are throttled to fill the journal to 84 to 91%. The figure is the
longest of three 4 KiB writes after the fault, in three alternating runs. The bytes are the shelves' network traffic, with checkpoints and polls.

| Fault | Journal | f8caeae (s) | Now (s) | Written, read at f8caeae (MiB) | Now (MiB) |
|---|---|---|---|---|---|
| Shelf killed | Empty | 0.024, 0.024, 0.025 | 0.003, 0.007, 0.007 | 0.2, 0.6 | 0.1, 0.0 |
| | Full | 9.0, 9.0, 10.3 | 0.008, 0.009, 0.012 | 27, 8.5 | 0.1, 0.8 |
| Shelf frozen | Empty | 0.043, 0.050, 0.079 | 0.023, 0.026, 0.028 | 0.3, 0.5 | 0.2, 0.1 |
| | Full | 9.0, 9.2, 9.7 | 0.023, 0.024, 0.029 | 29, 8.2 | 0.1, 0.8 |
| Owner of a stale mirror killed | Empty | 0.02, 0.05, 0.54 | 1.39, 1.39, 1.47 | 0.2, 1.0 | 0.2, 12.8 |
| | Full | 19.5, 19.5, 19.8 | 0.97, 1.05, 1.36 | 61, 59 | 3.2, 9.6 |
| Power cut, with four holes of 256 KiB | Empty | 1.34, 1.36, 1.37 | 2.56, 2.57, 2.58 | 0.4, 2.7 | 0.4, 12.9 |
| | Full | 10.8, 10.8, 11.0 | 2.98, 2.99, 3.01 | 3.3, 59 | 3.2, 12.4 |

The shelf rows are the gain of skipping alone, and the power cut's that of reading on demand alone. The stale mirror has both
that and the shorter write-back. An empty journal recovers more slowly than at f8caeae, because the search for the log's end reads 4 MiB of each disk.

A first series injected the shelf faults directly after writes of 256 KiB. With a full journal it gave 0.11 s for a kill and 0.34 s
for a freeze: the lag timeout follows recent write latencies, and a checkpoint's retry shared the slow link.

## What still grows

A stale mirror and a restarted controller verify and replay their local journal, which took 31 ms for 30 MiB here.
Turning `journal.sync` on copies the journal once.
