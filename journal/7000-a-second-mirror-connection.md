# A second mirror connection, and stores by the receiving threads

## Problem

One volume took 116,000 writes/s and streams 1,184 MiB/s, against scaled targets of 134,000 and 1,370 ([6204](6204-where-the-time-goes-at-74e3d3b5.md)). Both loops and both mirror threads were 94 to 99% busy.
Profiles on a quiet Zen 3 machine found four limits, one behind the other:

1. [Comparisons of speed](7001-comparisons-on-a-saturated-loop.md) took a third of both loops while they ran.
2. The partner copied each byte twice between cores: into a buffer on its thread, and from there into the ring.
3. Each mirror thread does TLS and TCP for all bytes, which allows about 1,350 MiB/s.
4. Three encoders allow about 1,300 MiB/s. The ring then stays at 195 to 210 of its 256 MiB, and writes are paced.

## Options

| Option | Result |
|---|---|
| The receiving thread stores frames in the ring | Chosen. [6003](6003-the-partners-receiving-thread.md) feared the local log's read beyond the head, and a takeover's wait. The loop now stores each frame's first block itself, and closing the window waits for one copy. |
| A second connection, with a thread at each end | Chosen. The ring is the reorder buffer, so the loop queues only 4 KiB of each frame. It opens only under a backlog. |
| One thread encrypts, and another sends | The ciphertext would cross cores, and the partner would gain nothing. Not built. |
| Non-temporal stores into the ring | Chosen, for prepared writes and received frames. The ring's lines are cold, and other cores read them next. |
| Five encoders from 16 cores per pool | Chosen. |

A thread can have stored records that the loop never sees. A new owner continues at its head, and a later scan must not find them. The loop's own first blocks nearly ensure that, but one can lie inside a padding, which has no checksum.
So a receiver that closes with such stores also erases the next header. For that reason no thread stores while a fallback relies on retained records.

## Measurements

One binary with switches; 32 vCPUs, tmpfs, polling threads, and the loads of `bench/deployed.py volume-writes streams` for 3 s. Each cell has two loads on one pair, so **these rank the changes and decide no target**.
The servers used 11 to 14 cores.

| With five encoders, without comparisons | Thousand writes/s | Streams, MiB/s |
|---|---|---|
| Neither change of the mirror, and ordinary stores | 142; 127 | 1,087; 1,166 |
| The partner's thread stores, and non-temporal stores | 142; 148 | 1,387; 1,322 |
| That, and the second connection: **the choice** | 52; 152; 143 | 1,658; 1,638 |
| The choice with ordinary stores | 136; 144 | 1,579; 1,515 |

The load with 52,000 followed two runs whose processes a timeout had left behind. It probably met [untouched memory](7004-what-limited-a-first-copy.md). The third figure is of a later pair.

| In an earlier session, with comparisons | Thousand writes/s | Streams, MiB/s |
|---|---|---|
| As before this entry | 103; 132 | 1,178; 1,080 |
| Both changes of the mirror, ordinary stores, three encoders | 105; 134 | 1,265; 1,306 |
| The choice | 134; 144 | 1,511; 1,206 |

## What stands in the way of 200,000 writes/s and 2 GiB/s

| Thread at 143,000 writes/s | Busy without polling | Its largest costs, as shares of a core |
|---|---|---|
| The owner's loop | 97% | 17% to verify writes that pacing has delayed, 8% for the copy, 9% for allocations, and no other function over 4% |
| The busiest encoder | 83% | AES-GCM 23%, the socket's copy 10% |
| The worker | About 75%, with polling | |
| The owner's first mirror thread | 69% | AES-GCM 33% |
| The partner's loop | 57% | Checksums 15% |

The loop needs 6.8 µs per write, and the target allows 5. Faster checkpoints would end the pacing, and so give it 5.6. The rest needs a partitioned pool.
Streams keep the ring above half full too, with the encoders and the worker at 75 to 80%. Zen 3 has VAES, but Debian's AES-GCM uses that only with AVX-512.
