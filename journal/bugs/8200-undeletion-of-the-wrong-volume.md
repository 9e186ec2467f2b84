# Undeletion of the wrong volume

**Found** by a model that had not written the code. `volume undelete` returned an earlier replica, and `volume purge` destroyed another deleted volume than the one that it named. After a step of the clock, `volume undelete` returned the earlier of two volumes in different pools.

**Cause.** Deleted volumes were addressed by UUID, which a replica shares with a former one. Deletions of different pools were ordered by wall clocks.

**Fix.** A deletion ID, derived from the UUID and the time of the deletion. A stored field would not exist in earlier deletions, and could not move to a pool of 0.2.0. The API refuses an ambiguous UUID. Each owner reports the age of a deletion from its running time, and adds the wall clock only for the time before it took the pool.

**Cost.** The second of two such volumes in one pool can be undeleted or moved only at feature level 6. A clock that was behind at a deletion, and was corrected before a later takeover, still looks like an outage, so that deletion seems older than it is.

**Tests.** `tests/end_to_end/test_uuid_conflicts.py`, `CatalogRulesTest.DeletionIdSelectsOneOfTwoVolumesWithOneUuid`, `DeletionTest.AgeIgnoresStepsOfTheClockAndIncludesOutages`.
