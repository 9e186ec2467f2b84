# A move reissued a retired LUN

**Found** by a model that had not written the code.

**Effect.** Two volumes moved to a pool in which their host had one free LUN. The second got a retired LUN, and a stale device wrote it.

**Cause.** The limit was checked for each incoming volume alone, and the allocator fell back on the oldest retired LUN.

**Fix.** The check counts the host's moving and standby mappings, which also keeps a move within the 16,384 mappings of a host. From feature level 6, a mapping
that finds no free LUN has none until the host logs out.

**Cost.** None.

**Tests.** `WithholdsARetiredLunUntilItsRelease` and `moves/move_reissues_retired_lun.py`.
