# A second thread for the store

One pool's event loop was overloaded by the peak load, and every host request waited behind slices of the
checkpoint. [0004](0004-first-profile-of-the-pair.md) had rejected a store thread because more pools give
the same parallelism. That was wrong for a hot volume and for volumes that are snapshotted together, which
share one pool. Its other objection, two hand-offs per read, is small: they overlap the ownership check,
and cost no system call while the receiver polls.

## Design

The boundary is the `Store` interface, because the store's cost is mostly in sending stripes. So the worker
needs its own shelf connections. Four things were not obvious:

- **Sessions.** The reservation stays on the pool's loop, which forwards each token. A token whose data
  connection failed is never used again, even if an update for it is still on its way.
- **Used space.** It must change at the moment that the journal's reservation is released, or the pool
  admits too much. So the block map's totals come back with the checkpoint's root.
- **Destruction.** A batch points into the journal. Ending an epoch blocks until the worker has let go.
- **Hangs.** A pool's progress counter advances only while its worker's does.

The simulator runs the worker on the same loop, with random delays of up to 10 ms in each direction.

## Result

Three alternating runs on an idle 32-vCPU VM, with everything on one ext4 disk and polling loops.

| | Before (`6df94d5`) | With the thread alone (`8d46a34`) |
|---|---|---|
| 4 KiB writes/s, 4 s | 201,000 to 223,000 | 251,000 to 288,000 |
| Server cores at that load | 4.6 to 5.1 | 8.6 to 9.4 |
| Peak without bursts, write p50 | 6.1 to 10 ms | 0.28 to 0.53 ms |
| The same, p99 | 340 to 526 ms | 2.7 to 18 ms |
| 1 MiB writes/s | 1,017 to 1,219 | 1,168 to 1,331 |
| Survivor at 60,000 4 KiB writes/s, p99 | 16 to 29 ms | 23 to 29 ms |

The CPU and the survivor's p99 are the subject of [0181](0181-pacing-checkpoints.md).

Moving the batch's sort to the worker made the simulator nondeterministic, because partial blocks were then
read in hash table order. Its repeatability test caught that.

## A third thread for socket writes

`sendmsg` remained 43 to 56% of the pool's loop at the peak mix. Commit `fb4a7d3` hands the replies to another
thread while the loop is congested. Three runs each, with unconditional polling in both:

| | Without | With |
|---|---|---|
| Peak without bursts, write p50 | 330 to 831 µs | 215 to 424 µs |
| The same, p99 | 1.4 to 6.1 ms | 1.5 to 4.4 ms |
| With bursts, p99 | 37 to 78 ms | 23 to 68 ms |
| Server cores | 8.2 to 10.4 | 9.2 to 12.2 |

It was removed. Two pools per controller, which need no code, gave a p99 of 2.3 to 16 ms with bursts.
