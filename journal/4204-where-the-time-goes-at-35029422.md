# Where the time goes at 35029422

[7290](7290-figures-of-earlier-builds.md#peak-load-on-full-pools) has the method and the rates of these three alternating runs. Each cell is the median CPU time per request in µs, polling included,
and the busy share of the busiest such thread. Threads that were at most 5% busy are omitted.

| Threads | Survivor's capacity, 6cec25df | 35029422 | One volume's reads, 6cec25df | 35029422 | Its writes, 6cec25df | 35029422 |
|---|---|---|---|---|---|---|
| Front ends | | 29.5 (81%) | | 20.7 (98%) | | 13.2 (10%) |
| Loops | 7.0 (100%) | 5.2 (81%) | 5.9 (87%) | 1.8 (98%) | 14.6 (99%) | 11.6 (95%) |
| Threads named `io` | 21.7 (88%) | 3.1 (18%) | 17.5 (90%) | 0.5 (29%) | 46.5 (82%) | 14.6 (67%) |
| Threads named `worker` | 15.9 (89%) | 1.7 (25%) | 13.8 (100%) | | 10.2 (47%) | 5.4 (43%) |
| Threads named `encoder` | | 5.7 (47%) | | | | 22.3 (73%) |
| Partner | | | 1.6 (22%) | 1.5 (88%) | 18.2 (70%) | 14.6 (64%) |
| Shelves' loops | 16.5 (87%) | 11.2 (68%) | 8.9 (45%) | 4.0 (75%) | 30.4 (84%) | 26.1 (81%) |
| Shelves' data threads | | 10.9 (65%) | | 6.6 (84%) | | 13.5 (51%) |
| **All servers** | **61** | **68** | **48** | **35** | **121** | **123** |

- **Only reads became cheaper.** A write costs what it did, and the mixed load costs more. The loops are no longer saturated at a survivor's capacity, which rose by 8%.
- The shelves take 22 µs per mixed request instead of 16.5, and send 1.3 bytes per written byte instead of 0.2.
- The share of the roofline was 54 to 58% for 6cec25df here, and 44% in entry 4800 on a faster machine. Compare shares only within one run.
- The roofline's own p99 was 34, 73 and 44 ms. The latency targets were not relaxed for that.
- The vCPUs waited for their host for 8, 28 and 34 s in the runs of 35029422, and for 7, 5 and 3 s in those of 6cec25df. A run took about 200 s on 32 vCPUs.

## Regressions

None of their causes has been isolated.

| Figure | 6cec25df | 35029422 | What to try first |
|---|---|---|---|
| Idle servers, % of one core | 8.3 to 9.0 | 13.7 to 14.7 | Count wake-ups by thread. Each front-end and encoder thread has its own timers and shelf connections. |
| Peak, healthy: write p99, ms | 38 to 80 | 65 to 99 | Step 3 of entry 4203 |
| Target load on a survivor: write p50, ms | 1.0 to 2.4 | 5.7 to 6.7 | Time the log's commit by stage. |
