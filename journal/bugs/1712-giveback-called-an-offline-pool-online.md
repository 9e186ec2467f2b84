# `giveback` called an offline pool online

A model that had not written the code found it. With two shelves down, it printed "is online" and exited with 0.

**Cause.** Only a recovery checked the offline reason of a pool that its destination already served.

**Fix.** Every move checks it, after the usual wait for obstacles.

**Test.** `tests/reproducers/takeover/giveback_reports_offline_pool_online.py`

**Cost.** None.
