# Slow disks

## Problem

With every shelf's device capped at 3 MiB/s under 25 MB/s of writes, the pool stopped. The cap is one
FIFO queue for all files. A disk log keeps up to 8 MiB in flight, which is 2.7 s of that queue, so
mailbox I/O missed `detection.shelf_timeout`. Each reconnection sent the same bytes again.

`DiskConditions::bytes_per_second` models such a device. Three hosts stream 1 MiB writes beside a database
with one 4 KiB read and one 4 KiB write in flight. The owner loses power after a minute. Figures are
for the following minute, in simulated time, with a 256 MiB journal:

| Device, `journal.sync` | | Stream writes | Database's longest write, read | Shelf timeouts |
|---|---|---|---|---|
| 3 MiB/s, on | Before | 0 | Neither completes | 77 |
| | After | 99 | 2.9 s, 3.3 s | 0 |
| 3 MiB/s, off | Before | 5 | 7.0 s, no read completes | 50 |
| | After, 512 MiB journal | 52 | 1.6 s, 1.3 s | 0 |
| 12 MiB/s, on | Before | 465 | 1.6 s, 3.5 s | 0 |
| | After | 469 | 1.7 s, 1.4 s | 0 |

These waits include the 1 s of `detection.peer_timeout`. The takeover itself takes at most 60 ms.

## Changes

- **The shelf keeps 50 ms of transfers in the device** (`DeviceWindow`) and queues the rest in fair
  order (`DeviceQueue`). A fixed latency target would collapse on a device with a high latency, or one
  that another pool keeps busy. So the delay is relative to a transfer that started on an empty window.
- **Flows get equal shares.** Strict priority for the disk log would starve the checkpoints that free the journal.
- **A waiting request gets progress notices.** Restarting the timeout on any reply would hide a single
  stuck operation. Writes that `dev throttle` delays get notices too.
- **The journal admits only what it has recently committed** (`CommitWindow`). Records commit in order, so
  a database's write waited behind everything that the streams had journaled.
- **Small writes may exceed that window by 256 KiB.** Otherwise a database's write waited for one stream write to commit,
  and then committed with the next. At 12 MiB/s with `journal.sync`, its writes per minute rose from 180 to 189
  (12 seeds) to 217 to 226 (7 seeds).
- **Pacing charges a large write its real cost.** Its limit of 50 ms per request admitted 20 MB/s of 1 MiB
  writes whatever the disks drained.

## Wrong guess

Queueing delay alone is not enough. With 1 to 4 MiB/s devices and a 300 ms timeout, 9 random seeds never
recovered: one 1 MiB read of the disk log outlasted the timeout by itself, again and again. A transfer
that is slow by itself now shrinks the window too.

## Cost on fast disks

Medians of five alternating 1 s runs of `pairstore bench` on `/dev/shm`, at a load average near 65 on 32 cores.
Each pair of ranges overlaps, so a difference of 10% would not show.

| `journal.sync` | 4 KiB writes/s before, after | Sequential MiB/s before, after |
|---|---|---|
| On | 60,100, 59,800 | 520, 464 |
| Off | 101,400, 96,400 | 656, 729 |

## Limits

- A database commits about once per large write of its neighbour: one or two writes per second at 3 MiB/s.
- The window shrinks only after a slow completion, so what is in flight when a cap starts is not bounded.
- A takeover that must read the disk log reads it at the device's rate.
- Two pools on one device, and a real device under `io.max`, were not measured.

## Cost on an idle machine

Three alternating runs of 4 s on a 32-vCPU AMD EPYC VM, with journals and shelves on its one disk, polling loops and
`journal.sync` off. Median and range, at `87c74bc` and then at `a4da0c1`: 4 KiB writes/s 330k (303k to 332k) and 335k
(302k to 339k); sequential MiB/s 1,355 (1,341 to 1,415) and 1,369 (1,201 to 1,443); a survivor's writes/s 161k (149k to
176k) and 171k (158k to 175k).
