# Where the time goes at 9fa95ba1

[7290](7290-figures-of-earlier-builds.md#peak-load-on-full-pools) has the method and the rates of these three alternating runs, on a Zen 3 VM with 32 vCPUs.

## The limit

The roofline program carried 539,000 to 578,000 requests/s in the runs of 9fa95ba1, and a survivor 366,000 to 380,000: **1.5 times the least time per request**. At the scaled target load,
the roofline's p99 was 1.6 ms. The survivor's typical write took 2.3 ms, and its p99 was 25 ms, by the median run.

## CPU by thread

Each cell is the median CPU time per request in µs, polling included, and the busy share of the busiest such thread. Threads that were at most 5% busy are omitted.

| Threads | Survivor's capacity, 6cec25df | 9fa95ba1 | One volume's reads, 6cec25df | 9fa95ba1 | Its writes, 6cec25df | 9fa95ba1 |
|---|---|---|---|---|---|---|
| Front ends | | 23.8 (77%) | | 18.3 (99%) | | 21.7 (65%) |
| Loops | 6.0 (100%) | 4.1 (76%) | 5.7 (85%) | 1.5 (99%) | 14.2 (99%) | 8.5 (98%) |
| Threads named `io` | 19.8 (95%) | | 16.5 (88%) | | 48.5 (89%) | |
| Log and mirror threads | | 3.6 (68%) | | | | 12.5 (88%) |
| Threads named `worker` | 14.4 (95%) | 1.6 (28%) | 13.2 (100%) | | 9.6 (43%) | 4.5 (50%) |
| Encoders | | 5.5 (48%) | | | | 19.5 (80%) |
| Partner | | | 1.8 (28%) | 1.5 (96%) | 20.4 (77%) | 14.5 (99%) |
| Shelves' loops | 15.3 (94%) | 10.4 (73%) | 8.9 (49%) | 4.2 (95%) | 30.3 (87%) | 7.1 (39%) |
| Shelves' data threads | | 9.6 (69%) | | 4.6 (96%) | | 15.5 (58%) |
| **All servers** | **56** | **59** | **47** | **30** | **124** | **103** |
| The load generator | 13.7 | 12.7 | 23.7 | 11.3 | 20.3 | 24.6 |

- A mixed request still costs more than at 6cec25df, and the roofline's servers need 37 to 39 µs. The capacity rose because the servers use 22 cores instead of 18.5.
- At capacity, about 27 of the 32 vCPUs compute or poll. In the runs of [5201](5201-checkpoints-beside-bursts.md), another 6 to 8 cores' worth of threads were runnable and waiting. Nothing waits for a disk on tmpfs.
- The vCPUs waited for their host for 3.5, 4.3 and 19 s in the runs of 9fa95ba1, and for 0.7, 6.3 and 10 s in those of 6cec25df. A run took about 155 s. The third run has the worst tails at the target load.

## Why the last requests are last

A burst offers 1.11, 1.01 and 1.04 times the measured capacity, so some of it queues. [5200](5200-what-the-slowest-requests-wait-for.md) traced an earlier build's tail to that queue.
These runs were not traced. Traced loads of 55ec628b had a p99 of 10 ms without their first seconds, so the first burst, which meets few active threads and no mean rate, may be most of the rest.

## Regressions

None of their causes has been isolated.

| Figure | 6cec25df | 9fa95ba1 | What to try first |
|---|---|---|---|
| The longest pause with rejoins and givebacks at the target load, ms | 280 to 364 | 616 to 691 | Print the timeline around a rejoin, and compare `journal.log = "shelves"`. In one run, a pause of 691 ms ended in the second before a kill. |
| Peak on a survivor: write p50; p99, ms | 0.21 to 0.23; 1.9 to 2.8 | 0.44 to 0.50; 4.7 to 8.3 | Count the commit's hand-offs: run it without forwarding between shelves, and without log threads. |
| Peak, healthy, one run of three: write p99, ms | 3.9 | 39 | Reads waited as long, and the longest pause was 56 ms. Look for one stall with a timeline. |
| Read p50 at depth 1, µs | 97 to 130 | 120 to 153 | The shelves used 0.3 cores instead of 1.5, so they no longer poll: with local logs they see only the reads. |

[5203](5203-what-remains-of-the-tail-and-the-disk-rows.md) has the other next steps. Huge pages for the heap and the hedging of reads come first.
