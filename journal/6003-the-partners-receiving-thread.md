# The partner's receiving thread

## Problem

With one volume at saturation, a commit took 13 to 28 ms, and the partner's loop was never idle. Three more encoders raised the rate by only 2 to 10%, so the mirror was the limit, and not the checkpoints as in [5004](5004-the-write-path-and-what-is-left.md).

| Share of a thread's time on Zen 3, % | Partner's loop, 8 KiB | Partner's loop, streams | Owner's mirror thread, streams |
|---|---|---|---|
| AES-GCM, without VAES on that CPU | 36 | 37 | 35 |
| The kernel | 25 | 29 | 54, with polling |
| Copies outside the kernel | 12 | 14 | 5 |
| Checksums | 9 | 8 | |

## Options

| Option | Result |
|---|---|
| A thread stores the frames in the ring | It saves a copy. But the local log and a journal read both read beyond the head, and a takeover would wait for the thread. Not built. |
| A thread decrypts, and passes copies to the loop | Chosen. The owner's `MirrorConnection` already did that for acknowledgements, so it only needed a bound on the undelivered bytes. |
| A second connection | It doubles both ends' limits, and needs reordering and two more threads. Not built. |
| Verify no payload that has waited for admission | 108,000 to 115,000 writes/s, in one run each. Rejected, because that check protects data. |

The thread costs a commit two hand-offs, so it works only while the loop keeps finding batches of 64 KiB, and for 200 ms afterwards.

## Measurements

One binary with switches, on a quiet Zen 3 machine with 32 vCPUs, tmpfs and polling, without comparisons of speed. Loads of 2.3 s, two alternating runs each.

| | The loop receives | The thread | And a send window of 1 MiB | The thread, and a fourth encoder (one run) |
|---|---|---|---|---|
| Streams, MiB/s | 1,074; 1,094 | 1,201; 1,280 | 1,268; 1,221 | 1,177 |
| One volume, thousand writes/s | 121; 136 | 123; 124 | 124; 113 | 134 |

Streams gain 14%, and miss their 1,350. **Small writes gain nothing**, and miss their 130,000 with three encoders. The smaller window was not kept.

## Next steps

1. The owner's mirror thread is now 95 to 98% busy without polling, and the encoders about 88%. That thread encrypts up to 4 MiB before the socket takes it, so the kernel copies cold bytes.
   Encrypting only what the socket can take needs pins that outlast a callback. Beyond that, the mirror needs a second connection.
2. On a disk, streams wait for the local logs, which write one batch at a time. A full batch could end at a block boundary, so that the next need not wait for it.
3. The pause at a kill needs a cheaper pool loop ([6000](6000-a-survivors-pauses-and-latency.md#the-pause-at-a-kill)).
