# The target load beside the roofline

`bench/deployed.py` had no target load, and no limit to compare with. It now runs `deployed_roofline` and the product in one command.

## Choices

| Question | Choice | Why |
|---|---|---|
| 60% of the load in one pool | `bench --weight`, once per volume | Leaving volumes out would have changed the data size, and so the cache's share. |
| The busiest host has 77,000 requests/s | A session for each 25,000 requests/s | One connection is one front-end thread, and a database host has several queues. This makes the row easier than one connection would. |
| One volume's limits | A pair whose pools have one volume each | A quarter of a pool would fit into the read cache by 40%. |
| Bytes sent | `bytes_acked` from `ss` | It needs no metric, so it works with any release. It gave the 5.2 that the controllers were known to send. |
| CPU by thread | `schedstat`, by thread name | It includes polling, so a busy share of 70% can be mostly idle. |

## The load generator

It takes 12 to 14 µs per request at saturation, polling included, and 6.6 cores for 505,000 reads/s. In a profile, the kernel had 37 to 53%, TLS 7 to 9%, and making or checking the
sector pattern 11 to 15%. Kept sectors of an earlier run are now verified in one pass, without a CRC; that gain was not measured alone. A large gain would need fewer
system calls per request in the client library. Nothing has shown that it reaches 800,000 reads/s, because the servers did not.

## Results

Three alternating runs of 5 s, with 3 GiB pools in tmpfs and polling threads, on 32 vCPUs. The roofline was 534,000, 530,000 and 570,000 requests/s, so the targets scale by 0.63.
The new build is commit 868b9754 with the changes of e445d9e8.

| Row | 6cec25df | New | Its busiest threads |
|---|---|---|---|
| Target load at 400,000/s, healthy: thousand carried | 234; 277; 278 | 319; 299; 335 | |
| The same on a survivor | 289; 280; 290 | 353; 358; 335 | |
| A survivor's capacity, thousand requests/s | 292; 321; 294 | 325; 319; 323 | Front ends 86%, loops 77%; 25 cores in all |
| Peak: write p99, ms | 28; 51; 35 | 61; 54; 48 | |
| One volume: thousand reads/s | 153; 162; 169 | 482; 505; 505 | Front ends 99%, loop 97% |
| Thousand writes/s | 70; 76; 72 | 78; 83; 82 | Loop 94%, shelves' log thread 81% |
| Thousand writes/s of 512 bytes | 68; 68; 67 | 81; 83; 78 | Loop 99% |
| Streams, MiB/s | 639; 573; 607 | 621; 628; 570 | Loop 88% |

A request at capacity cost the servers 64 µs, against 58 to 62 before: front ends 26, shelves 22, encoders 5.5, loops 4.6, their I/O threads 3.3 and workers 1.7.
So the work is spread over more threads, but has not shrunk.
