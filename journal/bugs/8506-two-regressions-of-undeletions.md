# Two regressions of undeletions

**Found** by a model that had not written the fix 8202, before any release had it.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After `replication remove`, `volume delete` and `volume undelete` of a group's member, no volume of the group got another recovery point | The member rejoined the replication, whose destination had kept its copy as an ordinary volume | It joins only a replication that began after its deletion | `replication/undelete_stops_replication_of_group.py` |
| A former replica returned with its source's WWID | A change of a host rewrote the deleted volume's access without its `target_identity` | That is kept | `replication/undelete_restores_wwid_of_source.py` |

A promotion restarts the replication's time, so a member that was removed and deleted before it still rejoins. The replication then reports the obstacle.

**Cost.** None.
