# Where the time goes at 74e3d3b5

[7290](7290-figures-of-earlier-builds.md#peak-load-on-full-pools) has the method and the rates of these three alternating runs, on a Zen 3 VM with 32 vCPUs, tmpfs and polling threads.

## The limit

The roofline program carried 559,000 to 572,000 requests/s, and a survivor 385,000 to 407,000: **1.4 times the least time per request**. At the scaled target load, the roofline's p99 was 1.5 ms.

| Target load, median run, ms | Typical write; read | Slowest 1% |
|---|---|---|
| Healthy | 0.64; 0.62 | 11; 14 |
| Survivor | 1.5; 1.05 | 33; 29 |

6cec25df carried 300,000 requests/s here, and 332,000 in [5204](5204-where-the-time-goes-at-9fa95ba1.md), at the same roofline. Its load generator and the VM's host differ, and the cause is not known.
So the rise from 68 to 71% since that entry is no larger than what an unchanged build moves.

## CPU by thread

Each cell is the median CPU time per request in µs, polling included, and the busy share of the busiest such thread. Threads that were at most 5% busy are omitted.

| Threads | Survivor's capacity, 6cec25df | 74e3d3b5 | One volume's reads, 6cec25df | 74e3d3b5 | Its writes, 6cec25df | 74e3d3b5 |
|---|---|---|---|---|---|---|
| Front ends | | 21.6 (79%) | | 19.0 (99%) | | 24.5 (67%) |
| Loops | 6.6 (100%) | 3.8 (77%) | 5.4 (89%) | 1.6 (97%) | 13.8 (99%) | 8.6 (98%) |
| Threads named `io` | 20.9 (89%) | | 15.6 (91%) | | 46.6 (86%) | |
| Log and mirror threads | | 3.5 (71%) | | | | 12.9 (90%) |
| Threads named `worker` | 15.2 (89%) | 1.5 (30%) | 12.1 (100%) | | 9.1 (42%) | 4.9 (55%) |
| Encoders | | 5.3 (49%) | | | | 19.3 (81%) |
| Partner | | | 2.1 (31%) | 1.5 (92%) | 18.2 (73%) | 19.7 (98%) |
| Shelves' loops | 16.3 (89%) | 9.6 (75%) | 8.5 (49%) | 4.9 (100%) | 30.2 (87%) | 6.8 (26%) |
| Shelves' data threads | | 9.7 (68%) | | 4.2 (90%) | | 16.1 (55%) |
| **All servers** | **59** | **55** | **44** | **31** | **121** | **112** |
| The load generator | 13.2 | 11.5 | 23.8 | 11.4 | 21.7 | 24.0 |

At capacity, 27 of the 32 vCPUs compute or poll. Nothing waits for a disk on tmpfs. [6200](6200-what-does-not-raise-the-capacity.md) divides that time: copies and encryption take a third, and context switches and wake-ups 9%.
The vCPUs waited for their host for 6, 6 and 15 s in the runs of 74e3d3b5, and for 3.5 to 4.5 s in those of 6cec25df.

## Why the last requests are last

A burst offers 0.99, 0.99 and 1.02 times a survivor's capacity, so any delay in it queues until its end. The healthy pair and the generator already use 28 to 29 vCPUs on average, polling included.
These runs were not traced. [5200](5200-what-the-slowest-requests-wait-for.md) traced an earlier build's tail to the hosts' queues and to hand-offs between threads.

## What stands in the way, and next steps

| Figure | State | What to try first |
|---|---|---|
| **A snapshot scan** | 0.7 to 1.2 GB/s, against 2.4 to 2.6 in [4204](4204-where-the-time-goes-at-35029422.md)'s build. The database's p99 alone is now 0.4 to 0.5 ms. | Bisect. Suspects: fewer front-end threads, the latency window at that lower base latency, and compression's read path. |
| **A rebuild beside a database** | Its read p99 rose 3, 47 and 17 times. The two worse runs took under 4 s, and the other 11. | Print the adaptive rate. It may run without a limit before it has seen the hosts. |
| The capacity | 55 µs against 38. Huge pages, scheduling classes and the shelves' thresholds gain nothing. | Buffers that stay in one core's cache, and no more threads than cores |
| Reads of a saturated disk | 52 to 57% of fio, while the device does 67 to 83% | A quarter to half of a read per host read is still reconstruction or map pages. Count them. |
| The pause at a kill | 78 to 86 ms in the median, and 101 to 227 at worst, each in a burst. The second before a kill had 157 ms in the worst run. | The survivor has no capacity to drain a backlog during a burst. |
| A 99% full pool | 0.29 of a 33% full one's rate ([6203](6203-quiet-figures-of-full-pools-and-disks.md)) | Profile the worker's garbage collection. |
