# A gateway thread for each volume

## Problem

4 KiB random writes through NBD (fio, 4 jobs at depth 32) were slower than `nbdkit memory`, and the
gateway's only thread was 98% busy. It spent 84% of its time in system calls: 45% receiving from Unix
sockets, about half of that freeing their buffers, 21% sending TCP and 11% sending replies. `memcpy`
was 4%, and fio slept once per 20 requests. So batching and removing copies had little to gain.

All figures have the journals and disks on tmpfs, event loops that poll under load, and real-time
priority. The 32-core virtual machine was shared, and nbdkit's own rate varied from 48,000 to 142,000
writes/s, so only figures in one table are comparable.

## How to divide the work

Separate gateway processes stood in for threads. Thousands of writes/s, in two runs of 2 s:

| | Two pools | One volume |
|---|---|---|
| One thread | 123, 124 | 87, 94 |
| A thread per volume | 167, 159 | the same |
| A thread per connection | 158, 157 | 81, 122 |
| `nbdkit memory` | 123, 142 | |

A thread per connection showed no consistent gain, and ordering across a reconnect would need a barrier
between threads. A thread per volume keeps that logic on one event loop. Its limit is about 120,000
writes/s for one volume, which will matter once a pool is faster than that.

Sessions are named after the volume. A name per thread or per pool would miss the earlier session when
a restart has other volumes, or a volume has moved.

## Result

`bench/run.py nbd nbd-one-volume nbdcopy --directory /dev/shm --duration 3`, both builds alternately.
Minimum, median and maximum of three trials:

| | One thread | A thread per volume |
|---|---|---|
| Two pools, thousands of writes/s | 71, 81, 91 | 101, 110, 119 |
| The same, relative to nbdkit | 0.71, 0.77, 0.96 | 0.95, 1.19, 1.21 |
| One volume, relative to nbdkit | 0.57, 0.78, 0.84 | 0.69, 0.72, 1.01 |
| `nbdcopy` in, MiB/s (nbdkit about 790) | 262, 277, 297 | 203, 243, 293 |
| `nbdcopy` out, MiB/s (nbdkit about 1,180) | 287, 365, 477 | 274, 394, 469 |

With two pools, each pool's thread was then about 90% busy and each gateway thread 72%. During
`nbdcopy` the gateway's thread was about 60% busy for writes and 75% for reads.

## Tried for large requests, and not kept

| Change | Effect by itself, three alternating runs of `nbdcopy` |
|---|---|
| A 2 MiB send buffer on the Unix socket | None that was consistent. |
| glibc retains freed buffers (the threaded build above had it) | 42% to 76% fewer page faults and 3% to 15% less CPU. Removed when the program moved to mimalloc, which ignores `mallopt`. |

## A yield is not an iteration

A new connection blocks its export until the loop has noticed earlier disconnects
([0031](0031-nbd-gateway.md)). It counted yields. When the loop began to run several yields between two polls, old
writes were applied after new ones: `test_writes_left_in_a_closed_socket_do_not_follow_a_reconnect`
failed in 20 of 20 runs. It now counts 1 µs timers, each of which needs a poll, and the test passed in 20
of 20. The count also rose from 4 to 40, because one poll returns at most 128 events.
