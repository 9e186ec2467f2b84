# A replica joined the multipath device of its source

**Found** by a model that had not written the code. An iSCSI host that had a volume and its replica mapped made one device of both. Half of its requests failed, and after a promotion its writes were split between the sites.

**Cause.** The SCSI identifiers derived from the UUID, which both sites share.

**Fix.** A new replica gets `TargetIdentity.scsi_uuid`, which lasts through unmappings, moves, a deletion and a promotion. The source's identifiers never change. The volume's UUID stays equal, and so does the NVMe namespace's, because Linux joins NVMe paths only within one subsystem.

**Cost.** Feature level 6. The standby site's hosts need that site's WWID, and `pairstore iscsi` of 0.2.0 computes the wrong one. Such a volume cannot move to a pool of level 5.

**Open.** A replica of 0.2.0 keeps the shared WWID while it is mapped, or once either site has been promoted, because a host may know it by that.

**Tests.** `MovedReplicationTest.ReplicaKeepsScsiIdentifiersOfItsOwn`, `test_replica_has_a_wwid_of_its_own`.
