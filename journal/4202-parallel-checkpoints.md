# Parallel checkpoints

One pool drained 85,000 writes of 8 KiB per second, and must drain 200,000: a checkpoint of 32 MiB every 20 ms. Checkpoints ran one at a time, and
all their bytes passed through one encoder thread and one I/O thread.

## Where a checkpoint's time went

Worker CPU for 8,192 blocks, at 70% full, on a machine with a load average of 40, once stripes were sent by other threads:

| Phase | Before, ms | After, ms | What changed |
|---|---|---|---|
| Sort, ownership lookups, appends | 2.7 | 2.8 | |
| Garbage collection | 10.3 | 3.2 | Read-ahead on the encoder threads |
| Trees | 7.9 | 4.2 | Drafts on the encoder threads |
| Manifest, sends, release | 4.4 | 4.2 | |

The profile was flat: no function had over 7%, and most of the time was cache misses on pages and allocations. So work had to move, not shrink.

## What each change gains

`store_drain` on an idle 32-vCPU machine, one run each; two runs of the same build differed by 10%.

| Build | Blocks/s | Worker, µs per block | Encoders, µs per block |
|---|---|---|---|
| Everything, 3 encoder threads | 496,000; 451,000 | 1.07; 1.28 | 4.7; 4.9 |
| 0, 1, 2, 4 and 6 threads | 218,000; 209,000; 364,000; 451,000; 498,000 | 4.5; 1.2; 1.3; 1.5; 1.5 | 0; 4.3; 4.4; 6.4; 7.0 |
| Without drafts | 533,000 | 1.53 | 4.3 |
| Without read-ahead | 390,000 | 2.10 | 5.0 |
| A stripe's columns are sent by any thread, not by the one that encoded it | 369,000 | 1.45 | 6.4 |
| A fixed window of 4 MiB, with writes of 1 MiB | 260,000 | 1.49 | 5.8 |

- **The window and the write size mattered most.** With writes of one stripe, its buffer is still in the encoder's cache when it is sent.
- **Drafts gain nothing here**, because three encoder threads are the limit and the whole map is cached. They take a quarter off the worker.
  With a map cache at its production ratio (6 GiB, 3,500 KiB), on a slower machine, they gave 343,000 and 272,000 blocks/s against 359,000 and 326,000 without them,
  and 1.8 and 2.1 µs on the worker against 2.6 and 2.9. I expected a gain there, and was wrong: a draft waits behind stripes, and its pages cross cores twice.
  They stay because the worker alone would limit a large map, which writes 0.26 to 0.34 pages per block instead of 0.14. That is an extrapolation.

Deployed, with TLS and sync, against commit 93882afd: 55,000 to 79,000 writes/s of 8 KiB on one volume, 50,000 to 84,000 of 512 bytes, and 604 to 666 MiB/s of streams.
The pool's loop and the shelves were then over 90% busy, and the worker 36%.

## Options

| Option | Verdict |
|---|---|
| Encoder threads send through a `DiskArray` that wraps their sessions | Chosen. Ordering, failure counts and disk timing stay in `DiskQueue`, on the worker. A thread's failure must end the session on the worker before its write fails there, or a retry could reuse the extent under the same token. |
| Several whole transactions in flight | A root describes the segments' rows, so each attempt would need its own snapshot of them, and a failure would roll back two. Instead only the host data of N + 1 overlaps the commit of N. That gives the threads 10 ms of work, and the commit took 1 to 6 ms. |
| Merge waiting generations into one larger checkpoint | The space reserve covers an eighth of the ring, and pacing starts at half of it. |
| Garbage collection in transactions of its own | They would need the map too, so they would alternate with checkpoints. Reading is three quarters of its cost, and is safe on an older checkpoint, because a dead block stays dead. |
| Merge only the leaves on other threads | Would have left the worker over half of each page's cost. A draft is a whole subtree, with its page reads. |
| Keep map updates in a log, and flush the trees rarely | Fewer page writes, but a new format, and replay at each takeover. Not needed for this rate. |

## Partial blocks

Their assembly was serial with the write, at 64 reads in flight. It now runs during the previous checkpoint, with up to 512 reads under backpressure.
The pool's loop was then the limit, and spent about 45% of its time on the assembly's copies, checksums and callbacks. So the reader threads now assemble groups of 32 blocks.
An early assembly that meets damage is discarded, because inherited sectors must refer to the committed version.

## Stalls on other threads

A profile of a mixed load showed two steps that each checkpoint forced on threads that serve hosts. Both matter for a p99 of 2 ms.

| Thread | Step | Before, on a loaded machine | Now |
|---|---|---|---|
| Each front end | Copy all segment descriptors into its replica | 0.4 ms | It compares version numbers, and copies the changed ones |
| The pool's loop | Combine the sector checksums of each block | 1.4 ms | The worker does it, block by block |
