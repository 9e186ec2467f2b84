# Parallel group mappings starved each other

**Found** by a model that had not written the code. Of 100 parallel `volume map --host-group` commands in one pool, up to 51 failed with "other requests keep changing".

**Cause.** Each request advanced the pool's catalog generation twice, with commands that every other advance refused.

**Fix.** A request fences once, unconditionally, and records its completion with an empty annotation.

**Cost.** One fence still makes the pool's pending changes repeat.

**Tests.** `tests/reproducers/manager/parallel_group_mappings_starve_each_other.py`.
