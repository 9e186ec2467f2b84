# Probes of slow disks waited for slower ones, and wrote protected disks

**Found** by a model that had not written the code.

| Effect | Cause | Fix |
|---|---|---|
| One shelf recovered and another became slow. Writes paused for over 30 s. | Each probe waited for all its peers, and the second shelf cannot be left out before the first is back | A probe passes once it has ended before a peer's. A peer gets one transfer at a time: abandoned ones queued up on the slow shelf, and the pause stayed at 30 s. |
| By reading: an excluded disk that was replaced or rolled back was written and synced, which raises its write generation | The prober checked only that it was in service | It leaves a disk that needs a rebuild alone |

**Cost.** None.

**Tests.** `SlowDiskTest.RecoveryDoesNotWaitForAnotherSlowShelf` and `VerySlowShelfTest.ProbesDoNotWriteAnExcludedDiskThatHidesAnOriginal`.
