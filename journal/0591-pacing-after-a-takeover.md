# Pacing after a takeover

## Problem

With data disks at 1 MiB/s and a full journal, a takeover and a giveback 9 s later left every write waiting for 24 s
([0640](0640-promise-check-with-full-journals.md)). The pacer spreads the free space over the duration of a checkpoint, which a new
owner did not know and took for 50 ms. It filled the ring at once, and each change of owner restarts the checkpoint.

## Steps

In the simulator, with shelves at 512 KiB/s, streams beside a database, and two kills. A checkpoint takes 16 s, and the one after the
second kill 32 s. The figures are the database's longest write up to each point, in seconds.

| Cumulative change | First takeover | Second, by a controller that has just resynchronized |
|---|---|---|
| The mirror measures the owner's checkpoints. An unknown duration counts as 10 s if the ring is half full. | 1.0 | 15.3 |
| The minimum rate is 64 instead of 512 KiB/s | 3.7 | 11.8 |
| An unknown duration counts as 30 s, and a small write may cost 500 instead of 50 ms | 3.7 | 5.4 |
| A small write that is queued does not wait for a large one's cost either | 2.0 | 3.1 |

The minimum rates had been meant as a protection, but they were what used up the last megabytes.

The cost: a controller that inherits a half-full ring without a measurement admits writes slowly until its first checkpoint ends, also on
fast disks. That was not measured.

## Planned handovers

On separate machines that was not enough. A takeover and a giveback 9 s later each discarded the running checkpoint, no space was
freed for over 40 s, and requests waited 31 and 35 s behind the decaying rate. A planned handover now happens only in the first second of a
checkpoint while the ring is over half full. The owner refuses it retryably otherwise, because a wait inside the request would exceed
the request's timeout. Crashes can still restart a checkpoint repeatedly.
