# Two volumes with one UUID

**Found** by a model that had not written the code. After a failover drill, a renamed or undeleted former replica and a new one in another pool had one UUID, and Linux joined them into one multipath device. A rename during a committed move also let the abandoned copy stay in service.

**Cause.** Each pool checked only its own UUIDs. A cancelled move finds its copy by name, and a rename checked only exports.

**Fix.** The sender, `replication create`, `replication add` and an undeletion ask every pool for the UUID. An import checks its pool. A mapping refuses a host that has a stored duplicate. A volume keeps its name until its activation has ended. Giving the former replica a new UUID was rejected, because hosts may be using it.

**Cost.** In a cluster that has accepted a remote, an undeletion needs every pool, and a mapping asks every pool, for at most 1 s. The checks are not atomic: an undeletion whose check precedes the first record of a copy, and whose command follows the last check of that copy, can still make a duplicate.

**Tests.** `tests/end_to_end/test_uuid_conflicts.py`, `CatalogRulesTest.ActivatedVolumeKeepsItsNameUntilItsMoveEnds`.
