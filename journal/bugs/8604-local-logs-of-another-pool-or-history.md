# Local logs of an earlier pool or another history kept a pool offline

**Found** by a model that had not written the code, with two procedures of the runbook.

| Procedure | Cause | Fix |
|---|---|---|
| Recreating a pair's pools | A resync cleared the header's committed position before the header was read, so the earlier pool's position came back. The next restart reported damage. | The read keeps the position cleared |
| Keeping N's history | The steps left the partner's local log, which holds the other history | They move it away too, and use `--from-disk-log` |

The product does not discard such a log by itself: beside a lost journal, it can be the only evidence of a newer write.

**Cost.** One more command in the second procedure.

**Tests.** `ARecreatedPoolIgnoresTheCommittedPositionOfItsPredecessor`, `recreated_pool_adopts_old_local_logs.py` and `runbook_cannot_keep_newer_history_with_local_logs.py`.
