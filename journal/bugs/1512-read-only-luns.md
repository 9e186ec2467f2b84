# A stale read-only device read another volume

It was a documented limit. A model that had not written the code showed it with 254 snapshots that were mapped and unmapped under one session.

**Symptom.** A read of the old device returned the data of the volume that had got its LUN.

**Cause.** Read-only LUNs were only rotated, so that a backup host would keep LUNs below 255.

**Fix.** Every LUN is retired while its host has a [recorded login](1503-logins-by-controller.md). A mapping is refused when all LUNs are used or retired, where the oldest retired one was reused.

**Tests.** `read_only_lun_reaches_another_volume.py` and `LunOfAMappingIsReusedOnlyAfterALogout`, which had required the reuse of a read-only LUN.

**Cost.** A host that stays logged in gets LUNs above 254 after 255 mappings, which Windows does not scan, and none after 16,384. A logout from both portals frees them.
