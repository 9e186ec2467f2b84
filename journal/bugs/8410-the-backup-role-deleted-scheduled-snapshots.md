# The backup role deleted the snapshots of schedules

**Found by** a model that had not written the code.

**How it showed.** By reading: a stolen token with the role `backup` could delete every unlocked snapshot, and fill a pool with snapshots that are locked for 90 days.

**Cause.** The role had the snapshot routes without any condition.

**Fix.** It can no longer delete a snapshot that a schedule has taken. Not fixed: it still deletes unlocked snapshots that an operator has taken, because a snapshot does not store who took it. Its locks are bounded only by `protection.max_lock`, because the documented backup procedure locks its snapshots, and no request shows whether a lock is intended.

**Cost.** A backup program that deletes the snapshots of a schedule needs the role `operator`.

**Tests.** `test_backup_role_deletes_no_snapshot_of_a_schedule`.
