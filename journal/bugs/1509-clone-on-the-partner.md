# A clone took a running host's partner path, and then its volume

A model that had not written the code let a clone with the same NQN connect first to a restarted partner.

**Symptom.** The original was refused there. A planned takeover counted the clone's path as the original's, and the clone then got the volume and fenced the original.

**Cause.** A controller compared a new association only with its own associations.

**Fix.** The partner refuses, or closes, an NVMe or iSCSI initiator that the pool's own rule calls another boot of a writer which is connected to the owner.

**Tests.** `clone_takes_partner_path_and_volume.py` and `CloneOnThePartnerDoesNotAlternateWithItsOriginal`. The latter had required that the clone is admitted. It now
requires the refusal, and then runs its former steps while the original is disconnected.

**Cost.** A host that reboots with a new address or Host Identifier gets its partner path only once the owner has dropped its former one.
