# An abandoned copy was served

## Problem

Found by a model that had not written the code.
After `move cancel --accept-data-loss`, the returning destination served its copy under the same name and WWID: to iSCSI hosts, to a fenced gateway,
after a restore of etcd, and after `volume delete` of the kept copy. Linux alternated between the two.

## Cause

Only the catalog knew which copy had been given up. The mover discarded the destination's record of the move and left the volumes.

## Fix

An owner that has had to load its pool suspends its imports in the journal, before it serves. A mover resumes an import once it has seen that the export
stands, and otherwise renames the volumes, with new IDs and UUIDs and without mappings. A takeover by a running mirror suspends nothing.

In the first version, a rollback of the destination just after `volume move` had returned brought the import back, and its volumes waited for a manager.
The command now returns only once the destination has checkpointed the import's deletion, which takes two more checkpoints.

A destination that is only cut off from the managers cannot know that it was given up. It serves its attached hosts until a manager reaches it,
so the procedure still begins with stopping its controllers.

## Test

`MoveRevertTest`, `tests/end_to_end/moves/test_lost_pool.py`, and in `tests/reproducers/`: `manager/abandoned_copy_is_served_to_iscsi_host.py`,
`manager/fenced_gateway_writes_abandoned_copy.py`, `manager/linux_multipath_joins_copies_of_reverted_move.py`,
`manager/abandoned_copy_is_served_after_etcd_restore.py` and `manager/deletion_revives_abandoned_copy.py`.

## Cost

If the destination restarts between the cutover and the end of a move, the moved volumes wait for a manager and for the source. It needs feature level 4.
