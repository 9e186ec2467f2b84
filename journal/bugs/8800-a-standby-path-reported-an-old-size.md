# A standby path reported an old size

**Found** by a model that had not written the code.

**Effect.** After a resize during a move, the destination reported the old size until the next round had copied. Linux shrank the device and stopped using the
source's paths. A changed mapping kept its old write protection, and after the cutover the source reported the old size.

**Cause.** A standby mapping kept the attributes of its announcement.

**Fix.** `update_standby_attributes` compares them with the source and corrects them. The manager calls it before it answers the change, and the mover throughout each
later round. A volume that has left a pool has no size there, as on a controller whose view is outdated.

**Cost.** One query for each resize, restore and mapping. If the destination does not answer, the command takes a few seconds longer and succeeds. It needs feature level 6 in the destination.

**Left.** A host that adds the path between the source's commit and the update still sees the old size, until the update. That is milliseconds, unless the manager stops or cannot reach the destination.

**Tests.** `StandbyMappingFollowsChangesDuringASlowRound` and `moves/resize_during_move_shrinks_nvme_device.py`.
