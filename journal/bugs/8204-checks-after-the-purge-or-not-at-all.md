# Checks that came after the purge, or not at all

**Found** by a model that had not written the code. A refused `snapshot create` had already purged a deleted volume. Renames made a group too large to restore, and moves and replications exceeded the limit of volumes. Placement kept choosing a pool at its limit.

**Cause.** The owner made room for a command before the catalog validated it, and each way into service had its own subset of the checks.

**Fix.** `check_catalog_command` precedes the record and any purge, for every command. It counts the volumes that are still being copied. A replay does not repeat it, so it needs no feature level. A creation that a pool refuses for a limit goes to the next pool.

**Cost.** Commands are validated twice.

**Tests.** `CatalogRulesTest.RefusedCommandPurgesNothing`, `NewNameCannotMakeAGroupTooLarge` and `ArrivingVolumesCountTowardTheLimit`, `tests/end_to_end/test_placement_limit.py`.
