# Small generations on slow disks

## Problem

After a crash with a full journal, writes that the disks drain in 8 s waited for up to 25 s ([6202](6202-a-minimum-rate-for-paced-writes.md#what-remains)). A half-full ring doubles its generations, and it fills before any checkpoint has shown the disks' rate.
The new owner then repeats a checkpoint of 17 s.

## Options

The longest write in the simulator, over ten moments of the crash from 3 to 110 s. The last column is whether the two tests of streams on slow disks in `full_journal_test.cc` pass.

| A half-full ring doubles a generation | Seconds | Streams |
|---|---|---|
| Always, as before | 13.7 to 23.3 | Pass |
| While it is under 70% full, or checkpoints are fast | 14.1 to 23.3 | One fails |
| Once any whole checkpoint has been timed | 13.8 to 18.2 | One fails |
| If the last one took at most 2 s for each normal generation | 14.0 to 15.5 | One fails: a write waits 16.1 s |
| That, or if the current record is a large write | 14.0 to 15.5 | One fails: a database's writes end the streams' generations |
| That, or if large writes fill half of a normal generation: **the choice** | The same, since this load has no large write | Pass |

Only the crash 3 s after the load's start exceeds 15 s. The other nine take at most 14.7 s. The test keeps three of the moments, with a limit of 16 s.
A new owner's generations are of the normal size until its first whole checkpoint. Small writes on slow disks pay a checkpoint's fixed costs twice as often, which was not measured.
