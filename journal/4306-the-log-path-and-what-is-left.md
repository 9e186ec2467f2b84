# The log path, and what is left

## Parity and verification on the loop

CPU time per 8 KiB write, in a single-threaded program that appends groups of 32 writes to a ring, on a busy 32-vCPU AMD EPYC VM:

| Parity | ns |
|---|---|
| Lane by lane, as in 6cec25df | 971 |
| One sequential pass | 933 |
| The same, with the XOR in vector registers | 675 |

Verification takes another 400 ns. The guess that the strided pass missed the cache was wrong: the XOR copied each sector first.

| Further option | Result |
|---|---|
| One pass for both | The record's checksums cover sectors of its payload, and the digests sectors of the disk, which are 64 bytes apart. No hash can be shared without a new format, and the group is in the cache already. Not built. |
| Partial parities from the front-end threads | A write's lanes depend on its offset and on the group's padding, which only the loop knows. Not built. |
| A log thread | It would take about 1.1 µs per write off the loop. Not built. |

A log thread must return the parity to the loop, because a stalled thread must not store into the ring. The mirror must wait for that parity, or its
copy of the padding lacks the descriptor, which a takeover writes to the log again. With [local logs](4303-local-logs.md), a mirrored pool computes no parity.

## The mirror's window

It was 256 KiB, and a probe with 4 MiB gained 3 to 4%. But an ownership check waits behind the queued bytes, for 4 s on a link of 1 MiB/s. The window now
holds 20 ms of the recent rate, between those two sizes. Its gain alone is not measured.

## Next steps

1. Run `journal.forward`, `journal.log` and `detection.compare_speed` on separate machines, with the promise check and power losses. Then decide the last two defaults.
   Many fault tests erase both controllers' files and expect the disk log, so a new default needs them to select `"shelves"`.
2. Measure a local sync on a real device, at depth 1 and under PostgreSQL. On tmpfs, the local log's `pwrite` runs on the loop.
3. Build the log thread, and let it write the local log too.
4. Build and measure [rival B](4304-forwarding-the-log.md), if the shelves' links or disks turn out to limit a survivor.
5. Close the [open points](4305-slow-controllers.md#open) of slow controllers.
