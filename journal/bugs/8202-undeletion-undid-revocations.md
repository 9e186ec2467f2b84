# An undeletion undid revocations

**Found** by a model that had not written the code. A host that had left a host group got a deleted volume back, and a fenced initiator wrote it after its NQN had passed to another host. An undeleted member of a replicated group was not replicated.

**Cause.** A deleted volume stores its access state in its catalog entry, which no change of a host visited.

**Fix.** From feature level 6, each record that changes a host also revises that state (`deleted_access.cc`). The undeletion itself cannot do it, because a mapping does not say that it came from a group. An undeleted volume joins the replication of its group.

**Cost.** A change of the group or names of a host visits each deleted volume. A deleted volume follows a change of group even if the request has `keep_mappings`.

**Tests.** `CatalogRulesTest.DeletedVolumeFollowsItsHostGroup`, `FenceOfDeletedVolumeFollowsItsNqn` and `UndeletedVolumeJoinsTheReplicationOfItsGroup`.
