# Pacing checkpoints, admission and polling

With the [store thread](0180-store-thread.md), a survivor's p99 was still over 20 ms, and saturation took
9 cores. The pause outliers of [0160](0160-tuning-without-gain.md) shrank with the same changes: the worst of
about 20 kills went from 77 to 23 ms, and of planned takeovers from 35 to 16 ms. A later series of kills had
63 ms.

## Each change by itself

Each row switches one change off in an otherwise equal build. Figures are the median of three alternating runs
of 1 to 4 s on idle 32-vCPU VMs, with one ext4 disk. Rows come from different VMs, so compare only within one.

| Change | Why | Off | On |
|---|---|---|---|
| A checkpoint's window is one column until the journal fills | It wrote 24 MiB at full speed, and the log waited | Survivor's p99 14.5 ms, p50 1.2 | 5.2 ms, p50 1.9 |
| Prewritten log disks | A durable write to a hole also syncs metadata | Survivor 95,000/s on a new pair | 136,000/s |
| Huge pages for disk buffers | One descriptor per page in the device's queue | 233,000 writes/s | 256,000 |
| Paced writes are admitted once per millisecond | Each record had its own timer, send and acknowledgement | 7.4 cores, 277,000/s | 5.7 cores, 256,000/s |
| Polling only while a host waits | Shelves and workers polled between stripes | 7.3 cores, 276,000/s | 5.7 cores, 256,000/s |
| 1 MiB instead of 204 KiB writes when urgent (noisy host) | fio: 1,900 against 1,350 MiB/s | 265,000/s on 5.7 cores; sequential 1,295 MiB/s | 274,000/s on 5.4 cores; 1,156 MiB/s |
| The same on a VM with a slower disk (two runs) | | 176,000/s; 896 MiB/s | 191,000/s; 987 MiB/s |
| Generations twice as large under backpressure | Fixed cost per checkpoint | 210,000/s on 2 GiB volumes, before collection starts | 240,000/s |
| The first checkpoint waits up to 30 ms after a takeover | The resent requests go first | Kill 22 ms (16 to 39) | 20 ms (10 to 20) |
| No urgency while streams fill the journal beside small reads | Reads waited behind 8 MiB | Database's read p99 6.9 ms, imaging 944 MiB/s | 2.2 ms, 714 MiB/s |
| libgcrypt instead of OpenSSL 3.0 (microbenchmark) | Vector AES instructions | 1.17 µs per block | 0.64 µs |
| mimalloc keeps free pages for 10 s | 2,700 page faults/s, then 200 | 256,000/s | 256,000/s |

Batched admission and less polling each cost up to 8% of the rate for 22% of the CPU. Large writes help on the
slower disk, and may cost sequential bandwidth on the faster one.

## What failed

- **Huge pages for the whole heap.** In a VM that returns free memory to its host, faulting in one huge page
  took about 12 ms, and 40% of the worker's time while the read cache grew. The shelves' buffers are faulted in
  at startup.
- **A window that grows while latency is near its minimum.** It took jitter for queueing. The simulator's slow
  network completed 16 checkpoints instead of 23, and its test failed. So did a minimum that rose slowly. The
  window now follows the lowest latency of the previous checkpoint.
- **Polling however long the iterations are.** No gain at peak, and the survivor fell from 136,000 to 120,000/s.
- **Splitting large writes at 128 KiB.** The database's write p99 fell from 2.3 to 1.4 ms in 2 s trials, but
  writes of up to 256 KiB are promised to be atomic.

## Errors of measurement

- The load generator put the busiest host of each pool on the same thread.
- The sustained rate was blamed on the store's CPU. On some of these VMs the disk drops to under 600 MiB/s after
  several GiB, with the worker a third busy. The roofline now has fio over a range as large as the pools.
- In a 2 s trial, the database's p99 is that of its first 200 ms, until the running checkpoints end.

## Not tried

Keeping the disk log as the store's data would save about 40% of a survivor's disk writes, but not the
1,900 MiB/s of log in a burst. Sending large writes straight to stripes would save their mirror copy.
