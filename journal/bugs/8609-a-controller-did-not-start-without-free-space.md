# A controller did not start without free space

**Found** by a model that had not written the code.

| Trigger | Cause | Fix |
|---|---|---|
| A full XFS | The link `status` is created at each start, which needs free blocks | `status.reserve` holds 1 MiB, and is truncated if the link does not fit |
| An empty replacement for pools that use the disk log | It took them for new pools, and the first local log took the space of the second journal region | With `journal.log = "auto"`, a log is allocated in advance only if all regions and logs fit |

Serving without the link was rejected: the watchdog would report the controller as dead.

**Cost.** 1 MiB per controller, from its first start with this release.

**Tests.** `full_xfs_keeps_pools_offline_after_restart.py` and `unused_local_log_prevents_replacement.py`.
