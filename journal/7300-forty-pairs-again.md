# Forty pairs again

## The questions

1. Do the promises hold through power losses of both controllers, of a survivor and of every node? Only separate machines lose their unsynced writes and leave their connections open. Two pairs on 15 machines are the smallest cluster with a pair that has no fault.
2. Do the [changes to the backlog limit and to the verdicts](7301-the-tail-of-forty-pairs.md) shorten the pauses and raise the rate? Other tenants starve one controller in fourteen, and that cannot be injected, so this needs eight pairs.
3. How many bytes does a survivor send with eight shelves, and how soon does a pair recover from a controller with a fifth of its CPU time or link? Two pairs answer both.
4. What do forty pairs carry on the final code, beside 6cec25df on the same machines, and where does their time go?

## Method

[cluster.md](../docs/cluster.md#scale-on-several-machines) has the commands, the machines and the tables of results. The 40 pairs ran dfb81060, in turn with 6cec25df. The machines cost 12 core-hours a minute, so
**only `peak` on the new code ran twice**, and 6cec25df got `offered` for 60 s. iperf3 gave a quarter less than on the machines of [6300](6300-forty-pairs.md), so only shares compare with that entry.

The two pairs ran 4db6bbe3, except for `slow-link` and the second `survivor`, which ran b5faca00. The first `slow-link` has no result, because its nodes were stopped before the hosts had read their data back.
The verdicts came 4 to 7 s after the fault. 6cec25df gives none, and its shares are high because other tenants took 18% of the CPU time during its only `survivor` run, and because a cap on sending spares the partner's pool.

## Where the time goes

**The limit.** With all links saturated at once, iperf3 sent 30,741 MB/s from the 80 controllers, which received 17,310 MB/s meanwhile. A written byte must be sent 2.5 times.

| Load | Writes/s | 6cec25df | The limit | Share |
|---|---|---|---|---|
| 8 KiB writes, closed loop, for 30 s | 827,000 | 671,000 | 1,501,000 | **55%**; 6cec25df 45% |
| 4 KiB writes, 1.2 million/s offered for 300 s, with ten kills | **1,167,000** | 1,109,000 | The offered rate | 97%; 92% |
| 8 KiB, 240,000 writes/s and as many reads offered, with bursts of 2x and ten kills | 239,000; 238,000 | 234,000 | The offered rate | 99%; 97% |

| Phase | Half | 90% | Last | 6cec25df |
|---|---|---|---|---|
| iperf3 from one controller, MB/s | 414 | 242 | 127 | |
| Fill a pool to 70% and read it back, s | 18 | 27 | 37 | 24; 30; 48 |
| Closed loop: a pool's writes/s | 10,520 | 6,981 | 4,664 | 8,662; 6,683; 3,400 |
| The same: a pool's write p50; p99, ms | 77; 258 | 112; 380 | 128; 1,493 | p99 252; 489; 982 |
| The same: a host's longest pause, ms | 426 | 948 | 3,288 | 436; 772; 3,231 |
| 1.2 million offered: a pool's writes/s | 14,983 | 13,115 | 9,595 | 14,491; 11,899; 4,353 |
| The same: a pool's write p50, ms | 26 | 71 | 140 | 44; 107; 2,802 |
| The same: its p99, s | 13 | 117 | 184 | 10; 48; 61, in a fifth of the time |
| The same: a host's longest pause, ms | 601 | 1,731 | 5,028 | 408; 805; 3,416 |
| 240,000 offered: a pool's write p50; p99, ms | 12; 109 | 19; 1,208 | 36; 4,329 | p99 135; 4,530; 48,587 |
| Its second run | 13; 122 | 27; 1,049 | 101; 12,147 | |
| The same: a host's longest pause in either run, ms | 215; 204 | 407; 438 | 1,457; 3,398 | 241; 619; 6,227 |
| Restart until the end of the giveback, under 1.2 million, s | 5.0 | | 10.4 | 2.7; 7.1 |

The p99 under 1.2 million is a backlog, counted from each request's intended start: the busiest of a pool's 30 hosts has about a quarter of its load, and the generator keeps at most 256 of its requests in flight.

| Mean machine, closed loop | Product's CPU | Network's CPU | Stolen | Idle | Disk busy | Waiting for |
|---|---|---|---|---|---|---|
| Controller | 24% | 35% | 8% | 33% | 46% | Its tunnel and its partner's: 5.1 MB sat unacknowledged in its sockets |
| Shelf | 14% | 32% | 9% | 45% | 22% | Controllers |
| Load, with the generator under "Network" | | 23% | 6% | 71% | 0% | Replies |

Under `peak`, a shelf's own process took 27% of its machine, against 11% at 6cec25df. The likely cause is that it polls after each read.

**Why the last were last.** A machine counts as starved if other tenants took over 30% of its runnable time, or over 40% for a shelf or a load machine. A pair is in the first row that applies.

| Starved | Closed loop: pairs | A pair's writes/s | Its traffic, as a share of iperf3's in both directions | `peak`: write p99 of half, 90% and all of the pools, ms; second run | Writes/s missing of 1.2 million, by periods of 10 s |
|---|---|---|---|---|---|
| A killed controller | | | | | 8,400 |
| A controller | 8 | 15,100 | 52% | 247, 3,372, 4,329; 793, 11,677, 12,147 | 31,400 |
| A shelf | 9 | 20,800 | 72% | 93, 1,283, 1,283; 127, 298, 298 | 3,200 |
| A load machine | 5 | 22,300 | 77% | 108, 144, 144; 258, 484, 484 | 2,900 |
| None | 18 | 22,600 | 83% | 91, 304, 2,550; 82, 222, 1,049 | 9,100 |

Other periods caught up by 22,100 writes/s.

## Misses

This replaces the table of [6304](6304-what-remains-after-forty-pairs.md). [7301](7301-the-tail-of-forty-pairs.md#rivals-that-were-not-kept) has the rivals' measurements.

| Target | Result | What stands in the way | The measurement |
|---|---|---|---|
| 65% of iperf3's total divided by 2.5 | 55% | A tunnel spends CPU time on both directions, and a controller moves 5.17 bytes in them per host byte. | 65% needs 86% of iperf3's traffic in both directions from every pair. Undisturbed pairs reach 83%, and forty of them would give 60%. Neither omitting the probes nor bypassing slow mirrors earlier changed the total. |
| 1.2 million writes/s | 1,167,000 | On eight pairs, a survivor carried just under its 30,000 writes/s, and a pair with a starved controller carries less. | Starved controllers account for 31,400 of the 55,000 missing writes/s, and the kills for 8,400. |
| The 90th-percentile pool's p99 within 5 times the median's | 11; 8.6 | In a run of 35 s, a shortfall of a few seconds sets the p99. A verdict takes that long, and a starved survivor has no replacement. | Without a starved machine the multiple is 3.3 and 2.7. In one pair, a controller lost 60 to 75% of its time for 9 s before the move, and the pause was 2.2 s. In the worst pair, the survivor lost 30 to 60%. |
| Register a host in 100 ms | 101 ms. After the loads, 139 to 160 ms, which include the start of a shell script. | It waits for the slowest of 80 pools, after the command's start and its round trips to etcd. | A manager that confirms once etcd has the record took 97 ms against 160. It would not keep a confirmed host through a restore of etcd. |

Not run: duplex links, a device whose sync takes milliseconds, and `survivor`, `slow-cpu` and `slow-link` on the final commit.
