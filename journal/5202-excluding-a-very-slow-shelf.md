# Excluding a very slow shelf

## Problem

A bypass writes 2+2 stripes, and so ends when the pool is half full ([0700](0700-bypassing-a-slow-disk.md)). With a shelf at 128 KiB/s, a host with 8 MiB in flight then paused for 28 s.
With that shelf stopped it paused for 3 s, and the documented remedy was to stop it.

## Options

| Option | Verdict |
|---|---|
| Keep full parity, and pause | Breaks the 15 s promise for as long as nobody acts. |
| Treat every slow disk as absent once the pool is half full | A disk at a quarter of a fast device's rate delays no host noticeably, and would cost parity. |
| Rewrite narrow stripes in the background | The wide ones still need the slow disk, at the hosts' rate. |
| Treat it as absent only while it writes under 1 MiB/s, and only once hosts wait | My first rule, and wrong. Each of 16 or 24 disks writes little at a good rate of the pool, so `ParityReserveTest` lost its parity to a latency of 20 ms. |
| The same, while all disks together write under 3 MiB/s | Chosen. The pool does what the operator was told to do, with the same alert for degraded data. |

The wait counts only while the running checkpoint has a column on the disk, because the writes of an abandoned one drain for many seconds. It adds up over several checkpoints only while the
journal is half full. The other disks must first write probes at twice its rate, as for a bypass. An excluded disk is used again as soon as a checkpoint cannot do without it.

The reproducer's longest write fell from 27.9 to 5.4 s, in one run each on a loaded machine. The cost: data that is written meanwhile survives the loss of one more disk, and not of one more shelf.
Above that limit, a slow shelf still sets the rate of a pool that is over half full.

## An abrupt cap of all shelves

This is not fixed. Eight streams with 8 MiB in flight paused for 20 s, although the disks drained 0.9 MiB/s. I suspected the size of the checkpoints. But counting the writes showed that a database with one write
in flight took 62% of that rate, as one of nine volumes. The streams' pacer spread three quarters of a checkpoint over the time that is meant for all free space, reserve included, and the
database filled what they left, so the journal stayed in its reserve.

| Change | The database's share | Longest write of a stream; of the database, s |
|---|---|---|
| Before | 62% | 20.4; 0.6 |
| The streams' pacer ignores the reserve | About 40% | 20.3 or more; 0.7 |
| A write that has waited 3 s also ignores that pacer | About 8% | 11.1; 1.6 |
| That, only while other writes take over a quarter | | 13.5; 1.5 |

Each is one run, and the script stops at 20 s. The last condition lets streams still free space for a light database. Commit db7eb558 has all three changes and a test.
It is reverted, because `StreamsKeepMostOfTheDrainRateWhileTheyFreeSpaceForADatabase` then fails: the database waits 6.1 s instead of under 5, and the journal stays 62% full instead of under 50%.
Which change causes that is not known. Try the last one without the first.

## A full journal on slow disks

This is not fixed. Sixteen hosts with 2 MiB in flight on shelves of 128 KiB/s waited 15.1 s, and 16.1 s through a crash. The shelves need 8 s for those bytes and their parity alone, before the
block map and the metadata of each small checkpoint.
