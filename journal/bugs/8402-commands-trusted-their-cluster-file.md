# Commands trusted their cluster file

**Found by** a model that had not written the code.

**How it showed.** `key rotate` exited with 0 without a pair that its file lacked, or whose file systems were not mounted, and the next `mv` destroyed the only key. A manager with such a file gave partial listings, undeleted an older volume, and left a group mapping behind.

**Cause.** The pairs came from the file alone. A pool that awaited its creation counted as one without a key.

**Fix.** `key rotate`, `rolling-restart` and `audit list` compare the file with the membership record of the pools, which a manager relays for a token. `key rotate` needs every pool to answer, and refuses an uncreated one. The listings, the lookups and the changes of host groups report a missing pair as they report a silent pool.

**Cost.** `key rotate` also fails beside a pair that is in the file but not created yet. `rolling-restart` and `audit list` go on if no pool gives the record, because they are needed during an outage and with an older manager.

**Tests.** `tests/cluster/test_outdated_cluster_file.py`; `cli/key_rotation_skips_*.py` and `manager/stale_cluster_file_*.py` in `tests/reproducers`.
