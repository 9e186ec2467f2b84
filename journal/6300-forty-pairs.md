# Forty pairs with local logs

## The questions

1. How many bytes does a saturated survivor send with the [present rule](5002-when-to-use-the-log-threads.md) for forwarding? Two pairs on 15 machines answer that, and rehearse the script.
2. What do forty pairs carry, beside 6cec25df on the same machines, and where does their time go? The slowest of 280 machines decide the tail, so no smaller cluster shows it.
3. How often does a pool move without a fault, among 80 controllers of uneven speed?

## Method

[cluster.md](../docs/cluster.md#scale-on-several-machines) has the commands, the machines and the table of results. The new code was 2973aad4. Both clusters ran on the same 281 VMs, and got each load in turn.
**Each figure is of one run**, because the machines cost 12 core-hours a minute. 6cec25df got `offered` for 75 s instead of 300, and neither idle volumes nor host records.

## Where the time goes

**The limit.** With all links saturated at once, iperf3 sent 40,506 MB/s from the 80 controllers, which received 19,534 MB/s meanwhile. A written byte must be sent 2.5 times.

| Load | Writes/s | 6cec25df | The limit | Share |
|---|---|---|---|---|
| 8 KiB writes, closed loop, for 30 s | 1,007,000 | 786,000 | 1,978,000 | **51%**; 6cec25df 40% |
| 4 KiB writes, 1.2 million/s offered for 300 s, with ten kills | **1,155,000** | 1,119,000 | The offered rate | 96%; 93% |
| 8 KiB, 240,000 writes/s and as many reads offered, with bursts of 2x and ten kills | 237,000 | 236,000 | The offered rate | 99% |

| Phase | Half | 90% | Last | 6cec25df |
|---|---|---|---|---|
| iperf3 from one controller, MB/s | 527 | 369 | 154 | |
| Fill a pool to 70% and read it back, s | 17 | 24 | 38 | 19; 24; 35 |
| Closed loop: a pool's writes/s | 12,769 | 6,045 | 3,894 | 10,019; 6,333; 2,645 |
| The same: a pool's write p50; p99, ms | 63; 298 | 121; 608 | 176; 1,300 | p99 267; 491; 1,015 |
| The same: a host's longest pause, ms | 712 | 1,713 | 3,592 | 484; 1,000; 3,389 |
| 1.2 million offered: a pool's writes/s | 14,982 | 13,086 | 6,165 | 14,958; 10,402; 2,916 |
| The same: a pool's write p50, ms | 12 | 66 | 1,544 | 20; 128; 3,842 |
| The same: its p99, s | 10 | 88 | 202 | 4.5; 50; 68, in a quarter of the time |
| 240,000 offered: a pool's write p50; p99, ms | 8.9; 96 | 28; 1,283 | 150; 16,844 | p99 98; 1,082; 15,771 |
| The same: a host's longest pause, ms | 193 | 449 | **7,651** | 188; 521; 8,347 |
| 19 takeovers after a kill: their own steps, ms | 30 | 262 | 321 | |
| Restart until the end of the giveback, under 1.2 million, s | 4.8 | | 8.5 | 1.9; 7.1 |

The p99 under 1.2 million is a backlog, counted from each request's intended start. The busiest of a pool's 30 hosts has about a quarter of its load, and only one connection with 256 requests.

| Mean machine, closed loop | Product's CPU | Network's CPU | Stolen | Idle | Disk busy | Waiting for |
|---|---|---|---|---|---|---|
| Controller | 19% | 34% | 13% | 34% | 53% | Its tunnel and its partner's: 5.2 MB sat unacknowledged in its sockets |
| Shelf | 9% | 30% | 11% | 50% | 21% | Controllers |
| Load, with the generator under "Network" | | 22% | 9% | 69% | 0% | Replies |

| Bytes per host byte, closed loop | Sent by controllers | Received by them | Of that, from shelves | Written by shelves |
|---|---|---|---|---|
| 6cec25df | 5.11 | 2.29 | 0.26 | 4.03 |
| 2973aad4 | 2.95 | 2.31 | 0.33 | 1.92 |
| The least possible | 2.5 | 2 | 0 | 1.5 |

**The guess that garbage collection's reads are the limit was wrong.** They are at most 6% of a controller's 5.26 bytes in both directions, and its writes 5% more. A tunnel spends CPU time on both
directions, so 65% of the sending limit needs 55 GB/s through the controllers, or 47 with no garbage collection and no metadata at all. iperf3 moved 60, or 54 if each pair runs at the pace of its slower controller.

**Why the last were last.** Other tenants took their CPU time, and a mirrored pair runs at the pace of its slower controller:

| Stolen from the pair's worse controller | Pairs | Closed loop: a pair's writes/s | Its traffic, as a share of iperf3's in both directions |
|---|---|---|---|
| Up to 10% | 19 | 30,300 | 83% |
| 10 to 25% | 9 | 25,600 | 73% |
| More | 12 | 16,700 | 55% |

Forty pairs like the first 19 would reach 61%. Under 1.2 million, 45,000 writes/s were missing. Periods of 10 s in which one controller of a pair lost over 30% of its CPU time account for 48,000,
those in which both did for 8,500, and the kills for 5,800; the others caught up by 17,000. The longest pause under the lightest load, 7.7 s, was in a pair without a kill, whose controller lost 38%.
So the limit is [slow controllers that keep their pools](6301-verdicts-among-eighty-controllers.md).

## The control plane

The manager's VM lost up to 46% of its CPU time, and both clusters were being prepared at once. 80 pools took 52 s, 9,040 volumes 140 s and 2,400 hosts 56 s, with 16 commands at a time.
A further host took 327 ms, `status` 377 ms and `volume list` 541 ms. 6cec25df took 873 ms for one of its first hosts.
