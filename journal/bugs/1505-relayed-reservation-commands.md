# The standby relayed reservation commands that the owner refuses

A model that had not written the code found two cases.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A fenced boot registered and reserved, and excluded the volume's writer. | The relayed command named only the host. | It carries the sender's address, from which the pool derives the boot. | `fenced_boot_reserves_through_standby.py` |
| A host reserved under another's RESERVE(6), and then neither could write. | Only the owner's port knows those holders. | The owner's router asks its front ends. | `standby_bypasses_reserve6.py`, `Reserve6AndPersistentReservationsExcludeEachOther` |

A standby of an earlier release sends no address, and so counts as any boot of its host.
