# Scheduled runs without snapshots

**Found** by a model that had not written the code. A recreated schedule reported a period although a new volume had no snapshot, and so did a schedule whose clock had been ahead. A schedule that had met the limit of snapshots never ran again.

**Cause.** One snapshot with the name of the period completed a run. Only a successful run pruned.

**Fix.** Existing snapshots complete a run only if every volume has its own, from one point, from the last run, and locked if the new schedule locks. Otherwise the run takes all snapshots, and names them after its own time. A failed run prunes too.

**Cost.** A snapshot that was taken under a wrong clock keeps its wrong name, beside the new one.

**Tests.** `ScheduleTest.RecreatedScheduleSnapshotsAllOfItsVolumesAtOnePoint`, `PeriodThatAWrongClockHasAnticipatedGetsAnotherSnapshot` and `FailedRunStillPrunesSnapshotsWhoseLocksHaveEnded`.
