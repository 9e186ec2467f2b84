# A deleted namesake prevented a move

**Found** by a model that had not written the code. A volume with a snapshot could not move alone if a deleted volume of its name was in a group.

**Cause.** The deleted volume followed every snapshot of its former name, which separated it from its group.

**Fix.** If a volume in service has that name, a deleted volume with a group or schedule follows only those.

**Cost.** While the name has snapshots in another pool, the deleted volume needs `volume undelete --as`.

**Tests.** `tests/reproducers/catalog/deleted_namesake_prevents_move.py`.
