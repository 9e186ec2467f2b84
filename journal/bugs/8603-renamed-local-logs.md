# Renamed local logs were not noticed

**Found** by a model that had not written the code. After `POOL.log` was renamed on both controllers, as by logrotate, commits relied on files that a restart does not find.

**Cause.** Only the open file's link count and size were checked.

**Fix.** A thread compares the file with its path every 200 ms, as for the journal. While they differ, the log counts as failed: the pool uses the disk log, and `status` names the controller.

**Cost.** One mostly sleeping thread per local log.

**Tests.** `PathCheckFailsWhileTheFileIsRenamed` and `renamed_local_logs_are_not_noticed.py`.
