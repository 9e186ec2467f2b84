# Checkpoints with a frozen or failing disk

## Problem

The shelf client declares a silent shelf failed after 2 s. At 30,000 writes of 4 KiB per second, that
is 240 MB of journal during which no checkpoint ends, and a 2 s pause for each read from that shelf.

## Options for writes

1. **Commit without the slow columns** and record them as missing. Nothing is written twice. But the
   journal is then truncated behind stripes, the manifest among them, that are 4+0. If the slow shelf
   only paused and another one is lost before the rebuild, acknowledged data is gone.
2. **Fail the flush and write the checkpoint again** as 2+2 on the other shelves. Every committed
   stripe has all the columns that were planned. A false alarm costs part of a checkpoint, and narrow
   segments that garbage collection must rewrite.

Option 2 was chosen for its durability; option 1 was not built. Three things limit false alarms.
Silence is counted in 5 ms timer ticks, so a pause of the controller is not blamed on a disk. After
10 ms a 4 KiB read probes the disk, so a long sync is not silence. A stall shorter than 400 ms raises
that disk's threshold to twice its length.

## Reads

Hedging every read that is older than a limit would multiply the reads of an overloaded pool by up to
six. A read is hedged only if its disk has a read older than 20 ms and k other disks have none. With a
shelf frozen for 1 s under 128 concurrent 8 KiB reads, the slowest read of six runs took 30, 30, 31,
35, 39 and 58 ms, on a shared machine with a load average of 38 to 77 on 32 cores.

## What went wrong

- A disk that stayed available but failed every write made the checkpoint start again forever. Three
  failures without a successful sync now suspend the disk.
- An abandoned write can complete after its extent was reused. Overlapping writes to a disk are
  ordered for that reason. Freeing the extent late was rejected: a full pool would wait for the shelf.
- The rebuild skipped disks that an operator had failed, and so could declare rows lost that such a disk
  still held. It now reads them as a last resort.
- One of 1,596 runs of the random fault test had a read wait forever. The test had started faults on
  a second shelf while the first still counted as stalled, so four columns of a 6+3 stripe were away
  and waiting was correct. "No degraded bytes" does not imply "every disk is in use": the test and
  the manual now wait until every disk is online.
- Of six safety checks that were removed one at a time, two failed no test: not writing to a deleted
  segment, and noticing a second replacement within a rebuild step. Each has a test now.
- The full-journal fault test paused writes for 31 s at a load average above 100. Throttled checkpoints
  took seconds, and in that time one of the six disks usually stalled for longer than its own threshold,
  so 16 attempts were rolled back. The threshold is now shared by the pool's disks, and each disk that
  answers again multiplies it by four, up to 1 s.
