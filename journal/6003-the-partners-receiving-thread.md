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
