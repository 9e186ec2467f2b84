# Limits of a remote's credential

**Found** by a model that had not written the code. `--pair` did not restrict the credential, and without a quota it could take all free space of every pool.

**Cause.** The list of pairs existed only in the file, and an update could use every free block.

**Fix.** The host record has the pairs, and other pools refuse new replicas and tell nothing of their names. An update leaves a sixteenth of the capacity to a pool that has volumes of its own.

The credential can still overwrite its replicas and learn whether a name is free in its pairs. A rightful source must do both with the same messages.

**Cost.** `--pair` needs feature level 6 in all pools, and restricts an earlier credential only once it is exported again. Updates stop in a shared pool that is 94% full.

**Tests.** `ReplicaPlacementTest.CredentialIsRestrictedToItsPairs`, `FullPoolReplicationTest.UpdateLeavesSpaceToTheDestinationsOwnVolumes`.
