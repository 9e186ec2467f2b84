# The fault suite on real processes

## Problem

The simulator replaces sockets, io_uring, the file system and the watchdog's view of processes, so
it cannot find faults in them. The suite runs the release binary in network namespaces instead.

Two techniques made weak scenarios sharp:

- Dropping packets for half of the hosts, selected by one bit of their TCP port. Those hosts resend
  writes that the others have already read and overwritten, or keep reading from a frozen former owner.
- A FUSE file system that undoes unsynced writes, fails one `fsync`, and lets the retry succeed.

The 69 tests take 77 s with 9 workers on 32 shared cores, and 688 s with one worker on 2 cores.

## Can it fail?

Five safety mechanisms were removed in turn, in a scratch build, and the related tests were run.
Removing the mailbox write-back was not tried here.

| Removed | Caught by | Evidence |
|---|---|---|
| Shelf's epoch check | node cut off, thawed owner, silent node | history not linearizable |
| Wait for the mirror | crash while losing the mirror, thawed owner | hosts find the pool behind a committed LSN |
| Duplicate table | 500 hosts resend, delayed writes | history not linearizable |
| `stale` mailbox write | offline until the owner returns | only by `status`; no test lost data |
| Read ownership check | thawed owner | history not linearizable |

## Every failure seen

| Symptom | Cause | Outcome |
|---|---|---|
| 16 tests could not parse `bench --json` | The client's stall warnings went to standard output. | Fixed: they go to standard error. |
| Read errors after one shelf was down and another came back empty | While a shelf is down, the in-place store updates an extent's one remaining copy and frees the journal. | Not fixed in that store, which the [log-structured store](0081-log-structured-or-in-place.md) has replaced. |
| The same when only the second shelf's mailbox disk was removed | A shelf that cannot vote is presumed to have lost writes on its intact data disks too. | The same. |
| A failed sync was not in the shelf's log (3 tests) | For data and mailbox disks the test was wrong: the controller logs it. | The test reads every log, and no longer restarts the shelf to help it recover. |
| A failed disk log write was in no log | It was written again from the journal, silently. | Fixed. |

No history of an unmodified build was rejected. Seeds 1 to 3 and 100 to 147 of the random test passed.
