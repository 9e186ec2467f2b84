# What the first fixes of 0.3.0 cost

b14e4dfb, before the fixes, and 9f780773 alternated three times on a quiet 32-vCPU EPYC VM. One pair from `dev up` had its files on tmpfs, with `journal.sync` and polling threads.
A whole run of all rows took 40 s, and about 460 CPU seconds. The native loads are `pairstore bench --duration 5s --block-size 8K`. The NBD loads are fio's random writes of 4 KiB at depth 16, for 4 s.
Each cell has thousands of requests per second, in the order of the runs.

| Load | b14e4dfb | 9f780773 |
|---|---|---|
| Native writes, local logs | 216; 229; 232 | 224; 226; 226 |
| NBD, one connection | 63; 71; 70 | 71; 69; 68 |
| NBD, four connections | 114; 128; 134 | 143; 136; 136 |
| Two gateways of a shared volume, separate ranges, their sum | 95; 109; 117 | 93; 94; 98 |
| The same in one range of 64 MiB | 92; 95; 104 | 96; 87; 95 |
| Native reads with `journal.log = "shelves"` | 638; 650; 674 | 607; 602; 635 |
| The same at depth 1 | 18.4; 17.5; 17.7 | 14.8; 15.1; 17.0 |

By the medians, reads on the disk log lose 7%, and 15% at depth 1, because the shelves now confirm them. Separate ranges of a shared volume lose 14%, although the runs overlap.
The other rows show no loss. The fixes were not measured one by one. Neither were replications' copies, sweeps of compressed snapshots, or gateways that contend for one block.
